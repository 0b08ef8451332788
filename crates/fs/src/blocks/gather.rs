//! Reading the blocks of many small files in few commands.
//!
//! Files that were written together lie together, and an array charges by the command. So reads that nobody is waiting for
//! yet are gathered for one turn of the event loop, and neighbours share a command. If that fails they all do, which costs
//! only the prefetch: a program's own read asks for just its blocks.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_env as env;
use allmend_format::Extent;
use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::{BLOCK, BlockStore};
use crate::{Error, Result};

/// Two extents this close together are cheaper to read with what lies between them than in two commands.
const GAP_BLOCKS: u64 = 8;

/// The most blocks in one command. A longer one would keep its first file waiting for its last.
const RUN_BLOCKS: u64 = 60;

type Wish = (Extent, oneshot::Sender<Result<Bytes>>);

/// The reads of this turn.
#[derive(Default)]
pub(super) struct Gathered(RefCell<Vec<Wish>>);

impl BlockStore {
    /// What the disk has in `extent`.
    pub(super) async fn read_gathered(self: &Rc<Self>, extent: Extent) -> Result<Bytes> {
        let (sender, bytes) = oneshot::channel();
        if self.gathered.0.borrow().is_empty() {
            env::spawn(self.clone().read_all_gathered());
        }
        self.gathered.0.borrow_mut().push((extent, sender));
        bytes.await.unwrap_or(Err(Error::Stopped))
    }

    async fn read_all_gathered(self: Rc<Self>) {
        env::yield_now().await;
        let read = async |(run, wishes): (Extent, Vec<Wish>)| {
            let bytes = self.read_unchecked(run).await;
            for (extent, sender) in wishes {
                let (start, length) = (extent.start.offset() - run.start.offset(), extent.blocks * BLOCK);
                // A slice would keep the whole run in memory, unknown to the cache.
                let copy = |bytes: Bytes| Bytes::copy_from_slice(&bytes[start as usize..][..length as usize]);
                _ = sender.send(bytes.clone().map(copy).map_err(Error::from));
            }
        };
        join_all(runs_of(self.gathered.0.take()).into_iter().map(read)).await;
    }
}

fn runs_of(mut wishes: Vec<Wish>) -> Vec<(Extent, Vec<Wish>)> {
    wishes.sort_by_key(|(extent, _)| extent.start);
    let mut runs: Vec<(Extent, Vec<Wish>)> = Vec::new();
    for wish in wishes {
        let (start, end) = (wish.0.start.0, wish.0.start.0 + wish.0.blocks);
        match runs.last_mut() {
            Some((run, wishes))
                if start <= run.start.0 + run.blocks + GAP_BLOCKS && end <= run.start.0 + RUN_BLOCKS =>
            {
                run.blocks = run.blocks.max(end - run.start.0);
                wishes.push(wish);
            }
            _ => runs.push((wish.0, vec![wish])),
        }
    }
    runs
}
