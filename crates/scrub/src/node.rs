//! Taking one step of a scrub, on a node.
//!
//! A file is locked only for as long as it takes to bring its blocks home. It is then read with no lock, so no job
//! waits for a scrub's reads. If that finds anything, the file may merely have changed. So what has failed is read again
//! while the file is held still, and only what is found then counts.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, sleep, timeout};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, Extent, FileId, GroupId, Owner, Slot, checksum};
use allmend_fs::{Error, FileKind, Fs, Lookup, Result, SNAPSHOTS_DIRECTORY, TrashPlace};
use allmend_fsck::{Checker, Findings, Problem};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

mod snapshots;

use crate::step::{Outcome, Step, Verdict};

/// How many entries a step checks, and how many of them side by side.
const ENTRIES_MAX: usize = 32;
const ENTRIES_AT_ONCE: usize = 8;

/// How much of a file's data is read with its entry, and how much in each step after that.
const FIRST_BLOCKS: u64 = 64;
const FURTHER_BLOCKS: u64 = 2048;

/// How many stretches of data that have failed are read again while a file is held once.
const HELD_STRETCHES: usize = 32;

/// How many groups a step checks.
const GROUPS_MAX: u32 = 8;

/// How many slots a step checks.
const SLOTS_MAX: u16 = 32;

/// How many findings about one subject a step describes, so that its outcome fits into an attribute.
const DESCRIBED_MAX: usize = 3;
const DESCRIPTION_CHARS_MAX: usize = 120;

/// What no lock holds still is looked at so often, with pauses. A growth rewrites the superblock and its copy within
/// that time, and a recovery replays a journal, unless a node stalls.
const LOOKS: u32 = 5;
const PAUSE: Duration = Duration::from_secs(1);

/// The count of files only scales the progress bar, so it is not worth a long wait.
const COUNT_PATIENCE: Duration = Duration::from_secs(1);

/// Takes `step`, which was asked of the file `start`.
#[allmend_env::boxed]
pub async fn take_step(fs: &Fs, start: FileId, step: Step) -> Result<Outcome> {
    let superblock = fs.medium().1;
    let scrub = Scrub { fs, checker: RefCell::default(), blocks_read: 0.into(), blocks_unverified: 0.into() };
    let mut outcome = Outcome::default();
    match step {
        Step::Start => {
            outcome.own = scrub.file(start, FIRST_BLOCKS).await?.ok_or(Error::Stale)?.1;
            let (disk, file) = (checksum(fs.medium().0.raw().identity().as_bytes()), Owner::from(start).0);
            outcome.subject = Some(format!("{}-{disk:08x}-{}", superblock.volume, hex::encode(file)));
            if start == fs.root() {
                let usage = timeout(COUNT_PATIENCE, fs.statfs()).await.ok().and_then(Result::ok);
                outcome.volume_files = Some(usage.map_or(0, |usage| usage.files));
                let first = Verdict { next: Some(Step::Snapshots(Default::default())), ..Verdict::default() };
                outcome.entries.extend(fs.has_had_snapshots().then(|| (SNAPSHOTS_DIRECTORY.into(), first)));
            }
        }
        Step::Entries(directory, from) => {
            (outcome.own, outcome.entries) = scrub.entries(directory, from).await?
        }
        Step::Data(file, from) => outcome.own = scrub.further_data(file, from).await?,
        Step::Trash(from) => (outcome.own, outcome.entries) = scrub.trash(from).await?,
        Step::Snapshots(from) => (outcome.own, outcome.entries) = scrub.snapshots(from).await?,
        Step::PastData(file, epoch, from) => {
            outcome.own = scrub.past(file, epoch, from, FURTHER_BLOCKS).await?
        }
        Step::Groups(from) => outcome.own = scrub.groups(from).await?,
        Step::QuotaFile => outcome.own = scrub.nameless(scrub.quota_file().await).await?,
        Step::TrashFile => outcome.own = scrub.nameless(scrub.trash_file().await).await?,
        Step::Slots(from) => outcome.own = scrub.slots(from).await?,
        Step::Coordination => {
            scrub.report(&mut outcome.own, &scrub.checker().coordination().await.map_err(failure)?)
        }
    }
    outcome.unverified_bytes = scrub.blocks_unverified.get() * BLOCK_BYTES as u64;
    outcome.bytes = scrub.blocks_read.get() * BLOCK_BYTES as u64;
    Ok(outcome)
}

struct Scrub<'a> {
    fs: &'a Fs,
    /// With the number of groups that it knows of.
    checker: RefCell<Option<(u32, Rc<Checker>)>>,
    blocks_read: Cell<u64>,
    blocks_unverified: Cell<u64>,
}

/// What one reading of a file has shown.
#[derive(Default)]
struct Reading {
    of_metadata: Findings,
    of_data: Findings,
    failed: Vec<Range<u64>>,
    has_met_flaw: bool,
    marked_free: Option<Extent>,
    unsummed: Vec<Range<u64>>,
    blocks_unsummed: u64,
    next_block: Option<u64>,
}

impl Reading {
    fn is_clean(&self) -> bool {
        self.of_data.is_empty() && self.of_metadata.is_empty()
    }
}

impl Scrub<'_> {
    /// A checker for the volume as it is now. One from before a growth would take the new blocks for damage.
    fn checker(&self) -> Rc<Checker> {
        let ((disk, superblock), mut checker) = (self.fs.medium(), self.checker.borrow_mut());
        checker.take_if(|(groups, _)| *groups != superblock.open_groups);
        checker
            .get_or_insert_with(|| (superblock.open_groups, Rc::new(Checker::new(disk, superblock))))
            .1
            .clone()
    }

    async fn entries(&self, directory: FileId, from: u64) -> Result<(Verdict, Vec<(Vec<u8>, Verdict)>)> {
        let (mut listed, mut next) = (Vec::new(), from);
        let listing = self.fs.list(directory, from, |entry| {
            next = entry.next;
            if !matches!(entry.name, b"." | b"..") {
                listed.push((entry.name.to_vec(), entry.file, entry.kind));
            }
            listed.len() < ENTRIES_MAX
        });
        let mut own = Verdict::default();
        match listing.await {
            Ok(_) => own.next = (listed.len() == ENTRIES_MAX).then_some(Step::Entries(directory, next)),
            Err(Error::Stale) => own = self.vanished(directory).await?,
            Err(Error::NotFound) => {}
            Err(error) if error.is_damage() => {
                self.blame(&mut own, Problem::BadBlock, format!("it cannot be listed to its end: {error}"));
            }
            Err(error) => return Err(error),
        }
        let check = async |(name, file, kind): (Vec<u8>, FileId, FileKind)| {
            let verdict = self.entry(directory, &name, file, kind).await?;
            Result::<_>::Ok((name, verdict))
        };
        Ok((own, stream::iter(listed).map(check).buffered(ENTRIES_AT_ONCE).try_collect().await?))
    }

    /// What cannot be read is told where it is found.
    async fn is_mislabelled(&self, dir: FileId, parent: FileId) -> Result<bool> {
        self.fs
            .is_mislabelled(dir, parent)
            .await
            .or_else(|error| if error.is_damage() { Ok(false) } else { Err(error) })
    }

    async fn entry(&self, directory: FileId, name: &[u8], file: FileId, stated: FileKind) -> Result<Verdict> {
        let mut verdict = Verdict::default();
        match self.file(file, FIRST_BLOCKS).await {
            Ok(Some((kind, found))) => {
                verdict = found;
                if file.is_directory() && self.is_mislabelled(file, directory).await? {
                    self.blame(
                        &mut verdict,
                        Problem::QuotaLabel,
                        "it is not charged to the quota of its tree".into(),
                    );
                }
                if kind != stated {
                    self.blame(
                        &mut verdict,
                        Problem::NameKind,
                        format!("it is named as {stated:?}, and is {kind:?}"),
                    );
                }
            }
            // It has been deleted since it was listed, unless its name still leads to it.
            Ok(None) => match self.fs.lookup(directory, name).await {
                Ok(Lookup::Found(entry)) if entry.file == file && entry.attr.is_none() => {
                    if let Err(findings) = self.checker().inode(file).await.map_err(failure)? {
                        self.report(&mut verdict, &findings);
                    }
                }
                Ok(_) | Err(Error::Stale | Error::NotFound) => {}
                Err(error) if error.is_damage() => {
                    self.blame(&mut verdict, Problem::BadBlock, error.to_string())
                }
                Err(error) => return Err(error),
            },
            Err(error) if error.is_damage() => self.blame(&mut verdict, Problem::BadBlock, error.to_string()),
            Err(error) => return Err(error),
        }
        Ok(verdict)
    }

    async fn trash(&self, from: TrashPlace) -> Result<(Verdict, Vec<(Vec<u8>, Verdict)>)> {
        let mut own = Verdict::default();
        let (files, next) = match self.fs.files_in_trash(from, ENTRIES_MAX).await {
            Err(error) if error.is_damage() => {
                self.blame(&mut own, Problem::BadBlock, error.to_string());
                return Ok((own, Vec::new()));
            }
            listed => listed?,
        };
        own.next = next.map(Step::Trash);
        own.skipped
            .extend(files.gap.map(|error| format!("the rest of one slot's records cannot be read: {error}")));
        let check = async |(file, name): (FileId, Vec<u8>)| {
            let mut verdict = Verdict::default();
            match self.file(file, FIRST_BLOCKS).await {
                Ok(Some((_, found))) => verdict = found,
                // It has expired since it was listed, unless its record is still there.
                Ok(None) => {
                    if self
                        .fs
                        .files_in_trash(from, ENTRIES_MAX)
                        .await?
                        .0
                        .found
                        .iter()
                        .any(|(kept, _)| *kept == file)
                        && let Err(findings) = self.checker().inode(file).await.map_err(failure)?
                    {
                        self.report(&mut verdict, &findings);
                    }
                }
                Err(error) if error.is_damage() => {
                    self.blame(&mut verdict, Problem::BadBlock, error.to_string())
                }
                Err(error) => return Err(error),
            }
            Ok((name, verdict))
        };
        Ok((own, stream::iter(files.found).map(check).buffered(ENTRIES_AT_ONCE).try_collect().await?))
    }

    /// Checks a file's metadata and its first `blocks`. `None` if it has no inode.
    async fn file(&self, file: FileId, blocks: u64) -> Result<Option<(FileKind, Verdict)>> {
        let inode = match self.fs.file_at_rest(file).await {
            Err(Error::Stale) => return Ok(None),
            at_rest => at_rest?.inode(),
        };
        let read = async |inode: &Block| {
            let metadata = self.checker().metadata(inode).await?;
            self.blocks_read.update(|count| count + metadata.blocks_read);
            let mut reading = self.read_data(inode, 0, blocks).await?;
            reading.of_metadata = metadata.findings;
            reading.marked_free = self.checker().first_marked_free(&metadata.extents).await?;
            Ok(reading)
        };
        let Some((inode, reading)) = self.read_surely(inode, read).await? else { return Ok(None) };
        let mut verdict = self.conclude(file, &reading).await?;
        if let Some(free) = reading.marked_free
            && self.is_marked_free(&inode, free).await?
        {
            self.blame(&mut verdict, Problem::MarkedFree, format!("its block {} is marked free", free.start));
        }
        if inode.inode().kind() == FileKind::Directory {
            verdict.next = Some(Step::Entries(file, 0));
        }
        Ok(Some((inode.inode().kind(), verdict)))
    }

    async fn further_data(&self, file: FileId, from: u64) -> Result<Verdict> {
        // Its blocks were brought home when its entry was checked. Asking again would take the lock from a writer.
        let inode = match self.checker().inode(file).await.map_err(failure)? {
            Ok(inode) => inode,
            Err(_) => match self.fs.file_at_rest(file).await {
                Err(Error::Stale) => return self.vanished(file).await,
                Err(error) if error.is_damage() => return Ok(self.blamed(&error)),
                at_rest => at_rest?.inode(),
            },
        };
        match self.read_further(&inode, from).await? {
            Some(reading) => self.conclude(file, &reading).await,
            None => self.vanished(file).await,
        }
    }

    /// Reads a step's worth of a file that was `inode` a moment ago. `None` if it has been deleted.
    async fn read_further(&self, inode: &Block, from: u64) -> Result<Option<Reading>> {
        let file = inode.owner().as_file();
        failpoint("scrub.before_unlocked_read").await;
        let mut reading = match self.read_data(inode, from, FURTHER_BLOCKS).await {
            Ok(reading) if !reading.has_met_flaw => reading,
            // Any block may be in doubt, so this step is a short one.
            Ok(_) | Err(allmend_fsck::Error::Unsteady(_)) => {
                let read = async |inode: &Block| self.read_data(inode, from, FIRST_BLOCKS).await;
                return Ok(self.read_again(file, read).await?.map(|(_, reading)| reading));
            }
            Err(error) => return Err(failure(error)),
        };
        reading.of_data = Findings::default();
        for stretches in reading.failed.chunks(HELD_STRETCHES) {
            let read = async |inode: &Block| self.checker().stretches(inode, stretches).await;
            let Some((_, data)) = self.read_again(file, read).await? else { return Ok(None) };
            self.blocks_read.update(|count| count + data.blocks_read);
            reading.of_data.absorb(data.findings);
        }
        Ok(Some(reading))
    }

    /// The verdict on a file whose check was under way, and that the node can no longer find. As a rule it has been deleted.
    async fn vanished(&self, file: FileId) -> Result<Verdict> {
        let mut verdict = Verdict::default();
        for _ in 0..LOOKS {
            if !self.checker().has_spoilt_inode(file).await.map_err(failure)? {
                return Ok(verdict);
            }
            sleep(PAUSE).await;
        }
        verdict.skipped.push("it was not checked to its end, since its inode can no longer be read".into());
        Ok(verdict)
    }

    async fn quota_file(&self) -> Result<Option<FileId>> {
        let root = self.fs.file_at_rest(self.fs.root()).await?.inode();
        Ok(root.inode().quota_file())
    }

    async fn trash_file(&self) -> Result<Option<FileId>> {
        let root = self.fs.file_at_rest(self.fs.root()).await?.inode();
        Ok(root.inode().trash_file().filter(|_| self.fs.medium().1.features.may_have_trash()))
    }

    /// Checks a file that the root's inode refers to. It is never deleted, and has no data but metadata.
    async fn nameless(&self, file: Result<Option<FileId>>) -> Result<Verdict> {
        let check = async {
            let Some(file) = file? else { return Ok(Verdict::default()) };
            let Some((_, mut verdict)) = self.file(file, 0).await? else {
                let mut verdict = Verdict::default();
                self.blame(&mut verdict, Problem::BadBlock, format!("inode {} is damaged", file.block()));
                return Ok(verdict);
            };
            verdict.next = None;
            if verdict.damage.is_empty() && self.quota_file().await? == Some(file) {
                let read = async |inode: &Block| self.checker().quota_records(inode).await;
                if let Some((_, findings)) = self.read_at_rest(file, read).await? {
                    self.report(&mut verdict, &findings);
                }
            }
            Result::<_>::Ok(verdict)
        };
        match check.await {
            Err(error) if error.is_damage() => Ok(self.blamed(&error)),
            verdict => verdict,
        }
    }

    async fn slots(&self, from: Slot) -> Result<Verdict> {
        let (mut verdict, slots) = (Verdict::default(), self.fs.medium().1.slots_max);
        let pages = match self.counter_pages().await {
            // The step for the quota file reports it.
            Err(error) if error.is_damage() => Vec::new(),
            pages => pages?,
        };
        let check = async |slot: u16| {
            let counters = Vec::from_iter(pages.iter().map(|by_slot| by_slot[usize::from(slot)]));
            for _ in 0..LOOKS {
                if let Some(findings) = self.checker().slot(Slot(slot), &counters).await? {
                    return Ok((slot, Some(findings)));
                }
                sleep(PAUSE).await;
            }
            Ok((slot, None))
        };
        let end = from.0.saturating_add(SLOTS_MAX).min(slots);
        for (slot, findings) in try_join_all((from.0..end).map(check)).await.map_err(failure)? {
            match findings {
                Some(findings) => self.report(&mut verdict, &findings),
                None => verdict
                    .skipped
                    .push(format!("slot {slot} has a bad page, which its journal may yet replace")),
            }
        }
        verdict.next = (end < slots).then_some(Step::Slots(Slot(end)));
        Ok(verdict)
    }

    async fn counter_pages(&self) -> Result<Vec<Vec<BlockAddr>>> {
        let Some(file) = self.quota_file().await? else { return Ok(Vec::new()) };
        let read = async |inode: &Block| self.checker().counter_pages(inode).await;
        Ok(self.read_at_rest(file, read).await?.map(|(_, pages)| pages).unwrap_or_default())
    }

    async fn read_data(&self, inode: &Block, from: u64, blocks: u64) -> allmend_fsck::Result<Reading> {
        let data = self.checker().data(inode, from, blocks).await?;
        self.blocks_read.update(|count| count + data.blocks_read);
        Ok(Reading {
            of_metadata: Findings::default(),
            of_data: data.findings,
            failed: data.failed,
            has_met_flaw: data.has_met_flaw,
            marked_free: None,
            unsummed: data.unsummed,
            blocks_unsummed: data.blocks_unsummed,
            next_block: data.next,
        })
    }

    /// Has `read` read a file that was `inode` a moment ago, and unless it is clean, again at rest. Returns the inode that
    /// the reading is of, or `None` if the file has been deleted.
    async fn read_surely(
        &self,
        inode: Block,
        read: impl AsyncFn(&Block) -> allmend_fsck::Result<Reading>,
    ) -> Result<Option<(Block, Reading)>> {
        failpoint("scrub.before_unlocked_read").await;
        match read(&inode).await {
            Ok(reading) if reading.is_clean() => return Ok(Some((inode, reading))),
            Ok(_) | Err(allmend_fsck::Error::Unsteady(_)) => {}
            Err(error) => return Err(failure(error)),
        }
        self.read_again(inode.owner().as_file(), read).await
    }

    /// The second look at what may only have changed.
    async fn read_again<T>(
        &self,
        file: FileId,
        read: impl AsyncFn(&Block) -> allmend_fsck::Result<T>,
    ) -> Result<Option<(Block, T)>> {
        let again = async |inode: &Block| {
            allmend_env::reached("a scrub read a file again");
            failpoint("scrub.before_locked_read").await;
            read(inode).await
        };
        self.read_at_rest(file, again).await
    }

    /// Has `read` read `file` while it is held still. `None` if it has been deleted.
    async fn read_at_rest<T>(
        &self,
        file: FileId,
        read: impl AsyncFn(&Block) -> allmend_fsck::Result<T>,
    ) -> Result<Option<(Block, T)>> {
        loop {
            let at_rest = match self.fs.file_at_rest(file).await {
                Err(Error::Stale) => return Ok(None),
                at_rest => at_rest?,
            };
            let reading = read(&at_rest.inode()).await;
            match at_rest.confirm().await {
                Err(Error::LeaseVoid) => {}
                outcome => {
                    return outcome.and(reading.map_err(failure)).map(|it| Some((at_rest.inode(), it)));
                }
            }
        }
    }

    /// Whether `extent`, which the file of `inode` had, is free in its group while the file has not changed.
    ///
    /// No call waits for a group while it holds a file, so the two are held in turn.
    async fn is_marked_free(&self, inode: &Block, extent: Extent) -> Result<bool> {
        let Some(group) = self.fs.medium().1.group_of(extent) else { return Ok(false) };
        let at_rest = self.fs.group_at_rest(group).await?;
        let is_free = self.checker().first_marked_free(&[extent]).await.map_err(failure)?.is_some();
        self.fs.cluster().lease().await?;
        drop(at_rest);
        match self.fs.file_at_rest(inode.owner().as_file()).await {
            Err(Error::Stale) => Ok(false),
            at_rest => Ok(is_free && at_rest?.inode().version() == inode.version()),
        }
    }

    async fn groups(&self, from: GroupId) -> Result<Verdict> {
        let mut verdict = Verdict::default();
        if from == GroupId(0) {
            self.report(&mut verdict, &self.superblock().await?);
        }
        let groups = self.fs.medium().1.open_groups;
        let end = from.0.saturating_add(GROUPS_MAX).min(groups);
        for group in (from.0..end).map(GroupId) {
            let unlocked = self.checker().group(group).await;
            if let Ok((findings, blocks)) = &unlocked {
                self.blocks_read.update(|count| count + blocks);
                if findings.is_empty() {
                    continue;
                }
            }
            let _at_rest = self.fs.group_at_rest(group).await?;
            let (findings, _) = self.checker().group(group).await.map_err(failure)?;
            self.fs.cluster().lease().await?;
            self.report(&mut verdict, &findings);
        }
        verdict.next = (end < groups).then_some(Step::Groups(GroupId(end)));
        Ok(verdict)
    }

    async fn superblock(&self) -> Result<Findings> {
        for _ in 1..LOOKS {
            if self.checker().superblock().await.map_err(failure)?.is_empty() {
                return Ok(Findings::default());
            }
            sleep(PAUSE).await;
        }
        self.checker().superblock().await.map_err(failure)
    }

    /// Reports what `reading` has found. If that is nothing, the blocks that it found without checksums get them.
    async fn conclude(&self, file: FileId, reading: &Reading) -> Result<Verdict> {
        let mut verdict =
            Verdict { next: reading.next_block.map(|it| Step::Data(file, it)), ..Verdict::default() };
        self.report(&mut verdict, &reading.of_data);
        self.report(&mut verdict, &reading.of_metadata);
        self.blocks_unverified.update(|count| count + reading.blocks_unsummed);
        for blocks in reading.unsummed.iter().filter(|_| reading.is_clean() && reading.marked_free.is_none())
        {
            if let Some(obstacle) = self.fill_in(file, blocks).await? {
                let at = blocks.start * BLOCK_BYTES as u64;
                verdict.skipped.push(format!("some checksums stay unknown, from byte {at} on: {obstacle}"));
                break;
            }
        }
        Ok(verdict)
    }

    /// Gives sums to `blocks`, or says what keeps it from that.
    async fn fill_in(&self, file: FileId, blocks: &Range<u64>) -> Result<Option<String>> {
        let mut obstacle = None;
        for look in 0..LOOKS {
            // Whole seconds would be too long for each file of a full volume.
            if look > 0 {
                sleep(PAUSE / 20 * look).await;
            }
            obstacle = match self.fs.fill_in_sums(file, blocks.clone()).await {
                Ok(filled) => {
                    self.blocks_read.update(|count| count + filled.blocks_read);
                    filled.obstacle.map(str::to_owned)
                }
                Err(Error::Stale) => self.vanished(file).await?.skipped.pop(),
                Err(error) if error.is_damage() => return Ok(Some(error.to_string())),
                Err(error) => return Err(error),
            };
            if obstacle.is_none() {
                break;
            }
        }
        Ok(obstacle)
    }

    fn report(&self, verdict: &mut Verdict, findings: &Findings) {
        for finding in findings.described.iter().take(DESCRIBED_MAX) {
            self.blame(verdict, finding.problem, finding.to_string());
        }
        if let Some(next) = findings.described.get(DESCRIBED_MAX) {
            let more = findings.total() - DESCRIBED_MAX as u64;
            self.blame(
                verdict,
                next.problem,
                format!("{}: and {more} more, which `fsck --data` lists", next.subject),
            );
        }
    }

    fn blamed(&self, damage: &Error) -> Verdict {
        let mut verdict = Verdict::default();
        self.blame(&mut verdict, Problem::BadBlock, damage.to_string());
        verdict
    }

    fn blame(&self, verdict: &mut Verdict, problem: Problem, detail: String) {
        self.fs.note_scrubbed_damage(&detail);
        verdict.damage.push((problem, detail.chars().take(DESCRIPTION_CHARS_MAX).collect()));
    }
}

fn failure(error: allmend_fsck::Error) -> Error {
    match error {
        allmend_fsck::Error::Disk(error) => error.into(),
        allmend_fsck::Error::Unsteady(block) => Error::Corrupt {
            block,
            damage: allmend_format::Damage::Malformed("it never reads the same twice"),
        },
        _ => Error::Stopped,
    }
}
