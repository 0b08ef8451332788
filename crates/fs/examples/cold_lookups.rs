//! Trial: what cold lookups of the farm's assets wait for, among 64 simulated nodes.
//!
//!     cold_lookups SLOTS SECONDS_TO_MAKE_A_SET stay|gone
#![allow(dead_code, missing_docs)]

#[path = "../tests/fs/rig.rs"]
mod rig;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{random, sleep};
use futures::future::join_all;
use rig::*;

const NODES: usize = 64;
const READS: usize = 3100;

fn path(dir: usize) -> Vec<String> {
    let (set, item) = (dir % 200, dir / 200);
    let tail = ["publish", "publish/v001", "publish/v001/high"][dir % 3];
    format!("dept{}/set{set}/kit{}/item{item}/{tail}", set % 10, item % 5).split('/').map(String::from).collect()
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (slots, seconds, is_gone) = (args[0].parse().unwrap(), args[1].parse::<u64>().unwrap(), args[2] == "gone");
    on_volume_with_slots(1, slots, 64 << 30, async |rig| {
        allmend_env::sim::set_time_limit(Duration::from_secs(3600));
        let mut nodes = join_all((0..NODES).map(|_| rig.mount())).await;
        nodes[0].run(async |fs| for it in 0..10 { mkdir(fs, fs.root(), &format!("dept{it}")).await; }).await;
        let make = |set: usize| nodes[set % NODES].run(async move |fs| {
            for dir in (set..5000).step_by(200) {
                let mut at = fs.root();
                for name in path(dir) {
                    at = match find(fs, at, &name).await { Some(it) => it, None => mkdir(fs, at, &name).await };
                }
                for file in 0..4 {
                    let bytes = 1024.0 * 256f64.powf((random() % 1000) as f64 / 1000.0);
                    put(fs, at, &format!("f{file}"), &vec![1; (bytes as usize).min(8192)]).await.unwrap();
                }
                sleep(Duration::from_millis(seconds * 40)).await;
            }
        });
        join_all((0..200).map(make)).await;
        if is_gone {
            for node in &nodes { rig.unmount(node).await; }
            nodes = join_all((0..NODES).map(|_| rig.mount())).await;
        }
        sleep(Duration::from_secs(6)).await;
        let sent = || nodes.iter().map(|it| it.fs().stats()).map(|it| it.cluster.messages_sent).sum::<u64>();
        let read = || nodes.iter().map(|it| it.fs().stats()).map(|it| it.locks.grants - it.locks.values).sum::<u64>();
        let (before, read_before, hop) = (sent(), read(), Duration::from_micros(200));
        allmend_env::sim::set_network(allmend_env::sim::Network { latency_min: hop, latency_max: hop, ..Default::default() });
        let ranks: Rc<[f64]> = (1..=20000).scan(0.0, |sum, it| { *sum += 1.0 / f64::from(it); Some(*sum) }).collect();
        let sums = Rc::new(RefCell::new(BTreeMap::<String, [usize; 2]>::new()));
        let job = |job: usize| {
            let (ranks, sums) = (ranks.clone(), sums.clone());
            nodes[job % NODES].run(async move |fs| {
                for _ in 0..READS / 8 {
                    let draw = (random() % 1_000_000) as f64 / 1e6 * ranks[19999];
                    let (rank, mut at) = (ranks.partition_point(|it| *it < draw), fs.root());
                    for name in path(rank / 4).into_iter().chain([format!("f{}", rank % 4)]) {
                        let began = allmend_env::now();
                        at = find(fs, at, &name).await.unwrap();
                        fs.getattr(at).await.unwrap();
                        let messages = (began.elapsed().as_micros() as usize + 100) / 200;
                        for class in [name.trim_end_matches(char::is_numeric), "all"] {
                            let sum = &mut *sums.borrow_mut();
                            let sum = sum.entry(class.into()).or_default();
                            *sum = [sum[0] + usize::from(messages > 0), sum[1] + messages];
                        }
                    }
                    sleep(Duration::from_millis(20)).await;
                }
            })
        };
        join_all((0..8 * NODES).map(job)).await;
        let each = |count: usize| count * 1000 / (NODES * READS);
        print!("{args:?} per 1000 assets: sent {}, without a value {};", each((sent() - before) as usize), each((read() - read_before) as usize));
        sums.borrow().iter().for_each(|(class, sum)| print!(" {class} {:?}", sum.map(each)));
        println!();
        std::process::exit(0);
    });
}
