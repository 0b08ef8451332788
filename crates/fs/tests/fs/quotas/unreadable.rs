//! Counters that cannot be read are not taken for zero, and are not written over.

use allmend_env::spawn;
use allmend_format::{Block, BlockAddr, BlockKind, Slot};

use super::*;

/// Where the first page of counters of `slot` lies.
async fn counters(rig: &Rig, slot: Slot) -> BlockAddr {
    let superblock = rig.superblock().await;
    let is_page = |addr: &BlockAddr| {
        let block = Block::verify(&rig.disk.peek(addr.offset(), 4096), superblock.seal_key, *addr);
        block.is_ok_and(|it| it.is(BlockKind::Counters, slot))
    };
    (0..superblock.blocks).map(BlockAddr).find(is_page).unwrap()
}

/// Has the other nodes' `page` unreadable for `seconds`.
fn hide_for(rig: &Rig, page: BlockAddr, seconds: u64) {
    let (disk, sound) = (rig.disk.clone(), rig.disk.faults());
    rig.refuse_reads([page]);
    spawn(async move {
        sleep(Duration::from_secs(seconds)).await;
        disk.set_faults(sound);
    });
}

#[test]
fn a_node_that_mounts_while_its_counters_cannot_be_read_keeps_them_exact() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let top = limited(&node, "show", bytes(20 * MIB)).await;
        for (name, size) in [("large", 15 << 20), ("small", 1 << 20)] {
            node.run(async move |fs| put(fs, top, name, &vec![1; size]).await.unwrap()).await;
        }
        rig.unmount(&node).await;
        rig.refuse_reads([counters(rig, Slot(0)).await]);
        let node = rig.mount().await;
        node.run(async move |fs| fs.unlink(top, b"small").await.unwrap()).await;
        sleep(Duration::from_secs(30)).await;
        rig.kill(&node);
        let node = rig.mount().await;
        rig.refuse_reads([]);
        assert_refused(node.run(async move |fs| put(fs, top, "more", &vec![1; 10 << 20]).await).await);
    });
}

#[test]
fn an_empty_tree_never_says_edquot_for_counters_that_cannot_be_read() {
    for seconds in [2, 60] {
        on_volume(256 * MIB, async |rig| {
            let (writer, cleaner) = (rig.mount().await, rig.mount().await);
            let top = limited(&writer, "show", bytes(20 * MIB)).await;
            for _ in 0..3 {
                writer.run(async move |fs| put(fs, top, "cache", &vec![1; 15 << 20]).await.unwrap()).await;
                cleaner.run(async move |fs| fs.unlink(top, b"cache").await.unwrap()).await;
            }
            rig.unmount(&cleaner).await;
            hide_for(rig, counters(rig, Slot(1)).await, seconds);
            let write = writer.run(async move |fs| {
                fs.set_quota(top, bytes(21 * MIB)).await.unwrap();
                let outcome = put(fs, top, "new", b"x").await.map(drop).map_err(|error| error.errno());
                (outcome, quota_of(fs, top).await.is_estimated)
            });
            assert_eq!(write.await, if seconds < 10 { (Ok(()), false) } else { (Err(libc::EIO), true) });
            sleep(Duration::from_secs(seconds)).await;
            writer.run(async move |fs| put(fs, top, "later", b"x").await.unwrap()).await;
        });
    }
}

#[test]
fn a_full_tree_takes_no_more_for_counters_that_cannot_be_read() {
    for seconds in [2, 60] {
        on_volume(256 * MIB, async |rig| {
            let (stayer, leaver) = (rig.mount().await, rig.mount().await);
            let top = limited(&stayer, "show", bytes(20 * MIB)).await;
            leaver.run(async move |fs| put(fs, top, "old", &vec![1; 18 << 20]).await.unwrap()).await;
            rig.unmount(&leaver).await;
            hide_for(rig, counters(rig, Slot(1)).await, seconds);
            assert!(stayer.run(async move |fs| put(fs, top, "new", &vec![1; 10 << 20]).await).await.is_err());
            sleep(Duration::from_secs(seconds)).await;
        });
    }
}

#[test]
fn a_quota_whose_top_cannot_be_read_is_not_shown_as_removed() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let top = limited(&node, "show", bytes(20 * MIB)).await;
        rig.unmount(&node).await;
        rig.refuse_reads([top.block()]);
        let reports = rig.mount().await.run(async |fs| fs.report_quotas(fs.root()).await.unwrap()).await;
        assert!(matches!(&reports[..], [QuotaReport { path: Some(_), .. }]), "{reports:?}");
        rig.refuse_reads([]);
    });
}

#[test]
fn a_full_tree_takes_no_more_for_a_nodes_own_corrupt_counters() {
    allmend_env::known_bug("an-unread-counter-stayed-zero", "the tree has passed its limit", || {
        on_volume(256 * MIB, async |rig| {
            let node = rig.mount().await;
            let top = limited(&node, "show", bytes(20 * MIB)).await;
            node.run(async move |fs| put(fs, top, "old", &vec![1; 18 << 20]).await.unwrap()).await;
            rig.unmount(&node).await;
            rig.flip_bit(counters(rig, Slot(0)).await);
            let write = rig.mount().await.run(async move |fs| put(fs, top, "new", &vec![1; 10 << 20]).await);
            assert!(write.await.is_err(), "the tree has passed its limit");
        });
    });
}
