//! The one way in which system calls may be less than linearizable. It ends when a change returns.
//!
//! **A change may be missed.** A kernel learns of its own node's change only when the caller runs again, and by then another node may have seen
//! it. Likewise a kernel's own size rises only just before the call that extended the file returns, and some calls go by
//! that. So an observation that begins during such a change may show the state from before it. It must still show
//! every change that had returned by then.
//!
//! One known bug is excepted here too, and counted: see [`old_owner`].

use std::cell::Cell;

use allmend_env::reached;

use crate::history::{Event, Moment, Op};
use crate::model::rights::{self, Act};
use crate::model::search::Tick;
use crate::model::{Outcome, Role, file, names};

const CHOWN_UNDER_WAY: &str = "known issue: a kernel refused a new owner while his chown had yet to return";
const CHOWN_KILLED: &str =
    "known issue: a kernel refused a new owner while his killed chown was being finished";

/// An event, with what matters here of the system call that it is a part of.
pub struct Part {
    pub event: Event,
    /// When the caller ran again, even if with no true answer.
    pub released: Tick,
    /// Whether it takes the kernel's size without asking the node: a load, a store, a `splice` or an asynchronous read.
    pub goes_by_kernel: bool,
    /// Whether a node was still finishing a killed process's change of its file.
    pub follows_kill: bool,
    /// Its [`allowance`], if it has had one. What follows a store that has missed a change may miss that too.
    pub earliest: Cell<Option<Moment>>,
}

impl Part {
    fn earliest(&self) -> Moment {
        self.earliest.get().unwrap_or(Moment { tick: self.event.began.tick + 1, ..self.event.began })
    }
}

/// When `part` is taken to have begun, and the ends of the changes that it must follow all the same. `changes` are
/// those of its subject. Parts must be taken in the order of their ends.
pub fn allowance(part: &Part, changes: &[&Part]) -> (Moment, Vec<Tick>) {
    let event = &part.event;
    // A store depends on the size, which it does not ask for.
    if event.role() != Role::Observation && !matches!(event.op, Op::File(_, file::Op::Store(..))) {
        return (event.began, Vec::new());
    }
    if let Some(allowance) = old_owner(part, changes) {
        return allowance;
    }
    let earlier = || changes.iter().filter(|change| change.event.began.tick < event.began.tick);
    let returned_at =
        |change: &Event| change.ended.map(|ended| ended.tick).filter(|tick| *tick < event.began.tick);
    let takes_old_size = part.goes_by_kernel && matches!(event.op, Op::File(_, file::Op::SeesSize(_)));
    let may_be_missed = |change: &&&Part| match change.event.mount == event.mount {
        true => returned_at(&change.event).is_none(),
        false => takes_old_size && event.began.tick <= change.released,
    };
    let Some(missed) = earlier().filter(may_be_missed).min_by_key(|it| it.event.began.tick) else {
        return (event.began, Vec::new());
    };
    let seen =
        || earlier().filter(|it| returned_at(&it.event).is_some() && bears_on(&it.event.op, &event.op));
    let last = seen()
        .chain([missed])
        .map(|change| change.earliest())
        .max_by_key(|began| began.tick)
        .expect("there is one");
    let follows = seen().filter_map(|it| returned_at(&it.event)).filter(|tick| *tick >= last.tick);
    part.earliest.set(Some(last));
    (last, follows.collect())
}

/// The allowance for a kernel that has refused a user a change through a descriptor, without asking, and that may have
/// missed a `chown` to that very user (`journal/bugs/new-owner-cannot-set-an-acl.md`). It must show every other such `chown`.
fn old_owner(part: &Part, changes: &[&Part]) -> Option<(Moment, Vec<Tick>)> {
    let Op::Rights(_, rights::Op(Act::Disowns { by }, _)) = part.event.op else { return None };
    let began = part.event.began.tick;
    let gifts = changes.iter().filter(|change| {
        change.event.began.tick < began
            && matches!(change.event.op, Op::Rights(_, rights::Op(Act::Chown(to), _)) if to == by)
    });
    let excuse = |gift: &Part| match gift.event.outcome {
        _ if began <= gift.released => Some(CHOWN_UNDER_WAY),
        Outcome::Unanswered if part.follows_kill && gift.event.ended.is_some() => Some(CHOWN_KILLED),
        _ => None,
    };
    let excused = gifts.clone().filter_map(|gift| Some((gift.event.began, excuse(gift)?)));
    let (missed, why) = excused.min_by_key(|(began, _)| began.tick)?;
    reached(why);
    let heard = gifts.filter(|gift| excuse(gift).is_none()).filter_map(|gift| gift.event.ended);
    let follows = heard.map(|ended| ended.tick).filter(|tick| *tick > missed.tick);
    Some((Moment { tick: missed.tick + 1, ..missed }, follows.collect()))
}

/// Whether `observation` could tell that it had come before `change`, which is of the same subject.
fn bears_on(change: &Op, observation: &Op) -> bool {
    use file::Op::*;
    match (change, observation) {
        (Op::Names(_, change), Op::Names(_, names::Op::Finds(name, _) | names::Op::Sees(name, _))) => {
            match change {
                // One onto its own name has only looked at it.
                names::Op::Rename(from, to, _) => from != to && (from == name || to == name),
                names::Op::Make(other, _)
                | names::Op::Link(other, _)
                | names::Op::Unlink(other)
                | names::Op::Rmdir(other) => other == name,
                _ => false,
            }
        }
        (Op::File(_, change), Op::File(_, observation)) => {
            let seen = match observation {
                SeesBytes { offset, asked, .. } => *offset..offset + asked,
                SeesMapped(offset, seen) => *offset..offset + seen.0.len() as u64,
                Store(offset, noise) => *offset..offset + noise.length,
                SeesSize(sizes) => *sizes.end()..u64::MAX,
                _ => return true,
            };
            match change {
                Write(offset, noise) | Store(offset, noise) => {
                    *offset < seen.end && seen.start < offset + noise.length
                }
                Punch(range) => range.start < seen.end && seen.start < range.end,
                SetModified(_) => false,
                _ => true,
            }
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::history::History;
    use crate::model::contents::Noise;
    use crate::model::{Ident, Kind, Outcome};

    /// Mount 0 stores twice during a truncate of its own that ends at `truncated`, and that mount 1 has seen at tick 5.
    fn judge(truncated: Tick) -> Result<(), String> {
        use file::Op::*;
        let store = || Store(0, Noise { from: 0, length: 8 });
        let calls = [
            (0, Truncate(4096), 1, 2),
            (1, SeesSize(0..=0), 4, 5),
            (0, store(), 6, 7),
            (0, Truncate(0), 3, truncated),
            (0, store(), 9, 10),
        ];
        let at = |tick| Moment { tick, time: Duration::ZERO };
        let parts = calls.map(|(mount, op, began, ended)| {
            let op = Op::File(Ident { serial: 1, kind: Kind::Regular }, op);
            let event = Event { mount, op, began: at(began), ended: Some(at(ended)), outcome: Outcome::Done };
            Part {
                event,
                released: ended,
                goes_by_kernel: mount == 0,
                follows_kill: false,
                earliest: Cell::default(),
            }
        });
        let changes = Vec::from_iter(parts.iter().filter(|part| part.event.role() == Role::Change));
        let allowances = Vec::from_iter(parts.iter().map(|part| allowance(part, &changes)));
        let history = History::default();
        for (Part { event, .. }, (began, follows)) in parts.into_iter().zip(allowances) {
            history.add_after(Event { began, ..event }, follows);
        }
        history.check(&[None, None])
    }

    #[test]
    fn a_lookup_that_may_miss_a_change_must_show_a_later_rename_unless_that_has_changed_nothing() {
        let dir = Ident { serial: 0, kind: Kind::Common };
        let [name, other] = [0, 1].map(|number| names::Name { dir, number });
        let bears = |from, to| {
            let rename = names::Op::Rename(from, to, allmend_fs::Rename::Replace);
            bears_on(&Op::Names(0, rename), &Op::Names(0, names::Op::Finds(name, None)))
        };
        assert_eq!([bears(name, other), bears(other, name), bears(name, name)], [true, true, false]);
    }

    #[test]
    fn one_store_after_another_may_miss_a_truncate_until_that_returns() {
        assert_eq!(judge(11), Ok(()));
        assert!(judge(8).is_err());
    }
}
