//! `renames`: all nodes write small files and rename them onto the same two names, as when every job
//! updates one `latest` file, and read those names.
//!
//! Renames onto a name overlap, so nothing says which of them is last. But a read must not show a file
//! whose rename returned before a later one began, once that later one has returned too.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::file::{Sizes, read_file, write_file};
use crate::ledger::{FIRST_VERSION, Version};
use crate::node::Incarnation;
use crate::random::mix;

const NAMES: usize = 2;
const FILE_BYTES: u64 = 256;

pub struct Renames {
    layout: Layout,
    /// Orders this driver's events.
    clock: AtomicU32,
    histories: [Mutex<History>; NAMES],
}

/// This driver's finished renames onto one name.
struct History {
    returned_at: FxHashMap<Version, u32>,
    /// When the last of them to begin began, and who made it.
    newest: (u32, Incarnation),
}

impl Renames {
    pub fn new(layout: Layout) -> Renames {
        let history = |_| {
            let returned_at = [(FIRST_VERSION, 0)].into_iter().collect();
            Mutex::new(History { returned_at, newest: (0, Incarnation::NONE) })
        };
        Renames { layout, clock: 2.into(), histories: std::array::from_fn(history) }
    }

    fn file(&self, name: usize) -> (String, u64) {
        (format!("shared/latest{name}"), mix(self.layout.seed, name as u64))
    }

    fn tick(&self) -> u32 {
        self.clock.fetch_add(1, SeqCst)
    }

    fn replace(&self, client: &mut Client, name: usize) -> Outcome {
        let ((path, key), part) = (self.file(name), self.layout.part);
        let version = self.tick() * part.count as Version + part.index as Version;
        let temporary = format!("{path}.{version}.part");
        write_file(client, &temporary, key, version, FILE_BYTES)?;
        let began = self.tick();
        client.rename(&temporary, &path)?;
        let mut history = self.histories[name].lock();
        history.returned_at.insert(version, self.tick());
        if began > history.newest.0 {
            history.newest = (began, client.me());
        }
        Ok(())
    }

    fn read(&self, client: &mut Client, name: usize) -> Outcome {
        let ((path, key), (began, writer)) = (self.file(name), self.histories[name].lock().newest);
        let version = read_file(client, &path, key, Sizes::Fixed(FILE_BYTES))?;
        let version = version.ok_or_else(|| client.missing(&path))?;
        let replaced = self.histories[name].lock().returned_at.get(&version).is_some_and(|&at| at < began);
        if replaced && !client.excuse(writer) {
            let what = format_args!("shows version {version}, which node {} had replaced", writer.node);
            return Err(client.wrong(&path, what));
        }
        Ok(())
    }
}

impl Workload for Renames {
    type Action = ();

    const THREADS_PER_NODE: usize = 1;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn directories(&self) -> usize {
        1
    }

    fn operations_per_step(&self) -> f64 {
        4.0
    }

    fn skeleton(&self) -> Vec<String> {
        vec!["shared".into()]
    }

    fn units(&self) -> usize {
        NAMES
    }

    fn set_up(&self, client: &mut Client, name: usize) -> Outcome {
        let (path, key) = self.file(name);
        write_file(client, &path, key, FIRST_VERSION, FILE_BYTES)
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: 0, action: () }
    }

    fn run(&self, client: &mut Client, _turn: Turn, (): ()) -> Outcome {
        let (written, read) = (client.dice.below(NAMES), client.dice.below(NAMES));
        self.replace(client, written)?;
        self.read(client, read)
    }

    fn audit(&self, client: &mut Client, name: usize) {
        let _counted = self.read(client, name);
    }
}
