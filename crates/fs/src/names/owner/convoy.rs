//! Convoys: the forwarded renames onto one name, or all of a directory's forwarded calls on files that replace none, made together.
//!
//! A rename must have the file that it replaces, which that name's readers keep taking away, and each must be confirmed under its
//! locks. One at a time, that is several round trips and three disk writes for every rename. So the owner takes that file
//! once for all that are waiting, and the directory's next `batch` makes them one after another, with those of its other names.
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
use tokio::sync::oneshot;

use super::CallId;
use super::credentials::Credentials;
use super::pending_request::Order;
use crate::inode::tree::Tree;
use crate::inode::{Exclusive, Name, Provisional};
use crate::names::entries::Target;
use crate::names::scope::Scope;
use crate::space::Reservation;
use crate::{Fs, Interrupt, Lock, Rename, Renamed, Result, interrupt};

/// The most calls in one convoy. The owner does nothing else while it makes them.
const CONVOY_MAX: usize = 128;

/// How long a batch waits in all for locks that other tasks here are using. Mostly those are calls on their way to join it.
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

/// One name's part of a batch.
pub(super) struct Convoy {
    name: Name,
    /// The file that the name is thought to stand for.
    guess: Option<Target>,
    /// That file, if it was to be had, and those of the members.
    files: Vec<Exclusive>,
    /// Empty until the batch has the directory.
    members: Vec<Member>,
    /// It is dropped if those who still wait for the name had better not.
    goes_on: oneshot::Sender<()>,
}

impl Convoy {
    pub fn files(&self) -> &[Exclusive] {
        &self.files
    }

    pub fn orders(&self) -> impl Iterator<Item = Order> {
        self.members.iter().map(|member| Order::forwarded(member.id))
    }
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

    async fn lead_convoys(self: Rc<Self>, name: Name) {
        let convoys = &self.directories.convoys.0;
        while !convoys.borrow()[&name].is_empty()
            && self.provisionally(async |it| self.lead_convoy(it, &name).await).await.unwrap_or(false)
        {
        }
        convoys.borrow_mut().remove(&name);
    }

    /// Locks the file under `name`, and keeps it for the next batch. Says whether another convoy may follow.
    async fn lead_convoy(&self, provisional: &Provisional<'_>, name @ (dir, to): &Name) -> Result<bool> {
        self.room_to_free().await?;
        let (guess, mut files) = (self.directories.hints.guess(*dir, to), Vec::new());
        // To hold a directory while the batch waits for another would break the order of locks.
        if let Some(target) = guess.filter(|it| !it.is_directory()) {
            let guard = self.take_lock(Lock::File(target.file).key(), Mode::Exclusive).await?;
            files.extend(provisional.load_unread(target.file, guard).await.ok());
        }
        let (goes_on, has_ended) = oneshot::channel();
        self.add_convoy(*dir, Convoy { name: name.clone(), guess, files, members: Vec::new(), goes_on });
        Ok(has_ended.await.is_ok())
    }

    /// Gives each of `convoys` those of the waiting calls whose locks are at hand. `dirs` has their directory, and gets the others
    /// that they need.
    pub(super) async fn gather(
        &self,
        provisional: &Provisional<'_>,
        convoys: &mut Vec<Convoy>,
        dirs: &mut Vec<Exclusive>,
    ) {
        if dirs[0].is_prepared() || dirs[0].expect_directory().is_err() {
            return convoys.clear();
        }
        let give_up = env::now() + PATIENCE;
        let add = async |inodes: &mut _, wanted| self.add_if_here(provisional, inodes, wanted, give_up).await;
        for mut convoy in std::mem::take(convoys) {
            let (dir, name) = &convoy.name;
            let Ok(found) = Tree::of(self, &dirs[0]).find(name).await else { continue };
            if let Some(target) = found
                && (target.is_directory() || !add(&mut convoy.files, target).await)
            {
                if found != convoy.guess {
                    self.directories.hints.note(*dir, name, found);
                    _ = convoy.goes_on.send(());
                }
                continue;
            }
            for member in self.next_convoy(&convoy.name) {
                let Member { change: Change { from, to }, source, .. } = &member;
                let mut is_complete = convoy.files.iter().all(|file| file.id != source.file)
                    && add(&mut convoy.files, *source).await;
                for file in [from.0, to.as_ref().map_or(from.0, |(name, _)| name.0)] {
                    is_complete = is_complete && add(dirs, Target { file, kind: FileKind::Directory }).await;
                }
                if is_complete {
                    convoy.members.push(member);
                }
            }
            convoy.files.iter().for_each(|file| file.names.changed());
            convoys.push(convoy);
        }
    }

    /// Makes the calls of `convoy`, each of which takes one of the `orders`. `dirs` are left as they are.
    pub(super) async fn make_convoy(
        &self,
        Convoy { name, files, members, goes_on, .. }: Convoy,
        dirs: &mut Vec<Exclusive>,
        orders: &mut impl Iterator<Item = Option<Order>>,
    ) {
        if members.len() > 1 {
            env::reached("forwarded calls were made together");
        }
        let (count, mut scope) = (dirs.len(), Scope::of(dirs.drain(..).chain(files).collect()));
        for (member, order) in members.into_iter().zip(orders) {
            match order {
                Some(order) => _ = self.make_call(&mut scope, &name, member, order).await,
                // Or its silent asker would be waited for again.
                None => member.interrupt.raise(),
            }
        }
        dirs.extend(scope.inodes.drain(..count));
        _ = goes_on.send(());
    }

    /// Makes one call of the convoy for `name`.
    async fn make_call(&self, scope: &mut Scope<2>, name: &Name, member: Member, order: Order) -> Result<()> {
        let Change { from, to: new } = &member.change;
        let second = new.as_ref().map_or(name, |(name, _)| name);
        let names = [from, second].map(|(dir, name)| (*dir, &**name));
        for (index, (dir, name)) in names.into_iter().enumerate() {
            scope.targets[index] = Tree::of(self, scope.inode(dir)).find(name).await?;
        }
        // Only a file under the convoy's own name has been locked to be replaced.
        let is_locked = |it: Target| scope.find(it.file).is_some_and(|file| !file.is_prepared());
        if scope.targets[1].is_some_and(|it| second != name || it.is_directory() || !is_locked(it)) {
            self.directories.hints.note(second.0, &second.1, scope.targets[1]);
            if *self.convoy_for(&member).1 != *NOWHERE {
                self.line_up(member);
            }
            return Ok(());
        }
        if scope.targets[0] == Some(member.source) {
            let (order, caller) = (Some((member.id, order)), &member.caller);
            let space = Reservation::empty(&self.pool);
            let call = async {
                if let Some((_, rule)) = new {
                    return self.rename_locked(scope, names, *rule, caller, &space, order).await;
                }
                self.remove_locked(scope, names[0], false, caller, &space, order).await.map(Renamed::only)
            };
            _ = member.made.send(member.interrupt.scope(call).await?);
        }
        Ok(())
    }

    /// Sees that `inodes` have `wanted`, with no link in doubt. The directory is locked already, so this is out of order:
    /// it fetches no lock and no inode, and waits for a lock that is here only until it must `give_up`.
    async fn add_if_here(
        &self,
        provisional: &Provisional<'_>,
        inodes: &mut Vec<Exclusive>,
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
        if inodes.iter().all(|inode| inode.id != wanted.file)
            && self.is_loaded(wanted.file)
            && let Some(guard) = take().await
        {
            inodes.extend(provisional.load_unread(wanted.file, guard).await.ok());
        }
        inodes.iter().find(|inode| inode.id == wanted.file).is_some_and(|inode| {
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
