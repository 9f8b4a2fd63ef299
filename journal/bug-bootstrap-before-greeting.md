# A terminal echoed the job key into the output

**Found by** a model tester of the launcher, at 24d291d.

**Cause.** The bootstrap record was the stdin of ssh, whatever ran at the other end.

**Fix.** A small process wraps each session, and sends the record only after the relay's greeting. A relay with a terminal exits with an error instead. `-T` alone would miss wrappers of ssh and a login script that runs `exec sh`.

**Tests.** `test_a_forced_terminal_is_refused_before_it_can_echo_the_key`, `test_a_login_that_starts_no_relay_gets_no_secret`.

**Case.** `forced_ssh_terminal_echoes_job_key_into_output`. Its recording wrapper reads stdin to the end before it runs ssh, so it now gets nothing, and its pass shows little; the first test uses a real `ssh -tt`.

**Cost.** One process and one round trip per session. A remote shell must not buffer its streams.
