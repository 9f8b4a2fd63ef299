#!/bin/bash
# Builds Libra against glibc 2.28, as on RHEL 8, with tools/conda-packages.txt and without privileges. Then it runs a job
# on that C library, stops it at an image and resumes it. With --build-only it runs no job.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$PWD/build-old-glibc
prefix=${XDG_CACHE_HOME:-$HOME/.cache}/libra/conda-$(cksum <tools/conda-packages.txt | cut -d ' ' -f 1)

if [ ! -e "$prefix/complete" ]; then
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge --file tools/conda-packages.txt
  touch "$prefix/complete"
fi

# The programs run with the sysroot's loader and libraries instead of this system's.
sysroot=$(echo "$prefix"/*-conda-linux-gnu/sysroot)
link_options="-Wl,--dynamic-linker,$(echo "$sysroot"/lib64/ld-linux*) -Wl,--disable-new-dtags"
link_options+=" -Wl,-rpath,$prefix/lib:$sysroot/lib64 -Wl,-rpath-link,$prefix/lib"
run_in_environment() { micromamba run --prefix "$prefix" "$@"; }
run_in_environment cmake -S . -B "$build_directory" -G Ninja --log-level=WARNING -DLIBRA_BUILD_TESTS=OFF \
  -DCMAKE_EXE_LINKER_FLAGS_RELEASE="$link_options"
run_in_environment cmake --build "$build_directory" --parallel "${BUILD_JOBS:-$(tools/count_build_jobs.sh)}"
[ "${1:-}" != --build-only ] || exit 0

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
source_path=$PWD/tests/programs/paced_model.c
cd "$directory"
PATH=$build_directory/bin:$PATH
run_in_environment mpicc "$source_path" -o model $link_options
job=(mpiexec -n 4 --virtual-nodes 2 --checkpoint-dir checkpoints --resume-or-start ./model 5000)

"${job[@]}" >first.log &
mpiexec_pid=$!
until grep -q '^step 3$' first.log; do
  kill -0 $mpiexec_pid
  sleep 0.1
done
grep -q 'libc-2\.28\.so' "/proc/$mpiexec_pid/maps"
kill -TERM $mpiexec_pid
status=0
wait $mpiexec_pid || status=$?
[ $status = 75 ] || { echo "check_old_glibc.sh: the job has exit status $status instead of 75 after SIGTERM" >&2; exit 1; }
touch no-delay
"${job[@]}" >second.log

mkdir reference
touch reference/no-delay
mpiexec -n 4 -wdir reference "$PWD/model" 5000 >reference.log
cat first.log second.log | cmp - reference.log
for rank in 0 1 2 3; do cmp {.,reference}/history-$rank.txt; done
echo "glibc 2.28: the resumed job equals an undisturbed one"
