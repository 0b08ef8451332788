//! What a user who is not root may do to a regular file, just after another node has changed that.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{AtFlags, FallocateFlags, Mode, OFlags, Uid, XattrFlags};
use rustix::fs::{chmodat, chownat, fallocate, fsetxattr, openat};
use rustix::io::Errno;

use super::{FILE, Played, Probe, TURNS};
use crate::load::gate::{ACL, STRANGER, acl};
use crate::load::posix::{open_at, stat_at};
use crate::sys;

const READ: u16 = 4;
const WRITE: u16 = 2;

/// The stranger's rights come from the file's mode, from owning it, or from its ACL.
pub fn access(probe: &mut Probe) -> Played {
    let way = probe.rng().random_range(0..3);
    if way == 1 {
        probe.call(0, "chmod 600", |dir| chmod(dir, 0o600))?;
    }
    for _ in 0..TURNS {
        let ((setter, looker), mut rights) = (probe.draw_sides(), draw_rights(probe));
        match way {
            0 => probe.call(setter, &format!("chmod 60{rights}"), |dir| chmod(dir, 0o600 | rights))?,
            1 => {
                let owner;
                (owner, rights) = if rights >= READ { (STRANGER, READ | WRITE) } else { (0, 0) };
                let chown =
                    |dir: &File| chownat(dir, FILE, Some(Uid::from_raw(owner)), None, AtFlags::empty());
                probe.call(setter, &format!("chown {owner}"), chown)?;
            }
            _ => {
                let file = probe.call(setter, "open", |dir| open_at(dir, FILE, OFlags::RDONLY))?;
                let set = |_: &File| fsetxattr(&file, ACL, &acl(rights), XattrFlags::empty());
                probe.call(setter, &format!("set an ACL of {rights}"), set)?;
            }
        }
        try_rights(probe, looker, FILE, rights)?;
        try_rights(probe, setter, FILE, rights)?;
    }
    Ok(())
}

/// A new file gets the default ACL that another node has just given its directory.
pub fn inherit(probe: &mut Probe) -> Played {
    for turn in 0..TURNS {
        let ((setter, maker), rights, name) =
            (probe.draw_sides(), draw_rights(probe), format!("heir.{turn}"));
        let set = |dir: &File| fsetxattr(dir, "system.posix_acl_default", &acl(rights), XattrFlags::empty());
        probe.call(setter, &format!("set a default ACL of {rights}"), set)?;
        let flags = OFlags::RDONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        probe.call(maker, "create", |dir| openat(dir, &name, flags, Mode::from_raw_mode(0o666)))?;
        try_rights(probe, maker, &name, rights)?;
        try_rights(probe, setter, &name, rights)?;
    }
    Ok(())
}

/// The stranger's change clears set-ID bits that another node set after the descriptor was opened.
pub fn set_id(probe: &mut Probe) -> Played {
    let files = probe.open_both()?;
    for turn in 1..=TURNS as u64 {
        let ((setter, changer), way) = (probe.draw_sides(), probe.rng().random_range(0..3));
        probe.call(setter, "chmod 6777", |dir| chmod(dir, 0o6777))?;
        let file = &files[changer];
        let change = || match way {
            0 => file.write_all_at(b"x", 0),
            1 => file.set_len(turn),
            _ => fallocate(file, FallocateFlags::empty(), 0, turn << 12).map_err(io::Error::from),
        };
        probe.call(changer, ["write", "truncate", "allocate"][way], |_| sys::as_user(STRANGER, change))?;
        for side in [setter, changer] {
            let mode = |dir: &File| stat_at(dir, FILE).map(|is| format!("{:o}", is.st_mode & 0o7777));
            probe.expect(side, "stat", Ok("777".into()), mode)?;
        }
    }
    Ok(())
}

fn chmod(dir: &File, mode: u16) -> Result<(), Errno> {
    chmodat(dir, FILE, Mode::from_raw_mode(mode.into()), AtFlags::empty())
}

fn draw_rights(probe: &mut Probe) -> u16 {
    probe.rng().random::<u16>() & (READ | WRITE)
}

fn try_rights(probe: &mut Probe, side: usize, name: &str, rights: u16) -> Played {
    for (right, flags, what) in [(READ, OFlags::RDONLY, "read"), (WRITE, OFlags::WRONLY, "write")] {
        let due = if rights & right == 0 { Err(Errno::ACCESS) } else { Ok(()) };
        let open = |dir: &File| sys::as_user(STRANGER, || open_at(dir, name, flags).map(drop));
        probe.expect(side, &format!("open to {what}, as a stranger"), due, open)?;
    }
    Ok(())
}
