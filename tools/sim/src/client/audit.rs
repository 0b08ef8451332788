//! The last client: once all is quiet it reads everything back, and takes all the space that is left.

use std::collections::BTreeSet;

use allmend_fs::{Allocate, Error, FileId};

use super::Client;
use crate::model::Kind;
use crate::scenario::BLOCK;

impl Client {
    /// Returns how many files have a name, the root aside.
    pub async fn read_everything(&mut self) -> Option<u64> {
        let farm = self.farm.clone();
        let mut files: Vec<_> = farm.layout().commons.iter().map(|common| common.known).collect();
        let mut found = BTreeSet::new();
        while let Some(file) = files.pop() {
            let size = self.getattr(file).await?.size;
            for number in self.listxattr(file).await? {
                self.getxattr(file, number).await?;
            }
            if file.ident.kind == Kind::Regular {
                let open = self.open(file).await?;
                self.read_at(&open, 0, size + 1).await?;
            } else if file.ident.is_directory() {
                for place in self.list(file).await? {
                    let child = self.stat(place).await?;
                    files.extend(found.insert(child.ident).then_some(child));
                }
            }
        }
        let mut hogs = 0;
        let count = self.fs.list(farm.layout().yard, 0, |listed| {
            hogs += u64::from(listed.name.starts_with(b"hog"));
            true
        });
        self.call("list the hogs", count).await?.1.expect("a listing failed");
        self.sync().await?;
        Some(farm.layout().files + found.len() as u64 + hogs)
    }

    /// Grows `file` until not one more block is to be had. Only `fsck` can say whether that was true.
    pub async fn exhaust(&self, file: FileId) -> Option<()> {
        self.farm.budget.charge(self.farm.budget.free_blocks.get() * 2);
        let (handle, attr) = self.call("open", self.fs.open(file)).await?.1.expect("the ballast is there");
        let free_blocks = self.call("statfs", self.fs.statfs()).await?.1.expect("statfs failed").free_blocks;
        let (mut end, mut blocks) = (attr.size, free_blocks.saturating_sub(8).max(1));
        while blocks > 0 {
            let reserve =
                self.fs.allocate(&handle, Allocate::Reserve { keep_size: false }, end, blocks * BLOCK);
            match self.call(("exhaust", blocks), reserve).await?.1 {
                Ok(()) => {
                    (end, blocks) =
                        (end + blocks * BLOCK, if blocks > 8 { blocks / 16 + 1 } else { blocks * 2 })
                }
                Err(Error::NoSpace) => blocks = u64::from(blocks > 1).max(blocks / 16),
                Err(error) => panic!("a preallocation failed: {error}"),
            }
        }
        self.sync().await
    }
}
