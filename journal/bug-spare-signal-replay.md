# A spare replayed a user signal that the ranks had handled

Found by a model tester, as a regression. Case: `spare_replays_handled_user_signal`.

A spare kept every recent SIGUSR1 and SIGUSR2 for its first ranks, since it does not know whether a restart is under way. The first node now broadcasts a notice for each
such signal that arrives before a failure, and the spares drop that signal. Dropping all would leave out the spare's ranks when a signal arrives during the restart.

Test: `test_spare_does_not_replay_a_handled_user_signal`. Cost: one notice per user signal.
