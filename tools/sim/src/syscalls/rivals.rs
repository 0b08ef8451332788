//! The changes of names that ran beside a call. The kernel refuses some calls by itself, going by two lookups.
//! Such a refusal is left unjudged only if another node can have got in between.

use std::ops::Range;

use super::record::{Call, Record};
use crate::model::search::Tick;

#[derive(Default)]
pub struct Rivals(Vec<Rival>);

struct Rival {
    mount: usize,
    plot: usize,
    /// A call whose node has stopped may take effect at any time.
    time: Range<Tick>,
    call: Call,
}

impl Rivals {
    pub fn among(records: &[Record]) -> Self {
        let changes_names = |record: &&Record| {
            record.sent_change
                && matches!(
                    record.call,
                    Call::Rename(_)
                        | Call::Link
                        | Call::Unlink
                        | Call::Rmdir
                        | Call::Mkdir(_)
                        | Call::Open(_, Some(_))
                )
        };
        let rival = |record: &Record| {
            let end = if record.has_stopped { Tick::MAX } else { record.ended.tick };
            Rival {
                mount: record.mount,
                plot: record.plot,
                time: record.began.tick..end,
                call: record.call.clone(),
            }
        };
        Self(records.iter().filter(changes_names).map(rival).collect())
    }

    fn during(&self, plot: usize, time: Range<Tick>) -> impl Iterator<Item = &Rival> {
        self.0
            .iter()
            .filter(move |it| it.plot == plot && it.time.start < time.end && time.start < it.time.end)
    }

    /// Whether another node has changed a name while `call` ran.
    pub fn overlap(&self, call: &Record) -> bool {
        self.during(call.plot, call.began.tick..call.ended.tick).any(|it| it.mount != call.mount)
    }

    /// Whether another node has begun a rename by the end of `call`. This one may not have followed it yet.
    pub fn may_have_moved(&self, call: &Record) -> bool {
        self.during(call.plot, 0..call.ended.tick)
            .any(|it| it.mount != call.mount && matches!(it.call, Call::Rename(_)))
    }
}
