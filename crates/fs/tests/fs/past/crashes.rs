//! A node is killed at each step of taking a snapshot, of keeping blocks for one, and of pruning.

use allmend_env::sim::Fault;

use super::*;

#[test]
fn a_snapshot_whose_taker_dies_is_dropped_and_one_whose_other_member_dies_is_whole() {
    let steps = [
        "fs.snapshot.before_first_epoch",
        "fs.snapshot.before_asking",
        "fs.snapshot.before_entering",
        "fs.snapshot.before_second_epoch",
        "fs.snapshot.before_ready",
    ];
    for (step, is_taker) in steps.map(|step| (step, true)).into_iter().chain([(steps[2], false)]) {
        let report = on_volume(256 * MIB, async |rig| {
            let (other, taker, member) =
                (mount_with_snapshots(rig).await, rig.mount().await, rig.mount().await);
            let tree = member.run(lay_out).await;
            let victim = if is_taker { &taker } else { &member };
            let trap = Trap::set_for(victim, step, Fault::Kill);
            let taking = taker.run(async |fs| fs.create_snapshot("a").await.unwrap());
            trap.sprung().await;
            rig.kill(victim);
            if is_taker {
                sleep(Duration::from_secs(5)).await;
                // Nothing is kept for it, and its name is free.
                let mut live = tree.clone();
                let live = other.run(async move |fs| (churn(fs, &mut live, 8).await, live).1).await;
                assert_eq!(other.run(kept_blocks).await, 0, "{step}");
                other.run(async |fs| fs.create_snapshot("a").await.unwrap()).await;
                expect_snapshot(&other, "a", &live).await;
            } else {
                taking.await;
                expect_snapshot(&other, "a", &tree).await;
            }
            other.run(delete_all).await;
        });
        assert_eq!(report.usage.snapshot_blocks, 0, "{step}");
    }
}

#[test]
fn a_death_in_keeping_deleting_or_pruning_changes_no_other_snapshot_and_leaks_nothing() {
    for step in [
        "fs.snapshot.before_keeping",
        "fs.snapshot.before_telling",
        "fs.snapshot.before_pruning",
        "fs.snapshot.after_pruning",
    ] {
        let report = on_volume(256 * MIB, async |rig| {
            let (other, victim) = (mount_with_snapshots(rig).await, rig.mount().await);
            let prepare = async |fs: &Fs| {
                let mut tree = lay_out(fs).await;
                fs.create_snapshot("a").await.unwrap();
                churn(fs, &mut tree, 8).await;
                fs.create_snapshot("b").await.unwrap();
                tree
            };
            let tree = victim.run(prepare).await;
            let (trap, mut live) = (Trap::set_for(&victim, step, Fault::Kill), tree.clone());
            victim
                .run(async move |fs| (churn(fs, &mut live, 9).await, fs.delete_snapshot("a").await.unwrap()));
            trap.sprung().await;
            rig.kill(&victim);
            sleep(Duration::from_secs(5)).await;
            other.run(async |fs| put(fs, fs.root(), "new", &noise(7, 20 * MIB)).await.unwrap()).await;
            expect_snapshot(&other, "b", &tree).await;
            other.run(delete_all).await;
        });
        assert_eq!(report.usage.snapshot_blocks, 0, "{step}");
    }
}

/// The taker of the first snapshot makes the deadlists of all slots, and so holds their locks.
#[test]
fn a_buffered_write_is_durable_within_a_second_though_the_first_taker_is_silent() {
    for joins_later in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let (taker, reader) = (mount_with_snapshots(rig).await, rig.mount().await);
            let early = if joins_later { None } else { Some(rig.mount().await) };
            let file = reader.run(async |fs| put(fs, fs.root(), "frame", b"").await.unwrap()).await;
            taker.run(async |fs| _ = fs.create_snapshot("first").await.unwrap()).await;
            let writer = match early {
                Some(node) => node,
                None => rig.mount().await,
            };
            taker.host.pause();
            let write = writer.run(async move |fs| {
                let (handle, _) = fs.open(file).await.unwrap();
                fs.write(&handle, WriteAt::End, &noise(1, 9000)).await.unwrap();
                let members = fs.cluster().view().members.len();
                sleep(Duration::from_secs(1)).await;
                members
            });
            assert!(write.await == 3 || joins_later, "the write has waited for the taker's recovery");
            rig.kill(&writer);
            rig.kill(&taker);
            assert!(reader.run(async move |fs| contents(fs, file).await).await == noise(1, 9000));
        });
    }
}
