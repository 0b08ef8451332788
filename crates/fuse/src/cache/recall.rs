//! Takes back from the kernel what a lock covers.
//!
//! Nothing here waits for a directory's lock in the kernel, nor for a page that a request holds,
//! so a recall always ends, whatever the callers on this node are waiting for.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Bug, failpoint, now, planted, sleep, yield_now};
use allmend_format::FileId;
use allmend_fs::KernelCache;
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::nodes::{Named, Node};
use super::pages::WHOLE_FILE;
use super::{Cache, count};

const RETRY: Duration = Duration::from_millis(1);

/// Under a flood the queue of requests is never empty, but what was in it has gone after these many turns.
const BACKLOG_TURNS_MAX: usize = 50;

impl KernelCache for Cache {
    /// Has nothing to do: no step of ours needs calls to be answered, so all of them wait for
    /// `recall_pages`, after which no answer can put anything back.
    fn recall(&self, _: FileId) -> LocalBoxFuture<'static, ()> {
        async {}.boxed_local()
    }

    fn recall_name(&self, dir: FileId) -> LocalBoxFuture<'static, ()> {
        self.recall_with(dir, async |cache, node| {
            let Some(Named { parent, name, .. }) = node.named.borrow().clone() else { return };
            let Some(parent) = cache.nodes.borrow().get(parent) else { return };
            if parent.directory().is_some_and(|directory| directory.names().suspect_one(&name)) {
                cache.expire_attributes(&parent).await;
            }
        })
    }

    fn recall_pages(&self, file: FileId) -> LocalBoxFuture<'static, ()> {
        self.recall_with(file, async |cache, node| {
            if let Some(directory) = node.directory() {
                directory.recalled.set(Some(now()));
                directory.names().suspect_all_but_directories();
                if directory.listing.recall() {
                    cache.notifier.drop_pages(node.inode, WHOLE_FILE).await;
                }
            }
            node.size.settled().await;
            cache.expire_attributes(node).await;
            if node.pages_live.replace(false) {
                count(&cache.counters.pages_dropped);
                failpoint("fuse.recall.before_pages").await;
                let contents = node.contents();
                let drop_pages = contents.locked.drop_all_others(&cache.notifier, node.inode);
                contents.write_back.during_recall(drop_pages).await;
                node.size.invalidated();
            }
        })
    }

    /// A last close queues its `RELEASE` and does not wait for it. Requests are read in order.
    fn closes_heard(&self) -> LocalBoxFuture<'static, ()> {
        let cache = self.this.upgrade();
        Box::pin(async move {
            let Some(cache) = cache else { return };
            for _ in (0..BACKLOG_TURNS_MAX).take_while(|_| cache.device.has_request()) {
                yield_now().await;
            }
        })
    }
}

impl Cache {
    fn recall_with(
        &self,
        file: FileId,
        work: impl AsyncFnOnce(&Self, &Node) + 'static,
    ) -> LocalBoxFuture<'static, ()> {
        let cache: Option<Rc<Self>> = self.this.upgrade();
        Box::pin(async move {
            let Some(cache) = cache.filter(|cache| !cache.unmounted.get()) else { return };
            let node = cache.nodes.borrow().find(file);
            if let Some(node) = node.filter(|_| !planted(Bug::NoInvalidation)) {
                work(&cache, &node).await;
            }
        })
    }

    /// If the kernel knows no such inode, then either it is about to say that it has forgotten
    /// it, or it has yet to act on the reply that names it. Only asking again can tell.
    pub async fn expire_attributes(&self, node: &Node) {
        while !self.try_expire_attributes(node) && !node.is_forgotten() && !self.unmounted.get() {
            sleep(RETRY).await;
        }
    }

    /// Cannot fail for a file that the request being answered holds on to.
    pub fn try_expire_attributes(&self, node: &Node) -> bool {
        if node.attributes_live.get() {
            count(&self.counters.attributes_expired);
            node.attributes_live.set(!self.device.expire_attributes(node.inode));
            node.size.invalidated();
        }
        !node.attributes_live.get()
    }
}
