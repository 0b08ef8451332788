//! Extended attributes of every namespace and size are set, replaced and removed, and read on the other node.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use rand::Rng;
use rustix::buffer::spare_capacity;
use rustix::fs::{XattrFlags, fgetxattr, flistxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;

use super::{Played, Probe, TURNS};

const NAMES: [&str; 3] = ["security.probe", "trusted.probe", "user.probe"];
const LIMIT_BYTES: usize = 64 << 10;
const SIZES_BYTES: [usize; 5] = [0, 100, 3000, 20_000, LIMIT_BYTES];

pub fn play(probe: &mut Probe) -> Played {
    let files = probe.open_both()?;
    let mut values = BTreeMap::new();
    for _ in 0..TURNS {
        let ((setter, looker), rng) = (probe.draw_sides(), probe.rng());
        let name = NAMES[rng.random_range(0..NAMES.len())];
        if values.contains_key(name) && rng.random() {
            probe.call(setter, &format!("remove {name}"), |_| fremovexattr(&files[setter], name))?;
            values.remove(name);
        } else {
            let mut value = vec![0; SIZES_BYTES[rng.random_range(0..SIZES_BYTES.len())]];
            rng.fill(&mut value[..]);
            let set = |_: &_| fsetxattr(&files[setter], name, &value, XattrFlags::empty());
            probe.call(setter, &format!("set {name} to {} bytes", value.len()), set)?;
            values.insert(name, value);
        }
        for name in NAMES {
            let due = values.get(name);
            let is_right = |_: &_| get(&files[looker], name).map(|got| Some(&got) == due);
            probe.expect(
                looker,
                &format!("compare {name}"),
                due.map(|_| true).ok_or(Errno::NODATA),
                is_right,
            )?;
        }
        probe.expect(looker, "list", Ok(values.keys().copied().collect()), |_| list(&files[looker]))?;
    }
    Ok(())
}

fn get(file: &File, name: &str) -> io::Result<Vec<u8>> {
    let mut value = Vec::with_capacity(LIMIT_BYTES);
    fgetxattr(file, name, spare_capacity(&mut value))?;
    Ok(value)
}

/// Which of [`NAMES`] the file has. A security module may have given it others.
fn list(file: &File) -> io::Result<Vec<&'static str>> {
    let mut list = Vec::with_capacity(LIMIT_BYTES);
    flistxattr(file, spare_capacity(&mut list))?;
    let is_listed = |name: &&str| list.split(|&byte| byte == 0).any(|listed| listed == name.as_bytes());
    Ok(NAMES.into_iter().filter(is_listed).collect())
}
