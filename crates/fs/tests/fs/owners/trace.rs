use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::{self, Processor};
use allmend_env::{random, sleep};
use allmend_fs::{FileId, Fs, Rename, Result};

use crate::rig::*;

fn var(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

async fn step(fs: &Fs, dir: FileId, part: &str) -> Result<()> {
    let frame = || format!("frame{}", random() % var("NAMES", 750));
    if var("POLL", 1) > 0 {
        fs.getattr(dir).await?;
        fs.list(dir, 0, |_| true).await?;
        for _ in 0..3 {
            fs.lookup(dir, frame().as_bytes()).await?;
        }
    }
    fs.lookup(dir, part.as_bytes()).await?;
    put(fs, dir, part, b"x").await?;
    let name = frame();
    fs.lookup(dir, part.as_bytes()).await?;
    fs.lookup(dir, name.as_bytes()).await?;
    fs.rename(dir, part.as_bytes(), dir, name.as_bytes(), Rename::Replace).await?;
    fs.commit_all().await?;
    if random() % 3 == 0 {
        let name = frame();
        if let allmend_fs::Lookup::Found(_) = fs.lookup(dir, name.as_bytes()).await? {
            _ = fs.unlink(dir, name.as_bytes()).await;
        }
    }
    Ok(())
}

#[test]
fn trace() {
    let count = var("NODES", 40) as usize;
    on_volume_with_slots(var("SEED", 1), count as u16 + 1, 64 * 1024 * MIB, async |rig| {
        let mut nodes = Vec::new();
        for _ in 0..count {
            nodes.push(rig.mount().await);
        }
        let dir = nodes[0].run(async |fs| mkdir(fs, fs.root(), "frames").await).await;
        rig.disk.set_faults(Faults { latency_us: var("DISK", 30_000) as u32, ..Faults::default() });
        for group in nodes.chunks(var("SHARE", 8) as usize) {
            let processor = Processor::new(Duration::from_micros(var("STEP", 20)));
            group.iter().for_each(|node| processor.carry(node.host));
        }
        for a in &nodes {
            for b in &nodes {
                sim::set_link_delay(a.host, b.host, Duration::from_micros(var("LINK", 2000)));
            }
        }
        let done = Rc::new(RefCell::new(Vec::new()));
        let stop = Rc::new(std::cell::Cell::new(false));
        for (index, node) in nodes.iter().enumerate() {
            for job in 0..var("JOBS", 6) {
                let (done, stop) = (done.clone(), stop.clone());
                node.run(async move |fs| {
                    while !stop.get() {
                        let began = sim::elapsed();
                        step(fs, dir, &format!("{index}.{job}.part")).await.unwrap();
                        done.borrow_mut().push(sim::elapsed() - began);
                    }
                });
            }
            sleep(Duration::from_millis(var("RAMP", 50))).await;
        }
        let counter = |node: &Node, name: &str| {
            node.host.enter(|| serde_json::json!(node.fs().stats())["fs"][name].as_u64().unwrap())
        };
        let mut last = sim::reached_counts();
        done.take();
        for window in 0..var("WINDOWS", 5) {
            let before: Vec<_> = nodes.iter().map(|it| counter(it, "changes_served")).collect();
            sleep(Duration::from_secs(3)).await;
            let frames = done.take();
            let now = sim::reached_counts();
            let rise: Vec<_> = now
                .iter()
                .map(|(k, v)| (*k, v - last.get(k).unwrap_or(&0)))
                .filter(|it| {
                    it.1 > 0
                        && (["overtaken", "confirmation", "together", "forwarded", "left a dir"]
                            .iter()
                            .any(|w| it.0.contains(w))
                            || it.0.contains("got an owner")
                            || var("ALL", 0) > 0)
                })
                .collect();
            last = now;
            println!("{window}: {}/s longest {:.2?} {rise:?}", frames.len() / 3, frames.iter().max());
            if window == 1 && var("KILL", 1) > 0 {
                let victim = (0..nodes.len())
                    .max_by_key(|it| counter(&nodes[*it], "changes_served") - before[*it])
                    .unwrap();
                if var("KILL", 1) == 2 {
                    nodes[victim].host.power_off();
                }
                rig.kill(&nodes.remove(victim));
                println!("killed");
            }
        }
        std::process::exit(0);
    });
}
