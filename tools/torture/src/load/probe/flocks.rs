//! `flock` is shared by readers and not by a writer, and ends when its file is closed.

use std::fs::File;

use rand::Rng;
use rustix::fs::{FlockOperation, OFlags, flock};
use rustix::io::Errno;

use super::{FILE, Played, Probe, TURNS};
use crate::load::posix::open_at;
use crate::sys;

pub fn play(probe: &mut Probe) -> Played {
    for _ in 0..TURNS {
        let ((holder, rival), rng) = (probe.draw_sides(), probe.rng());
        let (is_shared, wants_shared, closes) = (rng.random(), rng.random(), rng.random());
        let access = if rng.random() { OFlags::RDONLY } else { OFlags::RDWR };
        let mut open = |side| probe.call(side, &format!("open {access:?}"), |dir| open_at(dir, FILE, access));
        let (held, wanted) = (open(holder)?, open(rival)?);
        try_lock(probe, holder, &held, is_shared, true)?;
        try_lock(probe, rival, &wanted, wants_shared, is_shared && wants_shared)?;
        if closes {
            probe.call(holder, "close", |_| sys::close(held))?;
        } else {
            probe.call(holder, "unlock", |_| flock(&held, FlockOperation::Unlock))?;
        }
        try_lock(probe, rival, &wanted, false, true)?;
        probe.call(rival, "unlock", |_| flock(&wanted, FlockOperation::Unlock))?;
    }
    Ok(())
}

fn try_lock(probe: &mut Probe, side: usize, file: &File, shared: bool, is_free: bool) -> Played {
    let how =
        if shared { FlockOperation::NonBlockingLockShared } else { FlockOperation::NonBlockingLockExclusive };
    let lock = |_: &_| match flock(file, how) {
        Err(Errno::WOULDBLOCK) => Ok(false),
        locked => locked.map(|()| true),
    };
    probe.expect(side, &format!("{how:?}"), Ok(is_free), lock)
}
