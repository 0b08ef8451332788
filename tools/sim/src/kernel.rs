//! A kernel at its most trusting: it repeats an answer until its time is up or it is recalled, also
//! while the node's process is paused or dead. Each repetition is checked like a fresh answer.

use std::cell::RefCell;

use allmend_env::{self as env, Instant};
use allmend_fs::{FileId, KernelCache, Recall};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use crate::dice;
use crate::history::{Moment, Op, Subject};

const ANSWERS_MAX: usize = 48;

/// Which recall takes an answer away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestsOn {
    Attributes(FileId),
    Entries(FileId),
    /// Pages have no time of their own, and are served while the attributes are valid.
    Pages(FileId),
}

struct Answer {
    rests_on: RestsOn,
    valid_until: Instant,
    seen: Vec<Op>,
}

#[derive(Default)]
pub struct Kernel {
    answers: RefCell<Vec<Answer>>,
    /// What this node's own calls are changing. A kernel knows of those without being told.
    changing: RefCell<Vec<Subject>>,
    /// Every change that has ended, so that an answer from before one is not kept.
    changed: RefCell<Vec<Subject>>,
    /// The calls under way that empty whichever file a name of a plot stands for, and when they began.
    pub truncating: RefCell<Vec<(usize, Moment)>>,
}

impl Kernel {
    pub fn begin_change(&self, subject: Subject) {
        self.changing.borrow_mut().push(subject);
        self.answers.borrow_mut().retain(|answer| answer.seen.iter().all(|seen| seen.subject() != subject));
    }

    pub fn end_change(&self, subject: Subject) {
        let mut changing = self.changing.borrow_mut();
        let index = changing.iter().position(|it| *it == subject).expect("it began");
        self.changed.borrow_mut().push(changing.swap_remove(index));
    }

    pub fn changes_of(&self, subject: Subject) -> usize {
        self.changing.borrow().iter().filter(|it| **it == subject).count()
    }

    /// To be taken when a call begins, for [`Kernel::remember`].
    pub fn epoch(&self) -> usize {
        self.changed.borrow().len()
    }

    pub fn remember(&self, epoch: usize, rests_on: RestsOn, valid_until: Instant, seen: Vec<Op>) {
        let is_settled =
            |subject| self.changes_of(subject) == 0 && !self.changed.borrow()[epoch..].contains(&subject);
        if seen.iter().map(Op::subject).all(is_settled) && self.truncating.borrow().is_empty() {
            let mut answers = self.answers.borrow_mut();
            if answers.len() == ANSWERS_MAX {
                answers.remove(0);
            }
            answers.push(Answer { rests_on, valid_until, seen });
        }
    }

    /// One of the answers that still stand when the node's clock reads `now`.
    pub fn repeat(&self, now: Instant) -> Option<Vec<Op>> {
        let mut answers = self.answers.borrow_mut();
        answers.retain(|answer| matches!(answer.rests_on, RestsOn::Pages(_)) || now < answer.valid_until);
        let stands = |answer: &&Answer| match answer.rests_on {
            RestsOn::Pages(file) => answers.iter().any(|other| other.rests_on == RestsOn::Attributes(file)),
            _ => true,
        };
        dice::pick_any(answers.iter().filter(stands)).map(|answer| answer.seen.clone())
    }

    pub fn clear(&self) {
        self.answers.take();
    }

    /// Forgets at once and returns later, so that an answer that slips in between is caught.
    fn forget(&self, recalled: &[RestsOn]) -> LocalBoxFuture<'static, ()> {
        self.answers.borrow_mut().retain(|answer| !recalled.contains(&answer.rests_on));
        match dice::one_in(4) {
            true => env::sleep(dice::up_to_ms(&[1, 1, 5])).boxed_local(),
            false => std::future::ready(()).boxed_local(),
        }
    }
}

impl KernelCache for Kernel {
    fn recall(&self, file: FileId, recall: Recall) -> LocalBoxFuture<'static, ()> {
        if recall.keep.is_some() {
            return self.forget(&[]);
        }
        self.forget(&[RestsOn::Attributes(file), RestsOn::Entries(file), RestsOn::Pages(file)])
    }
}
