//! A scrub finds each kind of damage on a mounted volume, and takes no work for damage.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::{BadRange, Faults};
use allmend_env::sim::{self, Fault, Host};
use allmend_env::sleep;
use allmend_format::group::BITMAP_BLOCKS;
use allmend_format::item::Mapping;
use allmend_format::remap::RemapTable;
use allmend_format::{BlockAddr, FileId, GroupId, InSector, Slot};
use allmend_fs::{Fs, Lookup, WriteAt};
use allmend_fsck::Problem;
use allmend_scrub::{Outcome, Step, Walk, take_step};
use allmend_specimen::{Image, Specimen, write_file};

async fn scrub(fs: &Fs, start: FileId) -> Walk {
    let mut walk = Walk::default();
    while let Some(step) = walk.next_step() {
        let outcome = take_step(fs, start, step).await.unwrap();
        walk.advance(Outcome::decode(&outcome.encode()).unwrap());
    }
    walk
}

fn found(walk: &Walk) -> Vec<(&str, Problem)> {
    let mut found =
        Vec::from_iter(walk.damage.iter().map(|it| (it.path.as_deref().unwrap_or("-"), it.problem)));
    found.sort();
    found.dedup();
    found
}

/// Requires that a scrub finds `expected`, whether or not the node had everything in its caches when it was planted.
fn finds(expected: &[(&str, Problem)], plant: impl Fn(&Specimen)) {
    for is_cached in [false, true] {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            let fs = specimen.mount().await.unwrap();
            if is_cached {
                allmend_specimen::read_tree(&fs).await.unwrap();
            }
            plant(specimen);
            assert_eq!(found(&scrub(&fs, fs.root()).await), expected, "cached: {is_cached}");
        });
    }
}

fn flip_bit(specimen: &Specimen, addr: BlockAddr) {
    let offset = addr.offset() + 100;
    specimen.disk.poke(offset, &[specimen.disk.peek(offset, 1)[0] ^ 1]);
}

fn first_mapping(specimen: &Specimen, file: FileId) -> Mapping {
    let inode = specimen.block(file.block());
    let (key, value) = inode.node().item(0);
    Mapping::decode(key, value, specimen.superblock()).unwrap()
}

fn fail_reads(specimen: &Specimen, addr: BlockAddr) {
    let bad = BadRange { offset: addr.offset(), bytes: 512, reads: true, writes: false };
    let bad_ranges = [specimen.disk.faults().bad_ranges, vec![bad]].concat();
    specimen.disk.set_faults(Faults { bad_ranges, ..specimen.disk.faults() });
}

#[test]
fn a_sound_volume_has_every_name_checked_and_keeps_no_lock_for_it() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        let walk = scrub(&fs, fs.root()).await;
        assert_eq!((found(&walk), walk.tally.files), (vec![], specimen.image.tree.len() as u64));
        sleep(Duration::from_secs(5)).await;
        let key = allmend_fs::Lock::File(specimen.file("/frames/second")).key();
        assert_eq!(fs.locks().holds(key), None);
    });
}

#[test]
fn a_damaged_inode_is_named_by_its_path() {
    finds(&[("/frames/second", Problem::BadBlock)], |it| flip_bit(it, it.file("/frames/second").block()));
}

#[test]
fn so_is_a_directory_that_lacks_the_quota_of_its_tree() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        fs.set_quota(fs.root(), Default::default()).await.unwrap();
        assert_eq!(found(&scrub(&fs, fs.root()).await), []);
        sleep(Duration::from_secs(5)).await;
        fs.unmount().await.unwrap();
        let (mut dir, mut bytes) = (specimen.block(specimen.file("/frames").block()), Vec::new());
        dir.inode_mut().quota = None.into();
        dir.seal_into(specimen.superblock().seal_key, &mut bytes);
        specimen.disk.poke(dir.addr().offset(), &bytes);
        let fs = specimen.mount().await.unwrap();
        assert_eq!(found(&scrub(&fs, fs.root()).await), [("/frames", Problem::QuotaLabel)]);
    });
}

#[test]
fn so_is_a_directory_with_a_damaged_tree() {
    finds(
        &[("/wide", Problem::BadBlock), ("/wide", Problem::Size), ("/wide", Problem::BlockCount)],
        |specimen| {
            flip_bit(specimen, specimen.block(specimen.file("/wide").block()).node().child(0).addr());
        },
    );
}

#[test]
fn data_that_the_disk_cannot_read_is_found() {
    finds(&[("/frames/second", Problem::BadData)], |specimen| {
        fail_reads(specimen, first_mapping(specimen, specimen.file("/frames/second")).extent.start);
    });
}

#[test]
fn so_it_is_far_into_a_file_that_was_just_written() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        write_file(&fs, fs.root(), "large", 20 << 20).await.unwrap();
        let Lookup::Found(large) = fs.lookup(fs.root(), b"large").await.unwrap() else { panic!() };
        assert!(scrub(&fs, large.file).await.tally.bytes > 20 << 20);
        let leaf = specimen.block(specimen.block(large.file.block()).node().child(0).addr());
        let (key, value) = leaf.node().item(leaf.node().search((20 << 20) / 4096 - 1).unwrap());
        let last = Mapping::decode(key, value, specimen.superblock()).unwrap().extent;
        fail_reads(specimen, last.start + (last.blocks - 1));
        let walk = scrub(&fs, fs.root()).await;
        assert_eq!(found(&walk), [("/large", Problem::BadData)]);
        assert!(walk.damage[0].detail.contains(&format!("byte {}", (20 << 20) - 4096)), "{:?}", walk.damage);
    });
}

#[test]
fn a_block_in_use_that_is_marked_free_is_found() {
    finds(&[("-", Problem::GroupCount), ("/frames/second", Problem::MarkedFree)], |specimen| {
        let (superblock, block) = (specimen.superblock(), specimen.file("/frames/second").block());
        let group = superblock.group_of(block.into()).unwrap();
        let number = block.0 - superblock.group_space(group).start.0;
        let (index, bit) = ((number / BITMAP_BLOCKS) as usize, number % BITMAP_BLOCKS);
        specimen.edit(superblock.bitmap(group, index), |bitmap| bitmap.set_bits(bit..bit + 1, false));
    });
}

#[test]
fn damage_that_is_in_no_file_is_found() {
    finds(&[("-", Problem::BadBlock)], |it| flip_bit(it, it.superblock().group_header(GroupId(0))));
    finds(&[("-", Problem::Superblock)], |it| flip_bit(it, it.superblock().copy_addr()));
}

/// Another node writes, replaces and deletes files, and reuses their blocks, while the scrub dawdles between its reads.
#[test]
fn work_on_another_node_raises_no_alarm() {
    let second_looks = Rc::new(Cell::new(0));
    for seed in 0..20 {
        Specimen::with(Image::unmounted(), seed, async |specimen| {
            let fs = specimen.mount().await.unwrap();
            let other = specimen.clone();
            let worker = Host::new("worker", [10, 9, 0, 3].into()).spawn(async move {
                let fs = other.mount().await.unwrap();
                for round in 0..400 {
                    let (name, dir) =
                        (format!("frame-{}", round % 23), other.file(["/frames", "/wide"][round % 2]));
                    _ = fs.unlink(dir, name.as_bytes()).await;
                    write_file(&fs, dir, &name, round * 7919 % 700_000).await.unwrap();
                    sleep(Duration::from_millis(20)).await;
                }
            });
            let count = second_looks.clone();
            sim::on_failpoint(move |_, name| {
                count.update(|count| count + u32::from(name == "scrub.before_locked_read"));
                (name == "scrub.before_unlocked_read")
                    .then(|| Fault::Delay(Duration::from_millis(40 * seed + 20)))
            });
            let mut worker = std::pin::pin!(worker);
            while futures::FutureExt::now_or_never(&mut worker).is_none() {
                let walk = scrub(&fs, fs.root()).await;
                assert_eq!(found(&walk), [], "{:?}", walk.damage);
            }
        });
    }
    assert!(second_looks.get() >= 20, "only {} files changed under the scrub", second_looks.get());
}

/// A file of which every other block is a hole, so that each of its `PIECES` takes a read.
const PIECES: u64 = 3000;

async fn write_in_pieces(fs: &Fs) -> (FileId, allmend_fs::Handle) {
    let (file, handle) = write_file(fs, fs.root(), "image", 0).await.unwrap();
    for piece in 0..PIECES {
        fs.write(&handle, WriteAt::Offset(piece * 8192), &[1; 4096]).await.unwrap();
    }
    fs.fsync(&handle).await.unwrap();
    (file, handle)
}

#[test]
fn a_job_that_overwrites_a_file_in_many_pieces_hardly_waits() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let (fs, other) = (specimen.mount().await.unwrap(), specimen.clone());
        let (worker, longest) =
            (Host::new("worker", [10, 9, 0, 3].into()), Rc::new(Cell::new(Duration::ZERO)));
        let (its_fs, (file, handle)) = worker
            .spawn(async move {
                let fs = other.mount().await.unwrap();
                (fs.clone(), write_in_pieces(&fs).await)
            })
            .await;
        specimen.disk.set_faults(Faults { latency_us: 2000, ..Faults::default() });
        let (waited, second_looks) = (longest.clone(), Rc::new(Cell::new(0)));
        worker.spawn(async move {
            for turn in 0_u64.. {
                let (began, at) = (allmend_env::now(), WriteAt::Offset(turn * 7919 % PIECES * 8192));
                its_fs.write(&handle, at, &turn.to_le_bytes().repeat(512)).await.unwrap();
                waited.set(waited.get().max(began.elapsed()));
            }
        });
        let count = second_looks.clone();
        sim::on_failpoint(move |_, name| {
            count.update(|count| count + u32::from(name == "scrub.before_locked_read"));
            None
        });
        assert_eq!(found(&scrub(&fs, file).await), []);
        assert!(second_looks.get() > 0, "nothing changed under the scrub");
        assert!(longest.get() < Duration::from_millis(300), "a write took {:?}", longest.get());
    });
}

#[test]
fn each_damaged_piece_of_such_a_file_is_counted_once() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        let (file, _) = write_in_pieces(&fs).await;
        assert_eq!(found(&scrub(&fs, file).await), []);
        let inode = specimen.block(file.block());
        for piece in (100..2100).step_by(20) {
            let leaf = specimen
                .block(inode.node().child(inode.node().search(2 * piece).unwrap_or_else(|it| it - 1)).addr());
            let (key, value) = leaf.node().item(leaf.node().search(2 * piece).unwrap());
            flip_bit(specimen, Mapping::decode(key, value, specimen.superblock()).unwrap().extent.start);
        }
        let walk = scrub(&fs, file).await;
        let [first, _, _, rest] = &walk.damage[..] else { panic!("{:?}", walk.damage) };
        assert!(
            first.detail.contains("from byte 819200 on") && rest.detail.contains("and 97 more"),
            "{:?}",
            walk.damage
        );
    });
}

#[test]
fn a_file_in_the_trash_is_checked_like_any_other() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        let keep_all = allmend_fs::PolicyChange { keep_seconds: None, min_age_seconds: Some(0) };
        fs.enable_trash(fs.root(), keep_all).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let file = fs.unlink(specimen.file("/frames"), b"first").await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(found(&scrub(&fs, fs.root()).await), []);
        fail_reads(specimen, first_mapping(specimen, file).extent.start);
        assert_eq!(found(&scrub(&fs, fs.root()).await), [("/(in the trash)/first", Problem::BadData)]);
        flip_bit(specimen, file.block());
        assert!(found(&scrub(&fs, fs.root()).await).contains(&("/(in the trash)/first", Problem::BadBlock)));
    });
}

#[test]
fn the_files_and_pages_that_have_no_name_are_checked() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        let keep_all = allmend_fs::PolicyChange { keep_seconds: None, min_age_seconds: Some(0) };
        fs.enable_trash(fs.root(), keep_all).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        fs.unlink(specimen.file("/frames"), b"first").await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(found(&scrub(&fs, fs.root()).await), []);
        let root = specimen.block(fs.root().block());
        let (quotas, trash) = (root.inode().quota_file().unwrap(), root.inode().trash_file().unwrap());
        let other_slot = Slot(u16::from(fs.cluster().me().slot == Slot(0)));
        for (addr, path) in [
            (quotas.block(), "/(the quota file)"),
            (trash.block(), "/(the trash file)"),
            (first_mapping(specimen, quotas).extent.start + u64::from(other_slot.0), "-"),
            (specimen.superblock().ledger_page(other_slot, 0), "-"),
        ] {
            flip_bit(specimen, addr);
            assert_eq!(found(&scrub(&fs, fs.root()).await), [(path, Problem::BadBlock)], "block {addr}");
            flip_bit(specimen, addr);
        }
    });
}

#[test]
fn a_step_waits_for_one_unreadable_place_and_all_are_named() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        let (file, _) = write_file(&fs, fs.root(), "cache", 2 << 20).await.unwrap();
        fs.sync().await.unwrap();
        scrub(&fs, file).await;
        let inode = specimen.block(file.block());
        let mappings = inode
            .node()
            .items(0)
            .filter_map(|(key, it)| Mapping::decode(key, it, specimen.superblock()).ok());
        for mapping in mappings {
            let bad = (0..8).filter_map(|place| mapping.clip(64 * place + 63, 64 * place + 64));
            bad.for_each(|it| fail_reads(specimen, it.extent.start));
        }
        let mut walk = Walk::default();
        while let Some(step) = walk.next_step() {
            let began = allmend_env::now();
            walk.advance(take_step(&fs, file, step).await.unwrap());
            assert!(began.elapsed() < Duration::from_secs(12), "{step:?} took {:?}", began.elapsed());
        }
        assert_eq!(walk.damage.len(), 8, "{:?}", walk.damage);
    });
}

#[test]
fn a_directory_that_is_spoilt_before_its_entries_are_checked_is_not_passed_over() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let (fs, dir, mut walk) =
            (specimen.mount().await.unwrap(), specimen.file("/frames"), Walk::default());
        walk.advance(take_step(&fs, dir, Step::Start).await.unwrap());
        sleep(Duration::from_secs(5)).await;
        flip_bit(specimen, dir.block());
        walk.advance(take_step(&fs, dir, walk.next_step().unwrap()).await.unwrap());
        assert_eq!(walk.skipped.len() + walk.damage.len(), 1);
    });
}

/// A place in each kind of thing that the volume holds, once it has a quota and a trash.
fn one_of_each_kind(specimen: &Specimen) -> Vec<(&'static str, u64)> {
    let (layout, free) = (specimen.superblock(), Slot(specimen.superblock().open_slots - 1));
    let root = specimen.block(layout.root().block());
    let (quotas, trash) = (root.inode().quota_file().unwrap(), root.inode().trash_file().unwrap());
    let bin = allmend_format::trash::decode_bin(specimen.block(trash.block()).node().item(0).1).unwrap();
    let leaf = |path| specimen.block(specimen.file(path).block()).node().child(0).addr();
    let frame = specimen.file("/frames/second");
    let group = layout.group_of(frame.block().into()).unwrap();
    let blocks = [
        ("the superblock", BlockAddr(0)),
        ("its copy", layout.copy_addr()),
        ("the root", root.addr()),
        ("a directory", specimen.file("/deep").block()),
        ("a leaf of names", leaf("/wide")),
        ("a leaf of mappings", leaf("/frames/patchy")),
        ("a small file", specimen.file("/docs/note").block()),
        ("a symbolic link", specimen.file("/docs/link").block()),
        ("data", first_mapping(specimen, frame).extent.start),
        ("a group's header", layout.group_header(group)),
        ("a bitmap", layout.bitmap(group, 0)),
        ("a ledger", layout.ledger_page(free, 0)),
        ("the quota file", quotas.block()),
        ("counters", first_mapping(specimen, quotas).extent.start + u64::from(free.0)),
        ("the trash file", trash.block()),
        ("a bin", bin.block()),
        ("a file in the trash", specimen.file("/frames/first").block()),
        ("its data", first_mapping(specimen, specimen.file("/frames/first")).extent.start),
    ];
    let sectors = [
        ("a control sector", layout.control_offset(free)),
        ("a journal's head", layout.journal_head_offset(free)),
        ("a page of the view", layout.view_offset(1)),
        ("the table of bad sectors", layout.remap_table_offset()),
    ];
    blocks.into_iter().map(|(kind, addr)| (kind, addr.offset())).chain(sectors).collect()
}

#[test]
fn a_flipped_bit_or_an_unreadable_sector_of_any_kind_is_found_by_both_tools() {
    for is_flipped in [true, false] {
        let try_kind = |number: &usize| {
            Specimen::with(Image::unmounted(), 0, async |specimen| {
                // Until it has been written, whatever lies there stands for an empty table.
                let (layout, table) = (specimen.superblock(), RemapTable::default());
                specimen.disk.poke(layout.remap_table_offset(), &table.encode(layout.volume, 0));
                let fs = specimen.mount().await.unwrap();
                let keep_all = allmend_fs::PolicyChange { keep_seconds: None, min_age_seconds: Some(0) };
                fs.enable_trash(fs.root(), keep_all).await.unwrap();
                sleep(Duration::from_secs(5)).await;
                fs.unlink(specimen.file("/frames"), b"first").await.unwrap();
                sleep(Duration::from_secs(5)).await;
                let walk = scrub(&fs, fs.root()).await;
                assert!(walk.damage.is_empty() && walk.skipped.is_empty());
                let Some(&(kind, offset)) = one_of_each_kind(specimen).get(*number) else { return false };
                let spoil = |is_spoilt: bool| match is_flipped {
                    true => specimen.disk.poke(offset + 9, &[specimen.disk.peek(offset + 9, 1)[0] ^ 1]),
                    false => {
                        let bad =
                            is_spoilt.then_some(BadRange { offset, bytes: 512, reads: true, writes: false });
                        specimen
                            .disk
                            .set_faults(Faults { bad_ranges: Vec::from_iter(bad), ..Faults::default() });
                    }
                };
                spoil(true);
                assert!(!scrub(&fs, fs.root()).await.damage.is_empty(), "a scrub has passed {kind}");
                spoil(false);
                fs.unmount().await.unwrap();
                assert!(specimen.check_data().await.unwrap().is_clean(), "{kind} is still damaged");
                spoil(true);
                assert!(!specimen.check_data().await.unwrap().is_clean(), "fsck has passed {kind}");
                true
            })
        };
        assert_eq!((0..).take_while(try_kind).count(), 22);
    }
}
