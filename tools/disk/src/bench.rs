//! A load on any iSCSI disk, made with the initiator that nodes use.
//!
//! Each session also sends an urgent command ten times a second, as a node's heartbeat does, to show how
//! long that waits behind the load.

use std::cell::RefCell;
use std::fmt;
use std::sync::Barrier;
use std::time::Duration;

use allmend_env::{now, random, sleep};
use allmend_iscsi::{Disk, Options, Result, SECTOR_BYTES, Url};
use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use hdrhistogram::Histogram;
use serde::Serialize;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// What to ask of the disk.
pub struct Load {
    /// FUA writes, or else reads.
    pub writes: bool,
    /// Sessions, each on its own thread.
    pub initiators: usize,
    /// Commands in flight in each.
    pub depth: usize,
    /// The size of a command. Each goes to a random place.
    pub block_bytes: u64,
    /// How much of the disk those places are spread over.
    pub span_bytes: u64,
    /// How long new commands are issued.
    pub duration: Duration,
}

/// What the disk achieved.
#[derive(Debug, Serialize)]
pub struct Measurement {
    /// Over all sessions, heartbeats aside.
    pub commands_per_second: f64,
    /// The data that those moved.
    pub bytes_per_second: f64,
    /// How long they took.
    pub commands: Latency,
    /// How long the heartbeats took meanwhile.
    pub heartbeats: Latency,
}

/// How long commands took.
#[derive(Debug, Serialize)]
pub struct Latency {
    /// The median.
    pub p50_us: u64,
    /// The 99th percentile.
    pub p99_us: u64,
    /// The longest.
    pub max_us: u64,
}

struct Samples {
    commands_us: Histogram<u64>,
    heartbeats_us: Histogram<u64>,
    elapsed: Duration,
}

/// Logs every session in, then runs them all together.
pub fn run(url: &Url, options: &Options, load: &Load) -> Result<Measurement> {
    let logged_in = Barrier::new(load.initiators);
    let session = || {
        allmend_env::block_on(async {
            let disk = allmend_iscsi::connect(url, options.clone()).await;
            logged_in.wait();
            drive(&disk?, load).await
        })
    };
    let sessions = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..load.initiators).map(|_| scope.spawn(session)).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("no session panics"))
            .collect::<Result<Vec<_>>>()
    })?;
    let (mut commands_us, mut heartbeats_us) = (histogram(), histogram());
    for samples in &sessions {
        commands_us += &samples.commands_us;
        heartbeats_us += &samples.heartbeats_us;
    }
    let elapsed = sessions.iter().map(|samples| samples.elapsed).max().unwrap_or(load.duration);
    let commands_per_second = commands_us.len() as f64 / elapsed.as_secs_f64();
    Ok(Measurement {
        commands_per_second,
        bytes_per_second: commands_per_second * load.block_bytes as f64,
        commands: Latency::of(&commands_us),
        heartbeats: Latency::of(&heartbeats_us),
    })
}

async fn drive(disk: &Disk, load: &Load) -> Result<Samples> {
    let data = Bytes::from(vec![0xa5; load.block_bytes as usize]);
    let places = (load.span_bytes.min(disk.capacity_bytes()) / load.block_bytes).max(1);
    let (commands_us, heartbeats_us) = (RefCell::new(histogram()), RefCell::new(histogram()));
    let start = now();
    let timed = async |disk: &Disk, data: Bytes, histogram: &RefCell<Histogram<u64>>| {
        let (offset, sent) = (random() % places * load.block_bytes, now());
        if load.writes {
            disk.write(offset, data).await?;
        } else {
            disk.read(offset, data.len()).await?;
        }
        *histogram.borrow_mut() += sent.elapsed().as_micros() as u64;
        Result::<()>::Ok(())
    };
    let stream = async || {
        while start.elapsed() < load.duration {
            timed(disk, data.clone(), &commands_us).await?;
        }
        Ok(start.elapsed())
    };
    let heartbeat = async {
        while start.elapsed() + HEARTBEAT_INTERVAL < load.duration {
            sleep(HEARTBEAT_INTERVAL).await;
            timed(&disk.urgent(), vec![0xa5; SECTOR_BYTES].into(), &heartbeats_us).await?;
        }
        Ok(())
    };
    let (ends, ()) = try_join(try_join_all((0..load.depth).map(|_| stream())), heartbeat).await?;
    let elapsed = ends.into_iter().max().unwrap_or_default();
    Ok(Samples { commands_us: commands_us.into_inner(), heartbeats_us: heartbeats_us.into_inner(), elapsed })
}

fn histogram() -> Histogram<u64> {
    Histogram::new(2).expect("two significant figures are allowed")
}

impl Latency {
    fn of(histogram: &Histogram<u64>) -> Latency {
        let at = |quantile| histogram.value_at_quantile(quantile);
        Latency { p50_us: at(0.5), p99_us: at(0.99), max_us: histogram.max() }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p99, max] = [self.p50_us, self.p99_us, self.max_us].map(|us| us as f64 / 1e3);
        write!(f, "p50 {p50:.3} p99 {p99:.2} max {max:.1} ms")
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (commands, gigabytes) = (self.commands_per_second, self.bytes_per_second / 1e9);
        write!(
            f,
            "{commands:.0} commands/s, {gigabytes:.2} GB/s, {}; heartbeats {}",
            self.commands, self.heartbeats
        )
    }
}
