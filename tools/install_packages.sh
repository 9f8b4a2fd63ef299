#!/bin/sh
# Usage: install_packages.sh GROUP...
# Installs the missing Debian or Ubuntu packages of each group: build, package, test, launchers, guest, lint or cache.
# With INSTALL_PACKAGES=no in the environment it does nothing.
set -eu

list_packages() {
  case $1 in
    build) echo g++ gfortran cmake ninja-build python3 python3-jinja2 libcli11-dev libfmt-dev libxxhash-dev libsodium-dev nlohmann-json3-dev \
      libfabric-dev libhwloc-dev libisal-dev libpng-dev zlib1g-dev robin-map-dev ;;
    package) echo dpkg-dev file ;;
    test) echo libgtest-dev libgmock-dev librapidcheck-dev libbenchmark-dev python3-pytest \
      python3-pytest-xdist iproute2 nftables pkg-config libhdf5-dev libnetcdf-dev ;;
    # Debian starts a system-wide sshd with these, so `make test` leaves them out and skips their tests.
    launchers) echo openssh-client openssh-server slurmctld slurmd slurm-client munge ;;
    # For tools/run_in_rdma_guest.sh.
    guest) echo qemu-system-x86 busybox-static ibverbs-providers ;;
    lint) echo clang-format mypy ;;
    cache) echo ccache ;;
    *) echo "install_packages.sh: group '$1' is not build, package, test, launchers, guest, lint or cache" >&2; exit 2 ;;
  esac
}

[ "${INSTALL_PACKAGES:-yes}" != no ] || exit 0
packages=$(for group in "$@"; do list_packages "$group"; done)
if ! command -v dpkg-query >/dev/null; then
  echo "This system has no dpkg; the build needs the equivalents of:" $packages >&2
  exit 0
fi

missing_packages=$(for package in $packages; do
  dpkg-query --show --showformat='${Status}' "$package" 2>/dev/null | grep -q 'ok installed' || echo "$package"
done)
[ -n "$missing_packages" ] || exit 0

echo "Installing" $missing_packages
[ "$(id -u)" = 0 ] && privilege= || privilege=sudo
# One unreachable repository fails the update, although the others may have the packages.
$privilege apt-get update -qq || true
$privilege env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $missing_packages && exit
echo "install_packages.sh: cannot install the packages. Have an administrator run: apt-get install" $missing_packages >&2
echo "To build with dependencies from another source, run: make INSTALL_PACKAGES=no" >&2
exit 1
