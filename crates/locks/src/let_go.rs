//! Sparing readers the recall of a creator that has long let go of its keys.
//!
//! A keeper that lists nobody for a born key recalls its creator. While that still has the key, the two messages pay: its
//! answer brings the value, which spares every reader the disk. A creator that is recalled for a key which it no longer
//! has therefore tells that keeper how far its evictions have come. Below there the keeper lists it as a reader, unasked.
//!
//! That is right because it never says more than its watermarks (see `births`). It may still have any of those keys
//! shared, so a writer recalls it as before.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::sleep;
use allmend_format::NodeId;

use crate::births::Watermarks;
use crate::message;
use crate::node::Node;

/// How long a keeper goes by what it has heard. No creator gets from withdrawing a watermark to using its serials again
/// in anything like this time.
const BELIEVED_FOR: Duration = Duration::from_secs(60);

/// Tells the keepers that have recalled this node in vain.
pub(crate) fn tell(node: &Node) {
    let Some((keepers, marks)) = node.with(|state| state.cache.births().take_let_go()) else { return };
    for keeper in keepers {
        node.cluster.send(keeper, Channel::LetGo, message::encode(&marks));
    }
}

pub(crate) fn hear(node: &Rc<Node>, from: NodeId, news: &[u8]) {
    let Some(marks) = postcard::from_bytes::<Watermarks>(news).ok().filter(|it| it.creator == from) else {
        return tracing::warn!("node {from} sent a malformed message about locks");
    };
    if node.with(|state| state.post.let_go.insert(from, marks)).is_none() {
        let keeper = node.clone();
        node.run(async move {
            sleep(BELIEVED_FOR).await;
            keeper.with(|state| state.post.let_go.remove(&from));
        });
    }
}
