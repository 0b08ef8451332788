//! Batches: the updates of one directory that cannot be accepted without a round trip under its lock, made together.
//!
//! One at a time, each would add that round trip to the wait of all the others, and so make them late as well. The owner
//! instead takes the lock once for all that are waiting, accepts them side by side, and makes them without letting go.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_env as env;
use allmend_format::FileId;
use allmend_locks::Mode;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::Description;
use super::pending_request::Order;
use super::update::{Step, Verdict};
use crate::{Error, Fs, Interrupt, Result, interrupt};

/// The updates that wait for each directory's next batch. A directory is listed until that batch has its lock.
#[derive(Default)]
pub struct Batches(RefCell<BTreeMap<FileId, Vec<Member>>>);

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
        let begin = || {
            env::spawn(self.strong().run_batch(dir));
            Vec::new()
        };
        self.directories.batches.0.borrow_mut().entry(dir).or_insert_with(begin).push(member);
        verdict.await.unwrap_or(Err(Error::Stopped))
    }

    async fn run_batch(self: Rc<Self>, dir: FileId) {
        let guard = self.as_owner(dir, Mode::Exclusive).await;
        let members =
            self.directories.batches.0.borrow_mut().remove(&dir).expect("only its batch unlists a directory");
        let mut verdicts = vec![Ok(Verdict::Declined); members.len()];
        let made = self.provisionally(async |provisional| {
            let Some(guard) = guard else { return Ok(()) };
            let locked = provisional.load_unread(dir, guard).await?;
            env::failpoint("fs.update.owner_before_decision").await;
            self.stop_caching(&locked).await;
            let orders = join_all(members.iter().map(|member| self.accept(member.order))).await;
            if members.len() > 1 {
                env::reached("late updates were made together");
            }
            for ((member, order), verdict) in members.iter().zip(orders).zip(&mut verdicts) {
                if let Some(order) = order {
                    let update =
                        self.make_update(provisional, order, &locked, &member.description, &member.steps);
                    *verdict = member.interrupt.scope(update).await;
                }
            }
            drop(locked);
            env::failpoint("fs.update.owner_before_durable").await;
            Ok(())
        });
        let made = made.await;
        for (member, verdict) in members.into_iter().zip(verdicts) {
            _ = member.ended.send(made.clone().and(verdict));
        }
    }
}
