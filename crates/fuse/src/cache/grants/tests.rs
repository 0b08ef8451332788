use allmend_env::{now, sleep, timeout};

use super::*;
use crate::cache::receipts::WAIT_MAX;
use crate::cache::size::tests::{nodes_of_one_mount, play};

#[test]
fn the_watchdog_knows_of_a_timeout_until_its_thread_has_run() {
    play(async |kernel, cache, inode| {
        kernel.is_starved.set(true);
        assert!(!cache.grant(inode, now() + WAIT_MAX, 7).length.is_zero());
        sleep(60 * WAIT_MAX).await;
        assert_eq!(Rc::strong_count(&kernel.grants), 2);
        kernel.is_starved.set(false);
        sleep(3 * WAIT_MAX).await;
        assert_eq!(Rc::strong_count(&kernel.grants), 1);
    });
}

#[test]
fn a_successor_expires_no_name_until_the_thread_has_run_that_gives_it_a_timeout() {
    for is_absence in [false, true] {
        play(async |kernel, cache, _| {
            let (start, name) = (nodes_of_one_mount(cache), Bytes::from("name"));
            let first = start().await;
            kernel.is_starved.set(true);
            first.note_grant(
                7,
                if is_absence { Granted::Absence(NodeId::ROOT, &name, WAIT_MAX) } else { Granted::Name },
            );
            sleep(60 * WAIT_MAX).await;
            drop(first);
            let second = start().await;
            let mut outlasted = std::pin::pin!(second.outlast_inherited_grants());
            assert!(timeout(60 * WAIT_MAX, &mut outlasted).await.is_err());
            kernel.is_starved.set(false);
            outlasted.await;
            assert_eq!(second.inode(NodeId::ROOT).unwrap().absences().are_in_doubt(), is_absence);
            sleep(3 * WAIT_MAX).await;
            assert_eq!(second.inodes.borrow().tables().unwrap().grant_records().count(), 0);
        });
    }
}
