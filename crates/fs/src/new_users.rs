//! Telling every node that a file has another user, for the sake of programs that hold it by `O_PATH`.
//!
//! No node knows of such a descriptor, so there is nobody to leave out (see `chown_notice`). But nobody waits for this
//! news either. It goes to the first member, which sends all that has gathered to each node at once. So however many
//! files change hands, a node hears twenty messages a second at most, and needs no connection that it does not have.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{sleep, spawn};
use allmend_format::FileId;
use futures::future::join_all;
use tokio::sync::Notify;

use crate::Fs;
use crate::peers::{NEW_USERS, SPREAD};

const PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct NewUsers {
    files: RefCell<Vec<FileId>>,
    is_sending: Cell<bool>,
    /// Signalled when all that had gathered has gone to all nodes.
    sent: Notify,
}

impl Fs {
    pub(crate) fn spread_new_users(&self, files: impl IntoIterator<Item = FileId>) {
        self.new_users.files.borrow_mut().extend(files);
        if !self.new_users.is_sending.replace(true) {
            spawn(self.strong().send_new_users());
        }
    }

    async fn send_new_users(self: Rc<Self>) {
        while let files = self.new_users.files.take()
            && !files.is_empty()
        {
            let mut views = self.cluster.views();
            let first = self.first_member().filter(|first| *first != self.cluster.me());
            let is_passed_on = tokio::select! {
                biased;
                _ = self.cluster.stopped() => return,
                answer = async { self.ask(first?, SPREAD, &files).await.ok() } => answer.is_some(),
                _ = views.wait_for(|view| view.active().next() != first) => false,
            };
            if !is_passed_on {
                self.members().into_iter().for_each(|node| self.notify(node, NEW_USERS, &files));
            }
            if self.new_users.files.borrow().is_empty() {
                self.new_users.sent.notify_waiters();
            }
            sleep(PAUSE).await;
        }
        self.new_users.is_sending.set(false);
    }

    pub(crate) fn serve_new_users(&self) {
        self.serve(SPREAD, async |fs, _, files: Vec<FileId>| {
            if !files.is_empty() {
                fs.spread_new_users(files);
                fs.new_users.sent.notified().await;
            }
        });
        self.serve(NEW_USERS, async |fs, _, files: Vec<FileId>| {
            join_all(files.into_iter().map(|file| fs.hear_of_new_owner(file))).await;
        });
    }
}
