#!/bin/bash
# Runs the coastal model twice, once with a rank killed midway, and checks that both runs give one checksum.
# Usage: tools/demo.sh [BUILD_DIRECTORY]
set -euo pipefail

build_directory=$(realpath "${1:-build}")
image_path=$build_directory/coastal_model.png
work_directory=$(mktemp -d "$build_directory/demo.XXXXXX")
job_pid=
trap '[[ -z $job_pid ]] || kill "$job_pid" 2>/dev/null || true; wait; rm -rf "$work_directory"' EXIT

mpiexec=$build_directory/bin/mpiexec
model=("$build_directory/bin/coastal_model" --grid 512x256x10 --steps 1500)
killed_rank=5

# Each rank records its pid, and then becomes the model.
record_pid=(sh -c 'echo $$ >"$0/rank-$LIBRA_RANK.pid" && exec "$@"' "$work_directory")

read_checksum() { grep -o 'checksum=[0-9a-f]*' "$1"; }

exit_with_error() {
  echo "demo: $1" >&2
  exit 1
}

echo "== Reference: 2 ranks on one node, without faults"
"$mpiexec" -n 2 "${model[@]}" | tee "$work_directory/reference"

echo "== Forecast: 12 ranks on 3 virtual nodes, with checkpoints"
mkfifo "$work_directory/progress"
"$mpiexec" -n 12 --virtual-nodes 3 --checkpoint-dir "$work_directory/checkpoints" \
  "${record_pid[@]}" "${model[@]}" --dims 3x2x2 --checkpoint-interval 200 --image "$image_path" \
  >"$work_directory/forecast" 2>"$work_directory/progress" &
job_pid=$!

killed_pid=
has_restored=false
while IFS= read -r line; do
  echo "$line"
  if [[ -z $killed_pid && $line == *"step 750/"* ]]; then
    killed_pid=$(<"$work_directory/rank-$killed_rank.pid")
    echo "== kill -9 $killed_pid (rank $killed_rank)"
    kill -9 "$killed_pid"
  fi
  [[ $line != *"restored the checkpoint"* ]] || has_restored=true
done <"$work_directory/progress"
wait "$job_pid" || exit_with_error "the forecast exited with status $?"
job_pid=
cat "$work_directory/forecast"

expected=$(read_checksum "$work_directory/reference")
actual=$(read_checksum "$work_directory/forecast")
$has_restored || exit_with_error "the forecast did not restart from a checkpoint"
[[ $actual == "$expected" ]] || exit_with_error "the forecast has $actual, but the reference has $expected"
echo "== Verified: both runs end with $actual"
echo "== Picture: $image_path"
