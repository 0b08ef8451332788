//! Turning notes into records in this slot's bin.
//!
//! A ledger lists every file that has a note, so the sweep finds whatever a crash or a busy lock has left. A file need
//! not be closed for this: it can be restored while a program still has it open.

use std::collections::BTreeSet;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Pace, failpoint};
use allmend_format::inode::Flag;
use allmend_format::trash::{Removal, Stamp};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Guard, Mode};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};

use super::latest::past_all;
use crate::inode::now;
use crate::inode::txn::Edit;
use crate::peers::FILE_NOTES;
use crate::space::Reservation;
use crate::{Error, Fs, Interrupt, Lock, Result, interrupt};

/// Notes gather for this long, so that one change of the bin's blocks in the journal serves many.
const GATHER: Duration = Duration::from_millis(20);

/// How many files are worked on side by side.
const WIDTH: usize = 32;

/// How long one file's lock may hold up the others' notes.
const PATIENCE: Duration = Duration::from_millis(100);

/// What to do about a file that cannot be had soon.
#[derive(Clone, Copy, PartialEq, Eq)]
enum IfBusy {
    LeaveToSweep,
    Wait,
}

impl Fs {
    /// Has the notes of `file` filed soon.
    pub(crate) fn have_filed(&self, file: FileId) {
        self.trash.unfiled.borrow_mut().push(file);
        self.trash.noted.notify_one();
    }

    /// Does that. Runs for as long as the node does.
    pub(crate) async fn file_notes(self: Rc<Self>) {
        loop {
            self.trash.noted.notified().await;
            futures::join!(self.share_time(), env::sleep(GATHER));
            let Some(_turn) = self.background_turn() else { return };
            self.file_fresh_notes().await;
        }
    }

    /// A node that leaves does this too, since nothing else would show the others how late its removals are dated.
    pub(crate) async fn file_fresh_notes(&self) {
        if let Err(error) = self.file_notes_of(self.trash.unfiled.take(), IfBusy::LeaveToSweep).await {
            tracing::debug!("filing removals in the trash: {error}");
        }
    }

    /// Returns once the bins show every removal that had returned on any node, living or dead.
    pub(super) async fn settle_trash(&self) -> Result<()> {
        while !self.settle_slots(self.take_lock(Lock::Adoption.key(), Mode::Exclusive).await?).await? {
            // Another node's ledger may have room.
            env::sleep(PATIENCE).await;
            interrupt::check()?;
        }
        Ok(())
    }

    /// With the `turn` to adopt, notes can move to no ledger but this node's, which is settled last. So a slot stays
    /// settled whoever dies meanwhile, and the nodes need never all answer at once. False if this ledger has no room.
    async fn settle_slots(&self, turn: Guard) -> Result<bool> {
        let (me, mut unsettled) = (self.cluster.me(), BTreeSet::from_iter(self.superblock.all_slots()));
        let (mut asked, mut answers) = (BTreeSet::new(), FuturesUnordered::new());
        let has_filed = async |node: NodeId| (node, self.ask(node, FILE_NOTES, &()).await == Ok(true));
        while !unsettled.is_empty() {
            if self.has_unrecoverable_member() {
                return Err(Error::Blocked);
            }
            interrupt::check()?;
            // Settled slots are adopted too: a node may need their space before it can answer.
            let work = self.background_turn().ok_or(Error::Stopped)?;
            // The work is the node's, though a call has begun it.
            let Some(adopted) = Interrupt::default().scope(self.adopt_alone(&turn)).await? else {
                return Ok(false);
            };
            drop(work);
            adopted.iter().for_each(|slot| _ = unsettled.remove(slot));

            let mut refused = Vec::new();
            let hear = async {
                while !unsettled.is_empty() {
                    let is_due = |node: &NodeId| {
                        unsettled.contains(&node.slot)
                            && (*node != me || unsettled.len() == 1)
                            && asked.insert(*node)
                    };
                    answers.extend(self.members().into_iter().filter(is_due).map(&has_filed));
                    let Some((node, has_filed)) = answers.next().await else { return pending().await };
                    if has_filed {
                        unsettled.remove(&node.slot);
                    } else {
                        refused.push(node);
                    }
                }
            };
            env::pause_for(PATIENCE, hear).await;
            refused.iter().for_each(|node| _ = asked.remove(node));
        }
        Ok(true)
    }

    /// Answers [`Fs::settle_trash`]. The ledger must have been read.
    pub(crate) fn serve_trash(&self) {
        self.serve_clock();
        self.serve_latest_time();
        self.serve(FILE_NOTES, async |fs, _, (): ()| {
            let Some(_turn) = fs.background_turn() else { return false };
            // A volume that has no room for the records keeps no trash.
            let filed = fs.file_notes_of(fs.orphans_with_work(), IfBusy::Wait).await;
            // This node is not asked again, so its death must not turn the records back into notes.
            (filed.is_ok() || fs.has_no_room_for_trash())
                && fs.journal.durable(fs.journal.last()).await.is_ok()
        });
    }

    async fn file_notes_of(&self, mut files: Vec<FileId>, if_busy: IfBusy) -> Result<()> {
        files.retain(|file| self.inodes.borrow().get(file).is_none_or(|it| it.fields().has(Flag::Noted)));
        let pace = Pace::default();
        let file_all = async |file| loop {
            pace.step().await;
            match self.with_space(async |space| self.file_one_note(file, if_busy, space).await).await {
                Ok(true) => {}
                Ok(false) | Err(Error::Stale) => return Ok(()),
                Err(error) if error.is_damage() => {
                    // The note stays, and so does the file. No call is to wait for its part of a quota.
                    self.quotas.swept(file);
                    return Ok(());
                }
                Err(error) => return Err(error),
            }
        };
        // No call's future may be dropped half way, so a failure waits for the others.
        let outcomes: Vec<_> = stream::iter(files).map(file_all).buffer_unordered(WIDTH).collect().await;
        outcomes.into_iter().collect()
    }

    /// Says whether `file` has more.
    async fn file_one_note(&self, file: FileId, if_busy: IfBusy, space: &Reservation) -> Result<bool> {
        if self.has_no_room_for_trash() || !self.ledger.borrow().lists(file) {
            return Ok(false);
        }
        let bin = Box::pin(async {
            let bin = self.own_bin().await?;
            self.fetch_bin(bin).await.map(|()| bin)
        })
        .await;
        let lock = self.take_lock(Lock::File(file).key(), Mode::Exclusive);
        let guard = match if_busy {
            IfBusy::Wait => Some(lock.await),
            IfBusy::LeaveToSweep => env::timeout(PATIENCE, lock).await.ok(),
        };
        let Some(guard) = guard else { return Ok(false) };
        let locked = self.load_orphan(file, guard?).await?;
        if !locked.fields().has(Flag::Noted) || locked.is_prepared() && if_busy == IfBusy::LeaveToSweep {
            return Ok(false);
        }
        self.resolve_by_looking(&locked).await?;
        self.before_noting(&locked).await;
        let mut edit = Edit::new(self, &locked, space);
        let note = edit.take_note().await?.map(|note| self.to_record(file, note));
        edit.unlist_if_done();
        let locked_bin = match bin {
            Ok(bin) => self.lock_bin(bin).await,
            Err(error) => Err(error),
        };
        let recording = match (&locked_bin, &note) {
            (_, None) => Ok(None),
            (Ok(bin), Some(note)) => self.record(Edit::new(self, bin, space), note).await.map(Some),
            (Err(error), _) => Err(error.clone()),
        };
        // The note stays, and the sweep has it tried again.
        self.trash.bin_damage.replace(recording.as_ref().err().filter(|it| it.is_damage()).cloned());
        let recording = recording?;
        edit.add_records(recording.is_some().into());
        failpoint("fs.trash.before_filing").await;
        self.commit(Vec::from_iter([edit].into_iter().chain(recording))).await?;
        if !locked.fields().has(Flag::Noted) {
            self.trash.own_notes.forget(file);
        }
        self.orphans.note_work_done(file, &locked.fields());
        failpoint("fs.trash.after_filing").await;
        Ok(locked.fields().has(Flag::Noted))
    }

    /// Adds a record of `removal` to the edit of a `bin`.
    async fn record<'a>(&self, mut bin: Edit<'a>, removal: &Removal) -> Result<Edit<'a>> {
        let stamp = self.trash.clocks.wind(&mut bin, Stamp::at(now().max(removal.time))).await?;
        let keys_from = |stamp: Stamp| stamp.key(removal.tree)..=Stamp::MAX.key(removal.tree);
        // So the keys show the order of filing, whatever the clocks do.
        let stamp =
            past_all(stamp, async |from| Ok(bin.tree.first(keys_from(from)).await?.map(Stamp::in_key)))
                .await?;
        self.trash.found_empty_at.take();
        bin.insert(stamp.key(removal.tree), &removal.encode()).await?;
        Ok(bin)
    }
}
