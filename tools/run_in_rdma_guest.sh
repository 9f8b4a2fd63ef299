#!/bin/sh
# Usage: run_in_rdma_guest.sh COMMAND [ARGUMENT...]
# Runs a command in an emulated x86-64 guest with a software RoCE device, and returns its exit status. The guest sees this
# machine's files read-only, and has no network. Its /tmp is writable, and empty but for the working directory.
# It needs `install_packages.sh guest`. Debian's
# kernel is downloaded once and unpacked in ~/.cache/libra; it is not installed.
set -eu

kernel_directory=${XDG_CACHE_HOME:-$HOME/.cache}/libra/guest-kernel
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/root

if [ ! -d "$kernel_directory" ]; then
  package=$(apt-cache depends linux-image-amd64 | sed -n 's/^ *Depends: //p')
  (cd "$work_directory" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$package")
  mkdir -p "$kernel_directory.$$"
  dpkg-deb --extract "$work_directory"/*.deb "$kernel_directory.$$"
  mv -T "$kernel_directory.$$" "$kernel_directory" || rm -rf "$kernel_directory.$$"
fi

# Copies a module, and lists it after those that it depends on.
add_module() {
  path=$(find "$kernel_directory" -name "$(echo "$1" | tr _- '??').ko" | head -n 1)
  [ -n "$path" ] && [ ! -e "$root/modules/$1.ko" ] || return 0
  cp "$path" "$root/modules/$1.ko"
  for dependency in $(tr '\0' '\n' <"$path" | sed -n 's/^depends=//p' | tr , ' '); do add_module "$dependency"; done
  echo "$1" >>"$root/modules/order"
}

quote_words() {
  for word in "$@"; do printf "'%s' " "$(printf %s "$word" | sed "s/'/'\\\\''/g")"; done
}

mkdir -p "$root/modules" "$root/host" "$root/work"
pwd -P >"$root/working_directory"
cp "$(command -v busybox)" "$root/busybox"
for module in virtio_pci 9pnet_virtio 9p dummy crc32_generic rdma_rxe rdma_ucm; do add_module $module; done

cat >"$root/command" <<END
set -e
ip link set lo up
ip link add name roce0 up type dummy
ip address add 198.51.100.1/24 dev roce0
rdma link add rxe0 type rxe netdev roce0
ulimit -l unlimited
cd $(quote_words "$(pwd -P)")
exec $(quote_words "$@")
END

cat >"$root/init" <<'END'
#!/busybox sh
for module in $(/busybox cat /modules/order); do /busybox insmod "/modules/$module.ko"; done
/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
/busybox mount -t proc proc /host/proc
/busybox mount -t sysfs sys /host/sys
/busybox mount -t devtmpfs dev /host/dev
/busybox mkdir /host/dev/shm
working_directory=/host$(/busybox cat /working_directory)
/busybox mount -o bind "$working_directory" /work
for directory in tmp run dev/shm; do /busybox mount -t tmpfs tmp "/host/$directory"; done
case $working_directory in /host/tmp/*)
  /busybox mkdir -p "$working_directory"
  /busybox mount -o bind /work "$working_directory"
esac
/busybox hostname guest
PATH=/usr/sbin:/usr/bin HOME=/tmp /busybox chroot /host /bin/sh -c "$(/busybox cat /command)" </host/dev/null
echo $? >/host/dev/ttyS1
/busybox poweroff -f
END
chmod +x "$root/init"
(cd "$root" && find . | busybox cpio -o -H newc 2>/dev/null) >"$work_directory/initramfs"

qemu-system-x86_64 -accel tcg -cpu Nehalem -smp 4 -m 4G -nodefaults -display none -no-reboot \
  -kernel "$kernel_directory"/boot/vmlinuz-* -initrd "$work_directory/initramfs" -append 'console=ttyS0 loglevel=1 panic=-1' \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
  -serial stdio -serial "file:$work_directory/status" </dev/null
status=$(tr -dc 0-9 <"$work_directory/status")
exit "${status:-1}"
