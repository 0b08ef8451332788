//! Convoys: the forwarded renames onto one name, or all of a directory's forwarded calls on files that replace none, made together.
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
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_locks::Mode;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::CallId;
use super::credentials::Credentials;
use super::pending_request::Order;
use crate::inode::tree::Tree;
use crate::inode::{Name, Provisional};
use crate::names::entries::Target;
use crate::names::scope::{Origin, Scope};
use crate::space::Reservation;
use crate::{Fs, Interrupt, Lock, Rename, Renamed, Result, interrupt};

/// The most calls in one convoy. The owner does nothing else while it makes them.
const CONVOY_MAX: usize = 32;

/// How long a convoy waits in all for locks that other tasks here are using. Mostly those are calls on their way to join it.
const PATIENCE: Duration = Duration::from_millis(1);

/// Names the convoy of the calls that replace no file. No entry can be called so.
const NOWHERE: &[u8] = b"/";

/// The calls that wait for each name's next convoy. A name is listed for as long as a task is leading them.
#[derive(Default)]
pub struct Convoys(RefCell<BTreeMap<Name, Vec<Member>>>);

impl Convoys {
    /// Whether calls are waiting to replace the file under `name`.
    pub(super) fn awaits(&self, dir: FileId, name: &[u8]) -> bool {
        let convoys = self.0.borrow();
        !convoys.is_empty() && convoys.get(&(dir, name.into())).is_some_and(|waiting| !waiting.is_empty())
    }
}

/// The name that a call takes away, and any that it gives.
pub(super) struct Change {
    pub from: Name,
    pub to: Option<(Name, Rename)>,
}

struct Member {
    id: CallId,
    change: Change,
    /// What its first name is thought to stand for.
    source: Target,
    caller: Credentials,
    interrupt: Interrupt,
    made: oneshot::Sender<Renamed>,
}

impl Fs {
    /// Has a convoy in the directory of call `id` rename or remove `source`, which is no directory. If that returns the files, the
    /// change is durable. Otherwise nothing has changed.
    pub(super) async fn join_convoy(
        &self,
        id: CallId,
        change: Change,
        source: Target,
        caller: &Credentials,
    ) -> Result<Option<Renamed>> {
        let (made, outcome) = oneshot::channel();
        let (caller, interrupt) = (caller.clone(), interrupt::current());
        self.line_up(Member { id, change, source, caller, interrupt, made });
        let Ok(renamed) = outcome.await else { return interrupt::check().map(|()| None) };
        env::failpoint("fs.update.owner_before_durable").await;
        self.journal.durable(self.journal.last()).await?;
        Ok(Some(renamed))
    }

    fn line_up(&self, member: Member) {
        let lead = |name: &Name| {
            env::spawn(self.strong().lead_convoys(name.clone()));
            Vec::new()
        };
        let name = self.convoy_for(&member);
        self.directories.convoys.0.borrow_mut().entry(name).or_insert_with_key(lead).push(member);
    }

    fn convoy_for(&self, Member { id, change, .. }: &Member) -> Name {
        match &change.to {
            Some((to @ (dir, name), Rename::Replace))
                if *dir == id.dir && self.directories.hints.guess(*dir, name).is_some() =>
            {
                to.clone()
            }
            _ => (id.dir, NOWHERE.into()),
        }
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
        let (mut members, give_up) = (Vec::new(), env::now() + PATIENCE);
        for member in self.next_convoy(name) {
            let Member { change: Change { from, to }, source, .. } = &member;
            let dirs = [from.0, to.as_ref().map_or(from.0, |(name, _)| name.0)];
            let mut is_complete = scope.find(source.file).is_none()
                && self.add_if_here(provisional, &mut scope, *source, give_up).await;
            for file in dirs.into_iter().filter(|other| other != dir) {
                let other = Target { file, kind: FileKind::Directory };
                is_complete = is_complete && self.add_if_here(provisional, &mut scope, other, give_up).await;
            }
            if is_complete {
                scope.inode(source.file).names.changed();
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
            let Change { from, to: new } = &member.change;
            let second = new.as_ref().map_or(name, |(name, _)| name);
            let names = [from, second].map(|(dir, name)| (*dir, &**name));
            for (index, (dir, name)) in names.into_iter().enumerate() {
                scope.targets[index] = Tree::of(self, scope.inode(dir)).find(name).await?;
            }
            // Only the file under the convoy's own name has been locked to be replaced.
            if second != name && scope.targets[1].is_some() {
                self.directories.hints.note(second.0, &second.1, scope.targets[1]);
                if self.convoy_for(&member) != *name {
                    self.line_up(member);
                }
                continue;
            }
            let (order, caller) = (order.map(|order| (member.id, order)), &member.caller);
            let call = async {
                if let Some((_, rule)) = new {
                    return self.rename_locked(&scope, names, *rule, caller, &space, order).await;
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

    /// Sees that `scope` has `wanted`, with no link in doubt. The directory is locked already, so this is out of order:
    /// it fetches no lock, and waits for one only until it must `give_up`.
    async fn add_if_here(
        &self,
        provisional: &Provisional<'_>,
        scope: &mut Scope<2>,
        wanted: Target,
        give_up: Instant,
    ) -> bool {
        let key = Lock::File(wanted.file).key();
        let take = async || match self.locks.lock_cached(key, Mode::Exclusive) {
            None if self.locks.holds(key) == Some(Mode::Exclusive) && env::now() < give_up => {
                env::timeout(give_up - env::now(), self.locks.lock(key, Mode::Exclusive)).await.ok()?.ok()
            }
            cached => cached,
        };
        if scope.find(wanted.file).is_none()
            && let Some(guard) = take().await
        {
            scope.inodes.extend(provisional.load_exclusive(wanted.file, guard).await.ok());
        }
        scope.find(wanted.file).is_some_and(|inode| {
            !inode.is_prepared()
                && inode.kind() == wanted.kind
                && (!wanted.is_directory() || inode.expect_directory().is_ok())
        })
    }

    fn next_convoy(&self, name: &Name) -> Vec<Member> {
        let mut convoys = self.directories.convoys.0.borrow_mut();
        let waiting = convoys.get_mut(name).expect("only its leader unlists a name");
        waiting.drain(..waiting.len().min(CONVOY_MAX)).collect()
    }
}
