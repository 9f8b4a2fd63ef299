# An unreceived partitioned message was reported with a wrong tag

**Found by.** A model tester of messages.

**Symptom.** The warning had tag 0 for 77.

**Cause.** Its envelope has a channel number as its tag.

**Fix.** The signature field carries the program's tag.

**Tests.** `test_unreceived_partitioned_message_is_reported_with_its_tag`.

**Cases.** `messages/unreceived_partitioned_message_reports_wrong_tag`.

**Cost.** None.
