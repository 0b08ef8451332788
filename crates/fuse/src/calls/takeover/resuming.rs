//! Going on with a kernel that an earlier process has served.
//!
//! No program is answered until the kernel doubts all that it was told, has lost every page, and has each open file's
//! size; and until every job is killed and barred that may have lost something.
//!
//! A page belongs to an inode and not to a job, and a store to it asks nobody. So an inode whose pages a barred job can
//! dirty, or that may have shown wrong bytes, is *disowned*: the node forgets it. Its fills and write-backs fail from
//! then on, and the next lookup gives the file another inode.
//!
//! The process may end at any point, and the next one then starts again. So evidence is erased only after its verdict
//! has been stored.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, Pace, failpoint, pause_for, sleep, sleep_until, spawn};
use allmend_fs::Error;
use futures::{StreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};

use super::descriptors::{Descriptor, open_inodes};
use super::verdict::{LOST_STORES, Verdict};
use super::{Phase, RESENT, Succession};
use crate::cache::inodes::Inode;
use crate::cache::pages::WHOLE_FILE;
use crate::cache::to_wire;
use crate::calls::Adapter;
use crate::calls::handles::rights_for;
use crate::kernel::WAIT_FOR_UNSEEN;
use crate::protocol::abi::NodeId;
use crate::tables::{Field, Note};

/// How many files are opened, or directories followed, at a time.
pub(super) const AT_ONCE: usize = 64;

/// How long programs wait for their working directories to be moved. A waiting call may have locked a directory on the way.
const FOLLOWING_MAX: Duration = Duration::from_millis(500);

/// How long they wait for the sizes of the files that have shrunk, and are open only for reading.
const LOWERING_MAX: Duration = Duration::from_secs(2);

const STALE: &str = "may have loaded old bytes from a mapping";

const DROPPING_POLL: Duration = Duration::from_millis(5);

const REOPENING_PAUSE: Duration = Duration::from_millis(200);

/// Whether a file that could not be opened for this `error` may yet be.
fn may_pass(error: &Error) -> bool {
    !matches!(error, Error::Stale | Error::Corrupt { .. } | Error::Stopped)
}

impl Adapter {
    /// Reads what the kernel has, so that requests can find it.
    pub(super) async fn restore_tables(&self, succession: &Succession) {
        let tables = &succession.tables;
        if tables.header.get(Field::Server) == 0 {
            tables.header.set(Field::HasAlwaysRefused, 1);
            tables.header.set(Field::RefusesChanges, self.refuses_changes.get().into());
        }
        self.refuses_changes.set(tables.header.get(Field::RefusesChanges) != 0);
        self.cache.predates_refusals.set(tables.header.get(Field::HasAlwaysRefused) == 0);
        self.cache.is_changing_hands.set(true);
        self.cache.restore(tables).await;
        succession.inherit_old_ends();
        self.inherit_second_tries(tables);
        self.inherit_overlays(tables).await;
        self.handles.go_on_after(tables.header.get(Field::LastHandle));
        let descriptors = tables.handles.records().map(Descriptor).map(|it| (it.handle(), it));
        succession.descriptors.replace(descriptors.collect());
        // Before any request, since its sender's next one is the proof that a truncator has left.
        for inode in open_inodes(tables).into_iter().filter_map(|id| self.inode(id).ok()) {
            self.cache.inherit_truncator(&inode);
        }
    }

    /// Makes the kernel safe to serve, and ends the jobs that have lost something. `unanswered` has the numbers of all
    /// the requests that an earlier process had read, and perhaps others. None has sent a reply since `ended_by`.
    ///
    /// It fails, with the reason, if the mount cannot go on. Otherwise [`Adapter::begin_serving`] must follow.
    #[allmend_env::boxed]
    pub async fn take_over(&self, unanswered: &[u64], ended_by: Instant) -> Result<(), String> {
        let succession = self.succession();
        let (tables, header) = (&succession.tables, succession.tables.header);
        if header.get(Field::IsIncomplete) != 0 {
            return Err("the kernel had more than the tables could hold".into());
        }
        let unanswered = FxHashSet::from_iter(unanswered.iter().map(|unique| unique & !RESENT));
        succession.inherit_renames();
        succession.inherit_marks(&unanswered);
        succession.prune_waits(&unanswered);
        let mut open = FxHashMap::<NodeId, Vec<Descriptor>>::default();
        let recorded = Vec::from_iter(succession.descriptors.borrow().values().copied());
        for descriptor in recorded {
            match unanswered.contains(&descriptor.request()) || self.inode(descriptor.inode()).is_err() {
                true if succession.misleads_client(descriptor) => {}
                true => succession.remove_descriptor(descriptor.handle()),
                false => open.entry(descriptor.inode()).or_default().push(descriptor),
            }
        }
        self.cache.outlast_inherited_grants().await;
        // A node that has handed over has seen each reply take effect.
        if header.get(Field::IsOrderly) == 0 {
            sleep_until(ended_by + WAIT_FOR_UNSEEN).await;
        }
        let inodes = self.cache.doubt_everything().await;
        let has_size = |id, size| succession.ends.note_size(id, size);
        self.cache.review(&inodes, |id| open.contains_key(&id), has_size).await;
        let mut verdict = Verdict::default();
        let risks = Vec::from_iter(tables.risks.records());
        if header.get(Field::IsOrderly) == 0 {
            risks.iter().for_each(|it| verdict.lose_stake(succession, *it));
        }
        self.reopen_all(succession, &open, &mut verdict).await?;
        // Extenders may be waiting for this, until the locks are taken back.
        self.raise_old_ends(succession).await;
        // A program may be using it without a descriptor. See `removed`.
        let nameless =
            inodes.iter().filter(|it| it.record.is_some() && it.name().is_none() && it.opens.get() == 0);
        let keep = async |inode: &Rc<Inode>| {
            let opened = self.fs.open(inode.file.id).await.ok().filter(|(_, attr)| attr.links == 0);
            inode.kept.replace(opened.map(|(handle, _)| handle));
        };
        stream::iter(nameless).for_each_concurrent(AT_ONCE, keep).await;
        for descriptor in self.take_locks_back(succession).await.map_err(|error| error.to_string())? {
            verdict.lose_locks(succession, descriptor);
        }
        self.pass_verdict(succession, &open, &mut verdict).await?;
        risks.into_iter().for_each(|record| tables.risks.remove(record));
        failpoint("fuse.takeover.judged").await;

        let (inodes, pace) =
            (stream::iter(inodes.iter().filter(|inode| !inode.is_forgotten())), Pace::default());
        let need_work =
            inodes.filter(|inode| std::future::ready(inode.opens.get() > 0 || !inode.filled.is_empty()));
        let renewed = need_work.map(async |inode| {
            pace.step().await;
            self.renew(inode).await.then(|| inode.clone())
        });
        let open = renewed.buffer_unordered(AT_ONCE).filter_map(std::future::ready).collect().await;
        let shrunk = succession.ends.shrunk_among(open);
        pause_for(LOWERING_MAX, spawn(self.this.upgrade().expect("it is in use").lower_sizes(shrunk))).await;
        failpoint("fuse.takeover.renewed").await;
        pause_for(FOLLOWING_MAX, self.follow_working_directories(succession)).await;
        let half_made = succession.half_made.borrow().len();
        if half_made > 0 {
            tracing::info!("the last node had begun the changes of {half_made} calls");
            // Until then a directory's owner might yet make one of them.
            sleep_until(Instant::from_nanos(header.get(Field::CallersKeptUntil))).await;
        }
        Ok(())
    }

    /// Lets programs in, after [`Adapter::take_over`].
    pub fn begin_serving(&self) {
        let succession = self.succession();
        succession.tables.header.set(Field::PagesWentInTime, 0);
        succession.tables.header.set(Field::IsOrderly, 0);
        self.begin_pinning_tails(succession);
        self.record_locks(succession);
        if let Ok(id) = succession.tables.note(Note::Estate).try_into().map(u64::from_ne_bytes) {
            let fs = self.fs.clone();
            spawn(async move { fs.dissolve(id).await });
        }
        succession.tables.write_note(Note::Bequest, &[]);
        spawn(self.this.upgrade().expect("it is in use").catch_up_on_all());
        if self.has_something_to_lose() {
            self.ask_for_patience();
        }
        self.follow_noted_strays();
        self.cache.is_changing_hands.set(false);
        succession.enter(Phase::Serving);
    }

    /// Opens each file again, and finds those whose pages may have been wrong or dirty.
    async fn reopen_all(
        &self,
        succession: &Succession,
        open: &FxHashMap<NodeId, Vec<Descriptor>>,
        verdict: &mut Verdict,
    ) -> Result<(), String> {
        let (header, tainted) = (succession.tables.header, verdict.tainted.clone());
        let went_in_time = async |id: NodeId| {
            let is_known = || header.get(Field::PagesWentInTime) != 0;
            while !is_known() && allmend_env::now().as_nanos() < header.get(Field::PagesDueAt) {
                sleep(DROPPING_POLL).await;
            }
            is_known() && !header.late_inodes().contains(&id.0)
        };
        let reopen = async |(id, descriptors): (&NodeId, &Vec<Descriptor>)| {
            let inode = self.inode(*id).expect("the kernel has it open");
            let pages = inode.record.filter(|record| record.may_have_pages());
            let may_be_dirty = pages.is_some()
                && self.cache.features.maps_direct_files
                && descriptors.iter().any(|it| it.can_store());
            let loss = match () {
                () if may_be_dirty => Ok(Some(LOST_STORES)),
                () if tainted.contains(id) => Ok(Some("may have loaded a write that was not durable")),
                () => match self.reopen(&inode, descriptors).await {
                    Ok(Some((attr, version))) if pages.is_some_and(|it| !it.pages_match(&attr, version)) => {
                        let were_true = went_in_time(*id).await || self.drop_while_retained(&inode).await;
                        Ok((!were_true).then_some(STALE))
                    }
                    reopened => reopened.map(|_| None),
                },
            };
            // With more open files than the cache holds, a later look would have to fetch each again.
            if matches!(loss, Ok(None))
                && !inode.file.id.is_directory()
                && let Ok(attr) = self.fs.getattr(inode.file.id).await
                && self.cache.needs_no_news(&inode, &attr)
            {
                succession.ends.note_current(&inode, attr.size);
            }
            (*id, pages.is_some(), loss)
        };
        let mut outcomes = stream::iter(open).map(reopen).buffer_unordered(AT_ONCE);
        while let Some((id, had_pages, loss)) = outcomes.next().await {
            self.fs.expect_not_stopped().map_err(|error| error.to_string())?;
            let loss = match loss {
                Ok(None) => continue,
                Ok(loss) => loss,
                Err(error) if may_pass(&error) && (!had_pages || went_in_time(id).await) => {
                    tracing::warn!("calls on an open file fail until it can be opened again: {error}");
                    succession.ends.note_unopened(&self.inode(id).expect("it is open"), &open[&id]);
                    spawn(self.this.upgrade().expect("it is in use").reopen_later(id));
                    continue;
                }
                // It has been freed, or is damaged. Each call on it fails, which is no silent loss.
                Err(_) => (had_pages && !went_in_time(id).await).then_some(STALE),
            };
            succession.ends.note_lost(&self.inode(id).expect("it is open"), &open[&id]);
            verdict.lose_inode(succession, id, &open[&id], loss);
        }
        Ok(())
    }

    /// Drops the pages of `inode`. True if every change of its file has been waiting until now, for the last node's pin.
    async fn drop_while_retained(&self, inode: &Inode) -> bool {
        if !inode.record.is_some_and(|it| it.is_tailed()) {
            return false;
        }
        self.cache.drop_pages(&inode.file, WHOLE_FILE, |other| other.id == inode.id).await;
        self.is_last_node_retained(self.succession()).await
    }

    /// Keeps trying a file that could not be read at the takeover, for as long as the kernel has it open.
    async fn reopen_later(self: Rc<Self>, id: NodeId) {
        let succession = self.succession();
        let is_missing = |it: &&Descriptor| it.inode() == id && self.handle(it.handle()).is_err();
        loop {
            succession.until(|| succession.phase.get() == Phase::Serving).await;
            let missing = succession.descriptors.borrow().values().find(is_missing).copied();
            let (Some(descriptor), Ok(inode), true) = (missing, self.inode(id), self.is_serving()) else {
                return succession.ends.note_raised(id);
            };
            let number = descriptor.handle();
            match self.reopen(&inode, &[descriptor]).await {
                Ok(_) if succession.inode_of(number).is_none() => _ = self.handles.close(number),
                Ok(_) => self.renew_attributes(&inode).await,
                Err(error) if may_pass(&error) => sleep(REOPENING_PAUSE).await,
                Err(_) => {
                    self.cache.hide_end(&inode).await;
                    return succession.ends.note_raised(id);
                }
            }
        }
    }

    /// Whether the kernel has a descriptor of this `number`, which this node may have yet to open.
    pub(in crate::calls) fn has_record_of(&self, number: u64) -> bool {
        self.succession.get().is_some_and(|it| it.inode_of(number).is_some())
    }

    /// Gives `inode` its `descriptors` back. Returns the file's attributes and the version of its contents, unless it is a directory.
    async fn reopen(
        &self,
        inode: &Rc<Inode>,
        descriptors: &[Descriptor],
    ) -> Result<Option<(crate::protocol::abi::Attr, u64)>, Error> {
        let mut last = None;
        for descriptor in descriptors {
            let (number, flags) = (descriptor.handle(), descriptor.flags());
            if inode.file.id.is_directory() {
                self.handles.as_number(number, || self.handles.add_directory(inode));
                let open = self.handles.directory(number).expect("it was added");
                self.keep_while_open(&open, inode.file.id);
                if flags == super::descriptors::IS_SERVED {
                    _ = open.served.set(self.served_listings.inherit(inode.file.id));
                }
                continue;
            }
            let (rights, losses) =
                (rights_for(flags), (descriptor.losses_seen(), descriptor.inherited_losses()));
            let (handle, attr) =
                self.fs.reopen(inode.file.id, rights, losses, descriptor.is_unnamed()).await?;
            // Before the inode counts as open, since news may then raise its size.
            self.succession().ends.compare(inode, *descriptor, attr.size);
            let mapper = self.mapper_for(inode, flags).await;
            self.handles.as_number(number, || self.opened(inode, handle, flags, mapper));
            let open = self.handle(number).expect("it was added");
            open.may_be_in_a_call.set(descriptor.may_be_in_a_call());
            open.written_ahead.set(super::ahead::WrittenAhead::through(inode.id, &self.succession().tables));
            open.ring.inherit(descriptor.ring_use());
            if let Err(error) = self.readmit(inode, *descriptor, &to_wire(&attr)).await {
                self.handles.close(number);
                return Err(error);
            }
            self.cache.consider_tail(inode, to_wire(&attr).mtime);
            last = Some((to_wire(&attr), open.handle.version_at_open()));
        }
        if inode.file.is_mapped() {
            self.pins.inherit(&inode.file);
            self.cache.wake_waiters_soon(inode);
        }
        Ok(last)
    }

    /// Drops the pages of `inode`, and returns whether it is an open file. That is then no smaller than it should be.
    async fn renew(&self, inode: &Rc<Inode>) -> bool {
        self.cache.drop_pages(&inode.file, WHOLE_FILE, |other| other.id == inode.id).await;
        if inode.opens.get() > 0 || !inode.reading.has_old_pages() {
            inode.record.inspect(|record| record.set_pages(None));
        }
        let is_open = inode.opens.get() > 0 && !inode.file.id.is_directory();
        if is_open && !self.succession().ends.is_current(inode) {
            self.renew_attributes(inode).await;
        }
        is_open
    }

    /// That takes three calls of the node's own for each, and no request depends on it.
    async fn lower_sizes(self: Rc<Self>, inodes: Vec<Rc<Inode>>) {
        let succession = self.succession();
        let lower = async |inode: Rc<Inode>| {
            succession.until(|| succession.phase.get() != Phase::HandingOver).await;
            if self.is_serving()
                && inode.opens.get() > 0
                && inode.writers.get() == 0
                && let Ok(attr) = self.fs.getattr(inode.file.id).await
            {
                self.cache.lower_for_appends(&inode, attr.size).await;
            }
        };
        stream::iter(inodes).for_each_concurrent(AT_ONCE, lower).await;
    }

    async fn renew_attributes(&self, inode: &Rc<Inode>) {
        let Ok(attr) = self.fs.getattr(inode.file.id).await else { return };
        self.cache.raise_unless_current(&inode.file, attr.size).await;
        if inode.writers.get() > 0 {
            self.cache.lower_for_appends(inode, attr.size).await;
        }
        self.cache.bring_owner(&inode.file, &attr, |other| other.id == inode.id).await;
    }
}
