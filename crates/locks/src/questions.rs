//! Asking a key's first keeper whom its table lists. Such a question follows views and detours as a request does.

use std::time::Duration;

use allmend_env::{sleep, timeout};
use allmend_format::NodeId;
use futures::future::{join, join_all};

use crate::Key;
use crate::message::{Call, Epoch, Reply};
use crate::node::Node;
use crate::post::{Pace, Post};
use crate::roll_call::Question;

/// How soon a node that was not ready is asked again.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(5);

/// How soon the holder of a lock is looked into while some node is known to be silent, and how often after that.
const HURRIED_LOOK: Duration = Duration::from_millis(1);
const NEXT_LOOK: Duration = Duration::from_millis(100);

/// A wait that lasts asks ever less often, down to this share of the first rate. It may be the questions that make it last.
const SLOWEST: u32 = 32;

/// Pauses that begin with `first`, and grow by a quarter each time.
fn pauses(first: Duration) -> impl FnMut() -> Duration {
    let mut next = first;
    move || {
        let pause = next;
        next = (pause * 5 / 4).min(first * SLOWEST);
        pause
    }
}

/// How old a table may be. One that has been replaced lacks the pins that were made since.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Age {
    /// Of this epoch or a later one.
    Since(Epoch),
    /// Not replaced before the question was asked. Its first keeper may not know, so the others are asked too.
    Current,
}

impl Node {
    /// The other node that a `question` names.
    pub(crate) async fn ask_who(&self, question: fn(Key) -> Call, key: Key, age: Age) -> Option<NodeId> {
        self.ask_keeper(question, key, age).await.pop().filter(|node| *node != self.cluster.me())
    }

    pub(crate) async fn until_writer_is_silent(&self, key: Key) {
        let is_troubled =
            self.with(|state| state.post.detours.is_anybody_slow() || state.post.placement.has_silent);
        sleep(if is_troubled { HURRIED_LOOK } else { self.roll_call.length() }).await;
        let mut pause = pauses(NEXT_LOOK);
        loop {
            let Some(writer) = self.ask_who(Call::Writer, key, Age::Since(Epoch::default())).await else {
                sleep(pause()).await;
                continue;
            };
            let _watched = Question::new(self, self.placement().partition_of(key), Some(writer));
            let is_silent =
                |post: &Post| post.detours.is_slow(writer) || !post.placement.is_responsive(writer);
            if timeout(pause(), self.until_rerouted(is_silent)).await.is_ok() {
                return;
            }
        }
    }

    pub(crate) async fn ask_keeper(&self, question: fn(Key) -> Call, key: Key, age: Age) -> Vec<NodeId> {
        let partition = self.placement().partition_of(key);
        let mut pause = pauses(RETRY_DELAY);
        loop {
            let _watched = Question::new(self, partition, None);
            let (route, keepers) = self.route(partition);
            let ask = async {
                let others = keepers.iter().skip(1).filter(|_| age == Age::Current);
                let confirmations = join_all(others.map(|keeper| self.call(*keeper, Call::InUse(partition))));
                let answer = async { self.call(*keepers.first()?, question(key)).await };
                if let (Some(Reply::Pins(epoch, nodes)), confirmations) = join(answer, confirmations).await
                    && !matches!(age, Age::Since(since) if epoch < since)
                    && confirmations.iter().all(|it| matches!(it, Some(Reply::InUse(used)) if *used == epoch))
                {
                    return Some(nodes);
                }
                self.with(|state| {
                    keepers.iter().for_each(|it| state.post.tell_of_detour(*it, Pace::Urgent, partition))
                });
                sleep(pause()).await;
                None
            };
            tokio::select! {
                biased;
                nodes = ask => if let Some(nodes) = nodes { return nodes },
                () = self.route_after(partition, route) => {}
            }
        }
    }
}
