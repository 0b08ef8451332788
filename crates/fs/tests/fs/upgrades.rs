//! A release meets volumes and peers from other releases.

use std::future::pending;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::sim::Fault;
use allmend_env::{now, timeout};
use allmend_format::{BLOCK_BYTES, Features, Protocols, Superblock, SuperblockError};
use allmend_fs::{Config, Fs, Lock, VolumeError, WriteAt};
use allmend_fsck::Target;
use futures::FutureExt;

use crate::rig::{MIB, Rig, connect, on_volume, on_volume_with_slots, put};

const UNKNOWN: u64 = 1 << 63;

pub fn set_features(rig: &Rig, features: Features) {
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
        let features = Features { incompatible: UNKNOWN.into(), ..Features::OF_NEW_VOLUMES };
        assert!(!refuses(rig, features, SuperblockError::Incompatible(UNKNOWN)).await);
    });
}

#[test]
fn a_volume_with_an_unknown_read_only_feature_is_read_and_not_changed() {
    on_volume(256 * MIB, async |rig| {
        let features = Features { read_only: UNKNOWN.into(), ..Features::OF_NEW_VOLUMES };
        assert!(refuses(rig, features, SuperblockError::ReadOnly(UNKNOWN)).await);
    });
}

#[test]
fn a_volume_with_an_unknown_compatible_feature_is_used_and_keeps_the_flag() {
    on_volume(256 * MIB, async |rig| {
        let features = Features { compatible: UNKNOWN.into(), ..Features::OF_NEW_VOLUMES };
        set_features(rig, features);
        let node = rig.mount().await;
        node.run(async |fs| put(fs, fs.root(), "frame", b"pixels").await.unwrap()).await;
        rig.disk.enlarge(512 * MIB);
        node.run(async |fs| fs.grow(None).await.unwrap()).await;
        assert_eq!(Superblock::decode(&rig.disk.peek(0, BLOCK_BYTES)).unwrap().features, features);
    });
}

/// That release answers only once the successors for which it keeps the file have come, and they need the file's lock.
#[test]
fn an_extender_waits_for_an_older_opener_without_keeping_the_lock() {
    const DELAY: Duration = Duration::from_secs(5);
    on_volume(256 * MIB, async |rig| {
        let mut config = Config::default();
        config.cluster.protocols.newest = Protocols::SPOKEN.oldest;
        let (older, extender, reader) = (rig.mount_with(config).await, rig.mount().await, rig.mount().await);
        let file = extender.run(async |fs| put(fs, fs.root(), "log", b"a").await.unwrap()).await;
        older.run(async move |fs| std::mem::forget(fs.open(file).await.unwrap())).await;

        let (slow, start) = (older.host, now());
        let (heard, mut hearings) = tokio::sync::watch::channel(());
        allmend_env::sim::on_failpoint(move |host, name| {
            (host == slow && name == "fs.growth.heard")
                .then(|| heard.send_replace(()))
                .map(|()| Fault::Delay(DELAY))
        });
        let append = extender.run(async move |fs| {
            fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b"b").await.unwrap();
            start.elapsed()
        });
        hearings.changed().await.unwrap();
        let size = reader.run(async move |fs| fs.getattr(file).await.unwrap().size);
        assert_eq!(timeout(DELAY / 5, size).await.expect("the lock moves on"), 2);
        assert!(append.await >= DELAY);
    });
}

/// With a slot for each node, the newcomer shares no part of the lock table with some, and has no connection to them.
#[test]
fn a_call_does_not_wait_for_an_older_node_whose_version_was_not_yet_known() {
    const NODES: u16 = 32;
    on_volume_with_slots(1, NODES, 4 << 30, async |rig| {
        let (mut older, mut file) = (Vec::new(), None);
        for _ in 1..NODES {
            let mut config = Config::default();
            config.cluster.protocols.newest = Protocols::SPOKEN.oldest;
            let node = rig.mount_with(config).await;
            // That release keeps a call on a channel that it does not know.
            node.run(async |fs| {
                fs.cluster().stop_serving(Channel::LostCopies);
                fs.cluster().serve(Channel::LostCopies, |_, _| pending().boxed_local());
            })
            .await;
            if file.is_none() {
                file = Some(node.run(async |fs| put(fs, fs.root(), "tool", b"x").await.unwrap()).await);
            }
            node.run(async move |fs| std::mem::forget(fs.open(file.unwrap()).await.unwrap())).await;
            let presence = Lock::Presence(file.unwrap().block()).key();
            node.run(async move |fs| {
                std::mem::forget(fs.locks().lock(presence, allmend_locks::Mode::Shared).await.unwrap().pin())
            })
            .await;
            older.push(node);
        }
        let sync = async move |fs: &Fs| {
            let view = fs.cluster().view();
            assert!(view.members.iter().any(|member| fs.cluster().protocol_with(member.node).is_none()));
            fs.fsync(&fs.open(file.unwrap()).await.unwrap().0).await.unwrap();
        };
        timeout(Duration::from_secs(1), rig.mount().await.run(sync)).await.expect("the call ends");
    });
}

#[test]
fn a_node_of_a_dropped_protocol_is_refused_whichever_comes_first() {
    let dropped = || {
        let mut config = Config::default();
        config.cluster.protocols = Protocols { oldest: 8, newest: 10 };
        config
    };
    for (first, second) in [(dropped(), Config::default()), (Config::default(), dropped())] {
        on_volume(256 * MIB, async |rig| {
            let _member = rig.mount_with(first).await;
            let refusal = Fs::mount(connect(&rig.disk).await, second).await.err().unwrap().to_string();
            assert!(refusal.contains("upgrade by way of"), "{refusal}");
        });
    }
}

#[test]
fn a_call_that_nobody_serves_is_refused() {
    on_volume(256 * MIB, async |rig| {
        let (asker, asked) = (rig.mount().await, rig.mount().await.fs().cluster().me());
        let call =
            asker.run(async move |fs| fs.cluster().call(asked, Channel::Report, Default::default()).await);
        let answer = timeout(Duration::from_secs(1), call).await.expect("the call ends");
        assert_eq!(answer.unwrap(), allmend_cluster::UNSERVED);
    });
}
