//! Handing the mount over with nothing to lose, as for an upgrade.
//!
//! New calls wait, and those under way end. Then every page is written back and dropped, everything is made durable, and
//! other nodes take the advisory locks and the open files in trust. Only then are the tables marked as orderly. Until
//! that moment the hand-over can be called off, and the node goes on as if nothing had happened.
//!
//! **Nothing is waited for without a limit while programs wait,** since whatever it is may be waiting for one of them. Before
//! that moment the node lets them in again, and starts over. After it, the node ends as in a crash, which loses nothing.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Crowd, Instant, failpoint, now, pause_for, sleep, spawn, timeout};
use allmend_fs::TRUST_TIME;
use futures::future::join_all;
use rustc_hash::FxHashMap;

use super::{Phase, Succession};
use crate::cache::inodes::Inode;
use crate::calls::Adapter;
use crate::calls::handles::OpenFile;
use crate::tables::{Field, Note};

/// How long each try may keep programs waiting. A call under way may need one that waits, and then gets it between two tries.
const TRIES: [Duration; 6] = {
    let ms = Duration::from_millis;
    [ms(250), ms(500), ms(1000), ms(2000), ms(5000), ms(20_000)]
};
const BETWEEN_TRIES: Duration = Duration::from_millis(50);

/// How long the node may take to leave. Its successor needs the rest of the time for which the locks are kept.
const LEAVING_MAX: Duration = TRUST_TIME.checked_div(6).unwrap();

const POLL: Duration = Duration::from_millis(1);

impl Adapter {
    /// Leaves this node's jobs nothing to lose. If it succeeds, no program is answered any more, and
    /// [`Adapter::leave_to_successor`] must follow. Otherwise the node goes on.
    #[allmend_env::boxed]
    pub async fn hand_over(&self) -> Result<(), String> {
        let succession = self.succession();
        // Very many locks keep this thread for long.
        let (mut obstacle, _patience) = ("", self.fs.cluster().ask_for_patience().await);
        for patience in TRIES {
            if succession.tables.header.get(Field::IsIncomplete) != 0 {
                return Err(
                    "the kernel has had more than the tables can hold, so only an unmount will do".into()
                );
            }
            self.turns.pause().await;
            succession.enter(Phase::HandingOver);
            self.offers.withdraw_all();
            let end = now() + patience;
            let outcome = match timeout(patience, self.save_everything(succession)).await {
                Ok(Ok(())) => {
                    obstacle = "no other node has taken this one's locks in time";
                    self.bequeath(succession, end).await
                }
                Ok(Err(error)) => Err(error),
                Err(_) => {
                    obstacle = "some calls or write-backs do not end";
                    Ok(false)
                }
            };
            if matches!(outcome, Ok(true)) {
                self.cache.is_changing_hands.set(true);
                return Ok(());
            }
            self.turns.resume();
            succession.enter(Phase::Serving);
            outcome.map_err(|error| error.to_string())?;
            sleep(BETWEEN_TRIES).await;
        }
        Err(obstacle.to_owned())
    }

    /// Whether a hand-over keeps every call waiting. No size may be lowered then: the thread that clears the last page would
    /// sleep until its fill is answered, keep the file's lock here, and at last clear what the successor has put there.
    pub(in crate::calls) fn is_quiet_for_hand_over(&self) -> bool {
        self.succession.get().is_some_and(|it| it.phase.get() == Phase::HandingOver && it.working.get() == 0)
    }

    /// Leaves the cluster after [`Adapter::hand_over`]. If that fails, the others recover this node, which loses nothing.
    #[allmend_env::boxed]
    pub async fn leave_to_successor(&self) {
        self.turns.end_reservation();
        let leave = async {
            self.cache.doubt_everything().await;
            self.handles.close_all();
            _ = self.fs.unmount().await;
        };
        if timeout(LEAVING_MAX, leave).await.is_err() {
            self.fs
                .cluster()
                .stop("this node is slow to leave, and has stopped so that its successor can begin");
        }
        // Before Linux 6.9, a request that has been read must have been accepted.
        self.cache.hear_backlog().await;
    }

    /// Makes everything durable that programs have done. It may be cancelled.
    async fn save_everything(&self, succession: &Succession) -> allmend_fs::Result<()> {
        self.fall_quiet(succession).await;
        let this = self.this.upgrade().expect("it is in use");
        // A loss is recorded in its file, and reported from there.
        _ = spawn(async move { this.record_last_lost_copies().await }).await;
        let fs = self.fs.clone();
        spawn(async move { fs.sync().await }).await?;
        for number in self.open_by_number(succession).into_keys() {
            self.note_time_of_program(number).await;
        }
        Ok(())
    }

    /// Returns once no call is under way, the kernel has acted on every reply, and it has no page.
    async fn fall_quiet(&self, succession: &Succession) {
        loop {
            while succession.working.get() > 0 {
                self.lock_waits.end_all();
                pause_for(POLL, succession.until(|| succession.working.get() == 0)).await;
            }
            self.cache.end_absences().await;
            let (mut files, crowd) = (self.cache.inodes.borrow().all(), Crowd::default());
            files.retain(|it| {
                !it.filled.is_empty()
                    || !it.file.receipts.are_in()
                    || !it.trust.receipts.are_in()
                    || it.file.has_truncators()
                    || it.writers.get() > 0 && it.file.pages().pieces.are_awaited_through(it.id)
            });
            if files.is_empty() {
                return;
            }
            let empty = |inode: &Rc<Inode>| {
                let (inode, file) = (inode.clone(), inode.file.clone());
                crowd.run(async move {
                    inode.trust.receipts.wait(&*self.cache.kernel).await;
                    file.receipts.wait(&*self.cache.kernel).await;
                    file.pages().pieces.outlast(&*self.cache.kernel).await;
                    self.cache.outlast_truncators(&file).await;
                    self.cache.drop_pages_in_turn(&file).await;
                })
            };
            join_all(files.iter().map(empty)).await;
            sleep(POLL).await;
        }
    }

    /// False if that could not be done by the `end` of this try.
    async fn bequeath(&self, succession: &Succession, end: Instant) -> allmend_fs::Result<bool> {
        let (tables, open) = (&succession.tables, self.open_by_number(succession));
        let handles = open.iter().map(|(number, file)| (*number, &file.handle));
        let id: u64 = allmend_env::random();
        tables.write_note(Note::Estate, &id.to_ne_bytes());
        tables.header.set(Field::EntrustedAt, now().as_nanos());
        let Some(bequest) = self.fs.bequeath_within(end - now(), id, handles).await? else {
            return Ok(false);
        };
        failpoint("fuse.handover.entrusted").await;
        tables.write_note(Note::Bequest, &serde_json::to_vec(&bequest).expect("it has no map"));
        tables.write_note(Note::Estate, &[]);
        failpoint("fuse.handover.bequeathed").await;
        let has_none = |it: &&Rc<Inode>| !it.file.may_lack_write_backs() && !it.reading.has_old_pages();
        for inode in self.cache.inodes.borrow().all().iter().filter(has_none) {
            inode.record.inspect(|record| record.set_pages(None));
        }
        succession.note_dropped_writes(&self.fs);
        tables.header.set(Field::IsOrderly, 1);
        Ok(true)
    }

    pub(super) fn open_by_number(&self, succession: &Succession) -> FxHashMap<u64, Rc<OpenFile>> {
        let descriptors = succession.descriptors.borrow();
        descriptors.keys().filter_map(|number| Some((*number, self.handle(*number).ok()?))).collect()
    }
}
