//! What a silent node last told may be long out of date.

use super::*;

#[test]
fn a_tree_that_a_silent_node_has_emptied_refuses_nothing() {
    for count in [3, 10] {
        on_volume_with_slots(1, 12, 512 * MIB, async move |rig| {
            let nodes = futures::future::join_all((0..count).map(|_| rig.mount())).await;
            let top = limited(&nodes[0], "show", bytes(20 * MIB)).await;
            let dirs =
                nodes[0].run(async move |fs| [mkdir(fs, top, "a").await, mkdir(fs, top, "b").await]).await;
            nodes[1].run(async move |fs| put(fs, dirs[1], "old", &vec![1; 18 << 20]).await.unwrap()).await;
            nodes[0].run(async move |fs| quota_of(fs, top).await).await;
            nodes[2].run(async move |fs| fs.unlink(dirs[1], b"old").await.unwrap()).await;
            sleep(Duration::from_secs(10)).await;
            nodes[2].host.pause();
            nodes[0].run(async move |fs| put(fs, dirs[0], "new", &vec![1; 10 << 20]).await.unwrap()).await;
            rig.kill(&nodes[2]);
        });
    }
}

#[test]
fn what_a_silent_node_used_before_there_was_a_limit_counts() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await];
        let top = limited(&nodes[2], "show", LimitChange::default()).await;
        let dirs = nodes[1].run(async move |fs| [mkdir(fs, top, "a").await, mkdir(fs, top, "b").await]).await;
        nodes[2].run(async move |fs| put(fs, dirs[1], "old", &vec![1; 30 << 20]).await.unwrap()).await;
        nodes[0].run(async move |fs| fs.set_quota(top, bytes(32 * MIB)).await.unwrap()).await;
        sleep(Duration::from_millis(100)).await;
        nodes[2].host.pause();
        assert_eq!(nodes[1].run(async move |fs| fill(fs, dirs[0], "new", 1 << 20).await).await, 1);
        rig.kill(&nodes[2]);
    });
}

#[test]
fn counters_that_could_not_be_read_for_a_moment_count_again() {
    on_volume(256 * MIB, async |rig| {
        let (stayer, leaver) = (rig.mount().await, rig.mount().await);
        let top = limited(&stayer, "show", bytes(20 * MIB)).await;
        leaver.run(async move |fs| put(fs, top, "old", &vec![1; 18 << 20]).await.unwrap()).await;
        rig.unmount(&leaver).await;
        let kind = [&b"AlMb"[..], &[allmend_format::BlockKind::Counters as u8]].concat();
        let pages = (0..256 * MIB).step_by(4096).filter(|offset| rig.disk.peek(offset + 8, 5) == kind);
        let bad = |offset| allmend_disk::BadRange { offset, bytes: 512, reads: true, writes: false };
        let sound = rig.disk.faults();
        rig.disk
            .set_faults(allmend_disk::Faults { bad_ranges: pages.map(bad).collect(), ..rig.disk.faults() });
        assert_eq!(stayer.run(async move |fs| quota_of(fs, top).await).await.used.files, 0);
        rig.disk.set_faults(sound);
        sleep(Duration::from_secs(2)).await;
        assert_refused(stayer.run(async move |fs| put(fs, top, "new", &vec![1; 10 << 20]).await).await);
    });
}
