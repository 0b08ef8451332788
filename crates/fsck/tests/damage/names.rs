//! Damage to the namespace.

use allmend_format::inode::FileKind::{Directory, Fifo, Regular};
use allmend_format::inode::Flag;
use allmend_format::ledger::Entry;
use allmend_fs::NewFile;
use allmend_fsck::Problem::*;

use crate::*;

#[test]
fn wrong_link_counts_are_put_right() {
    for (path, links) in [("/docs/note", 1), ("/docs/note", 0), ("/deep", 2), ("/", 99)] {
        assert_unchanged(&mended(&[LinkCount], |s| s.edit_inode(path, |inode| inode.links.set(links))));
    }
}

#[test]
fn a_wrong_parent_is_put_right() {
    let plant = |s: &Specimen| s.edit_inode("/deep/deeper", |inode| inode.parent = s.file("/docs"));
    assert_unchanged(&mended(&[Parent], plant));
}

#[test]
fn a_misfiled_name_is_filed_again() {
    assert_unchanged(&mended(&[MisfiledName], |s| {
        s.remove_entry("/frames", "first");
        s.add_entry("/frames", "first", s.file("/frames/first"), Regular, 1 << 20);
    }));
}

#[test]
fn two_files_of_one_name_are_both_kept() {
    let tree = mended(&[DuplicateName], |s| {
        s.remove_entry("/frames", "second");
        s.add_entry("/frames", "first", s.file("/frames/second"), Regular, 1);
    });
    assert_eq!(changes(&tree), ["/frames/first~1", "/frames/second"]);
    assert_eq!(tree["/frames/first~1"], original()["/frames/second"]);
}

#[test]
fn names_that_lead_nowhere_are_removed() {
    let stale = FileId::offline(original()["/docs/note"].file.block());
    for ghost in [stale, FileId::offline(BlockAddr(1 << 47))] {
        assert_unchanged(&mended(&[DanglingName], |s| s.add_entry("/docs", "ghost", ghost, Regular, 0)));
    }
}

#[test]
fn a_name_of_the_wrong_kind_is_put_right() {
    assert_unchanged(&mended(&[NameKind], |s| {
        s.remove_entry("/frames", "first");
        s.add_entry("/frames", "first", s.file("/frames/first"), Fifo, 0);
    }));
}

#[test]
fn a_directory_with_two_names_keeps_the_one_in_its_parent() {
    let plant = |s: &Specimen| s.add_entry("/", "twin", s.file("/deep/deeper/deepest"), Directory, 0);
    assert_unchanged(&mended(&[DirectoryNamedTwice], plant));
}

#[test]
fn a_name_that_leads_back_up_is_removed() {
    for above in [original()["/deep"].file, Image::unmounted().superblock.root()] {
        assert_unchanged(&mended(&[DirectoryLoop], |s| {
            s.add_entry("/deep/deeper", "up", above, Directory, 0)
        }));
    }
}

/// What two opposing renames would leave, with every count right.
#[test]
fn a_loop_that_is_cut_off_from_the_root_is_opened_in_lost_found() {
    let tree = mended(&[DirectoryLoop, Unreachable, LinkCount], |s| {
        s.remove_entry("/", "deep");
        s.edit_inode("/", |inode| inode.links -= 1);
        s.add_entry("/deep/deeper", "deep", s.file("/deep"), Directory, 0);
        s.edit_inode("/deep/deeper", |inode| inode.links += 1);
        s.edit_inode("/deep", |inode| inode.parent = s.file("/deep/deeper"));
    });
    let (path, leaf) = tree.iter().find(|(path, _)| path.ends_with("/deepest/leaf")).unwrap();
    assert!(path.starts_with("/lost+found/#"));
    assert_eq!(*leaf, original()["/deep/deeper/deepest/leaf"]);
}

#[test]
fn a_file_without_a_name_goes_to_lost_found() {
    let tree = mended(&[Unreachable], |s| s.remove_entry("/frames", "first"));
    assert_eq!(tree[&in_lost_found("/frames/first")], original()["/frames/first"]);
}

#[test]
fn lost_found_gets_another_name_if_a_file_has_that_one() {
    let tree = mended(&[Unreachable], |s| {
        s.remove_entry("/frames", "first");
        s.remove_entry("/frames", "second");
        s.add_entry("/", "lost+found", s.file("/frames/second"), Regular, 0);
    });
    assert_eq!(tree["/lost+found"], original()["/frames/second"]);
    assert_eq!(
        tree[&in_lost_found("/frames/first").replace("found", "found.1")],
        original()["/frames/first"]
    );
}

#[test]
fn no_file_is_lost_with_the_root() {
    let tree = mended(&[BadBlock, Unreachable], |s| s.disk.poke(s.inode("/").offset(), &[0; 512]));
    for (path, seen) in original() {
        let (top, rest) = path.split_at(path[1..].find('/').map_or(path.len(), |slash| slash + 1));
        assert_eq!(tree[&(in_lost_found(top) + rest)], *seen);
    }
}

#[test]
fn work_that_no_ledger_lists_is_listed() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.remove_entry("/frames", "first");
        specimen.edit_inode("/frames/first", |inode| inode.links.set(0));
        specimen.edit_inode("/frames/second", |inode| {
            inode.size.set(1);
            inode.set(Flag::Trimming, true);
        });
        let report = specimen.repair().await.unwrap();
        assert_eq!((kinds(&report), report.found.total()), (vec![UnlistedOrphan], 2), "{report}");
        assert_eq!(assert_clean(specimen).await.usage.orphans, 2);
    });
}

/// Prepares a link of `/docs/note`, which has two.
fn prepare(specimen: &Specimen, name: &str, links: u32, listed: bool) {
    specimen.edit_inode("/docs/note", |inode| {
        inode.set(Flag::PreparedLink, true);
        (inode.parent, inode.links) = (specimen.file("/docs"), links.into());
        inode.prepared_key.set(*DirEntry::keys(name.as_bytes(), specimen.superblock()).start());
    });
    specimen.edit_ledger(2, |page| {
        page.ledger_mut().cells[0].set(listed.then_some(Entry::Orphan(specimen.file("/docs/note"))));
        page.ledger_mut().summary.entries.set(listed.into());
    });
}

#[test]
fn a_prepared_link_counts_whether_or_not_its_name_exists() {
    for (name, links) in [("again", 2), ("never-made", 3)] {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            prepare(specimen, name, links, true);
            assert_unchanged(&contents(specimen).await);
        });
        assert_unchanged(&mended(&[UnlistedOrphan], |s| prepare(s, name, links, false)));
        assert_unchanged(&mended(&[LinkCount], |s| prepare(s, name, 5 - links, true)));
    }
}

#[test]
fn a_fallback_stays_only_if_the_prepared_name_does_not_exist() {
    let mark = |specimen: &Specimen, path, partner| {
        specimen.edit_inode(path, |inode| {
            inode.set(Flag::Moving, true);
            inode.partner = specimen.file(partner);
            inode.fallback_key.set(*DirEntry::keys(b"note", specimen.superblock()).start());
        });
    };
    for (name, links, stays) in [("again", 2, false), ("never-made", 3, true)] {
        let plant = |specimen: &Specimen, listed| {
            prepare(specimen, name, links, listed);
            mark(specimen, "/docs/note", "/docs");
            mark(specimen, "/docs", "/docs/note");
        };
        let mounted = Specimen::with(Image::unmounted(), 0, async |specimen| {
            plant(specimen, true);
            contents(specimen).await
        });
        for tree in [mounted, mended(&[UnlistedOrphan], |s| plant(s, false))] {
            assert_eq!((tree.contains_key("/docs/note"), tree.contains_key("/docs/again")), (stays, true));
        }
    }
    assert_unchanged(&mended(&[BadItem], |s| mark(s, "/docs", "/docs/note")));
    assert_unchanged(&mended(&[BadItem], |s| mark(s, "/docs/note", "/docs")));
}

#[test]
fn a_directory_of_three_levels_is_rebuilt() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        for index in 100..2600 {
            let name = format!("{index:0250}");
            fs.make(specimen.file("/wide"), name.as_bytes(), NewFile::of(Fifo, 0o600)).await.unwrap();
        }
        fs.unmount().await.unwrap();
        let before = contents(specimen).await;
        let root = specimen.block(specimen.inode("/wide"));
        assert_eq!(root.node().level(), 2);
        specimen.edit(root.node().child(0).addr(), |node| node.set_version(0));
        assert_eq!(kinds(&specimen.repair().await.unwrap()), [TreeVersion]);
        assert!(contents(specimen).await == before);
    });
}

#[test]
fn lost_files_go_to_no_directory_that_a_user_can_enter() {
    for (uid, permissions) in [(7000, 0o700), (0, 0o755)] {
        let tree = mended(&[Unreachable], |s| {
            s.remove_entry("/", "docs");
            s.add_entry("/", "lost+found", s.file("/docs"), Directory, 0);
            let mode = Directory.mode_bits() | permissions;
            s.edit_inode("/docs", |inode| (inode.uid, inode.mode) = (uid.into(), mode.into()));
            s.remove_entry("/frames", "first");
        });
        assert!(tree.contains_key(&in_lost_found("/frames/first").replace("found", "found.1")));
    }
}
