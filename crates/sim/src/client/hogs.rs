//! The calls that are about space itself.

use std::cell::Cell;
use std::rc::Rc;

use allmend_fs::{Allocate, Error, FileKind, IfExists, NewFile};

use super::Client;
use crate::dice::{between, one_in, pick_any};
use crate::space::Hog;

/// What a hog needs for its inode, its name and its tree.
const OVERHEAD_BLOCKS: u64 = 32;

impl Client {
    pub(super) async fn statfs(&self) -> Option<()> {
        let usage = self.call("statfs", self.fs.statfs()).await?.1.expect("statfs failed");
        assert!(usage.free_blocks <= usage.blocks && usage.files > 0, "{usage:?}");
        Some(())
    }

    /// Takes much of what is surely left, or now and then too much. Some hogs are unlinked and stay open.
    pub(super) async fn hog(&mut self) -> Option<()> {
        self.hog = None;
        let (budget, yard) = (&self.farm.budget, self.farm.layout().yard);
        let left = budget.surely_free_blocks(budget.refunded_blocks());
        let blocks = 1 + if one_in(16) { left + 5000 } else { between(left / 3..=left * 9 / 10) };
        let open = Rc::new(());
        let hog = Rc::new(Hog {
            name: format!("hog{}", budget.hogs.borrow().len()),
            blocks: blocks + OVERHEAD_BLOCKS,
            mount: self.mount.number,
            is_made: Cell::new(false),
            is_unlinked: Cell::new(false),
            open: Rc::downgrade(&open),
        });
        budget.charge(hog.blocks);
        budget.hogs.borrow_mut().push(hog.clone());
        let create =
            self.fs.create(yard, hog.name.as_bytes(), NewFile::of(FileKind::Regular, 0), IfExists::Fail);
        let created = self.call(("create", &hog.name), create).await?.1;
        hog.is_made.set(true);
        let handle = unless_full(created)?.1;
        let reserve = self.fs.allocate(&handle, Allocate::Reserve { keep_size: false }, 0, blocks * 4096);
        let reserved = unless_full(self.call(("reserve", &hog.name, blocks), reserve).await?.1);
        if reserved.is_none() || one_in(2) {
            self.unlink_hog(&hog).await?;
        }
        self.hog = reserved.filter(|()| one_in(2)).map(|()| (handle, open));
        Some(())
    }

    /// Unlinks a hog of any node's, and closes this client's.
    pub(super) async fn reap(&mut self) -> Option<()> {
        self.hog = None;
        let is_settled =
            |hog: &Hog| hog.is_made.get() || self.farm.mounts.borrow()[hog.mount].buried.get().is_some();
        let hogs = self.farm.budget.hogs.borrow().clone();
        self.unlink_hog(&*pick_any(hogs.into_iter().filter(|hog| !hog.is_unlinked.get() && is_settled(hog)))?)
            .await
    }

    async fn unlink_hog(&self, hog: &Hog) -> Option<()> {
        let unlink = self.fs.unlink(self.farm.layout().yard, hog.name.as_bytes());
        match self.call(("unlink", &hog.name), unlink).await?.1 {
            Ok(()) | Err(Error::NotFound) => {}
            Err(error) => panic!("deleting must always work, and {} gave: {error}", hog.name),
        }
        self.sync().await?;
        hog.is_unlinked.set(true);
        Some(())
    }
}

fn unless_full<T>(answer: allmend_fs::Result<T>) -> Option<T> {
    answer.inspect_err(|error| assert!(matches!(error, Error::NoSpace), "a hog failed: {error}")).ok()
}
