# A resume on fewer nodes ignores the disks of its spares (open)

Found by a model tester of the operator's tools. **Case:** `resume_on_fewer_nodes_ignores_disks_of_spares`. Ten hosts that resume as seven nodes and three spares are refused, although no disk is lost.

**Cause.** Only nodes take part in a recovery, and no seven of the hosts can decode the checkpoint.

**Not fixed.** A fix is possible, but spares would have to serve files, and storage links exist only between the nodes of an attempt. Copying shards off some nodes and then exchanging those for spares cannot work with one node, and was not built. Nothing is lost, and
the refusal now names the number of holders and advises a resume with more nodes.

**Test.** `tests/known_issues/test_resume.py::test_a_resume_on_fewer_nodes_reads_the_disks_of_spares`.
