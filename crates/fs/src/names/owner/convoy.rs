//! Convoys: the forwarded renames onto one name, or the forwarded removals of files from one directory, made together.
//!
//! A rename must have the file that it replaces, which that name's readers keep taking away, and each must be confirmed under its
//! locks. One at a time, that is several round trips and three disk writes for every rename. So the owner takes the locks
//! once for all that are waiting, has them confirmed side by side, and makes them one after another without letting go.
//!
//! Each is still a transaction of its own, with its own checks and receipt. A convoy only ever says that a call was made.
//! Any that it could not make has changed nothing, and is run by itself.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_env as env;
use allmend_locks::Mode;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::CallId;
use super::credentials::Credentials;
use super::pending_request::Order;
use crate::inode::tree::Tree;
use crate::inode::{Name, Provisional};
use crate::names::entries::Target;
use crate::names::scope::Origin;
use crate::space::Reservation;
use crate::{Fs, Interrupt, Lock, Rename, Renamed, Result, interrupt};

/// The most calls in one convoy. The owner does nothing else while it makes them.
const CONVOY_MAX: usize = 32;

/// A removal counts as a rename onto this, which no entry can be called.
const NOWHERE: &[u8] = b"/";

/// The calls that wait for each name's next convoy. A name is listed for as long as a task is leading them.
#[derive(Default)]
pub struct Convoys(RefCell<BTreeMap<Name, Vec<Member>>>);

struct Member {
    id: CallId,
    from: Box<[u8]>,
    /// What that name is thought to stand for.
    source: Target,
    caller: Credentials,
    interrupt: Interrupt,
    made: oneshot::Sender<Renamed>,
}

impl Fs {
    /// Has a convoy rename `source`, which is no directory, within the directory of call `id`, or else remove it. If that returns the files, the
    /// change is durable. Otherwise nothing has changed.
    pub(super) async fn join_convoy(
        &self,
        id: CallId,
        (from, to): (&[u8], Option<&[u8]>),
        source: Target,
        caller: &Credentials,
    ) -> Result<Option<Renamed>> {
        let (name, (made, outcome)): (Name, _) = ((id.dir, to.unwrap_or(NOWHERE).into()), oneshot::channel());
        let (caller, interrupt) = (caller.clone(), interrupt::current());
        let lead = |name: &Name| {
            env::spawn(self.strong().lead_convoys(name.clone()));
            Vec::new()
        };
        let member = Member { id, from: from.into(), source, caller, interrupt, made };
        self.directories.convoys.0.borrow_mut().entry(name).or_insert_with_key(lead).push(member);
        let Ok(renamed) = outcome.await else { return interrupt::check().map(|()| None) };
        env::failpoint("fs.update.owner_before_durable").await;
        self.journal.durable(self.journal.last()).await?;
        Ok(Some(renamed))
    }

    /// It goes on if this node ceases to be the owner. Those who are waiting would else be run here all the same, one at a time.
    async fn lead_convoys(self: Rc<Self>, name: Name) {
        let convoys = &self.directories.convoys.0;
        while !convoys.borrow()[&name].is_empty()
            && self.provisionally(async |it| self.run_convoy(it, &name).await).await.is_ok()
        {}
        convoys.borrow_mut().remove(&name);
    }

    async fn run_convoy(&self, provisional: &Provisional<'_>, name @ (dir, to): &Name) -> Result<()> {
        self.room_to_free().await?;
        let origin = Origin { insists: false, ..Origin::insisting() };
        let mut scope = self.lock_names(provisional, [(*dir, &**to); 2], origin).await?;
        let mut members = Vec::new();
        for member in self.next_convoy(name) {
            // The directory is locked already, so no file may be waited for.
            let file = member.source.file;
            let Some(guard) = self.locks.lock_cached(Lock::File(file).key(), Mode::Exclusive) else {
                continue;
            };
            let Ok(source) = provisional.load_exclusive(file, guard).await else { continue };
            if !source.is_prepared() && source.kind() == member.source.kind {
                source.names.changed();
                scope.inodes.push(source);
                members.push(member);
            }
        }
        env::failpoint("fs.update.owner_before_decision").await;
        for inode in &scope.inodes {
            self.stop_caching(inode).await;
        }
        let orders = join_all(members.iter().map(|it| self.accept(Order::forwarded(it.id)))).await;
        if members.len() > 1 {
            env::reached("forwarded calls were made together");
        }
        let space = Reservation::empty(&self.pool);
        for (member, order) in members.into_iter().zip(orders) {
            if order.is_none() {
                // Or its silent asker would be waited for again.
                member.interrupt.raise();
                continue;
            }
            let names = [(*dir, &*member.from), (*dir, &**to)];
            for (index, (dir, name)) in names.into_iter().enumerate() {
                scope.targets[index] = Tree::of(self, scope.inode(dir)).find(name).await?;
            }
            let (order, caller) = (order.map(|order| (member.id, order)), &member.caller);
            let call = async {
                if **to != *NOWHERE {
                    return self
                        .rename_locked(&scope, names, (Rename::Replace, None), caller, &space, order)
                        .await;
                }
                let moved = self.remove_locked(&scope, names[0], false, caller, &space, order).await?;
                Ok(Renamed { moved, other: None })
            };
            if scope.targets[0] == Some(member.source)
                && let Ok(renamed) = member.interrupt.scope(call).await
            {
                _ = member.made.send(renamed);
            }
        }
        Ok(())
    }

    fn next_convoy(&self, name: &Name) -> Vec<Member> {
        let mut convoys = self.directories.convoys.0.borrow_mut();
        let waiting = convoys.get_mut(name).expect("only its leader unlists a name");
        waiting.drain(..waiting.len().min(CONVOY_MAX)).collect()
    }
}
