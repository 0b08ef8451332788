//! Volumes with no damage, and volumes in use.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Error as ClusterError;
use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Fault, Host, Sim};
use allmend_fs::VolumeError;
use allmend_fsck::{Error, Options, Target, inspect};

use crate::*;

#[test]
fn the_counts_are_those_of_a_mount() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let report = assert_clean(specimen).await;
        let usage = specimen.mount().await.unwrap().statfs().await.unwrap();
        // One file has two names.
        assert_eq!(report.usage.files, original().len() as u64 - 1);
        assert_eq!(report.usage.space_blocks - report.usage.used_blocks, usage.free_blocks);
        assert_eq!((report.usage.directories, report.usage.orphans, report.replayed.len()), (6, 0, 0));
    });
}

#[test]
fn a_crash_is_no_damage() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        let report = assert_clean(specimen).await;
        assert_eq!((report.replayed.len(), report.usage.orphans), (1, 1));
        assert!(report.usage.pooled_blocks > 0);
        assert!(assert_clean(specimen).await.replayed.is_empty());
        assert!(contents(specimen).await == specimen.image.tree);
    });
}

#[test]
fn a_repair_of_a_sound_volume_changes_nothing() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        assert!(specimen.repair().await.unwrap().is_clean());
        for (addr, bytes) in specimen.image.blocks.range(specimen.superblock().ledger_page(Slot(0), 0)..) {
            assert!(specimen.disk.peek(addr.offset(), bytes.len()) == *bytes, "block {addr}");
        }
    });
}

#[test]
fn a_bit_that_flips_on_the_way_from_the_disk_costs_no_file() {
    for seed in 0..20 {
        Specimen::with(Image::unmounted(), seed, async |specimen| {
            let disk = specimen.disk.clone();
            let flip = move |_| disk.set_faults(Faults { flip_rate: 0.03, ..Faults::default() });
            let options = Options { repair: true, progress: Some(Rc::new(flip)), ..Options::default() };
            let report = allmend_fsck::check(&specimen.connect().await, options).await.unwrap();
            assert!(report.is_clean(), "{report}");
        });
    }
}

#[test]
fn a_path_that_garbles_many_reads_may_stop_a_repair_and_costs_no_file() {
    for (seed, flip_rate) in (0..40).zip([0.2, 0.3, 0.5, 0.9].into_iter().cycle()) {
        Specimen::with(Image::unmounted(), seed, async |specimen| {
            let disk = specimen.disk.clone();
            let flip = move |_| disk.set_faults(Faults { flip_rate, ..Faults::default() });
            let options = Options { repair: true, progress: Some(Rc::new(flip)), ..Options::default() };
            _ = allmend_fsck::check(&specimen.connect().await, options).await;
            specimen.disk.set_faults(Faults::default());
            assert_unchanged(&contents(specimen).await);
        });
    }
}

#[test]
fn a_mounted_volume_is_refused_and_its_node_left_alone() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        assert!(matches!(specimen.check().await, Err(Error::Cluster(ClusterError::Mounted(_)))));
        assert!(matches!(specimen.repair().await, Err(Error::Cluster(ClusterError::Mounted(_)))));
        allmend_specimen::write_file(&fs, fs.root(), "still-here", 5000).await.unwrap();
    });
}

#[test]
fn nobody_mounts_while_it_runs() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.edit_inode("/docs", |inode| inode.links += 1);
        let (arrived, arrival) = futures::channel::mpsc::unbounded();
        sim::on_failpoint(move |_, name| {
            let _ = (name == "fsck.repair.before_inodes").then(|| arrived.unbounded_send(()))?;
            Some(Fault::Delay(Duration::from_secs(60)))
        });
        let other = specimen.clone();
        let repair = Host::new("fsck", [10, 9, 0, 3].into()).spawn(async move { other.repair().await });
        futures::StreamExt::into_future(arrival).await;
        assert!(matches!(specimen.mount().await, Err(VolumeError::Cluster(ClusterError::Exclusive))));
        assert!(repair.await.unwrap().is_sound());
        assert_unchanged(&contents(specimen).await);
    });
}

#[test]
fn an_empty_petabyte_costs_its_group_headers() {
    Sim::new(0).block_on(async {
        let target = SimDisk::start(Host::new("disk", [10, 9, 0, 1].into()), 1 << 50);
        let connect = async || allmend_iscsi::connect(&target.url(), Default::default()).await.unwrap();
        allmend_fs::mkfs(&connect().await, Default::default(), false).await.unwrap();
        let disk = connect().await;
        assert!(allmend_fsck::check(&disk, Options::default()).await.unwrap().is_clean());
        assert!(disk.stats().read_bytes < 32 << 20);
    });
}

#[test]
fn inspect_shows_files_blocks_and_journals_and_no_secret() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        let show = async |target| {
            let mut text = Vec::new();
            inspect(&specimen.connect().await, target, &mut text)
                .await
                .map(|()| String::from_utf8(text).unwrap())
        };
        let first = show(Target::Path(b"/frames/first".into())).await.unwrap();
        assert!(first.contains("size 12188") && first.contains("\"user.artist\""), "{first}");
        assert_eq!(show(Target::Inode(specimen.inode("/frames/first"))).await.unwrap(), first);
        assert!(show(Target::Path(b"/wide".into())).await.unwrap().contains("tree node"));
        assert!(
            show(Target::Block(space::data_of(specimen, "/frames/second")))
                .await
                .unwrap()
                .contains("0.second.1")
        );
        assert_eq!(show(Target::Block(BlockAddr(0))).await.unwrap(), show(Target::Volume).await.unwrap());
        for addr in specimen.image.blocks.keys() {
            show(Target::Block(*addr)).await.unwrap();
        }

        let mut journals = String::new();
        for slot in specimen.superblock().all_slots() {
            journals += &show(Target::Journal(slot)).await.unwrap();
        }
        assert!(
            journals.contains(&format!("image of block {}", specimen.inode("/late/final"))),
            "{journals}"
        );

        for absent in
            [Target::Path(b"/frames/third".into()), Target::Inode(BlockAddr(1)), Target::Journal(Slot(3))]
        {
            assert!(matches!(show(absent).await, Err(Error::NotFound(_))));
        }
    });
}
