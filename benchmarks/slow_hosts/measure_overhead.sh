#!/bin/bash
# Compares the default settings with --balance-cores off --slow-hosts ignore, alternately, on idle and even cores.
# Usage: measure_overhead.sh BUILD_DIRECTORY RANK_COUNT NODE_COUNT DURATION_S
# Prints the mean step in ms of each pair of runs. Fewer ranks than cores would hide the cost for the agent.
set -euo pipefail
build=$(realpath "$1") rank_count=$2 node_count=$3 duration_s=$4
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$directory"

measure_step_ms() {
  rm -f finish
  (sleep "$duration_s" && touch finish) &
  "$build/bin/mpiexec" -n "$rank_count" --virtual-nodes "$node_count" "$@" >output
  awk -F= 'NR == 2 { start = $3 } END { printf "%.3f", 1000 * ($3 - start) / (NR - 2) }' output
}

while read -r name arguments; do
  read -ra program <<<"$arguments"
  program=("$build/benchmarks/bin/uneven_work" "${program[@]}")
  echo "$name off $(measure_step_ms --balance-cores off --slow-hosts ignore "${program[@]}" </dev/null)" \
    "default $(measure_step_ms "${program[@]}" </dev/null)"
done <<END
first-level-cache 8 600000
second-level-cache 384 12000
memory 50000 20
imbalance 384 6000 $((rank_count / 2)) 2
short-steps 8 1000
END
