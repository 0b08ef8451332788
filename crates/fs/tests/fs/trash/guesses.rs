//! Nothing is destroyed on a figure that is old or has a gap, nor because the disk cannot read something.

use allmend_format::{BlockAddr, BlockKind, GroupId, Slot};

use super::*;

/// Longer than a node waits for a read error to pass.
const OUTAGE: Duration = Duration::from_secs(40);

/// Makes `/show`, and puts `shot` in its trash.
async fn remove_shot(node: &Node) -> (FileId, FileId) {
    let remove = node.run(async |fs| {
        let top = show(fs, WEEK).await;
        let shot = put(fs, top, "shot", &noise(1, MIB)).await.unwrap();
        fs.unlink(top, b"shot").await.unwrap();
        sleep(SWEPT).await;
        (top, shot)
    });
    remove.await
}

async fn assert_shot_is_kept(node: &Node) {
    assert_eq!(node.run(async |fs| listed(fs, &Root, "show").await).await, ["/shot"]);
}

/// Raises the totals of one slot by more than the volume has, and lowers those of the other as much.
async fn write_and_clean(writer: &Node, cleaner: &Node) {
    for _ in 0..3 {
        writer.run(async |fs| put(fs, fs.root(), "cache", &vec![1; 100 << 20]).await.unwrap()).await;
        cleaner.run(async |fs| fs.unlink(fs.root(), b"cache").await.unwrap()).await;
        sleep(SWEPT).await;
    }
}

async fn assert_looks_empty(node: &Node) {
    let usage = node.run(async |fs| fs.statfs().await.unwrap()).await;
    assert!(usage.free_blocks > usage.blocks / 10 * 9, "{usage:?}");
}

/// The inode of the only bin.
fn bin(rig: &Rig, superblock: &allmend_format::Superblock) -> BlockAddr {
    let is_bin = |addr: &BlockAddr| {
        let block =
            allmend_format::Block::verify(&rig.disk.peek(addr.offset(), 4096), superblock.seal_key, *addr);
        block.is_ok_and(|it| {
            it.is(BlockKind::Inode, it.owner())
                && it.inode().has(allmend_format::inode::Flag::Bin)
                && it.inode().bin_clock().is_some()
        })
    };
    (0..superblock.blocks).map(BlockAddr).find(is_bin).unwrap()
}

#[test]
fn a_node_that_is_slow_to_answer_costs_no_trash() {
    on_volume(256 * MIB, async |rig| {
        let mut first = rig.mount().await;
        let (second, writer, cleaner) = (rig.mount().await, rig.mount().await, rig.mount().await);
        remove_shot(&writer).await;
        for _ in 0..4 {
            write_and_clean(&writer, &cleaner).await;
            rig.unmount(&first).await;
            for _ in 0..12 {
                cleaner.host.pause();
                let look = second.run(async |fs| fs.statfs().await.unwrap());
                sleep(Duration::from_millis(180)).await;
                cleaner.host.resume();
                sleep(Duration::from_millis(10)).await;
                let usage = look.await;
                assert!(usage.free_blocks > usage.blocks / 2, "{usage:?}");
            }
            sleep(SWEPT).await;
            first = rig.mount().await;
            assert_shot_is_kept(&first).await;
        }
    });
}

#[test]
fn a_ledger_that_is_corrupt_or_unreadable_costs_no_trash() {
    for is_corrupt in [true, false] {
        on_volume(256 * MIB, async |rig| {
            let (writer, cleaner) = (rig.mount().await, rig.mount().await);
            remove_shot(&writer).await;
            write_and_clean(&writer, &cleaner).await;
            rig.unmount(&cleaner).await;
            rig.unmount(&writer).await;
            let head = rig.superblock().await.ledger_page(Slot(1), 0);
            if is_corrupt {
                rig.flip_bit(head)
            } else {
                rig.refuse_reads([head])
            }
            let node = rig.mount().await;
            sleep(OUTAGE).await;
            assert_shot_is_kept(&node).await;
            assert_looks_empty(&node).await;
            if is_corrupt { rig.flip_bit(head) } else { rig.refuse_reads([]) }
        });
    }
}

#[test]
fn free_space_that_cannot_be_read_costs_no_trash() {
    for hides_headers in [true, false] {
        on_volume(256 * MIB, async |rig| {
            let (node, superblock) = (rig.mount().await, rig.superblock().await);
            remove_shot(&node).await;
            let block =
                |id| if hides_headers { superblock.group_header(id) } else { superblock.bitmap(id, 0) };
            rig.refuse_reads((0..superblock.groups).map(GroupId).map(block));
            assert!(
                node.run(async |fs| put(fs, fs.root(), "cache", &vec![1; 100 << 20]).await).await.is_err()
            );
            rig.refuse_reads([]);
            sleep(OUTAGE).await;
            assert_shot_is_kept(&node).await;
        });
    }
}

#[test]
fn a_file_that_expires_while_it_cannot_be_read_is_freed_afterwards() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let (top, shot) = remove_shot(&node).await;
        rig.unmount(&node).await;
        rig.refuse_reads([shot.block()]);
        let node = rig.mount().await;
        let files = node.run(async |fs| fs.statfs().await.unwrap().files).await;
        node.run(async move |fs| enable(fs, top, 1, 0).await).await;
        sleep(OUTAGE).await;
        rig.refuse_reads([]);
        sleep(SWEPT).await;
        assert_eq!(node.run(async |fs| fs.statfs().await.unwrap().files).await, files - 1);
    });
}

#[test]
fn a_file_that_cannot_be_read_keeps_no_other_from_giving_way() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let (top, shot) = remove_shot(&node).await;
        let remove = node.run(async move |fs| {
            put(fs, top, "cache", &vec![1; 150 << 20]).await.unwrap();
            fs.unlink(top, b"cache").await.unwrap();
        });
        remove.await;
        rig.unmount(&node).await;
        rig.refuse_reads([shot.block()]);
        let node = rig.mount().await;
        node.run(async |fs| put(fs, fs.root(), "new", &vec![1; 150 << 20]).await.unwrap()).await;
        rig.refuse_reads([]);
        assert_shot_is_kept(&node).await;
    });
}

#[test]
fn a_trash_that_cannot_be_read_is_not_taken_for_empty() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let (top, _) = remove_shot(&node).await;
        node.run(async move |fs| fs.set_quota(top, crate::quotas::bytes(MIB)).await.unwrap()).await;
        rig.unmount(&node).await;
        rig.refuse_reads([bin(rig, &rig.superblock().await)]);
        let node = rig.mount().await;
        let renew = node.run(async move |fs| {
            fs.disable_trash(top).await.unwrap();
            fs.enable_trash(top, PolicyChange::default()).await
        });
        assert!(renew.await.is_err(), "what disabling has deleted would come back");
        rig.refuse_reads([]);
    });
}

#[test]
fn root_cannot_discard_what_the_disk_only_cannot_read() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let shot = node.run(async |fs| plant(fs, fs.root()).await).await;
        rig.unmount(&node).await;
        rig.refuse_reads([shot.block()]);
        let node = rig.mount().await;
        let discarded = node.run(async |fs| fs.discard_damaged(fs.root(), b"shot", &Root).await).await;
        assert!(!matches!(discarded, Ok(Some(_))));
        rig.refuse_reads([]);
        assert_eq!(node.run(async |fs| find(fs, fs.root(), "shot").await).await, Some(shot));
    });
}

#[test]
fn root_finds_the_trash_of_a_tree_whose_top_a_repair_has_lost() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let (top, shot) = remove_shot(&node).await;
        rig.unmount(&node).await;
        rig.flip_bit(top.block());
        let repair = allmend_fsck::Options { repair: true, ..Default::default() };
        allmend_fsck::check(&connect(&rig.disk).await, repair).await.unwrap();
        let search = rig.mount().await.run(async move |fs| {
            let name = format!("#{top}-shot");
            assert_eq!(listed(fs, &Root, "").await, [format!("/{name}")]);
            assert!(run(fs, &super::rights::BOB, "", TrashAction::List).await.is_empty());
            assert_eq!(restore(fs, &name).await, 1);
            assert!(contents(fs, shot).await == noise(1, MIB));
        });
        search.await;
    });
}
