//! A kernel whose notifications and callers are kept off the processor.

use std::future::{pending, ready};

use allmend_env::sim::Sim;
use allmend_format::{BlockAddr, FileId};
use bytes::Bytes;
use futures::future::LocalBoxFuture;

use super::*;
use crate::cache::Attributes;
use crate::cache::pages::PATIENCE;
use crate::kernel::abi::{Attr, NodeId};
use crate::kernel::handshake::Features;
use crate::kernel::reply::Reply;
use crate::kernel::{Credentials, Kernel, Rights, Sight, Walker};

#[derive(Default)]
struct Slow {
    size: Cell<u64>,
    notifications: Cell<u32>,
    has_let_all_run: Cell<bool>,
}

impl Kernel for Slow {
    fn notify(&self, _: Notification) -> LocalBoxFuture<'static, bool> {
        self.notifications.update(|count| count + 1);
        Box::pin(pending())
    }

    fn rights_of(&self, _: NodeId, _: bool) -> LocalBoxFuture<'static, Option<Rights>> {
        unreachable!()
    }

    fn is_own_stat(&self, _: u32) -> bool {
        unreachable!()
    }

    fn size_of(&self, _: NodeId) -> LocalBoxFuture<'static, Option<u64>> {
        Box::pin(ready(Some(self.size.get())))
    }

    fn expire_attributes(&self, _: NodeId) -> bool {
        true
    }

    fn has_run(&self, _: u32) -> LocalBoxFuture<'static, ()> {
        Box::pin(pending())
    }

    fn reply(&self, _: u64, _: Result<Reply, Errno>) {
        unreachable!()
    }

    fn has_request(&self) -> bool {
        unreachable!()
    }

    fn credentials(&self, _: u32, _: u32, _: u32) -> Option<Credentials> {
        unreachable!()
    }

    fn look_at(&self, _: u32) -> LocalBoxFuture<'static, Sight> {
        Box::pin(ready(if self.has_let_all_run.get() { Sight::Elsewhere } else { Sight::Blocked }))
    }

    fn stat(&self, _: NodeId) -> LocalBoxFuture<'static, u32> {
        unreachable!()
    }

    fn outlast_write_backs(&self, _: NodeId, _: Range<u64>) -> LocalBoxFuture<'static, bool> {
        unreachable!()
    }

    fn is_ours(&self, _: u32) -> bool {
        unreachable!()
    }

    fn walker(&self, _: Vec<Bytes>) -> LocalBoxFuture<'static, Option<Walker>> {
        unreachable!()
    }
}

/// Plays `scene` with an empty file that is open.
fn play(scene: impl AsyncFnOnce(&Slow, &Cache, &Rc<Inode>)) {
    Sim::new(0).block_on(async {
        let (kernel, file) = (Rc::new(Slow::default()), |block| FileId::offline(BlockAddr(block)));
        let features = Features { maps_direct_files: true, drops_after_write_back: true };
        let cache = Cache::new(kernel.clone(), features, file(1));
        let inode = cache.inodes.borrow_mut().add(file(2), Attributes::new(Attr::default()));
        inode.opens.set(1);
        scene(&kernel, &cache, &inode).await;
    });
}

#[test]
fn no_smaller_size_is_given_while_a_notification_that_a_write_has_overtaken_may_still_come() {
    play(async |kernel, cache, inode| {
        let write_and_fault = async {
            sleep(5 * RETRY).await;
            cache.extended_by(inode, 8192, 7);
            kernel.size.set(8192);
            cache.begin_fill(inode, 4096..8192, 1)
        };
        let _fill = futures::join!(cache.raise_size(inode, 8192, true), write_and_fault);
        cache.await_size(inode).await;
        assert!(inode.size.is_up_to(8192, true) && !inode.size.is_up_to(0, false));
        sleep(2 * WAIT_MAX).await;
        assert!(inode.size.is_up_to(0, false));
    });
}

#[test]
fn a_write_does_not_raise_the_size_behind_a_thread_that_is_still_lowering_it() {
    play(async |kernel, cache, inode| {
        let _fill = cache.begin_fill(inode, 0..4096, 1);
        cache.lowered_by(inode, 0, 6);
        let mut write = std::pin::pin!(cache.written_by(inode, 0..8192, 7));
        assert!(timeout(PATIENCE, &mut write).await.is_err());
        kernel.has_let_all_run.set(true);
        write.await;
    });
}

#[test]
fn an_old_announcement_waits_for_a_seek_that_has_been_answered() {
    play(async |kernel, cache, inode| {
        cache.sought_by(inode, 7);
        let mut raise = std::pin::pin!(cache.raise_unless_current(&inode.file, 8192));
        _ = timeout(PATIENCE, &mut raise).await;
        assert_eq!(kernel.notifications.get(), 0);
        cache.receipts.heard_from(7);
        _ = timeout(WAIT_MAX, &mut raise).await;
        assert_eq!(kernel.notifications.get(), 1);
    });
}

#[test]
fn no_page_is_filled_past_the_end_while_a_writer_sleeps_before_it_raises_the_size() {
    play(async |kernel, cache, inode| {
        cache.written_by(inode, 8192..8200, 7).await;
        assert_eq!(cache.measure(inode).await, Some(0));
        let (_read_ahead, arrived) = (cache.begin_fill(inode, 0..16384, 1), now());
        let spoilt =
            || [0..16384, 4096..8192, 8192..12288].map(|it| cache.would_be_spoilt(inode, &it, &[], arrived));
        assert_eq!(spoilt(), [true; 3]);
        sleep(PATIENCE).await;
        assert_eq!(spoilt(), [true, true, false], "it may be waiting for the last of these");
        kernel.has_let_all_run.set(true);
        sleep(PATIENCE).await;
        assert!(spoilt() == [false; 3] && !inode.size.is_up_to(0, true));
    });
}
