//! What comes before and after the steady load: making every shared object, and reading every one back.
//!
//! These calls are recorded and judged like any others, so a loss that no client happened to see shows here.

use super::client::{self, Client, Step, Stop};
use super::deep_path::DeepPath;
use super::names;
use super::target::Target;
use crate::history::Chore;

/// Enough ways of looking at an object to take each path once.
const WAYS: u32 = 16;

/// One client's part of a job that several do.
#[derive(Clone, Copy)]
pub struct Share {
    pub index: usize,
    pub clients: usize,
}

impl Share {
    pub(super) fn of(self, count: u32) -> impl Iterator<Item = u32> {
        (self.index as u32..count).step_by(self.clients)
    }
}

impl Client {
    /// Makes every directory and shared object.
    pub fn populate(&mut self) -> Step {
        ["files", "quiet", "frames", "notes", "private"].into_iter().try_for_each(|dir| self.mkdir(dir))?;
        for node in 0..self.load.nodes() {
            self.mkdir(&format!("frames/{node}"))?;
            self.mkdir(&format!("notes/{node}"))?;
            self.mkdir(&format!("private/{node}"))?;
        }
        (0..names::HOT_DIRS).try_for_each(|index| self.make_hot_dir(index))?;
        self.make_ring()?;
        for target in (0..self.load.targets()).map(Target) {
            self.visit(|client| client.make(target));
        }
        let root = self.root.clone();
        self.chore(Chore::Sync, || root.sync_all())?;
        if self.saw_failure { Err(Stop) } else { Ok(()) }
    }

    /// Reads everything back, once the load has ended.
    pub fn audit(&mut self) -> Step {
        for target in (0..self.load.targets()).map(Target) {
            self.visit(|client| (0..WAYS).try_for_each(|way| client.look(target, way)));
        }
        let frames = self.load.frames().clone();
        for frame in frames {
            self.visit(|client| client.read_frame(frame).map(drop));
        }
        self.visit(Self::collect_notes);
        self.count_ring()
    }

    /// Makes a share of the deep paths and the library, if the run has them.
    pub fn populate_extras(&mut self, share: Share) -> Step {
        if self.load.deep_paths() > 0 {
            self.set_mode(".", client::OPEN_TO_ALL)?;
        }
        share.of(self.load.deep_paths()).try_for_each(|index| self.make_deep_path(DeepPath(index)))?;
        self.make_library(share)
    }

    /// Reads a share of them back.
    pub fn audit_extras(&mut self, share: Share) -> Step {
        for deep_path in share.of(self.load.deep_paths()).map(DeepPath) {
            self.visit(|client| (0..4).try_for_each(|way| client.walk(deep_path, way)));
        }
        self.audit_library(share);
        Ok(())
    }

    /// Removes most of a share of them.
    pub fn empty_extras(&mut self, share: Share) -> Step {
        share.of(self.load.deep_paths()).try_for_each(|index| self.empty(&DeepPath(index).base()))?;
        self.empty_library(share)
    }
}
