//! The steady load: how many threads of each role a node gets, and whether they keep up the rate.
//!
//! Only a call that was answered counts towards the rate, and it counts once.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Extras, Load, Repertoire, roles};
use crate::history::Object;
use crate::promise::Promise;
use crate::timeline::{Answered, Micros, SECOND};

const WORKERS_PER_NODE: usize = 4;
const NODES_PER_RELAY: usize = 3;
const NODES_PER_DUET: usize = 8;
const LOCKERS: usize = 8;
const READERS_PER_NODE: usize = 4;
/// How many times the rate the library's readers may go at, to make up for an outage.
const CATCH_UP: f64 = 2.0;
impl Load {
    /// Starts the steady load, at about `rate` calls a second in all.
    pub fn start(self: &Arc<Self>, rate: u32) {
        self.schedule.get_or_init(|| (self.clock.now(), rate));
        let reader_rate = CATCH_UP * f64::from(rate) / (self.nodes() * READERS_PER_NODE) as f64;
        let rate = f64::from(rate) / (self.nodes() * WORKERS_PER_NODE) as f64;
        for node in 0..self.nodes() {
            (0..WORKERS_PER_NODE).for_each(|_| self.spawn(move |load| roles::worker(load, node, rate)));
            self.spawn(move |load| roles::bystander(load, node));
            if node.is_multiple_of(NODES_PER_RELAY) {
                self.spawn(move |load| roles::relay(load, node));
            }
            self.spawn(move |load| roles::scribe(load, node));
            if node.is_multiple_of(NODES_PER_DUET) {
                self.spawn(move |load| roles::duettist(load, node));
            }
            if node < LOCKERS {
                self.spawn(move |load| roles::locker(load, node));
            }
            if self.deep_paths() > 0 {
                self.spawn(move |load| roles::walker(load, node));
            }
            if self.extras.crowd {
                self.spawn(move |load| roles::jostler(load, node));
            }
            if self.extras.probes {
                self.spawn(move |load| roles::prober(load, node, Repertoire::FinePrint));
            }
            if self.extras.corners {
                self.spawn(move |load| roles::prober(load, node, Repertoire::Corners));
            }
            if self.extras.races {
                self.spawn(move |load| roles::prober(load, node, Repertoire::Races));
            }
            if self.extras.stores {
                self.spawn(move |load| roles::prober(load, node, Repertoire::Stores));
            }
            if self.assets() > 0 {
                (0..READERS_PER_NODE)
                    .for_each(|_| self.spawn(move |load| roles::reader(load, node, reader_rate)));
                self.spawn(move |load| roles::librarian(load, node));
            }
        }
    }

    /// The calls that have been answered since the steady load began.
    pub fn answered(&self) -> Answered {
        Answered { all: self.answered.load(Relaxed), topped_up: self.topped_up.load(Relaxed) }
    }

    /// Whether the library's readers have calls to make up. The schedule never slips, and runs a little ahead
    /// so that the mean does not end just below the rate.
    pub fn is_behind(&self) -> bool {
        self.is_short_of(self.clock.now() + SECOND / 2)
    }

    /// Whether there is a library, and fewer calls have been answered than are due by `time`.
    pub fn is_short_of(&self, time: Micros) -> bool {
        let due = |&(start, rate): &(Micros, u32)| time.saturating_sub(start) * u64::from(rate) / SECOND;
        self.assets() > 0 && self.answered().all < self.schedule.get().map_or(0, due)
    }

    /// Whether each check that the clients draw only now and then has had a turn. On a busy machine they make fewer
    /// calls, and a short run could otherwise end before that.
    pub fn has_made_rare_checks(&self) -> bool {
        let Extras { crowd, probes, corners, races, stores, .. } = self.extras;
        let scripts = [
            (probes, Repertoire::FinePrint),
            (corners, Repertoire::Corners),
            (races, Repertoire::Races),
            (stores, Repertoire::Stores),
        ];
        let verified = self.verified.lock().unwrap();
        (scripts.into_iter().filter(|(is_played, _)| *is_played).flat_map(|(_, it)| it.promises()))
            .chain([Promise::UnlinkedOpen, Promise::FreshMapping, Promise::Sparse, Promise::WholeWrite])
            .chain(crowd.then_some(Promise::FreshWhenHot))
            .all(|promise| verified.contains(&promise))
    }

    pub(super) fn count_answer(&self, object: Object) {
        if self.schedule.get().is_some() {
            self.answered.fetch_add(1, Relaxed);
            self.topped_up.fetch_add(matches!(object, Object::Asset(_)).into(), Relaxed);
        }
    }
}
