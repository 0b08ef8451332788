//! Measures the cluster alone, with a real process for each member and no file system on top.
//!
//!     cargo run --release -p allmend-cluster --example members -- NODES VICTIMS BUSY_SECONDS
//!
//! It times joining, idling, calls flat out, and the recovery of VICTIMS nodes that are killed and
//! of as many that are stopped. The figures in `journal/` come from here.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use allmend_cluster::{Channel, Cluster, Config, format_disk};
use allmend_disk::{Server, Settings};
use allmend_env::{block_on, random, spawn};
use allmend_format::{Plan, SECTOR_BYTES, Superblock};
use allmend_iscsi::Options;
use bytes::Bytes;
use futures::FutureExt;
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{SignalKind, signal};

const DISK_BYTES: u64 = 200 << 40;
const ECHO: Channel = Channel::Reclaim;
const CALLS_IN_FLIGHT: usize = 4;

/// What a member last printed: active members, all members, calls made, suspicions that it cleared.
type Report = [usize; 4];

struct Member(Child, Arc<Mutex<Report>>);

impl Member {
    fn start(url: &str) -> Self {
        let program = std::env::current_exe().unwrap();
        let mut child =
            Command::new(program).arg(url).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (lines, report) = (BufReader::new(child.stdout.take().unwrap()).lines(), Arc::default());
        let latest: Arc<Mutex<Report>> = Arc::clone(&report);
        std::thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                let numbers: Vec<usize> = line.split(' ').map(|number| number.parse().unwrap()).collect();
                *latest.lock().unwrap() = numbers.try_into().unwrap();
            }
        });
        Self(child, report)
    }

    fn report(&self) -> Report {
        *self.1.lock().unwrap()
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    fn cpu_seconds(&self) -> f64 {
        let statistics = std::fs::read_to_string(format!("/proc/{}/schedstat", self.0.id())).unwrap();
        statistics.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [url] => block_on(be_a_member(url)),
        [nodes, victims, busy] => {
            measure(nodes.parse().unwrap(), victims.parse().unwrap(), busy.parse().unwrap())
        }
        _ => eprintln!("usage: members NODES VICTIMS BUSY_SECONDS"),
    }
}

fn measure(nodes: usize, victims: usize, busy_seconds: u64) {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let server = Server::start(Settings::new(directory.path(), DISK_BYTES)).unwrap();
    block_on(async {
        let disk = allmend_iscsi::connect(&server.url(), Options::default()).await.unwrap();
        let plan = Plan { slots: Some(nodes.max(256) as u16), journal_bytes: None };
        let superblock = Superblock::plan(DISK_BYTES, plan, random).unwrap();
        format_disk(&disk, &superblock).await.unwrap();
        disk.write(0, superblock.encode()).await.unwrap();
    });

    let began = Instant::now();
    let mut members: Vec<_> = (0..nodes).map(|_| Member::start(&server.url().to_string())).collect();
    println!("{nodes} nodes all know each other after {:.2?}", until(&members, began, |it| it[0] == nodes));

    let cpu_during = |seconds| {
        let total = || members.iter().map(Member::cpu_seconds).sum::<f64>();
        let before = total();
        std::thread::sleep(Duration::from_secs(seconds));
        total() - before
    };
    cpu_during(1);
    println!("idle: {:.2}% of a core each", cpu_during(5) / 5.0 / nodes as f64 * 100.0);

    if busy_seconds > 0 {
        members.iter().for_each(|member| member.signal(Signal::USR2));
        let cpu = cpu_during(busy_seconds);
        members.iter().for_each(|member| member.signal(Signal::USR2));
        until(&members, began, |it| it[2] > 0 && it[0] == nodes);
        let [calls, cleared] = [2, 3].map(|field| members.iter().map(|it| it.report()[field]).sum::<usize>());
        let (rate, cost) = (calls as u64 / busy_seconds, cpu / calls as f64 * 1e6);
        println!("busy: {rate} calls a second, {cost:.1} us of CPU each; {cleared} wrong suspicions");
    }

    for (name, signal) in [("killed", Signal::KILL), ("stopped", Signal::STOP)] {
        let struck = members.split_off(members.len() - victims);
        let (left, began) = (members.len(), Instant::now());
        struck.iter().for_each(|member| member.signal(signal));
        let suspected = until(&members, began, |it| it[0] == left);
        let gone = until(&members, began, |it| it[..2] == [left, left]);
        println!("{victims} {name}: suspected by all after {suspected:.1?}, gone after {gone:.2?}");
    }
}

fn until(members: &[Member], began: Instant, condition: impl Fn(Report) -> bool) -> Duration {
    let patience = Instant::now() + Duration::from_secs(20);
    while !members.iter().all(|member| condition(member.report())) {
        assert!(
            Instant::now() < patience,
            "the cluster does not settle; one member reports {:?}",
            members[0].report()
        );
        std::thread::sleep(Duration::from_millis(1));
    }
    began.elapsed()
}

/// Reports every view. SIGUSR2 starts the calls, and ends them.
async fn be_a_member(url: &str) {
    std::thread::spawn(|| {
        let _ = std::io::stdin().read_line(&mut String::new());
        std::process::exit(1); // The parent has died.
    });
    let mut switch = signal(SignalKind::user_defined2()).unwrap();
    let disk = allmend_iscsi::connect(&url.parse().unwrap(), Options::default()).await.unwrap();
    let superblock = Superblock::decode(&disk.read(0, SECTOR_BYTES).await.unwrap()).unwrap();
    let replay = Rc::new(|_| async { Ok(()) }.boxed_local());
    let cluster = Cluster::join(disk, superblock, Config::default(), replay).await.unwrap();
    cluster.serve(ECHO, |_, payload| async { payload }.boxed_local());

    let (mut views, mut callers, mut calls) = (cluster.views(), Vec::new(), 0);
    loop {
        let (view, cleared) = (views.borrow_and_update().clone(), cluster.stats().suspicions_cleared);
        let line = format!("{} {} {calls} {cleared}\n", view.active().count(), view.members.len());
        std::io::stdout().write_all(line.as_bytes()).unwrap();
        tokio::select! {
            _ = views.changed() => {}
            reason = cluster.stopped() => return eprintln!("node {}: {reason}", cluster.me()),
            _ = switch.recv() => if callers.is_empty() {
                callers.extend((0..CALLS_IN_FLIGHT).map(|_| spawn(keep_calling(cluster.clone()))));
            } else {
                callers.drain(..).for_each(|caller| caller.abort());
                calls = cluster.stats().messages_sent / 2;
            },
        }
    }
}

async fn keep_calling(cluster: Cluster) {
    loop {
        let view = cluster.view();
        let to = view.members[random() as usize % view.members.len()].node;
        let _ = cluster.call(to, ECHO, Bytes::from_static(&[0; 48])).await;
    }
}
