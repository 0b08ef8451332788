//! A trash around all that the clients do, and a user who keeps removing one tree and restoring it, amid the faults.
//!
//! The clients' trash is short-lived and never restored from, so the model need not know of it: a file that stays
//! reachable, or a `NoSpace` that it causes, is a wrong answer. The other tree, the *attic*, must come back whole in the
//! end, however its removals and restores were cut short. The records are judged by `fsck`.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sleep;
use allmend_fs::{
    Error, FileId, FileKind, Fs, IfExists, NewFile, PolicyChange, Result, Root, TrashAction, TrashJob,
    TrashQuery, WriteAt,
};

use crate::dice::{between, one_in, pick, pick_any};
use crate::farm::Farm;
use crate::mount::Mount;
use crate::quotas::count_at_rest;

/// More than one slot's bin takes, and what its notes may have split.
const BIN_BLOCKS: u64 = 8;

/// What a tree holds, by path.
type Tree = BTreeMap<Vec<Vec<u8>>, (FileId, Vec<u8>)>;

/// The directory whose contents are removed and restored, and those.
pub struct Attic {
    top: FileId,
    tree: Tree,
}

/// Gives the volume its trash. A volume that is nearly full keeps nothing, and gets no attic.
pub async fn lay_out(farm: &Farm, fs: &Fs, yard: FileId) -> Result<Option<Attic>> {
    let enable = async |dir, keep_seconds| {
        fs.enable_trash(dir, PolicyChange { keep_seconds: Some(keep_seconds), min_age_seconds: Some(0) })
            .await?;
        count_at_rest(fs).await.map(drop).ok_or(Error::Stopped)
    };
    enable(fs.root(), pick(&[1, 2, 1000])).await?;
    farm.budget.charge(BIN_BLOCKS * (u64::from(farm.scenario.slots) + farm.scenario.growths));
    if farm.scenario.free_blocks.is_some() {
        return Ok(None);
    }
    let directory = NewFile::of(FileKind::Directory, 0o755);
    let top = fs.make(yard, b"attic", directory).await?.file;
    enable(top, u32::MAX).await?;
    let (mut dirs, mut files) = (vec![top], Vec::new());
    for number in 0..between(3..=16) {
        // A long name and a full inode leave no room for a note.
        let (dir, name) = (pick(&dirs), format!("{number:_<0$}", pick(&[1, 255])).into_bytes());
        if one_in(3) {
            dirs.push(fs.make(dir, &name, directory).await?.file);
        } else if !files.is_empty() && one_in(3) {
            fs.link(pick(&files), dir, &name).await?;
        } else {
            let (_, handle) =
                fs.create(dir, &name, NewFile::of(FileKind::Regular, 0o644), IfExists::Fail).await?;
            fs.write(&handle, WriteAt::End, &vec![number as u8 + 1; pick(&[1, 3600, 9000])]).await?;
            fs.flush(&handle).await?;
            files.push(handle.file());
        }
    }
    Ok(Some(Attic { top, tree: read_tree(fs, top).await? }))
}

impl Farm {
    /// Has a few nodes each empty the attic, or restore it.
    pub fn start_attic_work(&self) {
        let Some(top) = self.layout().attic.as_ref().map(|attic| attic.top) else { return };
        for _ in 0..between(1..=3) {
            let Some(mount) = pick_any(self.running()) else { return };
            let (fs, restores) = (mount.fs().expect("it is running"), one_in(2));
            tracing::info!(
                "mount {} is to {} the attic",
                mount.number,
                if restores { "restore" } else { "empty" }
            );
            mount.clone().host.spawn(async move {
                mount.clients.update(|count| count + 1);
                let done =
                    if restores { restore(&mount, &fs, top).await } else { empty(&mount, &fs, top).await };
                mount.clients.update(|count| count - 1);
                assert!(!matches!(done, Err(Error::Corrupt { .. })), "in the attic: {done:?}");
            });
        }
    }
}

/// Restores the attic and checks it. Returns how many files it has, with its top.
pub async fn check_attic(farm: &Farm, mount: &Rc<Mount>, fs: &Fs) -> Option<u64> {
    let Some(Attic { top, tree }) = &farm.layout().attic else { return Some(0) };
    restore(mount, fs, *top).await.ok()?;
    let found = read_tree(fs, *top).await.ok()?;
    let differs = tree.iter().chain(&found).find(|(path, _)| tree.get(*path) != found.get(*path));
    assert!(differs.is_none(), "the trash has lost or changed {:?}", differs.map(|(_, (file, _))| file));
    Some(1 + BTreeMap::from_iter(found.into_values()).len() as u64)
}

async fn restore(mount: &Mount, fs: &Fs, top: FileId) -> Result<()> {
    let query = TrashQuery {
        path: Vec::new(),
        since: None,
        trusts_clocks: false,
        before: None,
        action: TrashAction::Restore,
    };
    let mut job = TrashJob::new(top, query)?;
    while !job.has_ended() {
        expect_member(mount)?;
        job.step(fs, &Root).await?;
    }
    Ok(())
}

async fn empty(mount: &Mount, fs: &Fs, dir: FileId) -> Result<()> {
    expect_member(mount)?;
    for (name, file) in entries(fs, dir).await? {
        let remove = async {
            if file.is_directory() {
                Box::pin(empty(mount, fs, file)).await?;
            }
            sleep(Duration::from_micros(between(0..=500))).await;
            expect_member(mount)?;
            fs.remove_for(dir, &name, file.is_directory(), &Root).await
        };
        match remove.await {
            Ok(_) | Err(Error::NotFound | Error::Stale | Error::NotEmpty) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn expect_member(mount: &Mount) -> Result<()> {
    if mount.is_member() { Ok(()) } else { Err(Error::Stopped) }
}

async fn entries(fs: &Fs, dir: FileId) -> Result<Vec<(Vec<u8>, FileId)>> {
    let mut entries = Vec::new();
    let list = fs.list(dir, 0, |listed| {
        if !matches!(listed.name, b"." | b"..") {
            entries.push((listed.name.to_vec(), listed.file));
        }
        true
    });
    list.await.map(|_| entries)
}

async fn read_tree(fs: &Fs, top: FileId) -> Result<Tree> {
    let (mut tree, mut dirs) = (Tree::new(), vec![(Vec::new(), top)]);
    while let Some((above, dir)) = dirs.pop() {
        for (name, file) in entries(fs, dir).await? {
            let (path, mut bytes) = ([&above[..], &[name]].concat(), Vec::new());
            match file.is_directory() {
                true => dirs.push((path.clone(), file)),
                false => bytes = fs.read(&fs.open(file).await?.0, 0, 1 << 16).await?.into(),
            }
            tree.insert(path, (file, bytes));
        }
    }
    Ok(tree)
}
