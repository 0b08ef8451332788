//! A lookup's reply that is making a directory's inode anew when the lease ends.

use std::rc::Rc;

use allmend_env::sleep;
use allmend_format::{BlockAddr, FileId};
use allmend_fs::Permissions;

use super::*;
use crate::cache::Attributes;
use crate::cache::size::tests::play;
use crate::kernel::Rights;

const THREAD: u32 = 7;
const LEASE: Duration = Duration::from_millis(300);
const TRUE: Rights = Rights { mode: libc::S_IFDIR | 0o777, uid: 2, gid: 2 };
const BLANK: Rights = Rights { mode: libc::S_IFDIR, uid: 0, gid: 0 };

/// Gives a directory that the watchdog knows of to a thread, under a new lease.
fn look_up(cache: &Cache) -> Rc<Inode> {
    let Rights { mode, uid, gid } = TRUE;
    let attributes = Attributes::new(Attr { mode, uid, gid, ..Attr::default() });
    let dir = cache.inodes.borrow_mut().add(FileId::offline(BlockAddr(3)), attributes);
    cache.note_lease_end(now() + LEASE);
    assert!(cache.post(&dir));
    dir.finders.add(cache.receipts.expect(THREAD));
    dir
}

/// The thread acts on that reply after `delay`, and checks the directory. The lease is renewed after `stall`.
fn rights_at_the_check(has: Option<Rights>, delay: Duration, stall: Duration) -> (Option<Rights>, u32) {
    let mut outcome = (None, 0);
    play(async |kernel, cache, _| {
        kernel.is_starved.set(true);
        kernel.rights.set(has);
        kernel.rights_after_stat.set(Some(TRUE));
        let dir = look_up(cache);
        futures::join!(
            async {
                sleep(delay).await;
                cache.receipts.heard_from(THREAD);
            },
            async {
                sleep(stall).await;
                cache.note_lease_end(now() + LEASE);
            }
        );
        let Rights { mode, uid, gid } = TRUE;
        let rights = Permissions { mode, uid, gid, acl: None, flags: Default::default() };
        // The kernel may discard the reply too, so it judges by what it has when that is sent.
        cache.tell_rights(&dir, &rights, THREAD).await.unwrap();
        outcome = (kernel.rights.get(), kernel.looks.get());
    });
    outcome
}

#[test]
fn an_inode_that_the_watchdog_has_left_blank_gets_its_mode_before_it_is_checked() {
    for delay in [2 * LEASE, 4 * LEASE] {
        assert!(rights_at_the_check(Some(BLANK), delay, 3 * LEASE).0 == Some(TRUE));
    }
}

#[test]
fn the_check_goes_on_if_that_inode_is_out_of_reach() {
    assert!(rights_at_the_check(None, 2 * LEASE, 3 * LEASE) == (None, 1));
}

#[test]
fn no_inode_is_looked_at_unless_the_lease_has_ended_before_its_thread_ran() {
    for (delay, stall) in [(LEASE / 2, 3 * LEASE), (2 * LEASE, LEASE / 2)] {
        assert_eq!(rights_at_the_check(Some(TRUE), delay, stall).1, 0);
    }
}
