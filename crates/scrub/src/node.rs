//! Taking one step of a scrub, on a node.
//!
//! A file is locked only for as long as it takes to bring its blocks home. It is then read with no lock, so no job
//! waits for a scrub's reads. If that finds anything, the file may merely have changed. So it is read again while it is
//! held still, and only what is found then counts.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, sleep, timeout};
use allmend_format::{BLOCK_BYTES, Block, Extent, FileId, GroupId, Owner};
use allmend_fs::{Error, FileKind, Fs, Lookup, Result, TrashPlace};
use allmend_fsck::{Checker, Findings, Problem};
use futures::{StreamExt, TryStreamExt, stream};

use crate::step::{Outcome, Step, Verdict};

/// How many entries a step checks, and how many of them side by side.
const ENTRIES_MAX: usize = 32;
const ENTRIES_AT_ONCE: usize = 8;

/// How much of a file's data is read with its entry, and how much in each step after that.
const FIRST_BLOCKS: u64 = 64;
const FURTHER_BLOCKS: u64 = 2048;

/// How many groups a step checks.
const GROUPS_MAX: u32 = 8;

/// How many findings about one subject a step describes, so that its outcome fits into an attribute.
const DESCRIBED_MAX: usize = 3;
const DESCRIPTION_CHARS_MAX: usize = 120;

/// A growth or a new feature rewrites the superblock and its copy within this time, unless its node stalls.
const SUPERBLOCK_PAUSE: Duration = Duration::from_secs(1);
const SUPERBLOCK_LOOKS: u32 = 5;

/// The count of files only scales the progress bar, so it is not worth a long wait.
const COUNT_PATIENCE: Duration = Duration::from_secs(1);

/// Takes `step`, which was asked of the file `start`.
pub async fn take_step(fs: &Fs, start: FileId, step: Step) -> Result<Outcome> {
    let superblock = fs.medium().1;
    let scrub = Scrub { fs, checker: RefCell::default(), blocks_read: 0.into() };
    let mut outcome = Outcome::default();
    match step {
        Step::Start => {
            outcome.own = scrub.file(start, FIRST_BLOCKS).await?.ok_or(Error::Stale)?.1;
            outcome.subject = Some(format!("{}-{}", superblock.volume, hex::encode(Owner::from(start).0)));
            if start == fs.root() {
                let usage = timeout(COUNT_PATIENCE, fs.statfs()).await.ok().and_then(Result::ok);
                outcome.volume_files = Some(usage.map_or(0, |usage| usage.files));
            }
        }
        Step::Entries(directory, from) => {
            (outcome.own, outcome.entries) = scrub.entries(directory, from).await?
        }
        Step::Data(file, from) => outcome.own = scrub.further_data(file, from).await?,
        Step::Trash(from) => (outcome.own, outcome.entries) = scrub.trash(from).await?,
        Step::Groups(from) => outcome.own = scrub.groups(from).await?,
    }
    outcome.bytes = scrub.blocks_read.get() * BLOCK_BYTES as u64;
    Ok(outcome)
}

struct Scrub<'a> {
    fs: &'a Fs,
    /// With the number of groups that it knows of.
    checker: RefCell<Option<(u32, Rc<Checker>)>>,
    blocks_read: std::cell::Cell<u64>,
}

/// What one reading of a file has shown.
#[derive(Default)]
struct Reading {
    findings: Vec<Findings>,
    marked_free: Option<Extent>,
    unsummed: Vec<Range<u64>>,
    next_block: Option<u64>,
}

impl Reading {
    fn is_clean(&self) -> bool {
        self.findings.iter().all(Findings::is_empty)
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
            Err(Error::Stale | Error::NotFound) => {}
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

    async fn entry(&self, directory: FileId, name: &[u8], file: FileId, stated: FileKind) -> Result<Verdict> {
        let mut verdict = Verdict::default();
        match self.file(file, FIRST_BLOCKS).await {
            Ok(Some((kind, found))) => {
                verdict = found;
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
        Ok((own, stream::iter(files).map(check).buffered(ENTRIES_AT_ONCE).try_collect().await?))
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
            reading.findings.push(metadata.findings);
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
                Err(Error::Stale) => return Ok(Verdict::default()),
                at_rest => at_rest?.inode(),
            },
        };
        let read = async |inode: &Block| self.read_data(inode, from, FURTHER_BLOCKS).await;
        match self.read_surely(inode, read).await? {
            Some((_, reading)) => self.conclude(file, &reading).await,
            None => Ok(Verdict::default()),
        }
    }

    async fn read_data(&self, inode: &Block, from: u64, blocks: u64) -> allmend_fsck::Result<Reading> {
        let data = self.checker().data(inode, from, blocks).await?;
        self.blocks_read.update(|count| count + data.blocks_read);
        Ok(Reading {
            findings: vec![data.findings],
            marked_free: None,
            unsummed: data.unsummed,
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
        loop {
            let at_rest = match self.fs.file_at_rest(inode.owner().as_file()).await {
                Err(Error::Stale) => return Ok(None),
                at_rest => at_rest?,
            };
            allmend_env::reached("a scrub read a file again");
            failpoint("scrub.before_locked_read").await;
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
        for _ in 1..SUPERBLOCK_LOOKS {
            if self.checker().superblock().await.map_err(failure)?.is_empty() {
                return Ok(Findings::default());
            }
            sleep(SUPERBLOCK_PAUSE).await;
        }
        self.checker().superblock().await.map_err(failure)
    }

    /// Reports what `reading` has found. If that is nothing, the blocks that it found without checksums get them.
    async fn conclude(&self, file: FileId, reading: &Reading) -> Result<Verdict> {
        let mut verdict = Verdict { next: reading.next_block.map(|it| Step::Data(file, it)), damage: vec![] };
        reading.findings.iter().for_each(|findings| self.report(&mut verdict, findings));
        for blocks in reading.unsummed.iter().filter(|_| reading.is_clean() && reading.marked_free.is_none())
        {
            match self.fs.fill_in_sums(file, blocks.clone()).await {
                Ok(blocks_read) => self.blocks_read.update(|count| count + blocks_read),
                // Damage lies past what has been read, and a later step reports it.
                Err(error) if error.is_damage() || matches!(error, Error::Stale) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(verdict)
    }

    fn report(&self, verdict: &mut Verdict, findings: &Findings) {
        for finding in findings.described.iter().take(DESCRIBED_MAX) {
            self.blame(verdict, finding.problem, finding.to_string());
        }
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
