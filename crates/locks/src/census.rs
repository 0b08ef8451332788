//! Asking every member what it holds, to rebuild the tables that have died with their keepers.
//!
//! After a total crash every table is lost. If each first keeper asked for itself, all pairs of nodes
//! would have to connect. So one member, the *collector*, asks on behalf of all, for many partitions at a
//! time. Any member may collect, and several may at once: each answer is complete by itself.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use allmend_env::reached;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Notify, oneshot};

use crate::keeper::Awaited;
use crate::message::{Call, Epoch, Reply};
use crate::node::Node;
use crate::placement::Partition;

/// The requests that wait for this node's next round.
#[derive(Default)]
pub(crate) struct Census {
    requests: RefCell<Vec<(Partition, Epoch, oneshot::Sender<Bytes>)>>,
    requested: Notify,
}

impl Census {
    /// The table of `partition`, from a round that begins after this call.
    pub(crate) fn request(&self, partition: Partition, epoch: Epoch) -> impl Future<Output = Reply> + use<> {
        let (sender, table) = oneshot::channel();
        self.requests.borrow_mut().push((partition, epoch, sender));
        self.requested.notify_one();
        async { table.await.map_or(Reply::Unable, Reply::Table) }
    }
}

/// A table of all that the members hold in `partition`. None of them will accept a grant from before
/// `epoch`. `None` if a member's answer made no sense.
pub(crate) async fn rebuild(node: &Node, partition: Partition, epoch: Epoch) -> Option<Bytes> {
    loop {
        let collector = node.placement().first_keeper(Partition(0)).unwrap_or(node.cluster.me());
        let falls_silent = async {
            while let placement = node.placement()
                && (placement.is_responsive(collector) || collector == node.cluster.me())
            {
                let silent = placement.members().filter(|member| !placement.is_responsive(*member));
                let awaited = Awaited::All(silent.chain([collector]).collect());
                node.with(|state| state.keeper.awaiting(partition, awaited));
                node.view_after(placement.view_number).await;
            }
        };
        tokio::select! {
            biased;
            Some(reply) = node.call(collector, Call::Census(partition, epoch)) => {
                let Reply::Table(table) = reply else { return None };
                node.with(|state| state.post.stats.rebuilds += 1);
                return Some(table);
            }
            () = falls_silent => reached("a rebuild turned to another collector"),
        }
    }
}

/// Serves the requests, a round at a time. Runs for as long as the node does.
pub(crate) async fn collect(node: Rc<Node>) {
    loop {
        node.census.requested.notified().await;
        let requests = node.census.requests.take();
        let mut epochs = BTreeMap::new();
        for (partition, epoch, _) in &requests {
            epochs.entry(*partition).and_modify(|other| *other = *epoch.max(other)).or_insert(*epoch);
        }
        if !epochs.is_empty()
            && let Some(tables) = ask_everyone(&node, epochs.into_iter().collect()).await
        {
            requests
                .into_iter()
                .for_each(|(partition, _, sender)| _ = sender.send(tables[&partition].clone()));
        }
    }
}

/// Gathers a report on each of the `wanted` partitions from every member. A dead one cannot report, so this
/// waits until it has left the view.
async fn ask_everyone(node: &Node, wanted: Vec<(Partition, Epoch)>) -> Option<BTreeMap<Partition, Bytes>> {
    let mut tables = vec![Vec::new(); wanted.len()];
    let (mut asked, mut missing) = (BTreeSet::new(), BTreeSet::new());
    let mut reports = FuturesUnordered::new();
    let mut view_number = None;
    loop {
        let placement = node.placement();
        if view_number.replace(placement.view_number) != view_number {
            for member in placement.members().filter(|member| asked.insert(*member)) {
                missing.insert(member);
                let call = Call::Report(wanted.clone());
                reports.push(async move { (member, node.call(member, call).await) });
            }
            missing.retain(|member| placement.is_member(*member));
        }
        if missing.is_empty() {
            let lost = crate::lingering::rows_for_lost_pins(&placement);
            tables.iter_mut().for_each(|table| table.extend_from_slice(&lost));
            let partitions = wanted.iter().map(|(partition, _)| *partition);
            return Some(partitions.zip(tables.into_iter().map(Bytes::from)).collect());
        }
        let (member, reply) = tokio::select! {
            biased;
            Some(report) = reports.next() => report,
            () = node.view_after(placement.view_number) => continue,
        };
        match reply {
            Some(Reply::Tables(rows)) if rows.len() == tables.len() => {
                tables.iter_mut().zip(rows).for_each(|(table, rows)| table.extend_from_slice(&rows));
                missing.remove(&member);
            }
            Some(_) => return None,
            None => reached("a rebuild waited for a replay"),
        }
    }
}
