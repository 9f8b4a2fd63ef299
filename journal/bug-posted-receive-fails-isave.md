# A posted receive for a later message failed an isave

**Found by** a model tester (`posted_receive_for_later_message_fails_save`): a loop of `MPI_Irecv`, `MPI_Allreduce`, `MPIX_Checkpoint_isave`, `MPI_Send` and
`MPI_Wait` ended within 4 steps with `a message crosses the save`. Release 4c0c8a6 has it too.

**Cause.** `MPIX_Checkpoint_isave` waits for no other rank, so a neighbour's later message can match a receive before this rank's call.
`Receiver::accept_envelope` recorded a crossing at the match, although the program had not seen the message.

**Fix.** The receiver counts such matches, and the save counts the open requests that hold one and that no call has reported. It fails only if the first
count is higher, so any request that it does not find, such as a freed, completed or composite one, is still a crossing. `MPI_Request_get_status` counts as a report.
The accepted receives stay out of the balance of messages. Partitioned receives, Fortran sections and the receive of an `MPI_Isendrecv` that also sends are not accepted.

**Tests.** `tests/integration/test_later_messages.py`. Its program fails without the fix in the three accepted modes; the others must still fail. The find's script passes,
as do six seeds each of the two random programs.

**A regression of the fix**, from a model tester (`imrecv_of_later_message_confirms_save`): `MPI_Mprobe` has reported the message of an `MPI_Imrecv`, so that receive now counts as reported. The `probed` case fails without that.
**A second one** (`later_message_enters_registered_receive_buffer`): the save held the later message if its buffer was registered, which gave a resumed run that cancels the receive a wrong result.
Now only a contiguous buffer outside the regions is accepted; the `registered` case fails without that. The tester then showed the same with a mapped rank file, so a rank with one accepts none (the `mapped` case). The others are refused by chance as before, since the bytes that the save needs are overwritten.
That stays open: `test_a_receive_into_a_region_may_be_posted_before_an_isave`. Keeping a copy of the old bytes for the save was not tried.

**Cost.** Four more bytes and one more store per receive; see cost-of-bug-fixes.md.
