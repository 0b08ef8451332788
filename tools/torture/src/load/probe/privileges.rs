//! What a user may do because a file is theirs or their group's, and what writing to it takes away.

use std::fs::File;
use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{AtFlags, Gid, Mode, OFlags, Uid, XattrFlags, chownat, fchmod, fgetxattr, fsetxattr, fstat};
use rustix::io::Errno;

use super::{FILE, Played, Probe, TURNS};
use crate::load::gate::STRANGER;
use crate::load::posix::open_at;
use crate::sys;

const CAPABILITY: &str = "security.capability";
/// The right to bind low ports, as revision 2 encodes it.
const BIND_SERVICE: [u8; 20] = [0, 0, 0, 2, 0, 4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// The kernel refuses him by itself, on a dead mount too (`setattr_prepare`). So that is an answer only if the mount still gives one.
fn may_stranger_chmod(file: &File, mode: Mode) -> Result<bool, Errno> {
    match sys::as_user(STRANGER, || fchmod(file, mode)) {
        Err(Errno::PERM) => fstat(file).map(|_| false),
        changed => changed.map(|()| true),
    }
}

/// The stranger has the file, or its group has, until another node takes it away.
pub fn former_owner(probe: &mut Probe) -> Played {
    const MODE: Mode = Mode::from_raw_mode(0o040);
    let files = probe.open_both()?;
    probe.call(0, "chmod 040", |_| fchmod(&files[0], MODE))?;
    for _ in 0..TURNS {
        let ((taker, loser), is_owner) = (probe.draw_sides(), probe.rng().random());
        for (id, is_allowed) in [(STRANGER, true), (0, false)] {
            let (user, group) = if is_owner { (id, 0) } else { (0, id) };
            let (uid, gid) = (Some(Uid::from_raw(user)), Some(Gid::from_raw(group)));
            let chown = |dir: &File| chownat(dir, FILE, uid, gid, AtFlags::empty());
            probe.call(taker, &format!("chown {user}:{group}"), chown)?;
            if is_owner {
                // A new owner may be refused until the kernel has looked. A former one is refused regardless.
                if is_allowed {
                    probe.expect(loser, "fstat", Ok(id), |_| fstat(&files[loser]).map(|is| is.st_uid))?;
                }
                let may_chmod = |_: &_| may_stranger_chmod(&files[loser], MODE);
                probe.expect(loser, "chmod, as a stranger", Ok(is_allowed), may_chmod)?;
            } else {
                let due = if is_allowed { Ok(()) } else { Err(Errno::ACCESS) };
                let open =
                    |dir: &File| sys::as_user(STRANGER, || open_at(dir, FILE, OFlags::RDONLY).map(drop));
                probe.expect(loser, "open to read, as a stranger", due, open)?;
            }
        }
    }
    Ok(())
}

/// Even root's change clears a capability that another node has set, but it leaves the set-ID bits.
pub fn capabilities(probe: &mut Probe) -> Played {
    const MODE: u32 = 0o6755;
    let files = probe.open_both()?;
    probe.call(0, "chmod 6755", |_| fchmod(&files[0], Mode::from_raw_mode(MODE)))?;
    for turn in 1..=TURNS as u64 {
        let ((setter, changer), way) = (probe.draw_sides(), probe.rng().random_range(0..2));
        let get = |side: usize| fgetxattr(&files[side], CAPABILITY, &mut [0; 64]);
        let set = |_: &_| fsetxattr(&files[setter], CAPABILITY, &BIND_SERVICE, XattrFlags::empty());
        probe.call(setter, "set a capability", set)?;
        probe.expect(setter, "get it", Ok(BIND_SERVICE.len()), |_| get(setter))?;
        let file = &files[changer];
        let change = |_: &_| if way == 0 { file.write_all_at(b"x", 0) } else { file.set_len(turn + 1) };
        probe.call(changer, ["write", "truncate"][way], change)?;
        for side in [setter, changer] {
            probe.expect(side, "get it", Err(Errno::NODATA), |_| get(side))?;
            let mode = |_: &_| fstat(&files[side]).map(|is| format!("{:o}", is.st_mode & 0o7777));
            probe.expect(side, "fstat", Ok(format!("{MODE:o}")), mode)?;
        }
    }
    Ok(())
}

/// The file goes to the stranger and back, and he tries a `chmod` at once, from a thread whose name is not UTF-8.
pub fn present_owner(probe: &mut Probe) -> Played {
    let files = probe.open_both()?;
    for turn in 0..2 * TURNS {
        let ((giver, side), owner) = (probe.draw_sides(), [STRANGER, 0][turn % 2]);
        probe.call(side, "fstat", |_| fstat(&files[side]))?;
        let chown = |dir: &File| chownat(dir, FILE, Some(Uid::from_raw(owner)), None, AtFlags::empty());
        probe.call(giver, &format!("chown {owner}"), chown)?;
        let outcome = probe.race("chmod, as a stranger", &[side], |racer| {
            rustix::thread::set_name(c"job\xff").expect("a thread may have any name");
            racer.call("chmod", |_| may_stranger_chmod(&files[side], Mode::RWXU))
        })?;
        probe.judge(outcome == [owner == STRANGER], || format!("whether it was allowed: {outcome:?}"))?;
    }
    Ok(())
}
