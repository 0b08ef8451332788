//! The clients of one mount point, which do what the recorder says. Each new mount there is a new life.

use std::fs::{self, File};
use std::io;
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};

use super::{CLIENTS, Hello, Link, Order, Outcome, Progress, Welcome, Work};
use crate::load::{Client, Extras, Load, Mount, Step};
use crate::sys;
use crate::timeline::Clock;
use crate::wait::until;

/// Why a client stopped.
#[derive(PartialEq)]
enum End {
    OfRun,
    OfMount,
}

/// Serves the recorder at `address` on whatever is mounted on `dir`, until the run is over.
pub fn serve(address: &str, dir: &Path) -> Result<()> {
    let dir = std::path::absolute(dir)?;
    let name = format!("{}:{}", fs::read_to_string("/proc/sys/kernel/hostname")?.trim(), dir.display());
    let cannot_reach = || format!("cannot reach the recorder at {address}");
    loop {
        until(Duration::MAX, || File::open(&dir).is_ok_and(|dir| is_alive(&dir)));
        let Ok(device) = fs::metadata(&dir).map(|mounted| mounted.dev()) else { continue };
        let mut link =
            connect(address, &Hello::NewMount { name: name.clone() }).with_context(cannot_reach)?;
        let welcome: Welcome = link.receive().context("the recorder has no room for another node")?;
        let mount = &Mount { node: welcome.node, life: welcome.life, dir: dir.clone() };
        let ends = thread::scope(|scope| {
            let start = |index| scope.spawn(move || run_client(address, welcome, index, mount, device));
            let clients: Vec<_> = (0..CLIENTS).map(start).collect();
            clients.into_iter().map(|client| client.join().expect("a client does not panic")).collect()
        });
        let ends: io::Result<Vec<_>> = ends;
        if ends.with_context(cannot_reach)?.contains(&End::OfRun) {
            return Ok(());
        }
    }
}

fn is_alive(dir: &File) -> bool {
    rustix::fs::fstatfs(dir).is_ok_and(|fs| fs.f_type as u64 == sys::FUSE_MAGIC)
}

fn connect(address: &str, hello: &Hello) -> io::Result<Link> {
    let mut link = Link::new(TcpStream::connect(address)?)?;
    link.send(hello)?;
    Ok(link)
}

/// Each client has a load of its own, into which a job's stamps go and out of which its calls and frames come.
fn run_client(address: &str, welcome: Welcome, index: usize, mount: &Mount, device: u64) -> io::Result<End> {
    sys::leave_shared_descriptors()?;
    let link = connect(address, &Hello::Client { life: mount.life, index })?;
    let (load, batches) = Load::new(welcome.nodes, welcome.seed, Clock::start(), Extras::default());
    load.next_client.store(mount.life.0 * CLIENTS as u32 + index as u32, Relaxed);
    load.set_mount(mount.node, Some(mount.clone()));
    let is_ours = |file: &File| file.metadata().is_ok_and(|file| file.dev() == device);
    if !File::open(&mount.dir).is_ok_and(|top| is_ours(&top)) {
        return Ok(End::OfMount);
    }
    let _may_exist = fs::create_dir(mount.root());
    let Some(mut client) = Client::attach(&load, mount).ok().filter(|client| is_ours(&client.root)) else {
        return Ok(End::OfMount);
    };
    // The call that opened the root was no part of a job.
    client.flush();
    batches.try_iter().for_each(drop);
    client.link = Some(link);

    while let Some(job) = client.link().receive::<Order>()? {
        let received = load.clock.now() + 1;
        load.next_stamp.store(job.first_stamp, Relaxed);
        client.visit(|client| client.perform(job.work));
        client.flush();
        let mount_is_dead = std::mem::take(&mut client.saw_failure) && !is_alive(&client.root);
        let (ops, frames) = (batches.try_iter().flatten().collect(), load.frames().drain(..).collect());
        let outcome = Outcome { received, sent: load.clock.now(), ops, frames, mount_is_dead };
        client.link().send(&Progress::Done(outcome))?;
        if mount_is_dead {
            return Ok(End::OfMount);
        }
    }
    Ok(End::OfRun)
}

impl Client {
    fn link(&mut self) -> &mut Link {
        self.link.as_mut().expect("an agent's client has a link")
    }

    fn perform(&mut self, work: Work) -> Step {
        match work {
            Work::Populate => self.populate(),
            Work::Look { target, way } => self.look(target, way),
            Work::Change { target, alone } => self.change_in_turn(target, alone),
            Work::WriteFrame => self.write_frame(),
            Work::ReadFrame { frame, prunes } => self.read_and_prune(frame, prunes),
            Work::TakeLock => self.take_lock(),
        }
    }
}
