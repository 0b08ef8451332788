//! Batches: all the changes of one directory that cannot be accepted without a round trip under its lock, made together.
//!
//! One at a time, each would add that round trip to the wait of all the others, and so make them late as well. The owner
//! instead takes the lock once for all the updates and convoys that are waiting, accepts them side by side, and makes them
//! without letting go. **Their files are here and loaded by then,** so how many changes a directory can make depends neither on the
//! disk's round trip nor on the network's.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_env as env;
use allmend_format::FileId;
use allmend_locks::Mode;
use tokio::sync::oneshot;

use super::Description;
use super::convoy::Convoy;
use super::pending_request::Order;
use super::update::{Step, Verdict};
use crate::{Error, Fs, Interrupt, Result, interrupt};

/// Each directory's next batch. It is listed until it has its lock.
#[derive(Default)]
pub struct Batches(RefCell<BTreeMap<FileId, Batch>>);

impl Batches {
    /// Whether a batch is waiting for the lock of `dir`.
    pub(super) fn is_due(&self, dir: FileId) -> bool {
        self.0.borrow().contains_key(&dir)
    }
}

#[derive(Default)]
struct Batch {
    updates: Vec<Member>,
    convoys: Vec<Convoy>,
}

struct Member {
    order: Order,
    description: Description,
    steps: Vec<Step<'static>>,
    interrupt: Interrupt,
    ended: oneshot::Sender<Result<Verdict>>,
}

impl Fs {
    /// Has the next batch of `dir` make an update. All that the verdict rests on is durable.
    pub(super) async fn join_batch(
        &self,
        order: Order,
        dir: FileId,
        description: Description,
        steps: Vec<Step<'static>>,
    ) -> Result<Verdict> {
        let (ended, verdict) = oneshot::channel();
        let member = Member {
            order: order.without_term(),
            description,
            steps,
            interrupt: interrupt::current(),
            ended,
        };
        self.add_to_batch(dir, |batch| batch.updates.push(member));
        verdict.await.unwrap_or(Err(Error::Stopped))
    }

    /// Has the next batch of `dir` make the calls of `convoy`.
    pub(super) fn add_convoy(&self, dir: FileId, convoy: Convoy) {
        self.add_to_batch(dir, |batch| batch.convoys.push(convoy));
    }

    fn add_to_batch(&self, dir: FileId, add: impl FnOnce(&mut Batch)) {
        let begin = || {
            env::spawn(self.strong().run_batch(dir));
            Batch::default()
        };
        add(self.directories.batches.0.borrow_mut().entry(dir).or_insert_with(begin));
    }

    async fn run_batch(self: Rc<Self>, dir: FileId) {
        let guard = self.as_owner(dir, Mode::Exclusive).await;
        let Batch { updates, convoys } =
            self.directories.batches.0.borrow_mut().remove(&dir).expect("only its batch unlists a directory");
        let mut verdicts = vec![Ok(Verdict::Declined); updates.len()];
        let made = self.provisionally(async |provisional| {
            let (mut convoys, Some(guard)) = (convoys, guard) else { return Ok(()) };
            let mut dirs = vec![provisional.load_unread(dir, guard).await?];
            self.gather(provisional, &mut convoys, &mut dirs).await;
            let orders = convoys.iter().flat_map(Convoy::orders).chain(updates.iter().map(|it| it.order));
            let orders = Vec::from_iter(orders);
            env::failpoint("fs.update.owner_before_decision").await;
            for inode in convoys.iter().flat_map(Convoy::files).chain(&dirs) {
                self.stop_caching(inode).await;
            }
            let mut orders = self.accept_all(orders).await.into_iter();
            for convoy in convoys {
                self.make_convoy(convoy, &mut dirs, &mut orders).await;
            }
            if updates.len() > 1 {
                env::reached("late updates were made together");
            }
            for ((member, order), verdict) in updates.iter().zip(orders).zip(&mut verdicts) {
                if let Some(order) = order {
                    let update =
                        self.make_update(provisional, order, &dirs[0], &member.description, &member.steps);
                    *verdict = member.interrupt.scope(update).await;
                }
            }
            drop(dirs);
            if !updates.is_empty() {
                env::failpoint("fs.update.owner_before_durable").await;
            }
            Ok(())
        });
        let made = made.await;
        for (member, verdict) in updates.into_iter().zip(verdicts) {
            _ = member.ended.send(made.clone().and(verdict));
        }
    }
}
