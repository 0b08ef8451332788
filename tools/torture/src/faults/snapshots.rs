//! Snapshots around each fault. One is taken before it, and must read the same afterwards on every node. Meanwhile the last is
//! deleted and a further one is taken, by nodes that the fault may strike.

use std::collections::BTreeSet;
use std::path::Path;

use allmend_rig::Process;
use anyhow::{Context, Result};
use serde::Deserialize;

use crate::load::Mount;
use crate::promise::Promise;
use crate::rig::{PATIENCE, Rig};

const TREE: &str = "kept";
const BEFORE: &str = "before";

/// What is checked once the fault is over.
pub struct Pending {
    tree: BTreeSet<String>,
    commands: [Process; 2],
}

#[derive(Deserialize)]
struct List {
    snapshots: Vec<Listed>,
    kept_bytes: u64,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
}

impl Rig {
    /// Turns the feature on, and has the volume make its records, so that they count as used from the start.
    pub fn enable_snapshots(&mut self, mount: &Mount) -> Result<()> {
        self.administer(&["features", "enable", &self.url()], Path::new("snapshots"))?;
        self.order_snapshot("create", mount, BEFORE)?;
        self.delete_snapshots(mount)
    }

    /// The first of `mounts` is the likeliest victim.
    pub(super) fn snapshot_before_fault(&mut self, mounts: &[Mount]) -> Result<Pending> {
        let (victim, survivor) = (&mounts[0], &mounts[mounts.len() - 1]);
        self.order_snapshot("create", victim, "older")?;
        let tree = self.errand(victim, |client| client.plant(TREE))?.context("cannot make a tree")?;
        self.order_snapshot("create", survivor, BEFORE)?;
        self.errand(victim, |client| client.fell(TREE, 0, 2))?.context("cannot remove half of it")?;
        let start = |verb, mount: &Mount, name| {
            self.start_administering(&["snapshot", verb, &mount.root().to_string_lossy()], Path::new(name))
        };
        Ok(Pending {
            tree,
            commands: [start("delete", survivor, "older")?, start("create", victim, "during")?],
        })
    }

    pub(super) fn check_snapshot(&mut self, Pending { tree, commands }: Pending) -> Result<()> {
        self.wait(PATIENCE, |_| commands.iter().all(|command| command.exit_status().is_some()))?;
        let mounts = self.mounts();
        self.errand(&mounts[0], |client| {
            client.empty(TREE)?;
            client.remove(TREE, rustix::fs::AtFlags::REMOVEDIR)
        })?;
        for mount in &mounts {
            let top = mount.root().file_name().context("the load has a directory")?.display().to_string();
            let found = self.errand(mount, move |client| {
                client.survey(&format!("../.snapshots/{BEFORE}/{top}/{TREE}"))
            })?;
            let [was, is] = [&tree, &found.unwrap_or_default()].map(without_places);
            self.remark(Promise::SnapshotStays, was == is, |_| {
                format!("a snapshot differs in {:?}", was.symmetric_difference(&is).next())
            });
        }
        self.delete_snapshots(&mounts[0])
    }

    fn delete_snapshots(&mut self, mount: &Mount) -> Result<()> {
        for snapshot in self.list_snapshots(mount)?.snapshots {
            self.order_snapshot("delete", mount, &snapshot.name)?;
        }
        let is_free =
            self.wait(PATIENCE, |rig| rig.list_snapshots(mount).is_ok_and(|list| list.kept_bytes == 0))?;
        self.remark(Promise::SpaceReturns, is_free, |_| "deleted snapshots still keep blocks".into());
        Ok(())
    }

    fn list_snapshots(&self, mount: &Mount) -> Result<List> {
        let output = self.administer(&["snapshot", "list", "--json"], &mount.root())?;
        let json = &output[output.find('{').unwrap_or(0)..];
        serde_json::from_str(json).with_context(|| format!("snapshot list said: {output}"))
    }

    fn order_snapshot(&self, verb: &str, mount: &Mount, name: &str) -> Result<()> {
        self.administer(&["snapshot", verb, &mount.root().to_string_lossy()], Path::new(name)).map(drop)
    }
}

/// A survey without the way to the tree and the inode numbers, which differ in a snapshot.
fn without_places(survey: &BTreeSet<String>) -> BTreeSet<String> {
    let strip = |line: &str| {
        let (path, facts) = line.split_once(TREE)?.1.split_once(" (")?;
        Some(format!("{path} {}", facts.split_once(", ")?.1))
    };
    survey.iter().map(|line| strip(line).unwrap_or_else(|| line.clone())).collect()
}
