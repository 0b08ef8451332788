//! A release meets volumes and peers from other releases.

use allmend_format::{BLOCK_BYTES, Features, Superblock, SuperblockError};
use allmend_fs::{Config, Fs, VolumeError};
use allmend_fsck::Target;

use crate::rig::{MIB, Rig, connect, on_volume, put};

const UNKNOWN: u64 = 1 << 63;

fn set_features(rig: &Rig, features: Features) {
    let mut superblock = Superblock::decode(&rig.disk.peek(0, BLOCK_BYTES)).unwrap();
    superblock.features = features;
    [0, superblock.copy_addr().offset()].into_iter().for_each(|at| rig.disk.poke(at, &superblock.encode()));
}

/// Requires that a mount and a repair both fail with `expected`. Returns whether `inspect` still works.
async fn refuses(rig: &Rig, features: Features, expected: SuperblockError) -> bool {
    let sound = Superblock::decode(&rig.disk.peek(0, BLOCK_BYTES)).unwrap();
    set_features(rig, features);
    let mounted = Fs::mount(connect(&rig.disk).await, Config::default()).await.map(drop);
    assert!(matches!(mounted, Err(VolumeError::Superblock(error)) if error == expected), "{mounted:?}");
    let repair = allmend_fsck::Options { repair: true, ..Default::default() };
    let repaired = allmend_fsck::check(&connect(&rig.disk).await, repair).await;
    assert!(matches!(repaired, Err(allmend_fsck::Error::Superblock(error)) if error == expected));
    let disk = connect(&rig.disk).await;
    let inspected = allmend_fsck::inspect(&disk, Target::Path(b"/".into()), &mut Vec::new()).await;
    [0, sound.copy_addr().offset()].into_iter().for_each(|at| rig.disk.poke(at, &sound.encode()));
    inspected.is_ok()
}

#[test]
fn a_volume_with_an_unknown_incompatible_feature_is_left_alone() {
    on_volume(256 * MIB, async |rig| {
        let features = Features { incompatible: UNKNOWN.into(), ..Features::KNOWN };
        assert!(!refuses(rig, features, SuperblockError::Incompatible(UNKNOWN)).await);
    });
}

#[test]
fn a_volume_with_an_unknown_read_only_feature_is_read_and_not_changed() {
    on_volume(256 * MIB, async |rig| {
        let features = Features { read_only: UNKNOWN.into(), ..Features::KNOWN };
        assert!(refuses(rig, features, SuperblockError::ReadOnly(UNKNOWN)).await);
    });
}

#[test]
fn a_volume_with_an_unknown_compatible_feature_is_used_and_keeps_the_flag() {
    on_volume(256 * MIB, async |rig| {
        let features = Features { compatible: UNKNOWN.into(), ..Features::KNOWN };
        set_features(rig, features);
        let node = rig.mount().await;
        node.run(async |fs| put(fs, fs.root(), "frame", b"pixels").await.unwrap()).await;
        rig.disk.enlarge(512 * MIB);
        node.run(async |fs| fs.grow(None).await.unwrap()).await;
        assert_eq!(Superblock::decode(&rig.disk.peek(0, BLOCK_BYTES)).unwrap().features, features);
    });
}
