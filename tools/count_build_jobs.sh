#!/bin/sh
# Prints how many compilers can run at once, given the cores and the available memory, cgroup limits included.
# Usage: count_build_jobs.sh [BUILD_COUNT], the number of concurrent builds that share the memory (default 1).
set -eu

# The largest translation unit needs about 440 MiB, and 720 MiB with sanitizers.
job_memory_kib=$((768 * 1024))

list_memory_limits_kib() {
  awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo
  while IFS=: read -r _ controllers path; do
    case $controllers in
      '') root=/sys/fs/cgroup name=memory.max ;;
      memory) root=/sys/fs/cgroup/memory name=memory.limit_in_bytes ;;
      *) continue ;;
    esac
    while :; do
      # A cgroup without a limit has "max", and one above the container's root has no file.
      if limit=$(grep -sx '[0-9]*' "$root$path/$name"); then echo $((limit / 1024)); fi
      [ -n "$path" ] || break
      path=${path%/*}
    done
  done </proc/self/cgroup
}

memory_job_count=$(($(list_memory_limits_kib | sort -n | head -n 1) / job_memory_kib / ${1:-1}))
# nproc would obey OMP_NUM_THREADS, which cluster profiles often set to 1.
core_count=$(env -u OMP_NUM_THREADS nproc)
job_count=$((memory_job_count < core_count ? memory_job_count : core_count))
echo $((job_count > 0 ? job_count : 1))
