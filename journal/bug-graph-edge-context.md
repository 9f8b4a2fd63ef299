# The edges of a distributed graph matched an intercommunicator's offer

**Found by** a model tester of the C interface, at 24d291d.

**Symptom.** `MPI_Dist_graph_create`, then `MPI_Intercomm_create` on the new graph with tag 0: a fatal `malformed record`, or a wrong graph with `MPI_SUCCESS`.

**Cause.** Both used the exchange context of the new communicator, and the edges are received with a wildcard source and tag 0.

**Fix.** The edges have a context of their own.

**Test.** `GraphTest.TheEdgesDoNotMatchAnIntercommunicatorOfTheNewGraph`, which repeats the race 100 times.

**Case.** `intercomm_create_message_matches_dist_graph_create` (new). **Cost.** None.
