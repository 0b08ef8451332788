# For Rocky Linux and RHEL. `scripts/package-rpm` builds the program first, and defines `built_version` and `staged`.
Name:       allmend
Version:    %{built_version}
Release:    1
Summary:    Cluster file system for peers that share one iSCSI disk
# The program has the C library linked in.
License:    Apache-2.0 AND LGPL-2.1-or-later

%global debug_package %{nil}
%global _build_id_links none
# Only a gateway loads these, so no other node needs the C library that they were built for.
%global __requires_exclude_from ^/usr/lib/allmend/
%global __provides_exclude_from ^/usr/lib/allmend/

%description
Every node mounts the same volume, and reads and writes the disk itself. A node
that dies, hangs or is cut off is fenced by the others, which replay its journal
and carry on.

%install
cd %{staged}
install -Dm755 allmend %{buildroot}/usr/bin/allmend
install -d %{buildroot}/usr/sbin %{buildroot}/etc/allmend
ln -s ../bin/allmend %{buildroot}/usr/sbin/mount.allmend
ln -s ../bin/allmend %{buildroot}/usr/sbin/mount.fuse.allmend
ln -s ../bin/allmend %{buildroot}/usr/sbin/mount.fuseblk.allmend
install -m755 -t %{buildroot}/usr/sbin packaging/umount.fuse.allmend
install -Dm644 -t %{buildroot}/usr/lib/systemd/system packaging/allmend@.service packaging/allmend-scrub@.*
install -Dm644 packaging/sysctl.conf %{buildroot}/usr/lib/sysctl.d/60-allmend.conf
install -Dm644 packaging/modules.conf %{buildroot}/usr/lib/modules-load.d/allmend.conf
install -Dm644 -t %{buildroot}/usr/share/allmend packaging/alerts.yml packaging/dashboard.json packaging/example.conf
install -Dm644 -t %{buildroot}/usr/share/allmend/gateway packaging/gateway/*.conf
install -Dm755 -t %{buildroot}/usr/share/allmend/gateway packaging/gateway/start-ganesha
install -Dm644 -t %{buildroot}/usr/lib/allmend gateway/*.so
install -Dm755 -t %{buildroot}/usr/share/allmend packaging/prune-updatedb packaging/keep-trust
install -Dm644 -t %{buildroot}/usr/share/doc/allmend docs/*.md SECURITY.md LICENSE
install -Dm644 -t %{buildroot}/usr/share/man/man8 manual/man8/*
install -Dm644 manual/allmend.bash %{buildroot}/usr/share/bash-completion/completions/allmend
install -Dm644 -t %{buildroot}/usr/share/fish/vendor_completions.d manual/allmend.fish
install -Dm644 -t %{buildroot}/usr/share/zsh/site-functions manual/_allmend

# Mounts are not restarted: that would take the files from running jobs. See "Upgrades" in operations.md.
%post
[ "$1" -gt 1 ] || /usr/share/allmend/keep-trust /etc --new
/usr/share/allmend/keep-trust
if [ -d /run/systemd/system ]; then
    systemctl daemon-reload || true
    # As the next boot would, so that a value in /etc/sysctl.d wins over ours.
    modprobe -q fuse || true
    /usr/lib/systemd/systemd-sysctl --prefix=/fs/fuse/max_pages_limit || true
fi

%triggerin -- mlocate, plocate
/usr/share/allmend/prune-updatedb || true

%files
%dir /etc/allmend
/usr/bin/allmend
/usr/sbin/mount.allmend
/usr/sbin/mount.fuse.allmend
/usr/sbin/mount.fuseblk.allmend
/usr/sbin/umount.fuse.allmend
/usr/lib/systemd/system/allmend@.service
/usr/lib/systemd/system/allmend-scrub@.*
/usr/lib/sysctl.d/60-allmend.conf
/usr/lib/modules-load.d/allmend.conf
/usr/lib/allmend
/usr/share/allmend
%doc /usr/share/doc/allmend
/usr/share/man/man8/*
/usr/share/bash-completion/completions/allmend
/usr/share/fish/vendor_completions.d/allmend.fish
/usr/share/zsh/site-functions/_allmend
