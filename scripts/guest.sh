# What the scripts that boot a guest under QEMU have in common. They source this file, after `setup.sh`.
# shellcheck shell=bash disable=SC2034,SC2154

qemu=(qemu-system-x86_64 -cpu Nehalem -display none -monitor none)
kernel_options="console=ttyS0 loglevel=3 tsc=reliable mitigations=off"

# prepare_guest KERNEL DIR [MODULE...] <SCRIPT: makes `qemu` boot a kernel of `need_kernel` into that script, which
# busybox runs. It finds this machine's files under /host, read-only, and DIR/shared under /shared.
prepare_guest() {
    local packages=$target/tools/kernels/$1/ work=$2 root=$2/guest modules where module number=100
    modules=$(find "$packages" -type d -path '*/lib/modules/*' -prune)
    where=(--dirname "${modules%/lib/modules/*}" --set-version "${modules##*/}")
    flock "$packages" sh -c '[ -e "$0/modules.dep" ] || depmod --basedir "$1" "$2"' "$modules" "${where[1]}" "${where[3]}"
    rm -rf "$root"
    mkdir -p "$root"/{bin,modules,host,plain,shared} "$work/shared"
    cp "$(find "$packages" -path '*/bin/busybox')" "$root/bin/"
    for module in $(modprobe "${where[@]}" --show-depends --all "${@:3}" virtio_pci 9pnet_virtio 9p fuse |
        awk '$1 == "insmod" && !seen[$2]++ { print $2 }'); do
        number=$((number + 1))
        xz --decompress --force --stdout "$module" >"$root/modules/$number.ko"
    done
    realpath . "$target" >"$root/needed"
    cat - /dev/fd/3 3<&0 >"$root/init" <<'GUEST'
#!/bin/busybox sh
/bin/busybox --install -s /bin
set -e
# Some are for other processors.
for module in /modules/*; do insmod $module 2>/dev/null || true; done
ip link set lo up
mount -t 9p -o ro,trans=virtio,version=9p2000.L,msize=512000,cache=loose host /host
mount --bind /host /plain
mount -t 9p -o trans=virtio,version=9p2000.L shared /shared
mount -t proc none /host/proc
mount -t sysfs none /host/sys
mount -t fusectl none /host/sys/fs/fuse/connections
mount -t cgroup2 none /host/sys/fs/cgroup
mount -t devtmpfs none /host/dev
mkdir /host/dev/shm /host/dev/pts
mount -t tmpfs -o size=90% none /host/dev/shm
mount -t devpts none /host/dev/pts
mount -t tmpfs none /host/run
mount -t tmpfs none /host/tmp
# One of those may hide the checkout or the build.
while read -r dir; do
    [ -d "/host$dir" ] || { mkdir -p "/host$dir" && mount --bind "/plain$dir" "/host$dir"; }
done </needed
ln -s /proc/self/fd /host/dev/fd
ln -s fd/0 /host/dev/stdin
ln -s fd/1 /host/dev/stdout
ln -s fd/2 /host/dev/stderr
echo "Linux $(uname -r)"
GUEST
    chmod +x "$root/init"
    (cd "$root" && find . | bin/busybox cpio -o -H newc 2>/dev/null) >"$work/initrd"
    # QEMU translates a program anew for each address that it is loaded at, and is slow to clear memory.
    kernel_options+=" panic=-1 cryptomgr.notests norandmaps init_on_alloc=0 transparent_hugepage=never"
    qemu+=(-no-reboot -kernel "$(find "$packages" -type f -name 'vmlinuz*' -print -quit)" -initrd "$work/initrd"
        -virtfs "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"
        -virtfs "local,path=$work/shared,mount_tag=shared,security_model=none")
}
