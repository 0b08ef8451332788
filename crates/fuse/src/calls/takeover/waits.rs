//! Since when each request for a lock has waited, so that it keeps its place if a successor takes it up, or a hand-over is called off.

use std::cell::RefCell;

use allmend_env::{Instant, now};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{RESENT, Succession};
use crate::calls::Adapter;
use crate::protocol::request::Request;
use crate::tables::{Record, Tables};

const REQUEST: usize = 0;
const SINCE: usize = 1;

/// The records, by the numbers of their requests.
pub(super) struct Waits {
    own: RefCell<FxHashMap<u64, Record>>,
    /// Those whose requests have yet to come again.
    inherited: RefCell<FxHashMap<u64, Record>>,
}

impl Waits {
    pub fn inherit(tables: &Tables) -> Self {
        let inherited = FxHashMap::from_iter(tables.waits.records().map(|it| (it.get(REQUEST), it)));
        Self { own: RefCell::default(), inherited: inherited.into() }
    }
}

impl Succession {
    pub(super) fn begin_wait(&self, request: u64) {
        let inherited = self.waits.inherited.borrow_mut().remove(&request);
        let record = inherited.unwrap_or_else(|| self.tables.waits.add(&[request, now().as_nanos()]));
        self.waits.own.borrow_mut().insert(request, record);
    }

    pub(super) fn end_wait(&self, request: u64) {
        self.waits.own.borrow_mut().remove(&request).inspect(|record| self.tables.waits.remove(*record));
    }

    /// Removes the records of earlier processes, but for those of the `unanswered` requests.
    pub(super) fn prune_waits(&self, unanswered: &FxHashSet<u64>) {
        let mut inherited = self.waits.inherited.borrow_mut();
        let ended = inherited.extract_if(|request, _| !unanswered.contains(request));
        ended.for_each(|(_, record)| self.tables.waits.remove(record));
    }
}

impl Adapter {
    /// When this `request` for a lock first came to any node of the mount.
    pub(in crate::calls) fn waits_since(&self, request: &Request) -> Instant {
        let unique = request.header.unique & !RESENT;
        let record = self.succession.get().and_then(|it| it.waits.own.borrow().get(&unique).copied());
        record.map_or_else(now, |it| Instant::from_nanos(it.get(SINCE)))
    }
}
