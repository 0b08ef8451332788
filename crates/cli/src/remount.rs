//! `mount -o remount`: the kernel's flags on a running mount.
//!
//! Set-ID programs and devices are never allowed unless an option says so, and only an Allmend mount is changed.

use std::path::Path;

use allmend_mount::MountTable;
use anyhow::{Context, Result, bail};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use rustix::mount::MountFlags;

/// Which flag each option sets or clears. `mount` takes `suid`, `dev` and `exec` for granted, and drops them.
const SWITCHES: [(&str, MountFlags, bool); 9] = [
    ("read-only", MountFlags::RDONLY, true),
    ("ro", MountFlags::RDONLY, true),
    ("rw", MountFlags::RDONLY, false),
    ("nosuid", MountFlags::NOSUID, true),
    ("allow-suid", MountFlags::NOSUID, false),
    ("nodev", MountFlags::NODEV, true),
    ("allow-dev", MountFlags::NODEV, false),
    ("noexec", MountFlags::NOEXEC, true),
    ("exec", MountFlags::NOEXEC, false),
];

/// What `mount` passes back from the kernel's table, and cannot change.
const FIXED: [&str; 7] =
    ["blksize", "max_read", "remount", "user_id", "group_id", "allow_other", "default_permissions"];

/// The flags that the Allmend mount at `dir` keeps unless an option changes them.
pub fn flags_at(dir: &Path) -> Result<MountFlags> {
    let none = || format!("no Allmend volume is mounted on {}; leave `remount` out", dir.display());
    let stat =
        rustix::fs::statx(CWD, dir, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID).with_context(none)?;
    let table = MountTable::read()?;
    let mount = (table.containing(dir)?)
        .filter(|mount| mount.is_ours() && stat.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        .with_context(none)?;
    let mut flags = MountFlags::NOATIME;
    mount.flags().for_each(|option| _ = apply(option, &mut flags));
    Ok(flags)
}

/// The flags that an option which `is_named` clears.
pub fn lifted_by(is_named: impl Fn(&str) -> bool) -> MountFlags {
    let is_meant = |name: &str| is_named(name) || is_named(name.trim_start_matches("allow-"));
    SWITCHES.into_iter().filter(|(name, _, sets)| !sets && is_meant(name)).map(|(_, flag, _)| flag).collect()
}

/// Changes `flags` as `option` says. Returns false if the option is not the kernel's.
pub fn apply(option: &str, flags: &mut MountFlags) -> bool {
    let switch = SWITCHES.into_iter().find(|(name, ..)| *name == option);
    if let Some((_, flag, value)) = switch {
        flags.set(flag, value);
    }
    switch.is_some() || FIXED.contains(&option.split_once('=').map_or(option, |(key, _)| key))
}

/// Gives the mount at `dir` these flags.
pub fn remount(dir: &Path, flags: MountFlags) -> Result<()> {
    let shown = dir.display();
    if flags_at(dir)?.contains(MountFlags::RDONLY) && !flags.contains(MountFlags::RDONLY) {
        refuse_if_unsafe(dir).with_context(|| format!("cannot make {shown} writable"))?;
    }
    match rustix::mount::mount_remount(dir, flags, "") {
        Err(Errno::BUSY) => {
            bail!("files in {shown} are open for writing; `fuser -vm {shown}` shows who must close them")
        }
        Err(Errno::PERM) => bail!("only root can remount {shown}; use sudo"),
        outcome => outcome.with_context(|| format!("cannot remount {shown}; unmount it and mount it again")),
    }?;
    if flags.contains(MountFlags::RDONLY) {
        // Most kernels tell the node nothing of a remount. A sync of its root makes all that it has done durable.
        let synced = std::fs::File::open(dir).and_then(|root| root.sync_all());
        synced
            .with_context(|| format!("{shown} is read-only now, but its last changes may not be durable"))?;
    }
    Ok(())
}

/// A read-only mount takes disks and volumes that a writable one refuses.
fn refuse_if_unsafe(dir: &Path) -> Result<()> {
    const ATTRIBUTE_BYTES_MAX: usize = 1 << 16;
    let mut stats = vec![0; ATTRIBUTE_BYTES_MAX];
    let length = rustix::fs::getxattr(dir, "user.allmend.stats", &mut stats)?;
    match serde_json::from_slice::<serde_json::Value>(&stats[..length])?["alerts"][0].as_str() {
        Some(reason) => bail!("{reason}. Then unmount it, and mount it again"),
        None => Ok(()),
    }
}
