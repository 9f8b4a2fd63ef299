#!/bin/sh
# Usage: run_in_network_namespace.sh COMMAND...
# Runs COMMAND in a new user and network namespace with a loopback interface, or directly if the kernel allows none.
# RTO_MIN, such as 20s, sets TCP's minimum retransmission timeout. COMMAND sees the variable only if it applies.
set -eu

PATH=$PATH:/usr/sbin:/sbin
unshare -Urn ip link set lo up || exec env -u RTO_MIN "$@"
exec unshare -Urn sh -ec '
  ip link set lo up
  [ -z "${RTO_MIN-}" ] || ip route change local 127.0.0.1 dev lo table local rto_min "$RTO_MIN"
  exec "$@"' sh "$@"
