#!/bin/sh
# Usage: unpack_current_slurm.sh PREFIX [SUITE]
# Unpacks the Slurm of a later Debian release (default: trixie) with its libraries under PREFIX, from this system's
# Debian mirror, and installs nothing. The tests use it if LIBRA_SLURM_PREFIX is PREFIX.
set -eu

prefix=$(realpath --canonicalize-missing "$1")
suite=${2:-trixie}
[ ! -e "$prefix/complete" ] || exit 0
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep '/debian/$' | head -n 1)
[ -n "$mirror" ] || { echo "unpack_current_slurm.sh: apt has no Debian mirror" >&2; exit 1; }

state=$(mktemp -d)
trap 'rm -rf "$state"' EXIT
chmod 755 "$state"
mkdir -p "$state/lists/partial" "$state/archives/partial" "$prefix/bin"
touch "$state/status"
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main" >"$state/sources.list"
run_apt() {
  apt-get -qq -o Dir::Etc::sourcelist="$state/sources.list" -o Dir::Etc::sourceparts=- -o Dir::Cache="$state" \
    -o Dir::State::lists="$state/lists" -o Dir::State::status="$state/status" -o Debug::NoLocking=1 "$@"
}
run_apt update
run_apt install -y --download-only --no-install-recommends slurmctld slurmd slurm-client patchelf
for package in "$state"/archives/*.deb; do dpkg-deb --extract "$package" "$prefix"; done

# The programs need the C library of their own release.
library_directory=$(dirname "$prefix"/usr/lib/*/libc.so.6)
loader=$(echo "$library_directory"/ld-linux*)
ln -sfn "$library_directory/slurm-wlm" "$prefix/plugins"
for path in sbin/slurmctld-wlm sbin/slurmd-wlm sbin/slurmstepd-wlm bin/salloc bin/sbatch bin/scancel bin/scontrol \
  bin/sinfo bin/squeue bin/srun; do
  "$loader" --library-path "$library_directory" "$prefix/usr/bin/patchelf" --set-interpreter "$loader" --force-rpath \
    --set-rpath "$library_directory:$prefix/plugins" --output "$prefix/bin/$(basename "$path" -wlm)" "$prefix/usr/$path"
done
chmod +x "$prefix"/bin/*
printf 'ClusterName=test\nSlurmctldHost=localhost\nPluginDir=%s\n' "$prefix/plugins" >"$state/slurm.conf"
SLURM_CONF="$state/slurm.conf" "$prefix/bin/srun" --version >"$state/version"
mv "$state/version" "$prefix/complete"
