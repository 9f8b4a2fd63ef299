# A cancellation withdrew another send

**Found by.** A model tester of messages.

**Symptom.** A send that nobody cancelled disappeared without an error, or its sender crashed.

**Cause.** The `kCancel` job waited in the backlog. The clearance of its send freed the transfer slot, a later send took the
index, and the job then wrote that index.

**Fix.** The job writes nothing unless its send is still announced and incomplete.

**Tests.** `StalledSendTest.CancellationOfAMatchedSendSparesALaterSend`.

**Cases.** `messages/cancel_of_matched_send_drops_later_send`.

**Cost.** None.

**It came back** with the [withdrawal of synchronous sends](bug-cancelled-send-needs-receiver.md), before any release. A model tester of
that change found it (`stale_cancel_of_withdrawn_send_drops_another_message`). I had let the job write for a withdrawn send, arguing that
a later user of the slot follows it in the backlog. But a send that is queued ahead of the job takes its slot only when it is written.
The job now checks that its send still owns the slot.
`WithdrawnSendTest.CancellationFromTheBacklogSparesAQueuedSendThatReusesItsSlot` failed without that.
