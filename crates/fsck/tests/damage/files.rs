//! Damage within one file.

use allmend_disk::BadRange;
use allmend_format::inode::Flag;
use allmend_format::item::XATTRS;
use allmend_fsck::Problem::*;

use crate::*;

fn first_child(specimen: &Specimen, path: &str) -> BlockAddr {
    specimen.block(specimen.inode(path)).node().child(0).addr()
}

#[test]
fn a_size_over_unwritten_blocks_becomes_a_hole() {
    let tree = mended(&[SizeOverUnwritten], |s| s.edit_inode("/frames/reserved", |inode| inode.size += 1));
    assert_eq!(changes(&tree), ["/frames/reserved"]);
    assert_eq!(tree["/frames/reserved"].bytes, [&original()["/frames/reserved"].bytes[..], &[0]].concat());
}

#[test]
fn a_hole_in_a_file_that_was_never_given_one_is_found() {
    let plant = |s: &Specimen| s.edit_inode("/frames/patchy", |inode| inode.set(Flag::Sparse, false));
    assert_unchanged(&mended(&[SizeOverUnwritten], plant));
}

#[test]
fn data_past_the_size_is_given_back_to_the_file() {
    assert_unchanged(&mended(&[DataPastSize], |s| s.edit_inode("/frames/second", |inode| inode.size.set(1))));
}

#[test]
fn wrong_counts_are_put_right() {
    assert_unchanged(&mended(&[BlockCount], |s| s.edit_inode("/frames/patchy", |inode| inode.blocks -= 1)));
    assert_unchanged(&mended(&[Size], |s| s.edit_inode("/wide", |inode| inode.size += 1)));
    assert_unchanged(&mended(&[Size], |s| s.edit_inode("/docs/note", |inode| inode.size -= 1)));
}

#[test]
fn an_inode_with_a_bad_checksum_costs_that_file_alone() {
    let tree = mended(&[BadBlock, Leaked, Totals], |s| s.flip_bit(s.inode("/frames/second").offset() + 3000));
    assert_eq!(changes(&tree), ["/frames/second"]);
}

#[test]
fn an_inode_that_the_disk_cannot_read_does_not_spoil_its_neighbours() {
    let tree = mended(&[BadBlock, Leaked, Totals], |s| {
        let bad = BadRange { offset: s.inode("/docs/pipe").offset(), bytes: 512, reads: true, writes: false };
        s.disk.set_faults(allmend_disk::Faults { bad_ranges: vec![bad], ..s.disk.faults() });
    });
    assert_eq!(changes(&tree), ["/docs/pipe"]);
}

#[test]
fn the_files_in_a_bad_leaf_go_to_lost_found() {
    let problems = [BadBlock, BlockCount, Size, Unreachable, Leaked, Totals];
    let tree = mended(&problems, |s| s.flip_bit(first_child(s, "/wide").offset() + 100));
    let mut moved = 0;
    for (path, seen) in original().iter().filter(|(path, _)| path.starts_with("/wide/")) {
        moved += usize::from(!tree.contains_key(path));
        assert_eq!(tree.get(path).or(tree.get(&in_lost_found(path))), Some(seen));
    }
    assert!((1..24).contains(&moved));
}

#[test]
fn a_lost_write_of_a_tree_node_is_noticed() {
    for path in ["/wide", "/frames/patchy"] {
        let plant = |s: &Specimen| s.edit(first_child(s, path), |node| node.set_version(node.version() - 1));
        assert_unchanged(&mended(&[TreeVersion], plant));
    }
}

#[test]
fn its_repair_shows_nobody_what_a_reused_block_holds() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let leaf = first_child(specimen, "/frames/patchy");
        let written = specimen.edit(leaf, |node| {
            node.set_version(node.version() - 1);
            let decode =
                |(key, value)| allmend_format::item::Mapping::decode(key, value, specimen.superblock()).ok();
            node.node().items(0).filter_map(decode).find(|mapping| mapping.written).unwrap()
        });
        specimen.disk.poke(written.extent.start.offset(), b"another user's");
        assert!(specimen.repair().await.unwrap().is_sound());
        let fs = specimen.mount().await.unwrap();
        let handle = fs.open(specimen.file("/frames/patchy")).await.unwrap().0;
        assert!(matches!(
            fs.read(&handle, written.index * 4096, 99).await,
            Err(allmend_fs::Error::BadSum { .. })
        ));
    });
}

#[test]
fn a_node_with_keys_that_belong_to_another_is_noticed() {
    let tree = mended(&[TreeOrder, BlockCount, Leaked, Totals], |s| {
        s.edit(s.inode("/frames/patchy"), |root| {
            // The second child now begins before the key that leads to it.
            let (key, child) = (root.node().item(1).0, root.node().item(1).1.to_vec());
            root.node_mut().remove(1);
            root.node_mut().insert(1, key + 1, &child);
        });
    });
    assert_unchanged(&tree);
}

#[test]
fn items_that_make_no_sense_are_dropped() {
    for (path, key) in
        [("/frames/second", 99), ("/docs/pipe", 0), ("/docs/note", 7), ("/docs", *XATTRS.start())]
    {
        let plant = |s: &Specimen| {
            s.edit(s.inode(path), |block| {
                let index = block.node().search(key).unwrap_err();
                block.node_mut().insert(index, key, b"nonsense");
            })
        };
        assert_unchanged(&mended(&[BadItem], plant));
    }
}

#[test]
fn a_finding_gives_the_path() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.edit_inode("/deep/deeper/deepest/leaf", |inode| inode.links += 1);
        specimen.flip_bit(specimen.inode("/docs/pipe").offset() + 100);
        let report = specimen.check().await.unwrap().to_string();
        assert!(report.contains("(/deep/deeper/deepest/leaf): it counts 2 links and has 1"), "{report}");
        assert!(report.contains("(/docs/pipe): its checksum is wrong"), "{report}");
    });
}

#[test]
fn a_repair_names_every_file_that_it_removes() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let (fs, mut files) = (specimen.mount().await.unwrap(), Vec::new());
        for number in 0..150 {
            let new = allmend_fs::NewFile::of(FileKind::Fifo, 0o600);
            files.push(fs.make(fs.root(), format!("doomed{number}").as_bytes(), new).await.unwrap().file);
        }
        fs.unmount().await.unwrap();
        files.iter().for_each(|file| specimen.flip_bit(file.block().offset() + 3000));
        let report = specimen.repair().await.unwrap();
        assert_eq!(report.found.counts[&BadBlock], 150);
        let text = report.to_string();
        assert_eq!((0..150).filter(|number| text.contains(&format!("(/doomed{number})"))).count(), 150);
    });
}
