# A restart dropped a spare that was silent for 2 s

Found by a model tester at 24d291d: `short_pause_of_spare_loses_its_vote` and `short_pause_of_spare_moves_ranks_to_survivors`. A pause of 4 s during a restart left the spare out of the next view.
A later loss then lacked its vote and ended the job, or the lost ranks went to the survivors beside an idle spare.

A coordinator gave a spare only the reply window. It now keeps one in the plan until it or a neighbor has missed that spare for the failure timeout less two ticks, and waits for it only
if a node index would otherwise stay vacant. Waiting in every restart would make a dead spare cost 10 s each time.

Tests: `Scenario.ASpareThatIsBrieflyPaused*`.

Cost: a spare that has lost power in the 9 s before a restart counts towards the majority for one more attempt, and delays a restart on the survivors by up to that time.
