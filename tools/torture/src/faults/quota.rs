//! Faults around quotas: a node dies while all write into one limit, or while the load's own tree is being counted.
//!
//! That the counts are exact in the end is for `fsck` to say.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;

use super::Nemesis;
use crate::load::{Mount, QUOTA_WRITE_BYTES};
use crate::promise::Promise;
use crate::rig::{PATIENCE, Rig};

const LIMIT_BYTES: u64 = 48 << 20;
/// What a file's inode and map may take besides its bytes.
const OVERHEAD_BYTES: u64 = 32 << 10;
/// More files than any run makes.
const NO_LIMIT_IN_EFFECT: &str = "1000000000";

/// Has each of `mounts` write a file under `dir` until it is refused, while `meanwhile` runs.
fn fill<'a>(
    nemesis: &mut Nemesis<'a>,
    dir: &str,
    mounts: &[Mount],
    meanwhile: impl FnOnce(&mut Nemesis<'a>) -> Result<()>,
) -> Result<()> {
    let start = |mount| {
        let dir = dir.to_owned();
        nemesis.rig.load.errand(mount, move |client| client.write_until_refused(&dir, 2 * LIMIT_BYTES))
    };
    let mut writers: Vec<_> = mounts.iter().map(start).collect();
    meanwhile(nemesis)?;
    nemesis.rig.wait(Duration::MAX, |_| writers.iter_mut().all(|writer| writer.is_done())).map(drop)
}

/// Waits until the quota of `dir` has been counted, or has gone, and returns whether it has one.
fn await_count(rig: &mut Rig, dir: &Path) -> Result<bool> {
    let mut states = Ok(Vec::new());
    let is_settled = rig.wait(PATIENCE, |rig| {
        states = rig.quota_states(dir);
        states.as_ref().map_or(true, |states| states.iter().all(|state| state == "active"))
    })?;
    let states = states?;
    rig.remark(Promise::QuotaCounted, is_settled, |_| {
        format!("after {PATIENCE:?} the quotas are {states:?}")
    });
    Ok(!states.is_empty())
}

impl Nemesis<'_> {
    pub(super) fn overrun(&mut self) -> Result<()> {
        let (mounts, dir) = (self.mounts.clone(), format!("quota.{}", self.rig.timeline.faults.len()));
        let (nodes, survivor) = (mounts.len() as u64, &mounts[mounts.len() - 1]);
        let [made, measured, removed] = [(); 3].map(|()| dir.clone());
        self.rig
            .errand(survivor, move |client| client.make_dirs(&made))?
            .context("cannot make a directory")?;
        self.rig.administer(
            &["quota", "set", "--bytes", &LIMIT_BYTES.to_string()],
            &survivor.root().join(&dir),
        )?;

        fill(self, &dir, &mounts, |nemesis| {
            nemesis.idle_some_ms(0..300)?;
            nemesis.announce("fill a quota, and kill", &nemesis.victims(1));
            nemesis.rig.kill(&nemesis.victims(1));
            nemesis.rig.await_exits(&nemesis.victims(1), Promise::NoHang)
        })?;
        self.rig.await_recoveries()?;
        // What the dead node had not committed is free again.
        fill(self, &dir, std::slice::from_ref(survivor), |_| Ok(()))?;

        let Some(held) = self.rig.errand(survivor, move |client| client.weigh(&measured))? else {
            return Ok(());
        };
        let (allowance, overhead) =
            (LIMIT_BYTES / 2 / nodes + QUOTA_WRITE_BYTES, (nodes + 1) * OVERHEAD_BYTES);
        let due = LIMIT_BYTES - QUOTA_WRITE_BYTES - overhead..=LIMIT_BYTES + allowance;
        self.rig.remark(Promise::QuotaHolds, due.contains(&held), |_| {
            format!("{dir} refuses writes with {held} bytes in it, and not within {due:?}")
        });
        self.rig
            .errand(survivor, move |client| {
                client.empty(&removed)?;
                client.remove(&removed, rustix::fs::AtFlags::REMOVEDIR)
            })
            .map(drop)
    }

    /// Gives the whole load a quota that it never reaches, or takes that away.
    pub(super) fn recount(&mut self) -> Result<()> {
        let (victim, survivor) = (self.victims(1), self.mounts[self.mounts.len() - 1].root());
        let had_quota = await_count(self.rig, &survivor)?;
        let order: &[_] = if had_quota { &["remove"] } else { &["set", "--files", NO_LIMIT_IN_EFFECT] };
        let is_on_victim = self.rng.random();
        let dir = if is_on_victim { self.mounts[0].root() } else { survivor.clone() };
        self.announce(&format!("{} the load's quota, and kill", order[0]), &victim);
        let command = self.rig.start_administering(&[&["quota"], order].concat(), &dir)?;
        self.idle_some_ms(0..1000)?;
        self.rig.kill(&victim);
        self.rig.await_exits(&victim, Promise::NoHang)?;
        self.rig.await_recoveries()?;
        self.rig.wait(PATIENCE, |_| command.exit_status().is_some())?;

        // A command whose node died may or may not have begun the work.
        let (status, has_quota) = (command.exit_status(), await_count(self.rig, &survivor)?);
        let is_right = match status {
            Some(status) if status.success() => has_quota != had_quota,
            status => status.is_some() && is_on_victim,
        };
        self.rig.remark(Promise::QuotaCounted, is_right, |_| {
            format!(
                "`quota {}` ended with {status:?}, leaving a quota: {has_quota}\n{}",
                order[0],
                command.last_words()
            )
        });
        Ok(())
    }
}
