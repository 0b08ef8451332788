//! Taking a snapshot. No node stops for it. `tools/models/snapshots.pml` checks the steps.
//!
//! 1. It is entered in the catalogue, under the next epoch, which is odd. Each member fills its reserve of space.
//! 2. The view enters that epoch. From then on no write is planned in place. Each member finishes those that were, and so
//!    writes back all that had returned before.
//! 3. The view enters the next epoch. Each member commits what it has begun in the odd one.
//! 4. It is marked as ready.
//!
//! A transaction has the epoch that its node knows when it commits. No message overtakes a view, so the snapshot lacks nothing
//! from which one of its changes follows. A member counts as having answered only once it has left the view, and so has been
//! replayed: one that is merely silent could wake and finish an overwrite.
//!
//! If the taker dies, the next holder of its lock takes steps 2 and 3, and drops the entry.

use std::time::Duration;

use allmend_env::{Bug, failpoint, planted, reached, sleep};
use allmend_format::snapshot::{Epoch, Item, Snapshot};
use allmend_locks::Mode;
use futures::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::catalogue::Catalogue;
use super::{SNAPSHOTS_DIRECTORY, SNAPSHOTS_MAX, SnapshotError};
use crate::inode::now;
use crate::inode::txn::Edit;
use crate::peers::{ENTER_EPOCH, EXPECT_SNAPSHOT, Question, SNAPSHOT_DELETED};
use crate::volume::unless_gone;
use crate::{Error, Fs, Interrupt, Lock, Lookup, Result};

/// How often a member looks whether the calls that have begun in the last epoch are over.
const LOOK_EVERY: Duration = Duration::from_millis(2);

impl Fs {
    /// Takes a snapshot, which has every change that has returned on any node.
    #[allmend_env::boxed]
    pub async fn create_snapshot(&self, name: &str) -> Result<Snapshot, SnapshotError> {
        self.expect_snapshots()?;
        if !Snapshot::is_name(name) {
            return Err(SnapshotError::BadName);
        }
        if let Lookup::Found(_) = self.lookup(self.root(), SNAPSHOTS_DIRECTORY.as_bytes()).await? {
            return Err(SnapshotError::Hidden);
        }
        let snapshot = self.in_turn_to_take(async || self.take_snapshot(name).await).await??;
        tracing::info!("the snapshot {name:?} has been taken");
        Ok(snapshot)
    }

    /// Clears up after a node that has died while it took a snapshot, if one has.
    pub(super) async fn end_unfinished_snapshot(&self, catalogue: &Catalogue) -> Result<()> {
        if catalogue.snapshots.iter().all(|snapshot| snapshot.is_ready) {
            return Ok(());
        }
        self.in_turn_to_take(async || Ok(())).await
    }

    /// Runs `work` once no other snapshot is being taken or is unfinished. A caller that is killed does not cut it short.
    async fn in_turn_to_take<T>(&self, work: impl AsyncFnOnce() -> Result<T>) -> Result<T> {
        let _turn = self.background_turn().ok_or(Error::Stopped)?;
        let in_turn = async {
            let _alone = self.take_lock(Lock::Snapshots.key(), Mode::Exclusive).await?;
            for unfinished in self.catalogue().await?.snapshots.iter().filter(|it| !it.is_ready) {
                reached("an unfinished snapshot was dropped");
                self.pass_through(unfinished, false).await?;
                self.tell_of_deletion();
            }
            work().await
        };
        let outcome = Interrupt::default().scope(in_turn).await;
        // If this node died with it, the next taker would wait for the replay before it even began.
        self.locks.forget(Lock::Snapshots.key());
        if outcome.is_err() {
            self.tell_of_deletion();
        }
        outcome
    }

    async fn take_snapshot(&self, name: &str) -> Result<Result<Snapshot, SnapshotError>> {
        if self.epoch().is_odd() {
            // A repair has deleted all snapshots, one of which was being taken.
            self.bring_all_into(self.epoch().next()).await?;
        }
        self.make_history_files().await?;
        let enter = async |edit: &mut Edit<'_>, catalogue: &Catalogue| {
            let (epoch, name) = (catalogue.epoch.next(), name.to_owned());
            let snapshot = Snapshot { epoch, name, taken: now().seconds(), is_ready: false, is_held: false };
            Ok(match &catalogue.snapshots[..] {
                all if all.iter().any(|other| other.name == snapshot.name) => Err(SnapshotError::Exists),
                all if all.len() >= SNAPSHOTS_MAX => Err(SnapshotError::TooMany),
                _ if epoch >= Epoch::MAX => Err(SnapshotError::Exhausted),
                _ => edit.insert_item(Item::Snapshot(snapshot.clone())).await.map(|()| Ok(snapshot))?,
            })
        };
        let snapshot = match self.change_catalogue(enter).await? {
            Ok(snapshot) => snapshot,
            refused => return Ok(refused),
        };
        if let Err(error) = self.have_all_reserve().await {
            let key = Item::Snapshot(snapshot).key();
            return self.change_catalogue(async |edit, _| edit.remove(key).await).await.and(Err(error));
        }
        self.pass_through(&snapshot, true).await?;
        Ok(Ok(Snapshot { is_ready: true, ..snapshot }))
    }

    /// A member without a reserve could not finish a change that another has decided.
    async fn have_all_reserve(&self) -> Result<()> {
        match self.ask_all(EXPECT_SNAPSHOT, &()).await? {
            answers if answers.contains(&None) => Err(Error::NotPublished),
            answers if answers.contains(&Some(false)) => Err(Error::NoSpace),
            _ => Ok(()),
        }
    }

    /// The answers of all members but those that have left the view meanwhile.
    async fn ask_all<Q: Serialize, A: DeserializeOwned>(
        &self,
        question: Question<Q, A>,
        about: &Q,
    ) -> Result<Vec<A>> {
        let ask = async |node| match unless_gone(
            self.unless_unrecoverable(node, self.ask(node, question, about)).await?,
        )? {
            // It counts as gone as soon as it has expired, which may be before its replay.
            None => self.outlast(node).await.map(|()| None),
            answer => Ok(answer),
        };
        Ok(try_join_all(self.members().into_iter().map(ask)).await?.into_iter().flatten().collect())
    }

    /// Brings every member into the epoch of `snapshot` and out of it, and then marks that as ready, if it `stays`.
    async fn pass_through(&self, snapshot: &Snapshot, stays: bool) -> Result<()> {
        failpoint("fs.snapshot.before_first_epoch").await;
        self.bring_all_into(snapshot.epoch).await?;
        failpoint("fs.snapshot.before_second_epoch").await;
        self.bring_all_into(snapshot.epoch.next()).await?;
        failpoint("fs.snapshot.before_ready").await;
        self.change_catalogue(async |edit, _| {
            let item = Item::Snapshot(Snapshot { is_ready: true, ..snapshot.clone() });
            edit.replace_item(Item::Epoch(snapshot.epoch.next())).await?;
            if stays { edit.replace_item(item).await } else { edit.remove(item.key()).await }
        })
        .await
    }

    /// Whoever joins later than this looks at the view is in `epoch` from the start.
    async fn bring_all_into(&self, epoch: Epoch) -> Result<()> {
        self.raise_epoch(epoch).await?;
        failpoint("fs.snapshot.before_asking").await;
        if self.ask_all(ENTER_EPOCH, &epoch).await?.contains(&false) {
            Err(Error::NotPublished)
        } else {
            Ok(())
        }
    }

    async fn raise_epoch(&self, epoch: Epoch) -> Result<()> {
        self.cluster.raise_epoch(epoch).await.map_err(|error| match error {
            allmend_cluster::Error::Disk(error) => error.into(),
            _ => Error::NotPublished,
        })
    }

    /// Returns once all that this node has begun before `epoch` is durable.
    async fn enter_epoch(&self, epoch: Epoch) -> Result<()> {
        failpoint("fs.snapshot.before_entering").await;
        if epoch.is_odd() {
            self.catalogue().await?;
        }
        while self.epoch() == epoch
            && self.history.has_pledges_before(epoch)
            && !planted(Bug::SnapshotMissesBuffers)
        {
            self.sync_despite_losses().await?;
            if self.history.has_pledges_before(epoch) {
                sleep(LOOK_EVERY).await;
            }
        }
        self.commit_all().await?;
        self.expect_unfenced()
    }

    /// Reads the catalogue before this node changes anything, and starts to answer other nodes.
    pub(crate) async fn open_snapshots(&self) -> Result<()> {
        self.serve(SNAPSHOT_DELETED, async |fs, _, (): ()| fs.history.may_prune.notify_one());
        self.serve(ENTER_EPOCH, async |fs, _, epoch| {
            // A node that leaves may be waiting for the taker, or be that.
            let entered = match fs.trading_turn() {
                Some(_turn) => fs.enter_epoch(epoch).await,
                None => Err(Error::Stopped),
            };
            unless_stopping(entered).await.is_ok()
        });
        self.serve(EXPECT_SNAPSHOT, async |fs, _, (): ()| {
            // A node that is leaving has no calls.
            let Some(turn) = fs.background_turn() else { return Some(true) };
            let reserve = async {
                fs.catalogue().await?;
                fs.fetch_deadlist().await?;
                fs.with_space(async |space| fs.history.back(0, space).map(drop)).await
            };
            let reserved = reserve.await;
            drop(turn);
            match unless_stopping(reserved).await {
                Ok(()) => Some(true),
                Err(error) => (error.errno() == libc::ENOSPC).then_some(false),
            }
        });
        // A repair may have made the view anew.
        self.raise_epoch(self.catalogue().await?.epoch).await
    }
}

/// A node that is stopping gives no answer. The taker goes on when it has left the view.
async fn unless_stopping(outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(Error::Stopped | Error::Disk(allmend_device::Error::Fenced)) => std::future::pending().await,
        outcome => outcome,
    }
}
