//! A node dies at each step of a file's way into the trash, and out of it.

use allmend_env::sim::Fault;
use futures::FutureExt;

use super::*;

#[test]
fn a_tree_comes_back_whole_wherever_its_remover_or_its_restorer_dies() {
    let steps = [
        "fs.unlink.after_commit",
        "fs.trash.before_making_bin",
        "fs.trash.before_filing",
        "fs.trash.after_filing",
        "fs.orphan.before_commit",
        "fs.orphan.after_commit",
        "fs.trash.before_restoring",
        "fs.trash.after_restoring",
    ];
    for (seed, step) in (0..).zip(steps.repeat(2)) {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let (survivor, victim) = (rig.mount().await, rig.mount().await);
            let prepare = survivor.run(async |fs| {
                let top = show(fs, WEEK).await;
                plant(fs, top).await;
                (top, describe(fs, top).await)
            });
            let ((top, before), trap) = (prepare.await, Trap::set(step, Fault::Kill));
            victim.run(async move |fs| {
                remove_tree(fs, top, "shot").await;
                fs.sync().await.unwrap();
                sleep(SWEPT).await;
                restore(fs, "show").await;
            });
            trap.sprung().await;
            rig.kill(&victim);
            if seed >= steps.len() as u64 {
                rig.mount().await;
            }
            let check = survivor.run(async move |fs| {
                restore(fs, "show/shot").await;
                assert_eq!(describe(fs, top).await, before, "after a death at {step}");
            });
            check.await;
        });
    }
}

#[test]
fn a_tree_comes_back_though_some_node_is_dead_at_every_moment() {
    on_volume(256 * MIB, async |rig| {
        let (survivor, remover) = (rig.mount().await, rig.mount().await);
        let (_bystander, mut victim) = (rig.mount().await, rig.mount().await);
        let remove = remover.run(async |fs| {
            let top = show(fs, WEEK).await;
            plant(fs, top).await;
            let before = describe(fs, top).await;
            remove_tree(fs, top, "shot").await;
            fs.sync().await.unwrap();
            (top, before)
        });
        let (top, before) = remove.await;
        rig.kill(&remover);
        let mut check = std::pin::pin!(survivor.run(async move |fs| {
            assert_eq!(restore(fs, "show/shot").await, 33);
            assert_eq!(describe(fs, top).await, before);
        }));
        // No newcomer lives to answer.
        for _ in 0..20 {
            rig.kill(&victim);
            victim = rig.mount().await;
            if (&mut check).now_or_never().is_some() {
                return;
            }
        }
        panic!("the restore waits for the deaths to end");
    });
}

#[test]
fn the_trash_expires_whoever_has_its_slot_and_wherever_that_dies() {
    for step in [None, Some("fs.trash.before_expiry"), Some("fs.trash.after_expiry")] {
        let report = on_volume(256 * MIB, async |rig| {
            let (survivor, remover) = (rig.mount().await, rig.mount().await);
            let remove = remover.run(async |fs| {
                let top = show(fs, 20).await;
                plant(fs, top).await;
                remove_tree(fs, top, "shot").await;
                sleep(Duration::from_secs(19)).await;
                assert_eq!(listed(fs, &Root, "show").await.len(), 33);
            });
            remove.await;
            match step {
                None => rig.unmount(&remover).await,
                Some(step) => {
                    Trap::set(step, Fault::Kill).sprung().await;
                    rig.kill(&remover);
                }
            }
            sleep(2 * SWEPT).await;
            survivor.run(async |fs| assert!(listed(fs, &Root, "show").await.is_empty())).await;
        });
        // The directory and the quota file, the trash file and one bin.
        assert_eq!((report.usage.files, report.usage.in_trash), (4, 2), "{report}");
    }
}
