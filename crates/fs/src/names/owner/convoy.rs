//! Convoys: the forwarded renames onto one name, made together.
//!
//! Each must have the file that it replaces, which that name's readers keep taking away, and each must be confirmed under its
//! locks. One at a time, that is several round trips and three disk writes for every rename. So the owner takes the locks
//! once for all that are waiting, has them confirmed side by side, and makes them one after another without letting go.
//!
//! Each is still a transaction of its own, with its own checks and receipt. A convoy only ever says that a rename was made.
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

/// The most renames in one convoy. The owner does nothing else while it makes them.
const CONVOY_MAX: usize = 32;

/// The renames that wait for each name's next convoy. A name is listed for as long as a task is leading them.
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
    /// Has a convoy rename `source`, which is no directory, within the directory of call `id`. If that returns the files, the
    /// change is durable. Otherwise nothing has changed.
    pub(super) async fn join_convoy(
        &self,
        id: CallId,
        [from, to]: [&[u8]; 2],
        source: Target,
        caller: &Credentials,
    ) -> Result<Option<Renamed>> {
        let (name, (made, outcome)): (Name, _) = ((id.dir, to.into()), oneshot::channel());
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

    async fn lead_convoys(self: Rc<Self>, name: Name) {
        let convoys = &self.directories.convoys.0;
        while !convoys.borrow()[&name].is_empty()
            && self.locks.is_sticky(Lock::File(name.0).key())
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
        let are_wanted = join_all(members.iter().map(|it| self.is_wanted(Order::forwarded(it.id)))).await;
        if members.len() > 1 {
            env::reached("renames onto one name were made together");
        }
        let space = Reservation::empty(&self.pool);
        for (member, is_wanted) in members.into_iter().zip(are_wanted) {
            if !is_wanted {
                // Or its silent asker would be waited for again.
                member.interrupt.raise();
                continue;
            }
            let names = [(*dir, &*member.from), (*dir, &**to)];
            for (index, (dir, name)) in names.into_iter().enumerate() {
                scope.targets[index] = Tree::of(self, scope.inode(dir)).find(name).await?;
            }
            let order = Some((member.id, Order::forwarded(member.id).confirmed()));
            let rename =
                self.rename_locked(&scope, names, (Rename::Replace, None), &member.caller, &space, order);
            if scope.targets[0] == Some(member.source)
                && let Ok(renamed) = member.interrupt.scope(rename).await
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
