//! Many nodes under one limit, and what becomes of the allowances of those that fail.

use futures::future::join_all;

use super::*;

async fn mount_all(rig: &Rig, count: usize) -> Vec<Node> {
    join_all((0..count).map(|_| rig.mount())).await
}

fn polls(fs: &Fs) -> u64 {
    serde_json::json!(fs.stats())["fs"]["quota_polls"].as_u64().unwrap()
}

#[test]
fn nodes_that_race_for_the_last_files_get_exactly_the_limit() {
    for (seed, limit) in (0..).zip([1, 7, 100, 1500]) {
        on_volume_with_slots(seed, 8, 256 * MIB, async |rig| {
            let nodes = mount_all(rig, 8).await;
            let dir = limited(&nodes[0], "show", files(limit)).await;
            let fills = (0..16)
                .map(|job| nodes[job % 8].run(async move |fs| fill(fs, dir, &format!("{job}-"), 0).await));
            assert_eq!(join_all(fills).await.into_iter().sum::<u64>(), limit);
        });
    }
}

#[test]
fn far_from_the_limit_a_create_or_a_write_asks_nobody() {
    on_volume(1024 * MIB, async |rig| {
        let nodes = mount_all(rig, 3).await;
        let dir =
            limited(&nodes[0], "show", LimitChange { files: NewLimit::Set(1_000_000), ..bytes(1 << 40) })
                .await;
        let test = nodes[1].run(async move |fs| {
            for frame in 0..500 {
                put(fs, dir, &frame.to_string(), &[1; 65536]).await.unwrap();
            }
            assert_eq!(polls(fs), 1);
        });
        test.await;
    });
}

#[test]
fn a_stopped_nodes_allowance_holds_nobody_up_and_bounds_the_overshoot() {
    const LIMIT: u64 = 1000;
    on_volume(256 * MIB, async |rig| {
        let nodes = mount_all(rig, 3).await;
        let top = limited(&nodes[0], "show", files(LIMIT)).await;
        let dirs = nodes[0].run(async move |fs| [mkdir(fs, top, "a").await, mkdir(fs, top, "b").await]).await;
        let work = async |node: &Node, dir, count| {
            let work = node.run(async move |fs| {
                for frame in 0..count {
                    put(fs, dir, &frame.to_string(), b"").await.unwrap();
                }
            });
            work.await;
        };
        work(&nodes[0], dirs[0], 500).await;
        work(&nodes[1], dirs[1], 1).await;
        nodes[0].host.pause();
        let began = allmend_env::now();
        let late = nodes[1].run(async move |fs| mkdir(fs, dirs[1], "late").await).await;
        work(&nodes[1], late, LIMIT - 504).await;
        assert!(began.elapsed() < Duration::from_millis(1500), "it took {:?}", began.elapsed());
        // Only the refusal waits for the silent node.
        let beyond = nodes[1].run(async move |fs| fill(fs, late, "beyond", 0).await);
        sleep(Duration::from_millis(200)).await;
        nodes[0].host.resume();
        beyond.await;
        let used =
            nodes[0].run(async move |fs| (fill(fs, dirs[0], "last", 0).await, count_below(fs, top).await).1);
        let used = used.await as u64;
        assert!((LIMIT..=LIMIT + 33).contains(&used), "{used} files");
    });
}

#[test]
fn what_a_node_used_still_counts_after_it_has_died_or_left() {
    on_volume(256 * MIB, async |rig| {
        let nodes = mount_all(rig, 3).await;
        let dir = limited(&nodes[0], "show", files(30)).await;
        for (number, node) in nodes.iter().enumerate() {
            let work = node.run(async move |fs| {
                for frame in 0..9 {
                    put(fs, dir, &format!("{number}-{frame}"), b"frame").await.unwrap();
                }
            });
            work.await;
        }
        rig.unmount(&nodes[0]).await;
        rig.kill(&nodes[1]);
        rig.kill(&nodes[2]);
        assert_eq!(rig.mount().await.run(async move |fs| fill(fs, dir, "late", 0).await).await, 3);
    });
}

#[test]
fn writers_stop_near_the_limit_while_nodes_die_and_come_back() {
    const LIMIT: u64 = 48 * MIB;
    const FRAME: u64 = 64 << 10;
    for seed in 0..4 {
        on_volume_with_slots(seed, 12, 512 * MIB, async |rig| {
            let mut nodes = mount_all(rig, 8).await;
            let top = limited(&nodes[0], "show", bytes(LIMIT)).await;
            let start = |node: &Node, job: usize| {
                node.run(async move |fs| {
                    let new = allmend_fs::NewFile::of(FileKind::Directory, 0o755);
                    let Ok(dir) = fs.make(top, job.to_string().as_bytes(), new).await else { return };
                    while put(fs, dir.file, &allmend_env::random().to_string(), &[7; FRAME as usize])
                        .await
                        .is_ok()
                    {
                        sleep(Duration::from_millis(20)).await;
                    }
                })
            };
            let mut jobs: Vec<_> = nodes.iter().zip(0..).map(|(node, job)| start(node, job)).collect();
            for victim in 0..4 {
                sleep(Duration::from_millis(allmend_env::random() % 700)).await;
                rig.kill(&nodes[victim]);
                nodes[victim] = rig.mount().await;
                jobs[victim] = start(&nodes[victim], 8 + victim);
            }
            join_all(jobs).await;
            sleep(Duration::from_secs(5)).await;
            let quota = nodes[7].run(async move |fs| (quota_of(fs, top).await, count_below(fs, top).await));
            let (quota, named) = quota.await;
            assert_eq!(quota.used.files, named);
            let used = quota.used.blocks as u64 * 4096;
            // No node's allowance is more than its half share of the room.
            assert!((LIMIT - 8 * FRAME..LIMIT + LIMIT / 14).contains(&used), "seed {seed}: {used} bytes");
        });
    }
}
