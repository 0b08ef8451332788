//! Damage to what only snapshots have: what a reader, a scrub and `fsck` make of it.

use allmend_format::snapshot::{DeadKind, Item};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr};
use allmend_fsck::{Options, Problem, Report};
use allmend_scrub::{Walk, take_step};

use super::*;

/// Where the pieces of one snapshot lie.
struct Places {
    catalogue: BlockAddr,
    deadlist: BlockAddr,
    /// Those of a file that has been overwritten, and of one that has been removed.
    copies: [BlockAddr; 2],
    data: BlockAddr,
}

/// Takes the snapshot `a` of three files, changes two of them, and unmounts.
async fn prepare(rig: &Rig) -> Places {
    let node = mount_with_snapshots(rig).await;
    let work = async |fs: &Fs| {
        let mut files = Vec::new();
        for name in ["changed", "removed", "same"] {
            files.push(put(fs, fs.root(), name, &[1; 9000]).await.unwrap());
        }
        fs.create_snapshot("a").await.unwrap();
        fs.write(&fs.open(files[0]).await.unwrap().0, WriteAt::Offset(0), &[2; 9000]).await.unwrap();
        fs.remove_for(fs.root(), b"removed", false, &Root).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        (files, fs.medium().1.clone())
    };
    let (files, superblock) = node.run(work).await;
    rig.unmount(&node).await;
    let block = |at: BlockAddr| {
        Block::verify(&rig.disk.peek(at.offset(), BLOCK_BYTES), superblock.seal_key, at).unwrap()
    };
    let items = |at| {
        Vec::from_iter(
            block(at).node().items(0).map(|(key, value)| Item::decode(key, value, &superblock).unwrap()),
        )
    };
    let catalogue = block(superblock.root().block()).inode().catalogue().unwrap().block();
    let is_used = |item: Item| match item {
        Item::Deadlist(_, file) => Some(file.block()).filter(|at| !block(*at).node().is_empty()),
        _ => None,
    };
    let deadlist = items(catalogue).into_iter().find_map(is_used).unwrap();
    let data_of_first = |item: Item| match item {
        Item::Death(death) if death.file == files[0] => {
            death.dead.into_iter().find(|it| it.kind == DeadKind::Data)
        }
        _ => None,
    };
    let data = items(deadlist).into_iter().find_map(data_of_first).unwrap().extent.start;
    Places {
        catalogue,
        deadlist,
        copies: [0, 1].map(|it| block(files[it].block()).inode().previous().unwrap()),
        data,
    }
}

fn spoil(rig: &Rig, block: BlockAddr) {
    rig.disk.poke(block.offset() + 500, b"spoilt");
}

async fn fsck(rig: &Rig, options: Options) -> Report {
    allmend_fsck::check(&connect(&rig.disk).await, options).await.unwrap()
}

async fn read_past(fs: &Fs, name: &str) -> Result<Vec<u8>> {
    let file = fs.snapshot_lookup(root_of(fs, "a").await, name.as_bytes()).await?.unwrap();
    fs.snapshot_read(file, 0, 1 << 20).await.map(Vec::from)
}

/// The paths of what a scrub finds.
async fn scrub(fs: &Fs) -> Vec<String> {
    let mut walk = Walk::default();
    while let Some(step) = walk.next_step() {
        walk.advance(take_step(fs, fs.root(), step).await.unwrap());
    }
    walk.damage.into_iter().map(|damage| damage.path.unwrap()).collect()
}

#[test]
fn damaged_data_of_a_snapshot_is_an_error_and_is_found_by_a_scrub_and_by_fsck() {
    on_volume(256 * MIB, async |rig| {
        spoil(rig, prepare(rig).await.data);
        assert!(fsck(rig, Options { data: true, ..Options::default() }).await.found.has(Problem::BadData));
        let check = async |fs: &Fs| {
            assert!(matches!(read_past(fs, "changed").await, Err(Error::BadSum { .. })));
            let found = scrub(fs).await;
            assert!(matches!(&found[..], [path] if path.starts_with("/.snapshots/a/")), "{found:?}");
            delete_all(fs).await;
            assert_eq!(scrub(fs).await, [""; 0]);
        };
        rig.mount().await.run(check).await;
    });
}

#[test]
fn a_damaged_copy_costs_only_the_past_of_its_own_file() {
    for (index, repairs) in [(0, true), (1, true), (0, false), (1, false)] {
        let report = on_volume(256 * MIB, async |rig| {
            spoil(rig, prepare(rig).await.copies[index]);
            let report = fsck(rig, Options { repair: repairs, ..Options::default() }).await;
            assert!(report.found.has(Problem::Snapshots) && report.remaining.is_none_or(|it| it.is_empty()));
            let check = async move |fs: &Fs| {
                for (number, name) in ["changed", "removed", "same"].into_iter().enumerate() {
                    let read = read_past(fs, name).await.map_err(|error| error.errno());
                    assert_eq!(
                        read,
                        if number == index { Err(libc::EIO) } else { Ok(vec![1; 9000]) },
                        "{name}"
                    );
                }
                assert_eq!(scrub(fs).await.len(), 1);
                delete_all(fs).await;
            };
            rig.mount().await.run(check).await;
        });
        assert_eq!(report.usage.snapshot_blocks, 0);
    }
}

#[test]
fn without_their_records_a_repair_deletes_all_snapshots_and_new_ones_can_be_taken() {
    for is_catalogue in [true, false] {
        on_volume(256 * MIB, async |rig| {
            let places = prepare(rig).await;
            spoil(rig, if is_catalogue { places.catalogue } else { places.deadlist });
            let report = fsck(rig, Options { repair: true, ..Options::default() }).await;
            assert!(report.to_string().contains("deletes all snapshots"), "{report}");
            assert!(
                report.remaining.as_ref().unwrap().is_empty() && report.usage.snapshot_blocks == 0,
                "{report}"
            );
            let go_on = async |fs: &Fs| {
                assert_eq!(fs.snapshots().await.unwrap(), []);
                fs.remove_for(fs.root(), b"same", false, &Root).await.unwrap();
                fs.create_snapshot("a").await.unwrap();
                fs.remove_for(fs.root(), b"changed", false, &Root).await.unwrap();
                sleep(Duration::from_secs(3)).await;
                assert_eq!(
                    read_snapshot(fs, "a").await.unwrap(),
                    Tree::from([("/changed".into(), vec![2; 9000])])
                );
                delete_all(fs).await;
            };
            rig.mount().await.run(go_on).await;
        });
    }
}

#[test]
fn a_view_that_a_repair_has_made_anew_comes_back_to_its_epoch() {
    on_volume(256 * MIB, async |rig| {
        prepare(rig).await;
        let superblock = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap();
        rig.disk.poke(superblock.view_offset(0), &[0; 512]);
        assert!(!fsck(rig, Options { repair: true, ..Options::default() }).await.found.is_empty());
        let go_on = async |fs: &Fs| {
            let handle = fs.open(find(fs, fs.root(), "same").await.unwrap()).await.unwrap().0;
            fs.write(&handle, WriteAt::Offset(0), &[3; 9000]).await.unwrap();
            fs.flush(&handle).await.unwrap();
            assert_eq!(read_past(fs, "same").await.unwrap(), [1; 9000]);
        };
        rig.mount().await.run(go_on).await;
    });
}
