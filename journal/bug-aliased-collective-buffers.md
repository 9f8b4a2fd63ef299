# One address for both buffers was accepted

**Found by.** A model tester of collectives.

**Symptom.** A gather to a root other than 0 and the neighbourhood collectives returned wrong data with `MPI_SUCCESS`.

**Cause.** The check compared only the own block or block 0, and the neighbourhood calls had none.

**Fix.** The first nonempty blocks are compared too, leaving out `MPI_PROC_NULL` neighbours. Different datatypes at one address
count as aliased if their lowest bytes coincide; other partial overlaps are not detected.

**Tests.** `OperandTest.OneAddressForBothBuffers*`.

**Cases.** `messages/aliased_buffers_accepted_with_wrong_data`.

**Cost.** None beyond the comparison.

**MPICH's `errors/coll/noalias2` and `noalias3` fail**, as a model tester found, and did at 24d291d too. By their source, these erroneous
programs pass each rank's own block of the receive buffer as the send buffer of an allgather. Only on rank 0 is that the same address,
so only rank 0 gets `MPI_ERR_BUFFER`; the programs continue, and end in a deadlock error.
