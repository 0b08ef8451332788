//! The threads that send this driver's [`News`] and act on the others'. They make no call into a mount.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::footprint::Footprint;
use crate::news::{DATAGRAM_BYTES_MAX, Item, News};
use crate::node::unix_seconds;
use crate::record::Outage;
use crate::site::Site;
use crate::workload::Workload;

/// The cause of an outage that only a witness recorded.
pub const SILENT: &str = "silent";

/// The threads end soon after this is dropped.
pub struct Listener {
    pub news: Arc<News>,
    /// Of the nodes that this driver is a witness for.
    footprints: Mutex<BTreeMap<usize, Footprint>>,
}

impl Listener {
    pub fn start<W: Workload>(news: Arc<News>, site: Arc<Site>, workload: Arc<W>) -> Arc<Listener> {
        let listener = Arc::new(Listener { news, footprints: Mutex::default() });
        let (sender, receiver) = (Arc::downgrade(&listener), Arc::downgrade(&listener));
        thread::spawn(move || {
            while let Some(news) = sender.upgrade().map(|listener| listener.news.clone()) {
                news.broadcast();
            }
        });
        thread::spawn(move || {
            let shelves: FxHashMap<_, _> = workload.shelves().into_iter().map(|s| (s.id, s)).collect();
            let logs: FxHashMap<_, _> = workload.logs().iter().map(|log| (log.key, log)).collect();
            let mut buffer = [0; DATAGRAM_BYTES_MAX];
            while let Some(news) = receiver.upgrade().map(|listener| listener.news.clone()) {
                for item in news.receive(&mut buffer).unwrap_or_default() {
                    match item {
                        Item::Changed { directory, name, change } => shelves[&directory].hear(name, change),
                        Item::Appended { log, end, writer } => logs[&log].hear(end, writer),
                        Item::Doubt { directory, name, change, seen, in_listing, reader } => {
                            let answer = shelves[&directory].settle(name, change, seen, in_listing, reader);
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
                        Item::Rested | Item::Finished => {}
                    }
                }
            }
        });
        listener
    }

    /// The witnessed nodes whose drivers fell silent before `end`, with times in seconds after `start_s`.
    pub fn outages(&self, start_s: f64, end: Instant) -> Vec<Outage> {
        let outage = |(&node, footprint): (&usize, &Footprint)| {
            let since = self.news.silent_since(self.news.driver_of(node)).filter(|&since| since < end)?;
            let at = unix_seconds() - since.elapsed().as_secs_f64();
            let (cause, contacts) = (SILENT.into(), footprint.contacts(at));
            Some(Outage { node, cause, at_s: at - start_s, back_at_s: None, contacts })
        };
        self.footprints.lock().iter().filter_map(outage).collect()
    }
}
