#!/bin/bash
# Runs the tests of the concurrent parts under ThreadSanitizer.
# Usage: tools/check_races.sh [--build-only] [BUILD_DIRECTORY]
set -euo pipefail
cd "$(dirname "$0")/.."
is_build_only=false
if [ "${1:-}" = --build-only ]; then
  is_build_only=true
  shift
fi
build_directory=$(realpath --canonicalize-missing "${1:-build-tsan}")
job_count=$(($(nproc) / 4 + 3))

make test-build BUILD_DIR="$build_directory" CMAKE_OPTIONS="-DLIBRA_SANITIZERS=thread -DLIBRA_BUILD_FORTRAN=OFF"
if $is_build_only; then exit; fi

# Reports go to files, because tests kill processes and ignore the output and exit status of some.
report_directory=$build_directory/race-reports
rm -rf "$report_directory"
mkdir "$report_directory"
export TSAN_OPTIONS="log_path=$report_directory/report atexit_sleep_ms=0"

# GCC 12's run time does not start if the kernel randomizes more than 28 bits of the mapping addresses.
prefix=()
if setarch --addr-no-randomize true 2>/dev/null; then prefix=(setarch --addr-no-randomize); fi

status=0
"${prefix[@]}" ctest --test-dir "$build_directory" --output-on-failure --timeout 600 --parallel "$job_count" \
  --tests-regex 'threads|^(agent|launcher|network|network_cut)_test$|^(point_to_point|communicator_mpi)_test_.*x3' || status=1
LIBRA_BUILD_DIR=$build_directory "${prefix[@]}" pytest-3 -q --numprocesses "$job_count" \
  tests/integration/test_{checkpoints,join_mode,life_cycle,mpiexec_streams,report}.py \
  tests/fault/test_{agent_failure,checkpoint_faults,deadlock,node_failure,rank_failure,restart_memory}.py || status=1
if compgen -G "$report_directory/*" >/dev/null; then
  cat "$report_directory"/*
  status=1
fi
exit $status
