//! Counts the disk commands and messages that a call waits for one after another: its critical path.
//!
//! It is off unless [`enable`]d. Each task then carries the [`Path`] of waits that led to its running now.
//! A wake-up hands the waker's path to the sleeper, a message takes it to another node, and a disk command
//! adds a step to the path that issued it. Of two paths that meet, the one that ended later goes on, since
//! that is the one that was waited for. So commands that overlap count once, and a commit counts for every
//! call that it releases. Times only order the steps; no count is derived from a duration.
//!
//! Two causes that reach a shared task in one turn both go on with the later one's path.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use crate::{Instant, now};

/// A task that never rests would otherwise gather steps without end.
const STEPS_MAX: usize = 64;

thread_local! {
    static ENABLED: Cell<bool> = const { Cell::new(false) };
    /// The path of the task that is running.
    static CURRENT: RefCell<Option<Path>> = const { RefCell::new(None) };
}

/// One thing that is waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A durable write, a compare-and-write or a flush.
    DiskWrite,
    /// A read.
    DiskRead,
    /// One way, so half a round trip.
    Message,
}

impl Step {
    /// In the order of declaration.
    pub const ALL: [Step; 3] = [Step::DiskWrite, Step::DiskRead, Step::Message];
}

/// The waits that have led up to now, from the start of a call on this node or another.
#[derive(Clone)]
pub struct Path {
    /// Names the call.
    call: u64,
    began: Instant,
    /// Each with the time at which it ended.
    steps: Vec<(Step, Instant)>,
    /// Whether the task that has this path works for that call, and is not shared between many.
    is_own: bool,
}

impl Path {
    fn new(is_own: bool) -> Self {
        Self { call: crate::random(), began: now(), steps: Vec::new(), is_own }
    }

    fn end(&self) -> Instant {
        self.steps.last().map_or(self.began, |&(_, at)| at)
    }

    fn then(mut self, step: Step) -> Self {
        self.steps.drain(..self.steps.len().saturating_sub(STEPS_MAX - 1));
        self.steps.push((step, now()));
        self
    }

    /// The path of a task that had `ours` and has been woken by `theirs`.
    fn meet(ours: Option<Self>, theirs: Option<Self>) -> Option<Self> {
        match (ours, theirs) {
            (Some(ours), Some(theirs)) if theirs.end() < ours.end() => Some(ours),
            (Some(mut ours), Some(theirs)) if ours.is_own => {
                // Behind another call, it has waited for its own steps and then for the rest of the other's.
                let same = ours.call == theirs.call;
                ours.steps.retain(|&(_, at)| !same && at <= theirs.began);
                ours.steps.extend(theirs.steps.iter().filter(|&&(_, at)| same || at > ours.began));
                Some(ours)
            }
            (ours, theirs) => theirs.map(|theirs| Self { is_own: false, ..theirs }).or(ours),
        }
    }

    /// For a message. Times go as ages, since nodes share no clock.
    pub fn encode(&self) -> Vec<u8> {
        let steps = self.steps.iter().map(|&(step, at)| (step as u64, at));
        let word = |(step, at): (u64, Instant)| (at.elapsed().as_nanos() as u64) << 8 | step;
        let words = [(0, self.began)].into_iter().chain(steps).map(word);
        [self.call].into_iter().chain(words).flat_map(u64::to_le_bytes).collect()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut words, now) = (bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)), now());
        let time = |word: u64| now - Duration::from_nanos(word >> 8);
        let (call, began) = (words.next()?, time(words.next()?));
        let step = |word: u64| Some((*Step::ALL.get(word as u8 as usize)?, time(word)));
        Some(Self {
            call,
            began,
            steps: words.take(STEPS_MAX).map(step).collect::<Option<_>>()?,
            is_own: false,
        })
    }
}

/// Turns the counting on, for the tasks that this thread spawns from now on.
pub fn enable() {
    ENABLED.set(true);
}

/// The running task's path, if counting is on and a call has led to it.
pub fn current() -> Option<Path> {
    ENABLED.get().then(|| CURRENT.with_borrow(Clone::clone)).flatten()
}

/// Has the running task go on with the path that came, [encoded](Path::encode), with a message.
pub fn message_arrived(path: Option<&[u8]>) {
    if ENABLED.get() {
        CURRENT
            .set(Some(path.and_then(Path::decode).unwrap_or_else(|| Path::new(false)).then(Step::Message)));
    }
}

/// Starts the path of a call that the running task is about to work for.
pub fn call_begins() {
    if ENABLED.get() {
        CURRENT.set(Some(Path::new(true)));
    }
}

/// How many steps of each kind the call has waited for, in the order of [`Step::ALL`].
pub fn call_ends() -> Option<[usize; 3]> {
    let path = current()?;
    Some(Step::ALL.map(|kind| path.steps.iter().filter(|&&(step, _)| step == kind).count()))
}

/// A disk command in flight. Dropping it adds the step to the path that issued it.
pub struct Waiting(Option<Box<(Path, Step)>>);

impl Waiting {
    /// Call it as the command is issued.
    pub fn on(step: Step) -> Self {
        Self(ENABLED.get().then(|| Box::new((current().unwrap_or_else(|| Path::new(false)), step))))
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if let Some((path, step)) = self.0.take().map(|waiting| *waiting) {
            CURRENT.set(Some(path.then(step)));
        }
    }
}

/// Wakes a task, and leaves it the waker's path.
struct Relay {
    task: Waker,
    left: Mutex<Option<Path>>,
}

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        let mut left = self.left.lock().expect("nothing panics under this lock");
        *left = Path::meet(left.take(), current());
        self.task.wake_by_ref();
    }
}

pub(crate) fn is_enabled() -> bool {
    ENABLED.get()
}

/// Makes `task` carry a path, beginning with that of the task that spawns it.
pub(crate) fn carry<T>(mut task: Pin<Box<dyn Future<Output = T>>>) -> impl Future<Output = T> {
    let (mut path, mut relay) = (current(), None);
    poll_fn(move |context| {
        let new = || Arc::new(Relay { task: context.waker().clone(), left: Mutex::default() });
        let relay = relay.get_or_insert_with(new);
        CURRENT
            .set(Path::meet(path.take(), relay.left.lock().expect("nothing panics under this lock").take()));
        let poll = task.as_mut().poll(&mut Context::from_waker(&relay.clone().into()));
        path = CURRENT.take();
        poll
    })
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;
    use crate::{block_on, spawn, yield_now};

    async fn write() {
        let _step = Waiting::on(Step::DiskWrite);
        yield_now().await;
    }

    fn count(call: impl Future<Output = ()> + 'static) -> crate::Task<Option<[usize; 3]>> {
        spawn(async {
            call_begins();
            call.await;
            call_ends()
        })
    }

    #[test]
    fn writes_that_overlap_count_once() {
        enable();
        let call = async {
            tokio::join!(write(), write(), write());
            write().await;
        };
        assert_eq!(block_on(async { count(call).await }), Some([2, 0, 0]));
    }

    #[test]
    fn a_call_is_charged_what_a_shared_task_did_for_it_and_for_those_ahead_of_it() {
        enable();
        block_on(async {
            let (committer, mut requests) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
            spawn(async move {
                while let Some(caller) = requests.recv().await {
                    write().await;
                    caller.send(()).unwrap();
                }
            });
            let commit = || {
                let (committer, (caller, answer)) = (committer.clone(), oneshot::channel());
                count(
                    async move { tokio::join!(async { committer.send(caller).unwrap() }, answer).1.unwrap() },
                )
            };
            assert_eq!(tokio::join!(commit(), commit()), (Some([1, 0, 0]), Some([2, 0, 0])));
            assert_eq!(commit().await, Some([1, 0, 0]), "what came before it is not charged");
        });
    }

    #[test]
    fn a_path_goes_to_another_node_and_back() {
        enable();
        let send = || current().map(|path| path.encode());
        let call = async move {
            let request = send();
            let (caller, answer) = oneshot::channel();
            spawn(async move {
                message_arrived(request.as_deref());
                write().await;
                message_arrived(send().as_deref());
                caller.send(())
            });
            answer.await.unwrap();
        };
        assert_eq!(block_on(async { count(call).await }), Some([1, 0, 2]));
    }
}
