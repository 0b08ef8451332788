//! One run, from an empty disk to a verdict.
//!
//! A run that cannot go on is abandoned. What it had recorded is still judged, and it fails.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use allmend_rig::until;
use anyhow::{Context, Result, ensure};

use crate::calls::has_io_uring;
use crate::load::{Client, Extras, Load, Mount, Share, Step};
use crate::options::Options;
use crate::promise::Promise;
use crate::report::Report;
use crate::rig::{PATIENCE, Rig};
use crate::timeline::{Clock, Micros, Timeline};
use crate::{check, faults, history};

/// What an emptied volume may be short of a new one, for each slot: lists and tables that grew and stay.
/// Only fsck can tell those from a leak.
const RESIDUE_BYTES: u64 = 256 << 10;
/// How many clients make, read back and remove the deep paths and the library.
const SHARES: usize = 32;

/// Runs a cluster under load and faults, and judges it. Returns the verdict, and where the record was kept.
pub fn run(options: &Options) -> Result<(Report, Option<PathBuf>)> {
    let dir = options.make_dir()?;
    // The thread enters a network namespace, which the caller's should not.
    let timeline =
        thread::scope(|scope| scope.spawn(|| record(options, &dir)).join().expect("the rig does not panic"))?;
    fs::write(dir.join("timeline.json"), serde_json::to_vec(&timeline)?)?;
    let report = check::check(&dir, &timeline)?;
    fs::write(dir.join("report.txt"), format!("{options:?}\n\n{report}\n"))?;
    if report.passed() && !options.keep {
        fs::remove_dir_all(&dir)?;
        return Ok((report, None));
    }
    Ok((report, Some(dir)))
}

/// Judges a kept run again.
pub fn recheck(dir: &Path) -> Result<Report> {
    let timeline = fs::read(dir.join("timeline.json"));
    let timeline =
        timeline.with_context(|| format!("{} is not a directory that a run kept", dir.display()))?;
    check::check(dir, &serde_json::from_slice(&timeline)?)
}

/// Runs the cluster, writes the history under `dir`, and leaves no process or mount behind.
fn record(options: &Options, dir: &Path) -> Result<Timeline> {
    let clock = Clock::start();
    let extras = Extras {
        library: options.top_up,
        deep_paths: options.deep_paths,
        crowd: options.crowd,
        probes: options.fine_print,
        corners: options.corners,
        races: options.races,
        stores: options.races_stores(),
    };
    let (load, batches) = Load::new(options.nodes, options.seed, clock, extras);
    let mut rig = Rig::new(options, dir, clock, load.clone())?;
    rig.say(&format!("seed {}, {} nodes, in {}", options.seed, options.nodes, dir.display()));
    if options.races && !has_io_uring() {
        rig.say("this machine forbids io_uring, so no script will use it");
    }
    thread::scope(|scope| {
        let recorder = scope.spawn(|| history::record(dir, batches.into_iter().flatten()));
        if let Err(error) = torture(&mut rig) {
            rig.say(&format!("abandoning the run: {error:#}"));
            rig.timeline.abandoned = Some(format!("{error:#}"));
        }
        load.stop();
        rig.tear_down();
        until(PATIENCE, || load.is_idle());
        load.close_history();
        recorder.join().expect("the recorder does not panic")?;
        rig.say("checking the history");
        Ok(rig.timeline)
    })
}

/// The course of a run. An error abandons it.
fn torture(rig: &mut Rig) -> Result<()> {
    rig.start_disks()?;
    rig.format()?;
    rig.revive()?;
    let first = rig.mounts().remove(0);
    fs::create_dir(first.root()).context("cannot make a directory on a new volume")?;
    if rig.options.snapshots {
        rig.enable_snapshots(&first)?;
    }
    let new = rig.errand(&first, Client::space)?.context("cannot ask a new volume for its size")?;
    rig.errand(&first, Client::populate)?.context("cannot make the shared files")?;
    ensure!(share_out(rig, Client::populate_extras)?, "cannot make the deep paths or the library");

    let start = rig.clock.now();
    rig.load.start(rig.options.rate);
    let injected = faults::inject(rig, start + rig.options.duration.as_micros() as Micros)
        .and_then(|()| rig.wait(PATIENCE, |rig| rig.load.has_made_rare_checks()))
        .and_then(|_| rig.wait(PATIENCE, |rig| !rig.load.is_short_of(rig.clock.now())));
    (rig.timeline.load, rig.timeline.answered) = ((start, rig.clock.now()), rig.load.answered());
    rig.load.stop();
    injected?;
    rig.wait(Duration::MAX, |rig| rig.load.is_idle())?;

    rig.say("reading everything back");
    rig.revive()?;
    rig.await_recoveries()?;
    audit(rig)?;
    unmount_and_fsck(rig)?;

    // With every cache gone, only what reached the disk can answer.
    rig.say("reading everything back from the disk, and removing it");
    let life = rig.start(0)?;
    rig.admit(&[life])?;
    let last = rig.mounts().remove(0);
    audit(rig)?;
    share_out(rig, Client::empty_extras)?;
    rig.errand(&last, |client| client.empty("."))?;
    let grown_bytes =
        rig.errand(&last, Client::space)?.map_or(0, |now| now.total_bytes.saturating_sub(new.total_bytes));
    await_space(rig, &last, new.free_bytes + grown_bytes)?;
    unmount_and_fsck(rig)
}

/// Reads everything back. An audit that ends early fails the run, even if it recorded no reason.
fn audit(rig: &mut Rig) -> Result<()> {
    let read_shared = rig.errand(&rig.mounts()[0], Client::audit)?.is_some();
    let read_extras = share_out(rig, Client::audit_extras)?;
    rig.remark(Promise::NoError, read_shared && read_extras, |_| "not everything was read back".into());
    Ok(())
}

/// Has several clients, spread over the mounts, each do a share of `work`. Returns whether all succeeded.
fn share_out(rig: &mut Rig, work: fn(&mut Client, Share) -> Step) -> Result<bool> {
    let mounts = rig.mounts();
    let start =
        |(index, mount)| rig.load.errand(mount, move |client| work(client, Share { index, clients: SHARES }));
    let mut errands: Vec<_> = mounts.iter().cycle().take(SHARES).enumerate().map(start).collect();
    rig.wait(Duration::MAX, |_| errands.iter_mut().all(|errand| errand.is_done()))?;
    Ok(errands.into_iter().all(|errand| errand.result().is_some()))
}

/// Checks that the emptied volume comes to have about as much free as it had when new.
fn await_space(rig: &mut Rig, mount: &Mount, new_bytes: u64) -> Result<()> {
    let enough = new_bytes.saturating_sub(RESIDUE_BYTES * rig.options.slots());
    let free = rig.errand(mount, move |client| {
        let mut free = Ok(0);
        until(PATIENCE, || {
            free = client.space().map(|space| space.free_bytes);
            !matches!(free, Ok(bytes) if bytes < enough)
        });
        free
    })?;
    if let Some(free) = free {
        let what =
            |_: &_| format!("{new_bytes} bytes were free on the new volume, and {free} once it was emptied");
        rig.remark(Promise::SpaceReturns, free >= enough, what);
    }
    Ok(())
}

fn unmount_and_fsck(rig: &mut Rig) -> Result<()> {
    let lives: Vec<_> = rig.mounts().iter().map(|mount| mount.life).collect();
    rig.dismiss(&lives)?;
    rig.check_slots_are_free()?;
    rig.fsck()
}
