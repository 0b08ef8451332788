//! A kernel whose notifications and callers are kept off the processor.

mod kernel;

use std::future::{pending, ready};

use allmend_env::sim::Sim;
use allmend_format::{BlockAddr, FileId};

use super::*;
use crate::cache::Attributes;
use crate::cache::pages::PATIENCE;
use crate::handshake::Features;
use crate::protocol::abi::{Attr, NodeId};
use crate::tables::Tables;

/// The thread of the node's own `stat`.
const OWN: u32 = 9;

#[derive(Default)]
pub struct Slow {
    size: Cell<u64>,
    pub notifications: Cell<u32>,
    has_let_all_run: Cell<bool>,
    /// Whether the threads wait for a processor, and not for a page.
    pub is_starved: Cell<bool>,
    /// Whether a higher priority gets them one.
    heeds_loans: Cell<bool>,
    /// Whether those that sleep do so on an inode's lock.
    is_behind_a_lock: Cell<bool>,
    /// Whether the thread that raises a size is asleep in the kernel, though the node's others are starved.
    is_raiser_asleep: Cell<bool>,
    /// Whether it has yet to act on the reply that makes the inode.
    lacks_inode: Cell<bool>,
    /// Whether the inode's lock is free. `None` if the node cannot reach the inode.
    is_unlocked: Cell<Option<bool>>,
    /// Each grant that the watchdog knows of has a clone.
    pub grants: Rc<()>,
    /// The inode's mode and owner. `None` if the node cannot reach it.
    pub rights: Cell<Option<crate::kernel::Rights>>,
    /// What the node's own `stat` makes of them.
    pub rights_after_stat: Cell<Option<crate::kernel::Rights>>,
    /// How often the node has looked at them.
    pub looks: Cell<u32>,
}

/// Plays `scene` with an empty file that is open.
pub fn play(scene: impl AsyncFnOnce(&Slow, &Cache, &Rc<Inode>)) {
    play_on_kernel(true, scene);
}

fn handles() -> allmend_fs::FileHandles {
    allmend_fs::FileHandles::new(allmend_format::SealKey([0; 16]), FileId::offline(BlockAddr(1)))
}

fn play_on_kernel(drops_after_write_back: bool, scene: impl AsyncFnOnce(&Slow, &Cache, &Rc<Inode>)) {
    Sim::new(0).block_on(async {
        let (kernel, file) = (Rc::new(Slow::default()), |block| FileId::offline(BlockAddr(block)));
        let features = Features {
            expires_dentries: true,
            maps_direct_files: true,
            caches_reads: false,
            habits: crate::Habits { drops_after_write_back, ..Default::default() },
            tells_of_syncs: true,
            cuts_writes_at_pages: None,
        };
        let cache = Cache::new(kernel.clone(), features, file(1), handles());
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
            cache.receipts.heard_from(7);
            cache.begin_fill(inode, 4096..8192, 1, 0)
        };
        let _fill = futures::join!(cache.raise_size(inode, 8192, true), write_and_fault);
        cache.await_size(inode).await;
        assert!(inode.size.is_up_to(8192, true) && !inode.size.is_up_to(0, false));
        sleep(2 * WAIT_MAX).await;
        assert!(inode.size.is_up_to(0, false));
    });
}

#[test]
fn a_raise_ends_though_the_file_system_has_given_up_on_it() {
    play(async |kernel, cache, inode| {
        assert!(timeout(RETRY, allmend_fs::KernelCache::extended(cache, inode.file.id, 8192)).await.is_err());
        cache.extended_by(inode, 8192, 7);
        kernel.size.set(8192);
        cache.receipts.heard_from(7);
        sleep(4 * WAIT_MAX).await;
        assert!(inode.size.is_up_to(8192, true));
    });
}

#[test]
fn a_write_does_not_raise_the_size_behind_a_thread_that_is_still_lowering_it() {
    play(async |kernel, cache, inode| {
        let _fill = cache.begin_fill(inode, 0..4096, 1, 0);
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
        allmend_env::pause_for(PATIENCE, &mut raise).await;
        assert_eq!(kernel.notifications.get(), 0);
        cache.receipts.heard_from(7);
        allmend_env::pause_for(WAIT_MAX, &mut raise).await;
        assert_eq!(kernel.notifications.get(), 1);
    });
}

#[test]
fn an_old_announcement_also_waits_for_a_seek_that_is_answered_while_it_waits() {
    play(async |kernel, cache, inode| {
        cache.sought_by(inode, 7);
        let mut raise = std::pin::pin!(cache.raise_unless_current(&inode.file, 8192));
        allmend_env::pause_for(PATIENCE, &mut raise).await;
        cache.sought_by(inode, 8);
        cache.receipts.heard_from(7);
        allmend_env::pause_for(PATIENCE, &mut raise).await;
        assert_eq!(kernel.notifications.get(), 0);
        cache.receipts.heard_from(8);
        allmend_env::pause_for(WAIT_MAX, &mut raise).await;
        assert_eq!(kernel.notifications.get(), 1);
    });
}

#[test]
fn no_page_is_filled_past_the_end_while_a_writer_sleeps_before_it_raises_the_size() {
    play(async |kernel, cache, inode| {
        cache.written_by(inode, 8192..8200, 7).await;
        assert_eq!(cache.measure(inode).await, Some(0));
        let _read_ahead = cache.begin_fill(inode, 0..16384, 1, 0);
        let spoilt = || [0..16384, 4096..8192, 8192..12288].map(|it| cache.would_be_spoilt(inode, &it, &[]));
        assert_eq!(spoilt(), [true; 3]);
        sleep(PATIENCE).await;
        assert_eq!(spoilt(), [true; 3], "a read could have even the page that it waits for in hand");
        kernel.has_let_all_run.set(true);
        sleep(PATIENCE).await;
        assert!(spoilt() == [false; 3] && !inode.size.is_up_to(0, true));
    });
}

#[test]
fn no_time_lets_a_fill_pass_a_writer_that_still_has_the_inodes_lock() {
    play(async |kernel, cache, inode| {
        kernel.is_unlocked.set(Some(false));
        cache.written_by(inode, 8192..8200, 7).await;
        let _fill = cache.begin_fill(inode, 4096..8192, 1, 0);
        for _ in 0..60 {
            assert!(cache.would_be_spoilt(inode, &(4096..8192), &[]));
            sleep(WAIT_MAX).await;
        }
        assert!(
            cache.would_be_spoilt(inode, &(8192..12288), &[]) && inode.may_keep_writer_from(&(8192..12288))
        );
    });
}

/// Expects a doubt about the size, so long `after` a writer has woken that slept for seconds.
fn expect_doubt(after: Duration) {
    play(async |kernel, cache, inode| {
        cache.written_by(inode, 8192..8200, 7).await;
        let _read_ahead = cache.begin_fill(inode, 0..16384, 1, 0);
        let is_spoilt = || cache.would_be_spoilt(inode, &(0..16384), &[]);
        assert!(is_spoilt());
        sleep(4 * WAIT_MAX).await;
        assert_eq!(cache.measure(inode).await, Some(0));
        kernel.has_let_all_run.set(true);
        if !after.is_zero() {
            sleep(after).await;
        }
        assert!(is_spoilt() || !inode.size.is_up_to(0, true), "it passes for exact");
    });
}

#[test]
fn the_size_is_in_doubt_once_a_writer_has_woken_that_slept_for_seconds() {
    expect_doubt(WAIT_MAX);
}

#[test]
fn the_size_is_in_doubt_at_the_very_moment_when_such_a_writer_wakes() {
    expect_doubt(Duration::ZERO);
}

/// A thread that faults on a page which another has locked sends no request, and looks as if it were still in its write.
#[test]
fn the_size_is_in_doubt_once_a_writer_has_raised_it_and_gone_to_sleep_on_a_page() {
    for page in [0..4096, 8192..12288] {
        play(async |kernel, cache, inode| {
            cache.written_by(inode, 8192..8200, 7).await;
            assert_eq!(cache.measure(inode).await, Some(0));
            kernel.size.set(8200);
            let _fill = cache.begin_fill(inode, page.clone(), 1, 0);
            let (give_up, is_spoilt) = (now() + 5 * WAIT_MAX, || cache.would_be_spoilt(inode, &page, &[]));
            while is_spoilt() && now() < give_up {
                sleep(RETRY / 2).await;
            }
            assert!(!inode.size.is_up_to(0, true), "it passes for exact at {page:?}");
        });
    }
}

#[test]
fn no_news_overtakes_a_reply_whose_thread_waits_for_a_processor() {
    play(async |kernel, cache, inode| {
        kernel.is_starved.set(true);
        cache.set_by(inode, 0, 7);
        sleep(5 * WAIT_MAX).await;
        let mut raise = std::pin::pin!(cache.raise_unless_current(&inode.file, 8192));
        allmend_env::pause_for(60 * WAIT_MAX, &mut raise).await;
        assert_eq!(kernel.notifications.get(), 0);
        kernel.has_let_all_run.set(true);
        allmend_env::pause_for(2 * WAIT_MAX, &mut raise).await;
        assert_eq!(kernel.notifications.get(), 1);
    });
}

/// Each call starts a node that has the tables of the last.
pub fn nodes_of_one_mount(cache: &Cache) -> impl AsyncFn() -> Rc<Cache> {
    let memory = &*Vec::from_iter((0..Tables::words(12)).map(|_| 0.into())).leak();
    async move || {
        let node = Cache::new(cache.kernel.clone(), cache.features, FileId::offline(BlockAddr(1)), handles());
        node.restore(&Rc::new(Tables::open(memory).unwrap())).await;
        node
    }
}

/// The node that follows one which has answered an extending write of thread 7, and its inode of that file.
async fn successor_of(cache: &Cache, has_writer_left: bool) -> (Rc<Cache>, Rc<Inode>) {
    let start = nodes_of_one_mount(cache);
    let (first, file) = (start().await, FileId::offline(BlockAddr(2)));
    let inode =
        first.inodes.borrow_mut().add(file, Attributes::new(Attr { mode: libc::S_IFREG, ..Attr::default() }));
    first.note_written(&inode, 4096..8192, 7);
    if has_writer_left {
        first.receipts.heard_from(7);
        inode.locked_anew();
    }
    let second = start().await;
    let inode = second.file(file).unwrap().inodes()[0].clone();
    (second, inode)
}

#[test]
fn a_successor_believes_no_size_until_the_thread_has_run_that_was_last_sent_one() {
    play(async |kernel, cache, _| {
        let (cache, inode) = successor_of(cache, false).await;
        kernel.is_starved.set(true);
        let mut measured = std::pin::pin!(cache.measure(&inode));
        assert!(timeout(60 * WAIT_MAX, &mut measured).await.is_err());
        kernel.size.set(8192);
        kernel.is_starved.set(false);
        assert_eq!(measured.await, Some(8192));
    });
}

#[test]
fn a_successor_fills_no_page_past_the_end_while_the_last_writer_may_raise_the_size() {
    for has_left in [false, true] {
        play(async |_, cache, _| {
            let (cache, inode) = successor_of(cache, has_left).await;
            cache.inherit_truncator(&inode);
            assert_eq!(cache.would_be_spoilt(&inode, &(4096..8192), &[]), !has_left);
        });
    }
}

#[test]
fn a_successor_waits_for_no_thread_that_is_known_to_have_stored_its_size() {
    play(async |kernel, cache, _| {
        let (cache, inode) = successor_of(cache, true).await;
        kernel.is_starved.set(true);
        timeout(RETRY, cache.await_size(&inode)).await.unwrap();
    });
}

/// Whether another node could have a file within seconds, whose truncate has been answered to a starved thread.
fn gets_past_a_starved_thread(heeds_loans: bool) -> [bool; 2] {
    [true, false].map(|is_receipt| {
        let mut is_past = false;
        play(async |kernel, cache, inode| {
            kernel.is_starved.set(true);
            kernel.heeds_loans.set(heeds_loans);
            cache.set_by(inode, 4096, 7);
            is_past = match is_receipt {
                true => timeout(5 * WAIT_MAX, cache.await_size(inode)).await.is_ok(),
                false => timeout(5 * WAIT_MAX, cache.outlast_truncators(&inode.file)).await.is_ok(),
            };
        });
        is_past
    })
}

#[test]
fn a_thread_that_is_starved_by_its_priority_holds_nobody_up_for_long() {
    assert_eq!(gets_past_a_starved_thread(true), [true; 2]);
}

#[test]
fn a_thread_that_is_starved_whatever_its_priority_holds_nobody_up_for_long() {
    allmend_env::known_bug("a-starved-job-holds-up-a-file", "it is still waited for", || {
        assert_eq!(gets_past_a_starved_thread(false), [true; 2], "it is still waited for");
    });
}

#[test]
fn the_receipt_of_a_thread_that_never_calls_again_comes_in_unasked() {
    play(async |kernel, cache, inode| {
        kernel.has_let_all_run.set(true);
        cache.set_by(inode, 0, 7);
        sleep(3 * WAIT_MAX).await;
        assert!(inode.file.receipts.are_in());
    });
}

#[test]
fn no_page_is_filled_past_the_end_while_a_writer_waits_for_a_processor() {
    play(async |kernel, cache, inode| {
        kernel.is_starved.set(true);
        cache.written_by(inode, 8192..8200, 7).await;
        for _ in 0..5 {
            assert!(cache.would_be_spoilt(inode, &(0..4096), &[]));
            sleep(WAIT_MAX).await;
        }
    });
}

#[test]
fn a_truncator_may_be_asleep_on_a_page_whose_read_has_yet_to_be_sent() {
    for thread in [7, OWN] {
        play(async |_, cache, inode| {
            let _mapper = cache.add_mapper(&inode.file).await;
            cache.lowered_by(inode, 0, thread);
            let is_overtaken = timeout(5 * WAIT_MAX, cache.outlast_truncators(&inode.file)).await.is_ok();
            assert_eq!(is_overtaken, thread != OWN);
            sleep(5 * WAIT_MAX).await;
            assert!(cache.would_be_spoilt(inode, &(0..4096), &[0; 4096]), "a store would be erased");
        });
    }
}

/// If the file were extended meanwhile, that page could not be filled, and the two would wait for each other.
#[test]
fn a_truncator_is_not_overtaken_while_the_thread_that_has_its_page_is_slow_to_send_the_read() {
    for is_behind_a_lock in [false, true] {
        play(async |kernel, cache, inode| {
            kernel.is_behind_a_lock.set(is_behind_a_lock);
            let _mapper = cache.add_mapper(&inode.file).await;
            cache.set_by(inode, 100, 7);
            let patience = if is_behind_a_lock { WAIT_MAX } else { 3 * WAIT_MAX };
            let is_overtaken = timeout(patience, cache.outlast_truncators(&inode.file)).await.is_ok();
            assert_eq!(is_overtaken, is_behind_a_lock);
        });
    }
}

#[test]
fn a_truncate_does_not_wait_for_a_thread_that_sleeps_on_a_page_which_waits_for_the_truncate() {
    play(async |kernel, cache, inode| {
        // A late writer has raised the size again behind the thread that lowered it.
        cache.lowered_by(inode, 0, OWN);
        cache.extended_by(inode, 5632, 7);
        cache.receipts.heard_from(7);
        kernel.size.set(5632);
        let (_fill, _truncating) = (cache.begin_fill(inode, 0..4096, 1, 0), inode.size.truncating());
        let fill = async {
            loop {
                cache.approach(inode, 0, true).await;
            }
        };
        tokio::select! {
            _ = fill => {}
            turn = timeout(WAIT_MAX, cache.resizing(inode, true)) => assert!(turn.is_ok()),
        }
        assert!(!cache.would_be_spoilt(inode, &(0..4096), &[0; 4096]), "it may extend the file");
    });
}

#[test]
fn a_mapped_page_is_filled_though_an_allocation_has_overtaken_the_thread_that_sleeps_on_it() {
    allmend_env::known_bug("fill-waits-for-a-truncate-that-waits-for-it", "each waits for the other", || {
        play(async |kernel, cache, inode| {
            let _mapper = cache.add_mapper(&inode.file).await;
            // A late writer has raised the size again behind the thread that lowered it.
            cache.lowered_by(inode, 0, OWN);
            cache.extended_by(inode, 8704, 7);
            cache.receipts.heard_from(7);
            kernel.size.set(8704);
            let (_fill, _allocating) = (cache.begin_fill(inode, 0..4096, 1, 0), inode.size.allocating());
            let fill = async {
                loop {
                    cache.approach(inode, 0, true).await;
                }
            };
            tokio::select! {
                _ = fill => {}
                () = cache.outlast_truncators(&inode.file) => {}
            }
            // The allocation has now extended the file over the page.
            sleep(EFFORT_MAX).await;
            assert!(!cache.would_be_spoilt(inode, &(0..4096), &[0; 4096]), "each waits for the other");
        });
    });
}

#[test]
fn a_size_is_not_taken_for_raised_while_the_nodes_own_threads_wait_for_a_processor() {
    play(async |kernel, cache, inode| {
        kernel.is_starved.set(true);
        assert!(timeout(60 * WAIT_MAX, cache.raise_size(inode, 8192, true)).await.is_err());
    });
}

#[test]
fn a_look_at_the_size_is_waited_for_though_the_thread_that_raises_it_is_asleep() {
    play(async |kernel, cache, inode| {
        kernel.is_starved.set(true);
        kernel.is_raiser_asleep.set(true);
        assert!(timeout(60 * WAIT_MAX, cache.raise_size(inode, 8192, true)).await.is_err());
    });
}

#[test]
fn an_old_kernels_write_backs_are_neither_confirmed_nor_taken_late_if_the_mount_is_out_of_reach() {
    play_on_kernel(false, async |_, cache, inode| {
        let (_mapper, pages) = (cache.add_mapper(&inode.file).await, inode.file.pages());
        cache.begin_fill(inode, 0..8192, 1, 0).finish();
        assert_eq!(cache.finish_write_backs(std::slice::from_ref(inode), &(0..8192)).await, Err(Errno::IO));
        cache.drop_pages_in_turn(&inode.file).await;
        assert!(!pages.is_overdue(&(0..4096)), "the lock is still here");
        pages.give_up_unproven_write_backs();
        cache.begin_fill(inode, 4096..8192, 2, 0).finish();
        assert_eq!([0..4096, 4096..8192].map(|page| pages.is_overdue(&page)), [true, false]);
    });
}

#[test]
fn an_empty_queue_proves_nothing_while_other_files_write_backs_fill_the_kernels_limit() {
    play(async |_, cache, inode| {
        let (_mapper, began) = (cache.add_mapper(&inode.file).await, now());
        let other = || cache.write_backs.count(sleep(WAIT_MAX));
        let finish = async {
            cache.finish_write_backs(std::slice::from_ref(inode), &(0..4096)).await.unwrap();
            assert!(began.elapsed() >= WAIT_MAX);
        };
        futures::join!(other(), other(), finish);
    });
}

#[test]
fn a_sleeping_truncator_spoils_fills_until_the_inodes_lock_is_free_but_is_overtaken_meanwhile() {
    for (is_mapped, has_left) in [(false, false), (false, true), (true, false), (true, true)] {
        play(async |kernel, cache, inode| {
            let _mapper = if is_mapped { Some(cache.add_mapper(&inode.file).await) } else { None };
            kernel.is_unlocked.set(Some(has_left));
            cache.set_by(inode, 100, 7);
            // The lock may be with a later call, which waits for whoever waits here.
            let patience = if has_left {
                PATIENCE
            } else if is_mapped {
                5 * WAIT_MAX
            } else {
                2 * PATIENCE
            };
            assert!(timeout(patience, cache.outlast_truncators(&inode.file)).await.is_ok());
            assert_eq!(cache.would_be_spoilt(inode, &(0..4096), &[1; 4096]), !has_left);
        });
    }
}

#[test]
fn attributes_do_not_pass_for_expired_while_the_thread_that_is_to_store_them_waits_for_a_processor() {
    play(async |kernel, cache, inode| {
        kernel.is_starved.set(true);
        kernel.lacks_inode.set(true);
        cache.grant(inode, now() + WAIT_MAX, 7);
        let mut expire = std::pin::pin!(cache.expire_attributes(&inode.file));
        assert!(timeout(60 * WAIT_MAX, &mut expire).await.is_err());
        kernel.lacks_inode.set(false);
        kernel.has_let_all_run.set(true);
        expire.await;
        assert!(!inode.attributes.needs_expiry());
    });
}

#[test]
fn a_truncate_overtakes_a_thread_that_sleeps_on_a_fill_only_if_that_fill_is_held_off() {
    for is_held_off in [false, true] {
        play(async |_, cache, inode| {
            let _mapper = cache.add_mapper(&inode.file).await;
            cache.begin_fill(inode, 0..4096, 1, 0).finish();
            let (_fill, _truncating) = (cache.begin_fill(inode, 8192..12288, 2, 0), inode.size.truncating());
            let _turn = if is_held_off { Some(cache.hold_off_fills(&inode.file).await) } else { None };
            cache.lowered_by(inode, 512, OWN);
            assert_eq!(
                timeout(5 * WAIT_MAX, cache.outlast_truncators(&inode.file)).await.is_ok(),
                is_held_off
            );
        });
    }
}

#[test]
fn no_read_ahead_passes_a_sleeping_writer_that_still_has_the_inodes_lock() {
    play(async |kernel, cache, inode| {
        kernel.is_unlocked.set(Some(false));
        cache.written_by(inode, 8192..8200, 7).await;
        for _ in 0..5 {
            assert!(cache.would_be_spoilt(inode, &(0..16384), &[]));
            sleep(WAIT_MAX).await;
        }
    });
}
