//! A known shortfall of F1: a sync says `EIO` since another node has died that could have stored to its file.
//!
//! Each such death may fail one sync through each descriptor that was open then, and no sync after one that has covered it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use allmend_fs::FileId;
use allmend_kernel_model::File;

use crate::farm::Farm;
use crate::mount::Mount;

pub const DEAD_MAPPER: &str =
    "known issue: a sync said EIO after the death of a node that had its file mapped (F1)";

/// Some mounts, by their numbers.
type Mounts = BTreeSet<usize>;

/// The mounts that can no longer get a file's lock.
pub fn gone(farm: &Farm) -> Mounts {
    let mounts = farm.mounts.borrow();
    mounts.iter().filter(|it| it.has_ended() || it.buried.get().is_some()).map(|it| it.number).collect()
}

/// The dead that could have stored to `file`, other than `own`.
pub fn of(farm: &Farm, file: FileId, own: &Mount) -> Mounts {
    let is_one = |mount: &Mount| {
        [&mount.opened_to_store, &mount.paged].iter().all(|files| files.borrow().contains(&file))
            && mount.number != own.number
            && mount.has_died(farm)
    };
    farm.mounts.borrow().iter().filter(|it| is_one(it)).map(|it| it.number).collect()
}

/// For each descriptor of one program, the mounts whose deaths can fail no more of its syncs.
#[derive(Default)]
pub struct Settled(RefCell<BTreeMap<u64, Mounts>>);

impl Settled {
    /// Notes an open or a sync that has taken its file's lock, and began when these mounts were `gone`.
    pub fn add(&self, file: &File, gone: Mounts) {
        self.0.borrow_mut().entry(file.fh()).or_default().extend(gone);
    }

    /// The same for a sync that has said `EIO`. Returns whether one of the `dead_mappers` explains that.
    pub fn add_failure(&self, file: &File, mut gone: Mounts, dead_mappers: &Mounts) -> bool {
        let news = dead_mappers - &self.0.borrow()[&file.fh()];
        if news.is_disjoint(&gone) {
            gone.extend(news.first());
        }
        self.add(file, gone);
        !news.is_empty()
    }
}
