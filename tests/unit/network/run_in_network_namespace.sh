#!/bin/sh
# Usage: run_in_network_namespace.sh COMMAND...
# Runs COMMAND in a new user and network namespace with a loopback interface, or directly if the kernel allows none.
set -eu

PATH=$PATH:/usr/sbin:/sbin
unshare -Urn ip link set lo up || exec "$@"
exec unshare -Urn sh -ec 'ip link set lo up; exec "$@"' sh "$@"
