//! The threads that send this driver's announcements and act on the others'. They make no call into a mount.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::announcer::{Announcer, DATAGRAM_BYTES_MAX, Item};
use crate::footprint::Footprint;
use crate::node::unix_seconds;
use crate::record::Outage;
use crate::site::Site;
use crate::workload::Workload;

/// The cause of an outage that only a witness recorded.
pub const SILENT: &str = "silent";

/// The threads end soon after this is dropped.
pub struct Listener {
    pub announcer: Arc<Announcer>,
    /// Of the nodes that this driver is a witness for.
    footprints: Mutex<BTreeMap<usize, Footprint>>,
}

impl Listener {
    pub fn start<W: Workload>(announcer: Arc<Announcer>, site: Arc<Site>, workload: Arc<W>) -> Arc<Listener> {
        let listener = Arc::new(Listener { announcer, footprints: Mutex::default() });
        let (sender, receiver) = (Arc::downgrade(&listener), Arc::downgrade(&listener));
        thread::spawn(move || {
            while let Some(announcer) = sender.upgrade().map(|listener| listener.announcer.clone()) {
                announcer.broadcast();
            }
        });
        thread::spawn(move || {
            let dirs: FxHashMap<_, _> = workload.dirs().into_iter().map(|s| (s.id, s)).collect();
            let logs: FxHashMap<_, _> = workload.logs().iter().map(|log| (log.key, log)).collect();
            let mut buffer = [0; DATAGRAM_BYTES_MAX];
            while let Some(announcer) = receiver.upgrade().map(|listener| listener.announcer.clone()) {
                for item in announcer.receive(&mut buffer).unwrap_or_default() {
                    match item {
                        Item::Changed { directory, name, change } => dirs[&directory].hear(name, change),
                        Item::Appended { log, end, writer } => logs[&log].hear(end, writer),
                        Item::Doubt { directory, name, change, seen, in_listing, reader } => {
                            let answer = dirs[&directory].settle(name, change, seen, in_listing, reader);
                            answer.inspect(|answer| site.judge_lack(change.writer, answer));
                        }
                        Item::Lacks { writer, answer } => site.judge_lack(writer, &answer),
                        Item::Parcel { taker, parcel } => {
                            site.nodes[taker - site.first_node].inbox.put(parcel)
                        }
                        Item::Touch { node, directory, changes } => {
                            let Some(listener) = receiver.upgrade() else { return };
                            let (mut footprints, new) = (listener.footprints.lock(), workload.directories());
                            footprints
                                .entry(node)
                                .or_insert_with(|| Footprint::new(new))
                                .touch(directory, changes);
                        }
                        Item::Finished => {}
                    }
                }
            }
        });
        listener
    }

    /// The witnessed nodes whose drivers fell silent before `end`, with times in seconds after `start_s`.
    pub fn outages(&self, start_s: f64, end: Instant) -> Vec<Outage> {
        let outage = |(&node, footprint): (&usize, &Footprint)| {
            let since =
                self.announcer.silent_since(self.announcer.driver_of(node)).filter(|&since| since < end)?;
            let at = unix_seconds() - since.elapsed().as_secs_f64();
            let (cause, contacts) = (SILENT.into(), footprint.contacts(at));
            Some(Outage { node, cause, at_s: at - start_s, back_at_s: None, contacts })
        };
        self.footprints.lock().iter().filter_map(outage).collect()
    }
}
