//! The holder's part in detours: saying which keepers it waits for, and turning to new ones.

use std::collections::BTreeSet;

use allmend_format::NodeId;

use super::Cache;
use crate::message::{Message, Ticket};
use crate::placement::Partition;
use crate::post::{Pace, Post};

impl Cache {
    /// Whether any lock is on its way here or away.
    pub(crate) fn is_busy(&self) -> bool {
        !self.books.busy.is_empty()
    }

    /// The partitions of the requests that were open at `mark` and still are, unless they wait for a silent holder.
    /// Moves `mark` to now.
    pub(crate) fn take_overdue(&mut self, mark: &mut Ticket) -> BTreeSet<Partition> {
        let (mark, partitions) = (std::mem::replace(mark, self.books.last_ticket), self.shards.len());
        let is_overdue = |key: &_| {
            let asking = self.shards[Partition::of(*key, partitions).index()].entries[key].asking();
            asking.is_some_and(|it| it.request.ticket <= mark && it.grant.is_none() && !it.obstacle.stalled)
        };
        self.books.busy.iter().copied().filter(is_overdue).map(|key| Partition::of(key, partitions)).collect()
    }

    /// Repeats the open requests in `partition`, which has other keepers now.
    pub(crate) fn ask_again_in(&mut self, post: &mut Post, partition: Partition) {
        for key in self.busy_keys() {
            if post.placement.partition_of(key) == partition {
                self.update(post, key, |lock| lock.ask_again());
            }
        }
    }

    /// Has a new first keeper check for releases that went to the one `before`.
    pub(crate) fn recheck(&self, post: &mut Post, partition: Partition, before: Option<NodeId>) {
        if before != post.first_keeper(partition) && self.books.released_in.contains(&partition) {
            post.send_to_keeper(partition, Pace::Lazy, Message::Recheck(partition));
        }
    }
}
