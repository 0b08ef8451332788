//! Names of up to 255 bytes are kept apart even if only their case differs, and each is listed once.

use std::collections::BTreeSet;
use std::fs::File;

use rand::Rng;
use rustix::fs::{AtFlags, OFlags, unlinkat};
use rustix::io::Errno;

use super::{FILE, Played, Probe, TURNS};
use crate::load::posix::{list, open_at, stat_at};

const LIMIT_BYTES: usize = 255;
/// Each has two bytes.
const ENDINGS: [&str; 4] = [".a", ".A", "ä", "Ä"];

pub fn play(probe: &mut Probe) -> Played {
    let rng = probe.rng();
    let len_bytes = if rng.random() { LIMIT_BYTES } else { rng.random_range(2..LIMIT_BYTES) };
    let names = ENDINGS.map(|ending| "n".repeat(len_bytes - ending.len()) + ending);
    let mut present = BTreeSet::from([FILE.to_owned()]);
    for _ in 0..TURNS {
        let ((changer, looker), index) = (probe.draw_sides(), probe.rng().random_range(0..names.len()));
        let (name, ending) = (&names[index], ENDINGS[index]);
        if present.remove(name) {
            probe.call(changer, &format!("unlink *{ending}"), |dir| unlinkat(dir, name, AtFlags::empty()))?;
        } else {
            let create = |dir: &File| open_at(dir, name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL);
            probe.call(changer, &format!("create *{ending}, of {len_bytes} bytes"), |dir| {
                create(dir).map(drop)
            })?;
            present.insert(name.clone());
        }
        for (name, ending) in names.iter().zip(ENDINGS) {
            let due = if present.contains(name) { Ok(()) } else { Err(Errno::NOENT) };
            probe.expect(looker, &format!("stat *{ending}"), due, |dir| stat_at(dir, name).map(drop))?;
        }
        let mut listed = probe.call(looker, "list", |dir| list(dir, "."))?;
        listed.sort();
        probe.judge(listed.iter().eq(&present), || format!("{listed:?}, not {present:?}"))?;
    }
    Ok(())
}
