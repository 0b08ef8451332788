//! Extra clients around one fault, aimed at what the steady load seldom hits.
//!
//! A worker on a stopped node soon blocks, and asks its kernel's cache nothing more. So *watchers* read
//! something on the victim just before the fault, have a witness change it just after, and read it on the
//! victim again. *Writers* close files on the victim as fast as they can, so that the fault falls right after
//! one close and in the middle of another.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use allmend_rig::until;
use rand::Rng;

use super::client::{Client, Step};
use super::deep_path::DeepPath;
use super::target::Target;
use super::{Load, Mount};

const WATCHERS: usize = 10;
/// How many more watch deep paths, if the run has any.
const DEEP_PATH_WATCHERS: usize = 8;
const WRITERS: usize = 3;
/// A writer gives up on a fault that does not come.
const WRITER_VISITS: usize = 200;

/// The clients that lie in wait for one fault.
#[derive(Default)]
pub struct Ambush {
    /// How many watchers have yet to read on the victim.
    cold: AtomicUsize,
    /// How many have yet to make their change on the witness.
    unchanged: AtomicUsize,
    /// How many visits the writers have made.
    written: AtomicUsize,
    sprung: AtomicBool,
}

impl Ambush {
    /// Returns once the victim's caches are warm and its writers are busy.
    pub fn lay(load: &Arc<Load>, victim: &Mount, witness: &Mount) -> Arc<Self> {
        let watchers = WATCHERS + DEEP_PATH_WATCHERS.min(load.deep_paths() as usize);
        let ambush = Arc::new(Self { cold: watchers.into(), unchanged: watchers.into(), ..Self::default() });
        for index in 0..watchers + WRITERS {
            let (ambush, victim, witness) = (ambush.clone(), victim.clone(), witness.clone());
            load.spawn(move |load| {
                let _recorded =
                    Client::attach(load, &victim).and_then(|victim| match index.checked_sub(watchers) {
                        None if index < WATCHERS => {
                            ambush.watch_target(victim, Client::attach(load, &witness)?)
                        }
                        None => ambush.watch_deep_path(victim, Client::attach(load, &witness)?),
                        Some(writer) => ambush.write(victim, writer),
                    });
            });
        }
        until(Duration::from_secs(2), || {
            ambush.cold.load(SeqCst) == 0 && ambush.written.load(SeqCst) >= WRITERS
        });
        ambush
    }

    /// Says that the fault has been injected.
    pub fn spring(&self) {
        self.sprung.store(true, SeqCst);
    }

    /// Whether the witness has made all its changes.
    pub fn is_spent(&self) -> bool {
        self.unchanged.load(SeqCst) == 0
    }

    fn watch_target(&self, mut victim: Client, witness: Client) -> Step {
        let targets = victim.load.targets();
        let (target, way) = (Target(victim.rng.random_range(targets / 3..targets)), victim.rng.random());
        self.watch(victim, |victim| victim.look(target, way), witness, |witness| witness.change(target))
    }

    fn watch_deep_path(&self, mut victim: Client, witness: Client) -> Step {
        let deep_paths = victim.load.deep_paths();
        let (deep_path, way) =
            (DeepPath(victim.rng.random_range(deep_paths / 3..deep_paths)), victim.rng.random());
        // The kernel may be told not to cache the answers to a first walk, so there are two.
        victim.visit(|victim| victim.walk(deep_path, way));
        self.watch(
            victim,
            |victim| victim.walk(deep_path, way),
            witness,
            |witness| witness.change_deep_path(deep_path),
        )
    }

    fn watch(
        &self,
        mut victim: Client,
        look: impl Fn(&mut Client) -> Step,
        mut witness: Client,
        change: impl Fn(&mut Client) -> Step,
    ) -> Step {
        victim.visit(&look);
        self.cold.fetch_sub(1, SeqCst);
        until(Duration::from_secs(10), || self.sprung.load(SeqCst));
        // One change may miss the name or the bytes that were read.
        for _ in 0..3 {
            witness.visit(&change);
        }
        self.unchanged.fetch_sub(1, SeqCst);
        victim.visit(&look);
        Ok(())
    }

    fn write(&self, mut victim: Client, writer: usize) -> Step {
        for _ in 0..WRITER_VISITS {
            if self.sprung.load(SeqCst) || victim.saw_failure {
                break;
            }
            let target = Target::cool_grown(victim.load.targets(), &mut victim.rng);
            victim.visit(|victim| if writer == 0 { victim.change(target) } else { victim.write_frame() });
            self.written.fetch_add(1, SeqCst);
        }
        Ok(())
    }
}
