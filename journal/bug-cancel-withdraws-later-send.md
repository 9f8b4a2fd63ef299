# A cancellation withdrew another send

**Found by.** A model tester of messages.

**Symptom.** A send that nobody cancelled disappeared without an error, or its sender crashed.

**Cause.** The `kCancel` job waited in the backlog. The clearance of its send freed the transfer slot, a later send took the
index, and the job then wrote that index.

**Fix.** The job writes nothing unless its send is still announced and incomplete.

**Tests.** `StalledSendTest.CancellationOfAMatchedSendSparesALaterSend`.

**Cases.** `messages/cancel_of_matched_send_drops_later_send`.

**Cost.** None.
