//! Handing the mount over with nothing to lose, as for an upgrade.
//!
//! New calls wait, and those under way end. Then every page is written back and dropped, everything is made durable, and
//! other nodes take the advisory locks and the open files in trust. Only then are the tables marked as orderly. Until
//! that moment the hand-over can be called off, and the node goes on as if nothing had happened.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Crowd, failpoint, sleep, timeout};
use allmend_fs::{Bequest, EXECUTE};
use futures::future::join_all;
use rustc_hash::FxHashMap;

use super::descriptors::Descriptor;
use super::{Phase, Succession};
use crate::cache::inodes::Inode;
use crate::cache::to_wire;
use crate::calls::Adapter;
use crate::calls::handles::{OpenFile, rights_for};
use crate::tables::{Field, Note};

/// How long each try may keep programs waiting. A call under way may need one that waits, and then gets it between two tries.
const TRIES: [Duration; 6] = {
    let ms = Duration::from_millis;
    [ms(250), ms(500), ms(1000), ms(2000), ms(5000), ms(20_000)]
};
const BETWEEN_TRIES: Duration = Duration::from_millis(50);

const POLL: Duration = Duration::from_millis(1);

impl Adapter {
    /// Leaves this node's jobs nothing to lose. If it succeeds, no program is answered any more, and
    /// [`Adapter::leave_to_successor`] must follow. Otherwise the node goes on.
    pub async fn hand_over(&self) -> Result<(), String> {
        let succession = self.succession();
        let mut outcome = Err("some calls or write-backs do not end".to_owned());
        for patience in TRIES {
            succession.enter(Phase::HandingOver);
            self.offers.withdraw_all();
            if timeout(patience, self.fall_quiet(succession)).await.is_ok() {
                outcome = self.bequeath(succession).await.map_err(|error| error.to_string());
                break;
            }
            succession.enter(Phase::Serving);
            sleep(BETWEEN_TRIES).await;
        }
        outcome.inspect_err(|_| succession.enter(Phase::Serving))
    }

    /// Leaves the cluster after [`Adapter::hand_over`]. If that fails, the others recover this node, which loses nothing.
    pub async fn leave_to_successor(&self) {
        self.cache.doubt_everything().await;
        self.handles.close_all();
        _ = self.fs.unmount().await;
        // Before Linux 6.9, a request that has been read must have been accepted.
        self.cache.hear_backlog().await;
    }

    /// Returns once no call is under way, the kernel has acted on every reply, and it has no page.
    async fn fall_quiet(&self, succession: &Succession) {
        loop {
            while succession.working.get() > 0 {
                self.lock_waits.end_all();
                _ = timeout(POLL, succession.until(|| succession.working.get() == 0)).await;
            }
            self.cache.end_absences().await;
            let (mut files, crowd) = (self.cache.inodes.borrow().all(), Crowd::default());
            files.retain(|it| {
                !it.filled.is_empty() || !it.file.receipts.are_in() || !it.trust.receipts.are_in()
            });
            if files.is_empty() {
                return;
            }
            let empty = |inode: &Rc<Inode>| {
                let (inode, file) = (inode.clone(), inode.file.clone());
                crowd.run(async move {
                    inode.trust.receipts.wait(&*self.cache.kernel).await;
                    file.receipts.wait(&*self.cache.kernel).await;
                    self.cache.drop_pages_in_turn(&file).await;
                })
            };
            join_all(files.iter().map(empty)).await;
            sleep(POLL).await;
        }
    }

    async fn bequeath(&self, succession: &Succession) -> allmend_fs::Result<()> {
        self.fs.sync().await?;
        let (tables, open) = (&succession.tables, self.open_by_number(succession));
        for (number, file) in open.iter().filter(|(_, file)| rights_for(file.flags) == EXECUTE) {
            // Nobody can have written to a running program so far.
            if let Ok(attr) = self.fs.getattr(file.handle.file()).await {
                succession.descriptors.borrow().get(number).inspect(|it| it.set_modified(&to_wire(&attr)));
            }
        }
        let bequest = self.fs.bequeath(open.iter().map(|(number, file)| (*number, &file.handle))).await?;
        tables.write_note(Note::Bequest, &serde_json::to_vec(&bequest).expect("it has no map"));
        failpoint("fuse.handover.bequeathed").await;
        for inode in self.cache.inodes.borrow().all().iter().filter(|it| !it.file.may_lack_write_backs()) {
            inode.record.inspect(|record| record.set_pages(None));
        }
        tables.header.set(Field::IsOrderly, 1);
        Ok(())
    }

    fn open_by_number(&self, succession: &Succession) -> FxHashMap<u64, Rc<OpenFile>> {
        let descriptors = succession.descriptors.borrow();
        descriptors.keys().filter_map(|number| Some((*number, self.handle(*number).ok()?))).collect()
    }

    /// For a successor that has opened the files again. Returns the descriptors whose locks, if they had any, are lost.
    pub(super) async fn take_locks_back(
        &self,
        succession: &Succession,
    ) -> allmend_fs::Result<Vec<Descriptor>> {
        let Ok(bequest) = serde_json::from_slice::<Bequest>(&succession.tables.note(Note::Bequest)) else {
            self.fs.reopened();
            return Ok(succession.descriptors.borrow().values().copied().collect());
        };
        let open = self.open_by_number(succession);
        let lost = self.fs.inherit(&bequest, |number| open.get(&number).map(|file| &file.handle)).await?;
        Ok(lost.iter().filter_map(|number| succession.descriptors.borrow().get(number).copied()).collect())
    }
}
