//! Who would lose something if the node ended now, and keeping them few.
//!
//! A thread is entered before it is told of a change that is not durable, whether that is its own or a neighbour's. It is
//! taken out once the change is durable, which this node hurries.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, sleep, sleep_until, spawn};
use allmend_format::FileId;
use allmend_fs::{Commit, Fs, Unconfirmed};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::admission::Kind;
use super::descriptors::Descriptor;
use super::{Loss, Member, Succession};
use crate::cache::inodes::Inode;
use crate::calls::Adapter;
use crate::calls::handles::OpenFile;
use crate::protocol::abi::{NodeId, Opcode};
use crate::tables::Record;

/// A sleep of no time would not yield.
const ROUND_MIN: Duration = Duration::from_micros(100);

const RETRY: Duration = Duration::from_secs(1);

/// What is lost along with a change.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Stake {
    Job(Member),
    /// Its close must fail, whichever process makes it.
    Descriptor(u64),
    /// Whoever has the inode open can see it in the pages.
    Pages(NodeId),
    /// An `fsync` of its file must fail, whoever makes it.
    Writes(NodeId),
    /// The job that has started the process group `step`, which can end without a close that would wait for the change.
    Starter {
        step: u32,
        job: (Member, Loss),
    },
}

impl Stake {
    fn to_words(self) -> [u64; 2] {
        match self {
            Self::Job(member) => [1, member.to_word()],
            Self::Descriptor(handle) => [2, handle],
            Self::Pages(inode) => [3, inode.0],
            Self::Writes(inode) => [4, inode.0],
            Self::Starter { step, job: (job, loss) } => {
                [if loss == Loss::Child { 6 } else { 5 } | u64::from(step) << 32, job.to_word()]
            }
        }
    }

    pub fn of(record: Record) -> Self {
        match (record.get(0), record.get(1)) {
            (1, word) => Self::Job(Member::from_word(word)),
            (2, handle) => Self::Descriptor(handle),
            (4, inode) => Self::Writes(NodeId(inode)),
            (kind, job) if matches!(kind as u32, 5 | 6) => {
                let loss = if kind as u32 == 6 { Loss::Child } else { Loss::Work };
                Self::Starter { step: (kind >> 32) as u32, job: (Member::from_word(job), loss) }
            }
            (_, inode) => Self::Pages(NodeId(inode)),
        }
    }
}

/// Where a loss would be, and when the ids of its loser were known to be his.
#[derive(Clone, Copy)]
pub(super) struct Scene {
    pub inode: NodeId,
    pub known_at: Instant,
}

impl Scene {
    fn now_in(inode: NodeId) -> Self {
        Self { inode, known_at: now() }
    }
}

type Stakes = FxHashMap<Stake, Record>;

/// Those who depend on the writes to one file.
#[derive(Default)]
struct OnWrites {
    waiting: Stakes,
    /// Those whose writes are being confirmed, if any are.
    confirming: Option<Stakes>,
}

#[derive(Default)]
pub struct Risks {
    on_commits: RefCell<FxHashMap<Stake, (Commit, Record)>>,
    on_writes: RefCell<BTreeMap<FileId, OnWrites>>,
    /// By inode, the descriptors that allow stores, until it has pages.
    may_map: RefCell<BTreeSet<(u64, u64)>>,
    /// From then on, by handle, the [`Stake::Starter`] of each one's opener.
    on_stores: RefCell<FxHashMap<u64, Record>>,
    entered: Notify,
    /// Signalled by a change that is worth no waiting for others.
    hurry: Notify,
}

impl Succession {
    fn add_risk(&self, stake: Stake, scene: Scene) -> Record {
        let record = self.tables.risks.add(&stake.to_words());
        if let Some(annex) = self.tables.risks_annex.beside(&self.tables.risks, record) {
            annex.set(0, scene.inode.0);
            annex.set(1, scene.known_at.as_nanos());
        }
        record
    }

    pub(super) fn scene_of(&self, risk: Record) -> Scene {
        let annex = self.tables.risks_annex.beside(&self.tables.risks, risk);
        let [inode, time] = [0, 1].map(|word| annex.map_or(0, |it| it.get(word)));
        Scene { inode: NodeId(inode), known_at: Instant::from_nanos(time) }
    }

    pub(super) fn scene_of_open(&self, descriptor: Descriptor) -> Scene {
        Scene { inode: descriptor.inode(), known_at: self.times_of(descriptor)[0] }
    }

    /// False if it was entered already, and for as long.
    fn enter_risk(&self, stake: Stake, scene: Scene, file: FileId, what: Unconfirmed) -> bool {
        let mut is_new = false;
        let mut add = || {
            is_new = true;
            self.risks.entered.notify_one();
            self.add_risk(stake, scene)
        };
        match what {
            Unconfirmed::Changes(commit) => {
                let mut all = self.risks.on_commits.borrow_mut();
                let (last, _) = all.entry(stake).or_insert_with(|| (commit, add()));
                is_new |= commit > *last;
                *last = commit.max(*last);
            }
            Unconfirmed::Writes => {
                let mut all = self.risks.on_writes.borrow_mut();
                all.entry(file).or_default().waiting.entry(stake).or_insert_with(add);
            }
        }
        is_new
    }

    /// Enters those who have started a step that can store to the pages of `inode`. Its exit does not wait for a successor.
    fn enter_starters(&self, inode: NodeId) {
        let mut may_map = self.risks.may_map.borrow_mut();
        for (_, handle) in may_map.extract_if((inode.0, 0)..=(inode.0, u64::MAX), |_| true) {
            let Some(opener) = self.descriptors.borrow().get(&handle).map(|it| it.opener()) else { continue };
            if let Some(job) = self.jobs.starter_of(opener) {
                let record = self.add_risk(Stake::Starter { step: opener.group, job }, Scene::now_in(inode));
                self.risks.on_stores.borrow_mut().insert(handle, record);
            }
        }
    }

    pub(super) fn watch_for_stores(&self, descriptor: Descriptor) {
        self.risks.may_map.borrow_mut().insert((descriptor.inode().0, descriptor.handle()));
    }

    pub(super) fn forget_stores(&self, descriptor: Descriptor) {
        self.risks.may_map.borrow_mut().remove(&(descriptor.inode().0, descriptor.handle()));
        self.risks
            .on_stores
            .borrow_mut()
            .remove(&descriptor.handle())
            .inspect(|it| self.tables.risks.remove(*it));
    }

    fn clear(&self, stakes: Stakes) {
        stakes.into_values().for_each(|record| self.tables.risks.remove(record));
    }

    fn clear_committed(&self, fs: &Fs) {
        self.risks.on_commits.borrow_mut().retain(|_, (commit, record)| {
            let is_safe = fs.is_committed(*commit);
            is_safe.then(|| self.tables.risks.remove(*record));
            !is_safe
        });
    }

    /// Takes out those for whom a `close` or an `fsync` of `file` has left nothing to lose.
    fn clear_confirmed(&self, fs: &Fs, file: FileId) {
        self.clear_committed(fs);
        if let Some(all) = self.risks.on_writes.borrow_mut().get_mut(&file)
            && fs.unconfirmed(file).is_none()
        {
            self.clear(std::mem::take(&mut all.waiting));
            all.confirming.iter_mut().for_each(|stakes| self.clear(std::mem::take(stakes)));
        }
    }

    /// Has everything committed that somebody depends on, soon after he is entered.
    pub(super) async fn keep_confirming(self: Rc<Self>, fs: Rc<Fs>) {
        let (is_committing, mut last_round) = (Rc::new(Cell::new(false)), now());
        let pause = self.precautions.confirm_within.max(ROUND_MIN);
        while fs.cluster().why_stopped().is_none() {
            if self.risks.on_commits.borrow().is_empty() && self.risks.on_writes.borrow().is_empty() {
                self.risks.entered.notified().await;
            }
            // A new file is about to be closed, which confirms all its changes together. Nothing follows a write to a log.
            let next_round = last_round + pause;
            tokio::select! {
                biased;
                () = sleep(pause) => {}
                () = async { self.risks.hurry.notified().await; sleep_until(next_round).await } => {}
            }
            last_round = now();
            // Each file by itself, since one may wait for a silent node.
            self.risks.on_writes.borrow_mut().retain(|file, all| {
                if all.confirming.is_none() && !all.waiting.is_empty() {
                    all.confirming = Some(std::mem::take(&mut all.waiting));
                    spawn(self.clone().confirm_file(fs.clone(), *file));
                }
                all.confirming.is_some()
            });
            self.clear_committed(&fs);
            if !self.risks.on_commits.borrow().is_empty() && !is_committing.replace(true) {
                let (this, fs, is_committing) = (self.clone(), fs.clone(), is_committing.clone());
                spawn(async move {
                    _ = fs.commit_all().await;
                    this.clear_committed(&fs);
                    is_committing.set(false);
                });
            }
        }
    }

    async fn confirm_file(self: Rc<Self>, fs: Rc<Fs>, file: FileId) {
        let is_durable = fs.confirm_writes(file).await.is_ok();
        self.note_dropped_writes(&fs);
        let mut files = self.risks.on_writes.borrow_mut();
        let all = files.get_mut(&file).expect("it stays while it is being confirmed");
        for (stake, record) in all.confirming.take().into_iter().flatten() {
            let spare = if is_durable { Some(record) } else { all.waiting.insert(stake, record) };
            spare.inspect(|record| self.tables.risks.remove(*record));
        }
    }
}

/// The file system shows such a request nothing of a directory that is not durable.
fn is_part_of_walks(opcode: Opcode) -> bool {
    use Opcode::*;
    matches!(opcode, Lookup | Getattr | Statx | Getxattr | Access | Opendir)
}

impl Succession {
    /// Whether such a request has waited for all that it shows of `inode`. What is not durable by its reply has come since, or has
    /// been left out (`Fs::show_only_durable_changes`). A mapped file is read under the exclusive lock, which does not wait.
    pub(super) fn shows_only_durable(&self, opcode: Opcode, inode: &Inode) -> bool {
        self.precautions.confirm_within.is_zero()
            && (is_part_of_walks(opcode) || matches!(opcode, Opcode::Open | Opcode::Read))
            && !inode.file.is_mapped()
    }
}

impl Adapter {
    /// Enters the job of `thread`, if the mount outlives its node. The result takes it out again.
    pub(in crate::calls) fn stake_job_of(&self, thread: u32, inode: NodeId) -> Option<impl FnOnce() + use<>> {
        let succession = self.succession.get()?.clone();
        let record = succession.add_risk(Stake::Job(succession.jobs.member(thread)), Scene::now_in(inode));
        Some(move || succession.tables.risks.remove(record))
    }

    /// Enters one who has closed `inode`, for as long as a neighbour's stores that he may have loaded are not durable.
    pub(super) fn record_stores_seen(&self, inode: &Inode, descriptor: Descriptor) {
        if !inode.file.is_mapped() || inode.filled.is_empty() {
            return;
        }
        let (this, file) = (self.this.upgrade().expect("it is in use"), inode.file.clone());
        let succession = self.succession();
        let record =
            succession.add_risk(Stake::Job(descriptor.opener()), succession.scene_of_open(descriptor));
        spawn(async move {
            while this.collect_stores_of(&file, 0).await.is_err()
                || this.fs.confirm_writes(file.id).await.is_err()
            {
                sleep(RETRY).await;
            }
            this.succession().tables.risks.remove(record);
        });
    }

    /// Enters whoever comes to depend on something unconfirmed by a reply about these `inodes`. Nobody does by a change that
    /// `is_confirmed`, since all else is later. Returns whether the reply shows anything unconfirmed.
    pub(super) fn record_risks(
        &self,
        succession: &Succession,
        (opcode, kind): (Opcode, Kind),
        handle: Option<u64>,
        inodes: [Option<&Inode>; 2],
        thread: u32,
        is_confirmed: bool,
    ) -> bool {
        let mut is_risky = false;
        let job = std::cell::LazyCell::new(|| Stake::Job(succession.jobs.member(thread)));
        for inode in inodes.into_iter().flatten() {
            let file = inode.file.id;
            if inode.record.is_some_and(|it| it.may_have_pages()) {
                succession.enter_starters(inode.id);
            }
            let what = match kind {
                Kind::Release => None,
                Kind::Sync => {
                    succession.clear_confirmed(&self.fs, file);
                    None
                }
                _ if file.is_directory() && is_part_of_walks(opcode) => None,
                _ => self.fs.unconfirmed(file),
            };
            // Such a change may lie in other files too.
            let is_open = kind == Kind::Change && opcode != Opcode::Write && !is_confirmed;
            let commit = self.fs.open_commit().filter(|_| is_open);
            for what in what.into_iter().chain(commit.map(Unconfirmed::Changes)) {
                is_risky = true;
                if is_confirmed {
                    continue;
                }
                let enter = |stake| succession.enter_risk(stake, Scene::now_in(inode.id), file, what);
                match kind {
                    Kind::Fill | Kind::WriteBack => {
                        // They may close it before this is durable.
                        if enter(Stake::Pages(inode.id)) {
                            for descriptor in succession.descriptors_of(inode) {
                                let (opener, scene) =
                                    (descriptor.opener(), succession.scene_of_open(descriptor));
                                succession.enter_risk(Stake::Job(opener), scene, file, what);
                                let starter = succession.jobs.starter_of(opener);
                                starter.inspect(|job| {
                                    _ = enter(Stake::Starter { step: opener.group, job: *job })
                                });
                            }
                        }
                    }
                    _ => _ = enter(*job),
                }
                handle.filter(|_| kind == Kind::Change).inspect(|it| _ = enter(Stake::Descriptor(*it)));
                if matches!(kind, Kind::Change | Kind::WriteBack)
                    && handle.is_some_and(|it| succession.inode_of(it) == Some(inode.id))
                {
                    enter(Stake::Writes(inode.id));
                }
            }
        }
        let is_old =
            |open: Rc<OpenFile>| open.opened_at.get().elapsed() > succession.precautions.confirm_within;
        if is_risky && opcode == Opcode::Write && handle.is_some_and(|it| self.handle(it).is_ok_and(is_old)) {
            succession.risks.hurry.notify_one();
        }
        is_risky
    }
}
