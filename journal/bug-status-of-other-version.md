# `libra status` called a job of another version "ending"

Found by a model tester. Case: `status_calls_job_of_previous_release_ending`.

**Cause.** The first release's datagram header is a byte shorter. Its reply looked like a fragment, followed by a closed connection.

**Fix.** A reply that arrives but does not decode is reported as that of another version.

**Test.** `test_status_names_a_job_of_another_version`. **Cost.** None.
