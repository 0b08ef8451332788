//! What quotas allow and what their trees use, for `allmend quota show` and for `df`. Neither walks a tree.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use allmend_format::quota::{Amount, Limits, Quota, QuotaId, QuotaState};
use allmend_format::trash::Policy;
use allmend_format::{BLOCK_BYTES, FileId};
use serde::{Deserialize, Serialize};

use super::relabel::unless_deleted;
use crate::certainty::Figure;
use crate::{Error, Fs, Listed, Result};

/// Users decide how deep a quota's directory lies. A path leaves out the first names if it would have more, or more bytes.
const DEPTH_MAX: usize = 2048;
const PATH_BYTES_MAX: usize = 4096;

/// One quota, and its use with that of the quotas within it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaReport {
    /// Its number.
    pub id: QuotaId,
    /// Its directory, from the volume's root. `None` if that or the quota has been removed, and some files are still
    /// charged to it. A `?` stands for names that cannot be read, or that would make it too long.
    pub path: Option<String>,
    /// Whether it is on the very directory that was asked about.
    pub is_here: bool,
    /// Whether its files are still being counted, or handed back.
    pub state: QuotaState,
    /// What it allows.
    pub limits: Limits,
    /// What it holds. A deleted file counts until it has been freed.
    pub used: Amount,
    /// Whether some node is silent, and counts with the use that it last told, or some counters cannot be read.
    pub is_estimated: bool,
    /// What its tree's trash keeps, if it has one.
    pub trash: Option<Policy>,
    /// Whether it is there only for that.
    pub is_only_for_trash: bool,
    /// Why this node could not finish counting its files or handing them back. It tries again.
    #[serde(default)]
    pub failure: Option<String>,
}

impl QuotaReport {
    /// What it holds. The nodes are not all asked at one instant, so their sum can come out below zero.
    pub fn bytes(&self) -> u64 {
        (self.used.blocks.max(0) as u64).saturating_mul(BLOCK_BYTES as u64)
    }

    /// The same in files.
    pub fn files(&self) -> u64 {
        self.used.files.max(0) as u64
    }

    /// The limit on its space.
    pub fn bytes_limit(&self) -> Option<u64> {
        self.limits.blocks.map(|blocks| blocks.saturating_mul(BLOCK_BYTES as u64))
    }
}

/// What `df` shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statfs {
    /// The size, in blocks.
    pub blocks: u64,
    /// How many of those are not used.
    pub free_blocks: u64,
    /// How many can be had, which is fewer if the volume is fuller than the quota.
    pub available_blocks: u64,
    /// The most files.
    pub files: u64,
    /// How many more files there can be.
    pub free_files: u64,
}

/// For each directory that has been looked at, its parent. `None` if it has been removed.
type Parents = BTreeMap<FileId, Option<FileId>>;

impl Fs {
    /// The quotas on `dir`, above it and below it, by number.
    #[allmend_env::boxed]
    pub async fn report_quotas(&self, dir: FileId) -> Result<Vec<QuotaReport>> {
        self.report_with(dir, async |quotas| self.quotas.total_use(quotas).await).await
    }

    /// All quotas, with their use as of each node's last checkpoint, a second or two ago. This polls nobody.
    #[allmend_env::boxed]
    pub async fn report_stored_quotas(&self) -> Result<Vec<QuotaReport>> {
        let Some(_turn) = self.background_turn().filter(|_| !self.quotas.table().quotas.is_empty()) else {
            return Ok(Vec::new());
        };
        self.report_with(self.root(), async |quotas| Ok(self.quotas.stored_use(quotas).await)).await
    }

    /// `use_of` says what each of some quotas uses.
    async fn report_with(
        &self,
        dir: FileId,
        use_of: impl AsyncFnOnce(&[QuotaId]) -> Result<Vec<Figure<Amount>>>,
    ) -> Result<Vec<QuotaReport>> {
        let (table, mut parents) = (self.read_quotas().await?, Parents::new());
        let above = self.line_above(dir, &mut parents).await?.ok_or(Error::NotFound)?;
        let mut found: Vec<(&Quota, Option<Vec<FileId>>)> = Vec::new();
        for quota in table.quotas.values() {
            let line = async {
                match unless_gone(self.top_of(quota).await)?.flatten() {
                    Some(_) => self.line_above(quota.top, &mut parents).await,
                    None => Ok(None),
                }
            };
            let line = match line.await {
                Err(error) if error.is_unreadable() => Some(vec![quota.top, self.root()]),
                line => line?,
            };
            if dir == self.root()
                || line.as_ref().is_some_and(|line| line.contains(&dir) || above.contains(&quota.top))
            {
                found.push((quota, line));
            }
        }
        let names = self.names_of(found.iter().filter_map(|(_, line)| line.as_deref())).await?;
        let used = use_of(&found.iter().map(|(quota, _)| quota.id).collect::<Vec<_>>()).await?;
        let reports = found
            .into_iter()
            .zip(used)
            .filter(|((_, line), used)| line.is_some() || used.roughly().files != 0);
        let report = |((quota, line), used): ((&Quota, Option<Vec<FileId>>), Figure<Amount>)| {
            let name = |dir: &FileId| names.get(dir).map_or("?", String::as_str);
            let is_here = quota.top == dir && line.is_some();
            let path = line.map(|line| path_of(line[..line.len() - 1].iter().map(name)));
            QuotaReport {
                id: quota.id,
                path,
                is_here,
                state: quota.state,
                limits: quota.limits,
                used: used.roughly(),
                is_estimated: used.exact().is_none(),
                trash: quota.trash,
                is_only_for_trash: quota.is_only_for_trash,
                failure: self
                    .quotas
                    .walk_failure
                    .borrow()
                    .as_ref()
                    .filter(|_| table.walk().is_some_and(|walk| walk.quota == quota.id))
                    .map(Error::to_string),
            }
        };
        Ok(reports.map(report).collect())
    }

    /// [`Fs::statfs`] as it looks from `file`: within a quota, its limit is the size. Of several, the one with the least
    /// room counts.
    #[allmend_env::boxed]
    pub async fn statfs_at(&self, file: FileId) -> Result<Statfs> {
        let (volume, table) = (self.statfs().await?, self.quotas.table());
        // The root is asked to see whether the mount is alive, and must not wait for a lock.
        let label = match table.on(file) {
            Some(quota) => Some(quota.id),
            None if table.quotas.is_empty() || file == self.root() => None,
            None => unless_gone(self.fields(file).await)?.and_then(|fields| fields.handed_down()),
        };
        let (mut blocks, mut files) = (None::<(u64, u64)>, None::<(u64, u64)>);
        for quota in table.around(label).filter(|quota| quota.limits != Limits::default()) {
            let used = self.quotas.recent_use(quota.id).await?;
            for (least, limit, used) in [
                (&mut blocks, quota.limits.blocks, used.blocks),
                (&mut files, quota.limits.files, used.files),
            ] {
                let room_and_limit = limit.map(|limit| (limit.saturating_sub(used.max(0) as u64), limit));
                *least = least.iter().copied().chain(room_and_limit).min();
            }
        }
        let (free_blocks, blocks) = blocks.unwrap_or((volume.free_blocks, volume.blocks));
        // Each free block could be an inode.
        let (free_files, files) = files.unwrap_or((volume.free_blocks, volume.files + volume.free_blocks));
        Ok(Statfs {
            blocks,
            free_blocks,
            available_blocks: free_blocks.min(volume.free_blocks),
            files,
            free_files,
        })
    }

    /// Whether the tree with `label` lies below `dir`.
    pub(super) async fn lies_within(&self, label: Option<QuotaId>, dir: FileId) -> Result<bool> {
        let table = self.quotas.table();
        let Some(quota) = table.around(label).next().filter(|it| it.state == QuotaState::Active) else {
            return Ok(false);
        };
        Ok(self.line_above(quota.top, &mut Parents::new()).await?.is_some_and(|line| line.contains(&dir)))
    }

    /// `dir` and the directories above it, up to the root, which always comes last. `None` if it has been removed.
    async fn line_above(&self, dir: FileId, parents: &mut Parents) -> Result<Option<Vec<FileId>>> {
        let (mut line, mut at) = (vec![dir], dir);
        while at != self.root() {
            if let Entry::Vacant(unknown) = parents.entry(at) {
                let fields = unless_gone(self.live_directory(at).await)?;
                unknown.insert(fields.map(|fields| fields.parent));
            }
            let Some(parent) = parents[&at] else { return Ok(None) };
            at = if line.len() <= DEPTH_MAX { parent } else { self.root() };
            line.push(at);
        }
        Ok(Some(line))
    }

    /// The names of the directories in `lines`. Each parent is listed once, and only as far as need be.
    async fn names_of(&self, lines: impl Iterator<Item = &[FileId]>) -> Result<BTreeMap<FileId, String>> {
        let (mut wanted, mut names) = (BTreeMap::<FileId, BTreeSet<FileId>>::new(), BTreeMap::new());
        for pair in lines.flat_map(|line| line.windows(2)) {
            wanted.entry(pair[1]).or_default().insert(pair[0]);
        }
        for (parent, mut children) in wanted {
            let take = |listed: Listed<'_>| {
                if children.remove(&listed.file) {
                    names.insert(listed.file, String::from_utf8_lossy(listed.name).into_owned());
                }
                !children.is_empty()
            };
            match self.list(parent, 0, take).await {
                Err(error) if error.is_unreadable() => {}
                listed => _ = unless_gone(listed)?,
            }
        }
        Ok(names)
    }
}

/// The path that has these `names`, which begin with the last.
fn path_of<'a>(names: impl Iterator<Item = &'a str>) -> String {
    let (mut shown, mut bytes) = (Vec::new(), 0);
    for name in names {
        bytes += name.len() + 1;
        if bytes > PATH_BYTES_MAX {
            shown.push("?");
            break;
        }
        shown.push(name);
    }
    shown.reverse();
    format!("/{}", shown.join("/"))
}

/// `None` for a file that has been deleted or is corrupt. A report does without it.
fn unless_gone<T>(outcome: Result<T>) -> Result<Option<T>> {
    if outcome.as_ref().is_err_and(Error::is_corrupt) { Ok(None) } else { unless_deleted(outcome) }
}
