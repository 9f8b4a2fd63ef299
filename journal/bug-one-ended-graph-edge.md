# A one-ended edge of MPI_Graph_create was not reported

**Found by** a model tester of the C interface, at 24d291d.

**Symptom.** A neighbourhood collective succeeded on one rank and deadlocked on the other.

**Cause and fix.** Only the adjacent form checked its edges. Every rank has the whole of a general graph, and now checks it locally.

**Test.** `GraphTest.AnEdgeWithOneEndInAGeneralGraphFailsOnEveryRank`.

**Case.** `one_ended_edge_of_graph_create_is_accepted` (new). **Cost.** One more pass over the edges.

The same tester's `adjacent_graph_rejects_proc_null` is not a bug: the standard asks for nonnegative ranks there, and the error is clear. `docs/compatibility.md` now lists it.
