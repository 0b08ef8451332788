//! An open directory keeps working while another node moves it about, and is empty once that node removes it.

use std::fs::File;

use rand::Rng;
use rustix::fs::{AtFlags, OFlags, fstat, mkdirat, renameat, unlinkat};
use rustix::io::Errno;

use super::{Played, Probe, TURNS};
use crate::load::client::OPEN_TO_ALL;
use crate::load::posix::{list, open_at, stat_at};

const PLACES: [&str; 4] = ["one", "other", "below/one", "below/other"];
const CHILD: &str = "child";

pub fn play(probe: &mut Probe) -> Played {
    let ((mover, user), mut at) = (probe.draw_sides(), 0);
    for path in ["below", PLACES[at]] {
        probe.call(mover, &format!("mkdir {path}"), |dir| mkdirat(dir, path, OPEN_TO_ALL))?;
    }
    let held = probe.call(user, "open it", |dir| open_at(dir, PLACES[at], OFlags::RDONLY))?;
    for _ in 0..TURNS {
        let from = PLACES[at];
        at = (at + probe.rng().random_range(1..PLACES.len())) % PLACES.len();
        let (to, child) = (PLACES[at], format!("{}/{CHILD}", PLACES[at]));
        probe.call(mover, &format!("move {from} to {to}"), |dir| renameat(dir, from, dir, to))?;
        probe.call(user, "mkdir in it", |_| mkdirat(&held, CHILD, OPEN_TO_ALL))?;
        probe.expect(user, "list it", Ok(vec![CHILD.into()]), |_| list(&held, "."))?;
        // Until it looks up the new path, the user's kernel believes in the old.
        if probe.rng().random() {
            probe.call(user, &format!("stat {child}"), |dir| stat_at(dir, &child))?;
        }
        if probe.rng().random() {
            probe.expect(user, &format!("stat {from}"), Err(Errno::NOENT), |dir| {
                stat_at(dir, from).map(drop)
            })?;
        }
        probe.call(mover, &format!("rmdir {child}"), |dir| unlinkat(dir, &child, AtFlags::REMOVEDIR))?;
        probe.expect(user, "stat in it", Err(Errno::NOENT), |_| stat_at(&held, CHILD).map(drop))?;
    }
    probe.call(mover, "rmdir it", |dir| unlinkat(dir, PLACES[at], AtFlags::REMOVEDIR))?;
    probe.expect(user, "fstat it", Ok(0), |_| fstat(&held).map(|is| is.st_nlink))?;
    let create = |_: &File| open_at(&held, CHILD, OFlags::WRONLY | OFlags::CREATE).map(drop);
    probe.expect(user, "create in it", Err(Errno::NOENT), create)
}
