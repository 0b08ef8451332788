//! What waits for the pages of a dead node, and what does not.

use std::time::Duration;

use allmend_cluster::Timing;
use allmend_env::{Task, sim, sleep, timeout};
use allmend_fs::{FileId, Rename, WriteAt};

use crate::rig::{MIB, Node, Rig, contents, on_seeded_volume, put};

const DROP_TIME: Duration = Duration::from_secs(10);
const RECOVERY_MAX: Duration = Duration::from_millis(1500);

/// Has `node` read one file and map another, and kills it. Gives those two.
async fn die_with_pages(rig: &Rig, node: &Node, maker: &Node) -> [FileId; 2] {
    let make = |name| maker.run(async move |fs| put(fs, fs.root(), name, b"old").await.unwrap());
    let files = [make("read").await, make("mapped").await];
    let map = node.run(async move |fs| {
        assert_eq!(contents(fs, files[0]).await, contents(fs, files[1]).await);
        drop(fs.pin_pages(files[0]).await.unwrap());
        let _pin = fs.pin_pages(files[1]).await.unwrap();
        fs.cluster().set_drop_time(DROP_TIME / Timing::DROP_SLACK);
        std::future::pending::<()>().await;
    });
    sleep(Duration::from_millis(500)).await;
    assert!(node.fs().cluster().is_drop_time_stated() && !map.is_finished());
    rig.kill(node);
    files
}

fn change(node: &Node, file: FileId) -> Task<()> {
    node.run(async move |fs| {
        fs.write(&fs.open(file).await.unwrap().0, WriteAt::Offset(0), b"new").await.unwrap();
    })
}

#[test]
fn only_a_change_to_the_contents_of_a_mapped_file_waits() {
    for seed in 0..8 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let nodes = [rig.mount().await, rig.mount().await, rig.mount().await];
            let [read, mapped] = die_with_pages(rig, &nodes[0], &nodes[seed as usize % 2]).await;
            let (died, waiting) = (sim::elapsed(), change(&nodes[1], mapped));
            timeout(RECOVERY_MAX, change(&nodes[1], read)).await.unwrap();
            let rest = nodes[2].run(async move |fs| {
                fs.rename(fs.root(), b"mapped", fs.root(), b"renamed", Rename::Replace).await.unwrap();
                assert_eq!(contents(fs, mapped).await, b"old");
            });
            timeout(RECOVERY_MAX, rest).await.unwrap();

            // It takes over a share of the lock table, and has never seen the dead node as a member.
            sleep(RECOVERY_MAX).await;
            let newcomer = rig.mount().await;
            let (_, other) = futures::future::select(waiting, change(&newcomer, mapped)).await.factor_first();
            assert!(sim::elapsed() - died > DROP_TIME);
            timeout(RECOVERY_MAX, other).await.unwrap();
        });
    }
}

#[test]
fn if_the_lock_table_has_died_too_every_older_file_waits_but_no_new_one() {
    on_seeded_volume(1, 256 * MIB, async |rig| {
        let node = rig.mount().await;
        let [_, mapped] = die_with_pages(rig, &node, &node).await;
        let (died, successor) = (sim::elapsed(), rig.mount().await);
        let new = successor.run(async |fs| put(fs, fs.root(), "new", b"pixels").await.unwrap());
        timeout(RECOVERY_MAX, new).await.unwrap();
        change(&successor, mapped).await;
        assert!(sim::elapsed() - died > DROP_TIME);
    });
}
