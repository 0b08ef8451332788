//! Damage to the account of who has which block.

use allmend_format::item::Mapping;
use allmend_format::ledger::Entry;
use allmend_format::{Extent, GroupId, Slot};
use allmend_fsck::Problem::*;

use crate::*;

fn first_mapping(specimen: &Specimen, path: &str) -> Mapping {
    let block = specimen.block(specimen.inode(path));
    let (key, value) = block.node().item(0);
    Mapping::decode(key, value, specimen.superblock()).unwrap()
}

/// Makes the first mapping of `path` begin at `start`. The file loses its checksums, so that what it then has can be read.
pub fn remap(specimen: &Specimen, path: &str, start: BlockAddr) {
    remap_with_sums(specimen, path, start);
    specimen.edit(specimen.inode(path), |block| {
        let index = block.node().search(allmend_format::sums::Sums::key(0)).unwrap();
        block.node_mut().remove(index);
    });
}

fn remap_with_sums(specimen: &Specimen, path: &str, start: BlockAddr) {
    let mut mapping = first_mapping(specimen, path);
    mapping.extent.start = start;
    specimen
        .edit(specimen.inode(path), |block| block.node_mut().value_mut(0).copy_from_slice(&mapping.encode()));
}

pub fn data_of(specimen: &Specimen, path: &str) -> BlockAddr {
    first_mapping(specimen, path).extent.start
}

fn group_of(specimen: &Specimen, addr: BlockAddr) -> GroupId {
    specimen.superblock().group_of(addr.into()).unwrap()
}

/// Changes a bit, and the header's count with it.
pub fn mark(specimen: &Specimen, addr: BlockAddr, taken: bool) {
    let (superblock, group) = (specimen.superblock(), group_of(specimen, addr));
    let bit = addr.0 - superblock.group_space(group).start.0;
    specimen.edit(superblock.bitmap(group, 0), |bitmap| {
        assert_eq!(bitmap.bit_runs(bit..bit + 1, taken).count(), 0);
        bitmap.set_bits(bit..bit + 1, taken);
    });
    specimen.edit(superblock.group_header(group), |header| {
        let count = &mut header.group_mut().taken[0];
        count.set(if taken { count.get() + 1 } else { count.get() - 1 });
    });
}

fn add_to_pool(specimen: &Specimen, extent: Extent) {
    specimen.edit_ledger(2, |page| {
        page.ledger_mut().cells[0].set(Some(Entry::Space(extent)));
        page.ledger_mut().summary.entries += 1;
    });
}

#[test]
fn a_leaked_block_is_freed() {
    assert_unchanged(&mended(&[Leaked], |s| {
        let space = s.superblock().group_space(group_of(s, s.inode("/docs")));
        mark(s, space.start + (space.blocks - 1), true);
    }));
}

#[test]
fn a_block_in_use_and_marked_free_is_marked_taken() {
    assert_unchanged(&mended(&[MarkedFree], |s| mark(s, data_of(s, "/frames/second") + 1, false)));
    assert_unchanged(&mended(&[MarkedFree], |s| mark(s, s.inode("/docs"), false)));
}

#[test]
fn two_files_that_share_blocks_each_get_their_own() {
    let tree = mended(&[OwnedTwice, Leaked], |s| remap(s, "/frames/first", data_of(s, "/frames/second") + 1));
    assert_eq!(changes(&tree), ["/frames/first"]);
    let shared = &original()["/frames/second"].bytes[4096..];
    assert_eq!(tree["/frames/first"].bytes, shared[..original()["/frames/first"].bytes.len()]);
}

#[test]
fn checksums_tell_which_of_them_has_got_the_others_bytes() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        remap_with_sums(specimen, "/frames/first", data_of(specimen, "/frames/second") + 1);
        assert!(specimen.repair().await.unwrap().is_sound());
        let fs = specimen.mount().await.unwrap();
        let read = async |path| fs.read(&fs.open(specimen.file(path)).await.unwrap().0, 0, 1 << 20).await;
        assert!(matches!(read("/frames/first").await, Err(allmend_fs::Error::BadSum { offset: 0 })));
        assert_eq!(read("/frames/second").await.unwrap(), original()["/frames/second"].bytes);
    });
}

/// Gives `paths` to a user, repairs the volume, and says which of them have become root's alone.
async fn taken_by_a_repair<const N: usize>(specimen: &Specimen, paths: [&str; N]) -> [bool; N] {
    let (users, roots) = ((7000, 0o100_644), (0, 0o100_600));
    for path in paths {
        specimen.edit_inode(path, |inode| (inode.uid, inode.mode) = (users.0.into(), users.1.into()));
    }
    assert!(specimen.repair().await.unwrap().is_sound());
    paths.map(|path| {
        let block = specimen.block(specimen.inode(path));
        let rights = (block.inode().uid.get(), block.inode().mode.get());
        assert!(rights == users || rights == roots);
        rights == roots
    })
}

#[test]
fn one_that_has_no_checksums_to_tell_is_left_to_root() {
    // One of the two keeps the blocks, and the other gets the copy.
    for paths in [["/frames/first", "/frames/second"], ["/frames/second", "/frames/first"]] {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            remap_with_sums(specimen, "/frames/first", data_of(specimen, "/frames/second") + 1);
            remap(specimen, paths[0], data_of(specimen, paths[0]));
            assert_eq!(taken_by_a_repair(specimen, paths).await, [true, false]);
        });
    }
}

#[test]
fn so_is_a_file_whose_outdated_node_maps_a_block_that_has_no_checksum() {
    for has_sum in [false, true] {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            let leaf = specimen.block(specimen.inode("/frames/patchy")).node().child(0).addr();
            specimen.edit(leaf, |node| {
                node.set_version(node.version() - 1);
                let decode = |(key, value)| Mapping::decode(key, value, specimen.superblock()).unwrap();
                let mut mappings = Vec::from_iter(node.node().items(0).map(decode));
                // It is moved to where the file has a hole by now.
                let before_a_hole =
                    mappings.windows(2).position(|it| it[0].written && it[0].end() < it[1].index);
                mappings[before_a_hole.unwrap()].index += u64::from(!has_sum);
                node.node_mut().reset(0);
                mappings.iter().for_each(|mapping| node.node_mut().push(mapping.key(), &mapping.encode()));
            });
            assert_eq!(taken_by_a_repair(specimen, ["/frames/patchy"]).await, [!has_sum]);
        });
    }
}

#[test]
fn the_checksums_of_blocks_that_are_not_written_are_dropped() {
    let stale = allmend_format::sums::Sums::of(1000, b"gone", u64::MAX);
    let key = allmend_format::sums::Sums::key(1000);
    assert_unchanged(&mended(&[BadItem], |s| {
        s.edit(s.inode("/frames/second"), |block| block.node_mut().push(key, &stale.encode()));
    }));
}

#[test]
fn an_unreadable_block_among_shared_ones_costs_the_copy_that_block_alone() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let shared = data_of(specimen, "/frames/second") + 1;
        remap(specimen, "/frames/first", shared);
        specimen.fail_sector((shared + 1).offset(), Failing::Reads);
        assert!(specimen.repair().await.unwrap().is_sound());
        specimen.disk.set_faults(Faults::default());
        let (tree, second) = (contents(specimen).await, &original()["/frames/second"].bytes);
        for block in [0, 2] {
            let expected = &second[(block + 1) * 4096..][..100];
            assert_eq!(&tree["/frames/first"].bytes[block * 4096..][..100], expected);
            assert_eq!(&tree["/frames/second"].bytes[(block + 1) * 4096..][..100], expected);
        }
    });
}

#[test]
fn a_file_that_maps_an_inode_gets_a_hole_there() {
    let tree = mended(&[OwnedTwice, Leaked], |s| {
        let (inode, extent) = (s.inode("/docs").into(), first_mapping(s, "/frames/second").extent);
        assert_eq!(extent.blocks, 5);
        s.edit(s.inode("/frames/second"), |block| {
            block.node_mut().reset(0);
            block.node_mut().push(0, &Mapping::new(0, inode, true).encode());
            let rest = Extent::between(extent.start + 1, extent.end());
            block.node_mut().push(4, &Mapping::new(1, rest, true).encode());
        });
    });
    assert_eq!(changes(&tree), ["/frames/second"]);
    assert_eq!(
        tree["/frames/second"].bytes,
        [&[0; 4096], &original()["/frames/second"].bytes[4096..]].concat()
    );
}

#[test]
fn a_pool_gives_way_to_a_file() {
    assert_unchanged(&mended(&[OwnedTwice], |s| add_to_pool(s, data_of(s, "/frames/first").into())));
}

#[test]
fn a_pool_may_not_hold_what_a_group_still_has() {
    assert_unchanged(&mended(&[MarkedFree], |s| {
        let untouched =
            |group: &GroupId| s.block(s.superblock().group_header(*group)).group().taken_blocks() == 0;
        add_to_pool(s, s.superblock().group_space(s.superblock().all_groups().find(untouched).unwrap()));
    }));
}

#[test]
fn ledgers_that_contradict_themselves_are_made_anew() {
    assert_unchanged(&mended(&[Ledger], |s| add_to_pool(s, BlockAddr(1).into())));
    assert_unchanged(&mended(&[Ledger], |s| s.edit_ledger(2, |page| page.ledger_mut().summary.entries += 1)));
    let endless = |page: &mut Block| page.ledger_mut().summary.further_pages.set(u32::MAX);
    assert_unchanged(&mended(&[Ledger], |s| s.edit_ledger(2, endless)));
}

#[test]
fn wrong_totals_are_put_right() {
    assert_unchanged(&mended(&[Totals], |s| s.edit_ledger(2, |page| page.ledger_mut().summary.files += 1)));
    assert_unchanged(&mended(&[Totals], |s| {
        s.edit_ledger(1, |page| page.ledger_mut().summary.used_blocks -= 1)
    }));
}

#[test]
fn a_miscounted_group_is_put_right() {
    for (index, count) in [(0, 0), (0, 1), (5, 1)] {
        assert_unchanged(&mended(&[GroupCount], |s| {
            let header = s.superblock().group_header(group_of(s, s.inode("/docs")));
            s.edit(header, |header| header.group_mut().taken[index].set(count));
        }));
    }
}

#[test]
fn bad_bitmaps_group_headers_and_ledgers_cost_no_file() {
    let group = |s: &Specimen| group_of(s, s.inode("/docs"));
    assert_unchanged(&mended(&[BadBlock], |s| s.flip_bit(s.superblock().bitmap(group(s), 0).offset())));
    assert_unchanged(&mended(&[BadBlock], |s| s.flip_bit(s.superblock().group_header(group(s)).offset())));
    assert_unchanged(&mended(&[BadBlock], |s| s.flip_bit(s.superblock().ledger_page(Slot(2), 0).offset())));
}

#[test]
fn a_lost_file_is_found_under_a_bad_bitmap() {
    let tree = mended(&[BadBlock, Unreachable], |s| {
        s.remove_entry("/frames", "first");
        s.flip_bit(s.superblock().bitmap(group_of(s, s.inode("/frames/first")), 0).offset());
    });
    assert_eq!(tree[&in_lost_found("/frames/first")], original()["/frames/first"]);
}

#[test]
fn files_are_found_in_a_group_whose_header_and_bitmap_are_zeroed() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let superblock = specimen.superblock();
        let bitmaps = superblock.all_groups().map(|group| superblock.bitmap(group, 0));
        let headers = superblock.all_groups().map(|group| superblock.group_header(group));
        for addr in bitmaps.chain(headers).chain([specimen.inode("/")]) {
            specimen.disk.poke(addr.offset(), &[0; 4096]);
        }
        assert!(specimen.repair().await.unwrap().is_sound());
        let tree = contents(specimen).await;
        assert_eq!(tree[&(in_lost_found("/frames") + "/second")], original()["/frames/second"]);
    });
}
