//! The time of a removal. It orders the versions of a name, and says which openings came later, so **one wrong clock is outvoted.**
//!
//! A node has two other members for *witnesses*, and takes the middle of the three times. Of two it takes the earlier, which
//! shows nobody a private file, unless that lies before the volume was made. While the clocks agree, nobody is asked again.
//! One that has gone still counts, or its restart would hand the vote to a wrong clock.

use std::time::{Duration, SystemTime};

use allmend_cluster::Standing;
use allmend_env as env;
use allmend_format::inode::Time;
use allmend_format::{Block, NodeId};
use futures::future::join_all;

use super::job::system_time;
use crate::Fs;

/// Clocks that are no further apart agree.
const SLACK: Duration = Duration::from_millis(50);

impl Fs {
    /// Must come before [`Fs::time_of_removal`]. It takes no lock.
    pub(super) async fn consult_witnesses(&self) {
        let (clocks, witnesses, own) = (&self.trash.clocks, self.witnesses(), env::wall_clock());
        if !self.is_seconded(own) {
            join_all(witnesses.iter().map(|node| self.time_of(*node))).await;
        }
        if matches!(self.votes()[..], [one, other] if one != other) && clocks.volume_made.get().is_none() {
            clocks.volume_made.set(self.read_birth_of_root().await);
        }
    }

    pub(super) fn time_of_removal(&self) -> Time {
        match self.votes()[..] {
            [earlier, later] if Some(earlier) < self.trash.clocks.volume_made.get() => later.into(),
            ref times => times[(times.len() - 1) / 2].into(),
        }
    }

    /// The times of this node and of the witnesses that have answered, in order.
    fn votes(&self) -> Vec<SystemTime> {
        let (own, witnesses) = (env::wall_clock(), self.witnesses());
        let mut times = vec![own];
        if !self.is_seconded(own) {
            times.extend(witnesses.iter().filter_map(|node| self.time_by(*node, own)));
        }
        if times.len() == 2 {
            let mut former = self.trash.clocks.asked().into_iter().filter(|node| !witnesses.contains(node));
            times.extend(former.find_map(|node| self.time_by(node, own)));
        }
        times.sort_unstable();
        times
    }

    fn is_seconded(&self, own: SystemTime) -> bool {
        self.trash.clocks.asked().into_iter().any(|node| self.time_by(node, own) == Some(own))
    }

    fn witnesses(&self) -> Vec<NodeId> {
        let view = self.cluster.view();
        let others =
            view.members.iter().filter(|it| it.standing == Standing::Active && it.node != self.cluster.me());
        others.map(|member| member.node).take(2).collect()
    }

    /// The earliest time that the clock of `node` can show now, or this node's `own` if it may show that.
    fn time_by(&self, node: NodeId, own: SystemTime) -> Option<SystemTime> {
        let answer = self.trash.clocks.last_answer(node)?;
        let (_, time) = answer.times?;
        let earliest = time.checked_add(answer.heard.elapsed())?;
        let agrees = earliest <= own + SLACK && own <= time.checked_add(answer.asked.elapsed() + SLACK)?;
        Some(if agrees { own } else { earliest })
    }

    /// That never changes, so the root's lock is not needed.
    async fn read_birth_of_root(&self) -> Option<SystemTime> {
        let addr = self.root().block();
        let block =
            Block::verify(&self.read_extent(addr.into()).await.ok()?, self.superblock.seal_key, addr).ok()?;
        Some(system_time(block.inode().born))
    }
}
