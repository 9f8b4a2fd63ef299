#!/bin/bash
# Runs the coastal model twice without checkpoint calls, once with a node lost midway, and checks that both runs give
# one checksum.
# Usage: tools/demo.sh [BUILD_DIRECTORY]
set -euo pipefail

build_directory=$(realpath "${1:-build}")
image_path=$build_directory/coastal_model.png
work_directory=$(mktemp -d "$build_directory/demo.XXXXXX")
job_pid=
trap '[[ -z $job_pid ]] || kill "$job_pid" 2>/dev/null || true; wait; rm -rf "$work_directory"' EXIT

mpiexec=$build_directory/bin/mpiexec
lost_node=1
checkpoint_directory=$work_directory/checkpoints

# Each rank records the pid of its node's agent, and then becomes the model.
record_pid=(sh -c 'echo $PPID >"$0/node-$LIBRA_NODE_INDEX.pid" && exec "$@"' "$work_directory")

has_image() { compgen -G "$checkpoint_directory/node-0/job-*/checkpoint-*/confirmed" >/dev/null; }

read_checksum() { grep -o 'checksum=[0-9a-f]*' "$1"; }

exit_with_error() {
  echo "demo: $1" >&2
  exit 1
}

# Sets killed_pid if it has killed a node, and has_restored if the job has then resumed from an image.
run_forecast() {
  local step_count=$1 line
  local model=("$build_directory/bin/coastal_model" --grid 512x256x10 --steps "$step_count")
  echo "== Reference: 2 ranks on one node, without faults"
  "$mpiexec" -n 2 "${model[@]}" | tee "$work_directory/reference"

  echo "== Forecast: 12 ranks on 3 virtual nodes and a spare; the model makes no checkpoint call"
  "$mpiexec" -n 12 --virtual-nodes 3 --spare-nodes 1 --checkpoint-dir "$checkpoint_directory" --checkpoint-interval 0.2 \
    "${record_pid[@]}" "${model[@]}" --dims 3x2x2 --image "$image_path" \
    >"$work_directory/forecast" 2>"$work_directory/progress" &
  job_pid=$!

  while IFS= read -r line; do
    echo "$line"
    # After 70% of the steps, the job could finish before the signal arrives.
    if [[ -z $killed_pid && $line =~ step\ ([0-9]+)/ ]] &&
      ((BASH_REMATCH[1] * 2 >= step_count && BASH_REMATCH[1] * 10 <= step_count * 7)) && has_image; then
      killed_pid=$(<"$work_directory/node-$lost_node.pid")
      echo "== Node $lost_node is lost with its ranks and its disk: kill -9 $killed_pid"
      kill -9 "$killed_pid"
      mv "$checkpoint_directory/node-$lost_node" "$work_directory/lost-disk"
    fi
    [[ $line != *"resuming from image"* ]] || has_restored=true
  done <"$work_directory/progress"
  wait "$job_pid" || exit_with_error "the forecast exited with status $?"
  job_pid=
  cat "$work_directory/forecast"
}

killed_pid=
has_restored=false
mkfifo "$work_directory/progress"
for step_count in 3000 12000 48000; do
  run_forecast "$step_count"
  [[ -z $killed_pid ]] || break
  echo "== $step_count steps were too few: this machine computes them faster than it stores an image"
  rm -rf "$checkpoint_directory"
done

expected=$(read_checksum "$work_directory/reference")
actual=$(read_checksum "$work_directory/forecast")
$has_restored || exit_with_error "the forecast did not restart from an image"
[[ $actual == "$expected" ]] || exit_with_error "the forecast has $actual, but the reference has $expected"
echo "== Verified: both runs end with $actual"
echo "== Picture: $image_path"
