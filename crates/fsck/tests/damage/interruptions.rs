//! A repair that is cut short, again and again, with writes torn and lost.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::{self, Fault, Host};
use allmend_env::{random, sleep, timeout};
use allmend_format::SuperblockError;
use allmend_fs::VolumeError;
use allmend_fsck::{Finding, Options};

use crate::*;

fn plant_much(specimen: &Specimen) {
    specimen.remove_entry("/frames", "second");
    specimen.remove_entry("/", "deep");
    space::remap(specimen, "/frames/first", space::data_of(specimen, "/frames/second"));
    for path in ["/wide", "/frames/patchy"] {
        specimen
            .edit(specimen.block(specimen.inode(path)).node().child(0).addr(), |node| node.set_version(0));
    }
    specimen.edit_inode("/docs/note", |inode| inode.links += 1);
}

/// An interruption may leave an empty `lost+found` of its own in the later one.
fn assert_all_is_there(tree: &Tree, uninterrupted: &Tree) {
    for (path, seen) in uninterrupted.iter().filter(|(path, _)| *path != "/lost+found") {
        assert_eq!(tree.get(path), Some(seen), "{path}");
    }
}

fn uninterrupted() -> Tree {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        plant_much(specimen);
        specimen.repair().await.unwrap();
        contents(specimen).await
    })
}

#[test]
fn a_repair_that_is_killed_at_any_moment_loses_nothing() {
    let (expected, mut kills) = (uninterrupted(), 0);
    for seed in 0..100 {
        Specimen::with(Image::unmounted(), seed, async |specimen| {
            plant_much(specimen);
            specimen.disk.set_faults(Faults { latency_us: 200, ..Faults::nasty() });
            let host = Host::new("fsck", [10, 9, 0, 3].into());
            for _ in 0..3 {
                let (arrived, mut arrivals) = futures::channel::mpsc::unbounded();
                sim::on_failpoint(move |_, name| {
                    name.starts_with("fsck.").then(|| arrived.unbounded_send(()));
                    None
                });
                let other = specimen.clone();
                host.spawn(async move { other.repair().await });
                let steps = futures::StreamExt::take(&mut arrivals, 1 + random() as usize % 8);
                kills += u32::from(
                    timeout(Duration::from_secs(30), futures::StreamExt::count(steps)).await.is_ok(),
                );
                sleep(Duration::from_micros(random() % 2000)).await;
                host.kill();
                if random().is_multiple_of(2) {
                    specimen.disk.restart();
                }
            }
            assert!(specimen.repair().await.unwrap().is_sound());
            assert_all_is_there(&contents(specimen).await, &expected);
        });
    }
    assert!(kills > 100);
}

#[test]
fn an_inode_that_an_interrupted_repair_tore_is_restored() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.edit_inode("/docs/note", |inode| inode.links += 1);
        let (arrived, arrival) = futures::channel::mpsc::unbounded();
        let at_inodes = std::cell::Cell::new(false);
        sim::on_failpoint(move |_, name| {
            at_inodes.set(at_inodes.get() || name == "fsck.repair.before_inodes");
            let _ = (at_inodes.get() && name == "fsck.repair.before_homes")
                .then(|| arrived.unbounded_send(()))?;
            Some(Fault::Kill)
        });
        let other = specimen.clone();
        Host::new("fsck", [10, 9, 0, 3].into()).spawn(async move { other.repair().await });
        futures::StreamExt::into_future(arrival).await;
        sim::on_failpoint(|_, _| None);

        specimen.disk.poke(specimen.inode("/docs/note").offset() + 3584, &[0xff; 512]);
        assert!(specimen.repair().await.unwrap().is_sound());
        assert_unchanged(&contents(specimen).await);
    });
}

#[test]
fn an_interrupted_repair_has_named_what_it_removes_and_keeps_mounts_out() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.flip_bit(specimen.inode("/frames/second").offset() + 3000);
        let (arrived, arrival) = futures::channel::mpsc::unbounded();
        sim::on_failpoint(move |_, name| {
            let _ = (name == "fsck.repair.before_homes").then(|| arrived.unbounded_send(()))?;
            Some(Fault::Kill)
        });
        let said = Rc::new(RefCell::new(String::new()));
        let (other, heard) = (specimen.clone(), said.clone());
        Host::new("fsck", [10, 9, 0, 3].into()).spawn(async move {
            let announce = Rc::new(move |finding: &Finding| *heard.borrow_mut() += &finding.to_string());
            let options = Options { repair: true, announce: Some(announce), ..Options::default() };
            allmend_fsck::check(&other.connect().await, options).await
        });
        futures::StreamExt::into_future(arrival).await;
        sim::on_failpoint(|_, _| None);
        assert!(said.borrow().contains("/frames/second"), "{said:?}");

        let refusal = specimen.mount().await.err();
        assert!(matches!(refusal, Some(VolumeError::Superblock(SuperblockError::UnfinishedRepair))));
        assert!(specimen.check().await.unwrap().found.has(Problem::UnfinishedRepair));
        assert!(specimen.repair().await.unwrap().is_sound());
        assert_eq!(changes(&contents(specimen).await), ["/frames/second"]);
    });
}
