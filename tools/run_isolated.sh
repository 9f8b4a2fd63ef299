#!/bin/sh
# Runs a command in a new session and, if the user may create one, in a new network namespace.
# Usage: tools/run_isolated.sh COMMAND [ARGUMENT...]
# SESSION_NICE_VALUE sets the nice value of the session, if the user may do so.
#
# With kernel.sched_autogroup_enabled, the scheduler shares the CPUs between sessions first, so the spinning ranks of
# one test cannot starve the heartbeats of another. The namespace hides other jobs from `libra status`.
set -eu

# getaddrinfo and the launcher expect an interface besides the loopback one. Its peer is in the same namespace.
setup='PATH=$PATH:/usr/sbin:/sbin ip -batch - <<END
link set lo up
link add name test0 up type veth peer name test1
link set test1 up
address add 198.51.100.2/24 dev test0
route add default via 198.51.100.1
END
'
if unshare --net sh -ec "$setup" 2>/dev/null; then
  set -- unshare --net sh -ec "$setup"'exec "$@"' sh "$@"
fi
if [ -n "${SESSION_NICE_VALUE:-}" ]; then
  set -- sh -c '{ echo "$SESSION_NICE_VALUE" >/proc/self/autogroup; } 2>/dev/null; exec "$@"' sh "$@"
fi
exec setsid --wait "$@"
