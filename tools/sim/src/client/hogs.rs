//! The calls that are about space itself.

use std::cell::Cell;
use std::rc::Rc;

use allmend_fs::{Allocate, Error, FileKind, IfExists, NewFile, SetAttr, WriteAt};

use super::Client;
use crate::dice::{between, one_in, pick_any};
use crate::scenario::BLOCK;
use crate::space::Hog;

/// What a hog needs for its inode, its name and its tree.
const OVERHEAD_BLOCKS: u64 = 32;

/// About how many the smallest ledger has. Orphans may take a quarter, and extents half.
const LEDGER_CELLS: u64 = 12_000;
const HEAVY_JOBS_MAX: u64 = 2;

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
        let reserve = self.fs.allocate(&handle, Allocate::Reserve { keep_size: false }, 0, blocks * BLOCK);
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

    pub(super) async fn churn(&self) -> Option<()> {
        let (name, yard) = (self.begin_heavy_job()?, self.farm.layout().yard);
        let churn = async {
            for _ in 0..LEDGER_CELLS / 3 {
                self.fs.make(yard, name.as_bytes(), NewFile::of(FileKind::Regular, 0)).await?;
                self.fs.unlink(yard, name.as_bytes()).await?;
            }
            Ok(())
        };
        unless_full(self.call("churn", churn).await?.1)
    }

    /// Two files grow in turn, so that their blocks alternate. Then one is emptied, and written again.
    pub(super) async fn shred(&self) -> Option<()> {
        let (name, yard) = (self.begin_heavy_job()?, self.farm.layout().yard);
        let shred = async {
            let mut files = Vec::new();
            for name in [format!("{name}a"), format!("{name}b")] {
                let new = NewFile::of(FileKind::Regular, 0);
                files.push(self.fs.create(yard, name.as_bytes(), new, IfExists::Fail).await?.1);
            }
            for (block, file) in (0..LEDGER_CELLS * 3 / 2).zip(files.iter().cycle()) {
                self.fs.allocate(file, Allocate::Reserve { keep_size: true }, block * BLOCK, BLOCK).await?;
            }
            self.fs.setattr(files[0].file(), SetAttr { size: Some(0), ..SetAttr::default() }).await?;
            self.fs.write(&files[0], WriteAt::Offset(8192), b"x").await?;
            self.fs.unlink(yard, format!("{name}b").as_bytes()).await.map(drop)
        };
        unless_full(self.call("shred", shred).await?.1)
    }

    /// A name for its files, unless the seed has had enough of such jobs.
    fn begin_heavy_job(&self) -> Option<String> {
        let budget = &self.farm.budget;
        budget.heavy_jobs.update(|jobs| jobs + 1);
        (budget.heavy_jobs.get() <= HEAVY_JOBS_MAX).then(|| {
            budget.charge(LEDGER_CELLS * 2);
            format!("hog-{}", budget.heavy_jobs.get())
        })
    }

    async fn unlink_hog(&self, hog: &Hog) -> Option<()> {
        let unlink = self.fs.unlink(self.farm.layout().yard, hog.name.as_bytes());
        match self.call(("unlink", &hog.name), unlink).await?.1 {
            Ok(_) | Err(Error::NotFound) => {}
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
