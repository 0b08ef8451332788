//! Journals that have lost a commit: what is kept, and what is never overwritten.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::Host;
use allmend_env::{random, sleep};
use allmend_format::record::Record;
use allmend_format::{BLOCK_BYTES, NodeId};
use allmend_fs::{Config, Fs, NewFile, WriteAt};
use allmend_specimen::write_file;

use crate::*;

/// A mounted node whose journal keeps all that it has done.
struct Node {
    host: Host,
    fs: Rc<Fs>,
}

impl Node {
    async fn mount(specimen: &Specimen, number: u8) -> Self {
        let (host, specimen) =
            (Host::new(format!("node{number}"), [10, 9, 1, number].into()), specimen.clone());
        let config = Config { journal: allmend_journal::Config::put_off_checkpoints(), ..Config::default() };
        let fs = host.spawn(async move { Fs::mount(specimen.connect().await, config).await.unwrap() }).await;
        Self { host, fs }
    }

    async fn run<T: 'static>(&self, work: impl AsyncFnOnce(&Fs) -> T + 'static) -> T {
        let fs = self.fs.clone();
        self.host.spawn(async move { work(&fs).await }).await
    }

    fn id(&self) -> NodeId {
        self.fs.cluster().me()
    }

    /// For each record that `is_wanted`, where on the disk its commit begins.
    async fn commits_with(&self, specimen: &Specimen, is_wanted: impl Fn(Record<'_>) -> bool) -> Vec<u64> {
        let (disk, superblock, mut found) = (specimen.connect().await, specimen.superblock(), Vec::new());
        let start = superblock.journal_area(self.id().slot).start;
        let visit =
            |position, record: Record<'_>| found.extend(is_wanted(record).then_some(start + position));
        allmend_journal::scan(&disk, superblock, self.id().slot, visit).await.unwrap();
        found
    }
}

async fn mkdir(fs: &Fs, name: &str) -> FileId {
    fs.make(fs.root(), name.as_bytes(), NewFile::of(FileKind::Directory, 0o755)).await.unwrap().file
}

/// Writes three files in `/quiet` and three in `/busy`, and dies. Returns what it saw, and where the commit
/// begins that made `/busy/1`.
async fn die_after_six_files(specimen: &Specimen) -> (Tree, u64) {
    let node = Node::mount(specimen, 1).await;
    let (tree, victim) = node
        .run(async |fs| {
            let (quiet, busy, mut files) = (mkdir(fs, "quiet").await, mkdir(fs, "busy").await, Vec::new());
            for name in ["0", "1", "2"] {
                write_file(fs, quiet, name, 2 * BLOCK_BYTES).await.unwrap();
                files.push(write_file(fs, busy, name, 3 * BLOCK_BYTES).await.unwrap().0);
            }
            (read_tree(fs).await.unwrap(), files[1])
        })
        .await;
    node.host.kill();
    let is_victim =
        |record: Record<'_>| matches!(record, Record::Image { addr, .. } if addr == victim.block());
    (tree, node.commits_with(specimen, is_victim).await[0])
}

#[test]
fn damage_in_the_middle_of_a_journal_costs_only_what_that_commit_changed() {
    for is_unreadable in [false, true] {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            let (mut expected, commit) = die_after_six_files(specimen).await;
            match is_unreadable {
                true => specimen.fail_sector(commit, Failing::Reads),
                false => specimen.flip_bit(commit + 70),
            }
            assert!(specimen.repair().await.unwrap().is_sound());
            specimen.disk.set_faults(Faults::default());
            let mut tree = contents(specimen).await;

            // The directory's later changes build on the lost one, so the file that came next has no name.
            let nameless = expected.remove("/busy/2").unwrap();
            assert!(tree.remove(&format!("/lost+found/#{}", nameless.file)) == Some(nameless));
            for path in ["/", "/lost+found", "/busy", "/busy/1"] {
                drop((tree.remove(path), expected.remove(path)));
            }
            assert!(tree == expected, "{:?}", tree.keys());
        });
    }
}

#[test]
fn a_journal_whose_head_is_damaged_loses_nothing() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let (expected, _) = die_after_six_files(specimen).await;
        specimen.superblock().all_slots().for_each(|slot| {
            specimen.flip_bit(specimen.superblock().journal_head_offset(slot));
        });
        assert!(specimen.repair().await.unwrap().is_sound());
        assert!(contents(specimen).await == expected);
    });
}

/// One node makes `/docs/old` and gives it to another, which does `work` and leaves. Then the first dies, and
/// the disk cannot read the end of its journal, where it released the file. A repair must change nothing.
fn lose_the_release_before(work: impl AsyncFnOnce(&Fs, &Specimen, FileId) + 'static) {
    lose_the_release_garbled(0, 0.0, work);
}

/// The same, but with a `flip_rate` a first repair is tried while the path garbles so many reads.
fn lose_the_release_garbled(
    seed: u64,
    flip_rate: f64,
    work: impl AsyncFnOnce(&Fs, &Specimen, FileId) + 'static,
) {
    Specimen::with(Image::unmounted(), seed, async |specimen| {
        let (first, second) = (Node::mount(specimen, 1).await, Node::mount(specimen, 2).await);
        let (docs, frames, copy) = (specimen.file("/docs"), specimen.file("/frames"), specimen.clone());
        let make = async move |fs: &Fs| {
            write_file(fs, frames, "kept", 10).await.unwrap();
            write_file(fs, docs, "old", 10).await.unwrap().0
        };
        let old = first.run(make).await;
        let mut expected = first.run(async |fs| read_tree(fs).await.unwrap()).await;
        // The second node takes `/docs` for itself, or its changes there would be among the commits that are lost.
        sleep(Duration::from_secs(1)).await;
        while first.run(async move |fs| fs.locks().is_sticky(allmend_fs::Lock::File(docs).key())).await {
            sleep(Duration::from_millis(10)).await;
        }
        second.run(async move |fs| work(fs, &copy, old).await).await;
        let is_release =
            |record: Record<'_>| matches!(record, Record::Release { owner, .. } if owner == old.into());
        let release = first.commits_with(specimen, is_release).await[0];
        second.run(async |fs| fs.unmount().await.unwrap()).await;
        first.host.kill();

        let bad = BadRange { offset: release, bytes: 64 << 10, reads: true, writes: false };
        let given = specimen.disk.peek(old.block().offset(), BLOCK_BYTES);
        let faults = Faults { bad_ranges: vec![bad], ..Faults::default() };
        specimen.disk.set_faults(Faults { flip_rate, ..faults.clone() });
        let mut report = specimen.repair().await;
        if report.is_err() && flip_rate > 0.0 {
            specimen.disk.set_faults(faults);
            report = specimen.repair().await;
        }
        let report = report.unwrap();
        assert!(report.is_sound() && kinds(&report) == [Problem::Slot], "{report}");
        assert!(specimen.disk.peek(old.block().offset(), BLOCK_BYTES) == given);
        specimen.disk.set_faults(Faults::default());
        let mut tree = contents(specimen).await;
        for files in [&mut tree, &mut expected] {
            files.retain(|path, _| !["/docs/old", "/docs/new"].contains(&path.as_str()));
        }
        assert!(tree == expected);
    });
}

#[test]
fn a_salvage_does_not_undo_a_later_owners_work() {
    lose_the_release_before(async |fs, _, old| {
        fs.write(&fs.open(old).await.unwrap().0, WriteAt::End, b"more").await.unwrap();
    });
    lose_the_release_before(async |fs, specimen, _| {
        _ = fs.unlink(specimen.file("/docs"), b"old").await.unwrap()
    });
}

#[test]
fn a_salvage_takes_no_home_for_older_because_its_read_was_garbled() {
    for seed in 0..40 {
        lose_the_release_garbled(seed, 0.15, async |fs, _, old| {
            fs.write(&fs.open(old).await.unwrap().0, WriteAt::End, b"more").await.unwrap();
        });
    }
}

#[test]
fn a_salvage_leaves_alone_a_block_that_another_file_has_reused() {
    lose_the_release_before(async |fs, specimen, old| {
        let (_, file) = write_file(fs, specimen.file("/docs"), "new", 0).await.unwrap();
        fs.unlink(specimen.file("/docs"), b"old").await.unwrap();
        sleep(Duration::from_secs(5)).await;
        fs.write(&file, WriteAt::End, &[b'x'; BLOCK_BYTES]).await.unwrap();
        fs.flush(&file).await.unwrap();
        assert!(specimen.disk.peek(old.block().offset(), BLOCK_BYTES) == [b'x'; BLOCK_BYTES], "no reuse");
    });
}

/// Brought back, it would map blocks that may have been another file's.
#[test]
fn a_salvage_brings_back_no_file_that_another_node_has_deleted_though_its_tombstone_is_gone() {
    lose_the_release_before(async |fs, specimen, old| {
        let (new, file) = write_file(fs, specimen.file("/docs"), "new", 0).await.unwrap();
        fs.unlink(specimen.file("/docs"), b"old").await.unwrap();
        sleep(Duration::from_secs(5)).await;
        fs.write(&file, WriteAt::End, &[b'x'; BLOCK_BYTES]).await.unwrap();
        fs.flush(&file).await.unwrap();
        assert!(specimen.disk.peek(old.block().offset(), BLOCK_BYTES) == [b'x'; BLOCK_BYTES], "no reuse");
        fs.setattr(new, allmend_fs::SetAttr { size: Some(0), ..Default::default() }).await.unwrap();
    });
}

/// Two nodes make files, and delete each other's, so that blocks change hands all the time. Both die, and one
/// commit is lost. The files that the other node made and nobody else touched must come through whole.
#[test]
fn whichever_commit_is_lost_the_other_nodes_files_are_unharmed() {
    let seeds = std::env::var("ALLMEND_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        Specimen::with(Image::unmounted(), seed, async |specimen| {
            let nodes = [Node::mount(specimen, 1).await, Node::mount(specimen, 2).await];
            let (shared, own) =
                (specimen.file("/docs"), nodes[1].run(async |fs| mkdir(fs, "own").await).await);
            let (mut names, below) = (Vec::new(), |limit: usize| random() as usize % limit);
            for step in 0..150 {
                let (node, name, size) =
                    (&nodes[below(2)], step.to_string(), below(4) * BLOCK_BYTES + below(9));
                match below(4) {
                    0 => {
                        nodes[1]
                            .run(async move |fs| _ = write_file(fs, own, &name, size).await.unwrap())
                            .await
                    }
                    1 | 2 if !names.is_empty() => {
                        let name: String = names.swap_remove(below(names.len()));
                        node.run(async move |fs| fs.unlink(shared, name.as_bytes()).await.unwrap()).await;
                    }
                    _ => {
                        names.push(name.clone());
                        node.run(async move |fs| _ = write_file(fs, shared, &name, size).await.unwrap())
                            .await;
                    }
                }
                sleep(Duration::from_millis(below(60) as u64)).await;
            }
            let is_own = |(path, _): &(String, _)| path.starts_with("/own/");
            let expected = nodes[1].run(async |fs| read_tree(fs).await.unwrap()).await;
            nodes.iter().for_each(|node| node.host.kill());

            let commits = nodes[0].commits_with(specimen, |_| true).await;
            let bytes = [512, 1 << 20][below(2)];
            let bad = BadRange { offset: commits[below(commits.len())], bytes, reads: true, writes: false };
            specimen.disk.set_faults(Faults { bad_ranges: vec![bad], ..Faults::default() });
            let report = specimen.repair().await.unwrap();
            assert!(report.is_sound(), "{report}");
            specimen.disk.set_faults(Faults::default());
            let tree = contents(specimen).await;
            assert!(tree.into_iter().filter(is_own).eq(expected.into_iter().filter(is_own)), "{report}");
        });
    }
}

#[test]
fn a_file_whose_truncation_is_lost_does_not_show_what_its_blocks_have_held_since() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let node = Node::mount(specimen, 1).await;
        let work = node.run(async |fs| {
            let (public, private) = (mkdir(fs, "public").await, mkdir(fs, "private").await);
            let (_, secret) = write_file(fs, private, "secret", 0).await.unwrap();
            let (old, _) = write_file(fs, public, "old", 16 * BLOCK_BYTES).await.unwrap();
            let emptied = allmend_fs::SetAttr { size: Some(0), ..Default::default() };
            fs.setattr(old, emptied).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            fs.write(&secret, WriteAt::End, &[b'x'; 16 * BLOCK_BYTES]).await.unwrap();
            fs.flush(&secret).await.unwrap();
            fs.setattr(secret.file(), emptied).await.unwrap();
            write_file(fs, private, "last", 10).await.unwrap();
            old
        });
        let old = work.await;
        node.host.kill();
        let is_old = |record: Record<'_>| matches!(record, Record::Image { addr, .. } | Record::Delta { addr, .. } if addr == old.block());
        specimen.flip_bit(node.commits_with(specimen, is_old).await.last().unwrap() + 70);
        assert!(specimen.repair().await.unwrap().is_sound());
        let read = async move |fs: &Fs| {
            let found = fs.read(&fs.open(old).await.unwrap().0, 0, 16 * BLOCK_BYTES).await.unwrap();
            found.chunks(BLOCK_BYTES).any(|block| block == [b'x'; BLOCK_BYTES])
        };
        assert!(!Node::mount(specimen, 2).await.run(read).await, "it shows another file's bytes");
    });
}

/// Space is short, so the blocks are reused at once. Nothing is left that says so: all of the journal is lost.
#[test]
fn a_file_shows_none_of_anothers_bytes_though_a_whole_journal_is_lost() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let first = Node::mount(specimen, 1).await;
        let make = async |fs: &Fs| {
            let (old, _) = write_file(fs, fs.root(), "old", 256 * BLOCK_BYTES).await.unwrap();
            let (secret, _) = write_file(fs, fs.root(), "secret", 0).await.unwrap();
            let (_, ballast) = write_file(fs, fs.root(), "ballast", 0).await.unwrap();
            let (mut size, reserve) = (0, allmend_fs::Allocate::Reserve { keep_size: false });
            for bytes in [1 << 24, 1 << 20, 1 << 16] {
                while fs.allocate(&ballast, reserve, size, bytes).await.is_ok() {
                    size += bytes;
                }
            }
            fs.unmount().await.unwrap();
            (old, secret)
        };
        let (old, secret) = first.run(make).await;
        let node = Node::mount(specimen, 2).await;
        let reuse = async move |fs: &Fs| {
            fs.setattr(old, allmend_fs::SetAttr { size: Some(0), ..Default::default() }).await.unwrap();
            let (secret, _) = fs.open(secret).await.unwrap();
            fs.write(&secret, WriteAt::End, &[b'x'; 128 * BLOCK_BYTES]).await.unwrap();
            fs.flush(&secret).await.unwrap();
        };
        node.run(reuse).await;
        node.host.kill();
        let (superblock, slot) = (specimen.superblock(), node.id().slot);
        specimen.flip_bit(superblock.journal_head_offset(slot));
        specimen.flip_bit(superblock.journal_area(slot).end - 512);
        assert!(specimen.repair().await.unwrap().is_sound());
        let read = async move |fs: &Fs| {
            let found = fs.read(&fs.open(old).await.unwrap().0, 0, 256 * BLOCK_BYTES).await.unwrap();
            found.chunks(BLOCK_BYTES).any(|block| block == [b'x'; BLOCK_BYTES])
        };
        assert!(!Node::mount(specimen, 3).await.run(read).await, "it shows another file's bytes");
    });
}
