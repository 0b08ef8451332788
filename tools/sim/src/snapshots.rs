//! An administrator who keeps taking, reading and deleting snapshots, amid the calls and the faults.
//!
//! To the model, taking one is a look at every name and every file, by a node that never dies. The first whole reading of the
//! snapshot says what that look saw, and every later one, on any node, must find the same.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_env::{reached, sleep};
use allmend_fs::{Attr, Error, FileKind, Fs, Result, Snapshot, SnapshotError, SnapshotFile};
use bytes::Bytes;

use crate::dice::{one_in, pick_any, up_to_ms};
use crate::farm::Farm;
use crate::history::{Event, Moment, Op};
use crate::model::contents::Seen;
use crate::model::{Kind, Outcome, file, names};
use crate::mount::Mount;
use crate::registry::link_target;

/// More than one slot's deadlist and reserve take.
pub const SLOT_BLOCKS: u64 = 200;
/// No file of a plot is longer.
const READ_BYTES: u64 = 64 << 20;

/// The snapshots of one run.
#[derive(Default)]
pub struct Album {
    begun: Cell<u64>,
    /// By name, those whose takers have been answered.
    pictures: RefCell<BTreeMap<String, Rc<Picture>>>,
}

impl Album {
    /// Whether anybody has set out to take one.
    pub fn is_begun(&self) -> bool {
        self.begun.get() > 0
    }
}

struct Picture {
    snapshot: Snapshot,
    span: [Moment; 2],
    /// How many have begun to delete it.
    deleters: Cell<u32>,
    files: std::cell::OnceCell<Vec<Past>>,
}

/// A file as a snapshot has it.
struct Past {
    attr: Attr,
    bytes: Bytes,
    xattrs: Vec<(Vec<u8>, Vec<u8>)>,
    entries: BTreeMap<Vec<u8>, allmend_fs::FileId>,
}

impl PartialEq for Past {
    fn eq(&self, other: &Self) -> bool {
        let all =
            |it: &Self| (format!("{:?}", it.attr), it.bytes.clone(), it.xattrs.clone(), it.entries.clone());
        all(self) == all(other)
    }
}

impl Farm {
    /// Has a few nodes each take, read or delete a snapshot, at some moment of the rush that begins.
    pub fn start_snapshot_work(self: &Rc<Self>) {
        for kind in 0..4 {
            let Some(mount) = pick_any(self.running()).filter(|_| !one_in(3)) else { continue };
            let (farm, fs) = (self.clone(), mount.fs().expect("it is running"));
            mount.clone().host.spawn(async move {
                sleep(up_to_ms(&[1, 5, 30])).await;
                if !mount.is_member() || farm.is_calm.get() {
                    return;
                }
                mount.clients.update(|count| count + 1);
                let picture = pick_any(farm.album.pictures.borrow().values().cloned());
                match (kind, picture) {
                    (0, _) => farm.take_snapshot(&mount, &fs).await,
                    (1, Some(picture)) if picture.files.get().is_some() => {
                        farm.delete_snapshot(&fs, &picture).await
                    }
                    (_, Some(picture)) => _ = farm.read_snapshot(&fs, &picture).await,
                    (_, None) => {}
                }
                mount.clients.update(|count| count - 1);
            });
        }
    }

    async fn take_snapshot(&self, mount: &Mount, fs: &Fs) {
        let (name, began) =
            (self.album.begun.replace(self.album.begun.get() + 1).to_string(), self.history.now());
        tracing::info!("mount {} takes snapshot {name}", mount.number);
        match fs.create_snapshot(&name).await {
            Ok(snapshot) if allmend_env::sim::Host::current().is_running() => {
                reached("a snapshot was taken");
                self.note_burials(fs);
                let (span, deleters, files) = ([began, self.history.now()], 0.into(), Default::default());
                self.album
                    .pictures
                    .borrow_mut()
                    .insert(name, Rc::new(Picture { snapshot, span, deleters, files }));
            }
            Ok(_) => {}
            Err(error) => {
                mount.give_time_to_stop(self).await;
                let is_full = self.scenario.free_blocks.is_some() && error == Error::NoSpace.into();
                assert!(
                    is_full || fs.cluster().why_stopped().is_some() || mount.is_fenced(self),
                    "no snapshot: {error}"
                );
            }
        }
    }

    async fn delete_snapshot(&self, fs: &Fs, picture: &Picture) {
        tracing::info!("snapshot {} is to be deleted", picture.snapshot.name);
        picture.deleters.update(|count| count + 1);
        match fs.delete_snapshot(&picture.snapshot.name).await {
            Err(SnapshotError::Missing) => assert!(picture.deleters.get() > 1, "a snapshot has vanished"),
            Err(error) => assert!(error != Error::NoSpace.into(), "a snapshot could not be deleted: {error}"),
            Ok(()) => {}
        }
    }

    /// `None` if the node has stopped.
    async fn read_snapshot(&self, fs: &Fs, picture: &Picture) -> Option<()> {
        let name = &picture.snapshot.name;
        match walk(fs, fs.snapshot_root(picture.snapshot.epoch)).await {
            Ok(files) => {
                let Err(files) = picture.files.set(files) else { return Some(()) };
                reached("a snapshot was read again");
                let first = picture.files.get().expect("it is set");
                let changed =
                    first.iter().zip(&files).find(|(was, is)| was != is).map(|(was, is)| (was.attr, is.attr));
                assert!(
                    changed.is_none() && first.len() == files.len(),
                    "snapshot {name} has changed: {changed:?}"
                );
            }
            Err(_) if !allmend_env::sim::Host::current().is_running() => return None,
            Err(Error::Stale) if picture.deleters.get() > 0 => reached("a deleted snapshot was not read"),
            Err(error) if crate::client::is_unanswered(&error) => return None,
            Err(error) => panic!("snapshot {name} cannot be read: {error}"),
        }
        Some(())
    }

    /// Reads every snapshot that is left.
    pub async fn read_snapshots(&self, fs: &Fs) -> Option<()> {
        let pictures = self.album.pictures.borrow().clone();
        for picture in pictures.values() {
            self.read_snapshot(fs, picture).await?;
        }
        Some(())
    }

    /// Enters in the history what each snapshot has seen, as the `witness`.
    pub fn enter_snapshots(&self, witness: usize) {
        for picture in self.album.pictures.borrow().values() {
            let [began, ended] = picture.span;
            let files = picture.files.get().map_or(&[][..], |files| files);
            for op in files.iter().flat_map(|past| self.sights_of(past)) {
                self.history.add(Event {
                    mount: witness,
                    op,
                    began,
                    ended: Some(ended),
                    outcome: Outcome::Done,
                });
            }
        }
    }

    fn sights_of(&self, Past { attr, bytes, xattrs, entries }: &Past) -> Vec<Op> {
        let is_common = self.layout().commons.iter().any(|common| common.known.id == attr.file);
        if attr.file == self.layout().root && !is_common {
            return Vec::new();
        }
        let known = self.registry.recognise(attr);
        let mut inside = vec![file::Op::sees(attr)];
        match known.ident.kind {
            Kind::Regular => {
                inside.push(file::Op::SeesBytes { offset: 0, asked: READ_BYTES, seen: Seen(bytes.clone()) })
            }
            Kind::Symlink => {
                assert!(bytes == link_target(known.ident), "{known:?} pointed to the wrong place")
            }
            _ => {}
        }
        for number in 0..crate::client::XATTR_NAMES {
            let value = xattrs.iter().find(|(name, _)| *name == crate::client::xattr_name(number));
            inside.push(file::Op::SeesXattr(number, value.map(|(_, value)| Seen(value.clone().into()))));
        }
        let mut sights = Vec::from_iter(inside.into_iter().map(|op| Op::File(known.ident, op)));
        let plots = known.plot.map_or(0..self.scenario.plots, |plot| plot..plot + 1);
        for plot in plots.filter(|_| known.ident.is_directory()) {
            for number in 0..self.scenario.names_per_dir {
                let found =
                    entries.get(&self.scenario.spell(plot, number)).map(|id| self.registry.alias(*id));
                sights
                    .push(Op::Names(plot, names::Op::Sees(names::Name { dir: known.ident, number }, found)));
            }
        }
        sights
    }
}

/// Deletes all snapshots, and waits until their blocks are free.
pub async fn delete_all(fs: &Fs) -> Option<()> {
    for snapshot in fs.snapshots().await.ok()? {
        fs.delete_snapshot(&snapshot.name).await.ok()?;
    }
    while fs.list_snapshots().await.ok()?.kept_blocks > 0 {
        sleep(std::time::Duration::from_millis(50)).await;
    }
    // Or the last crash might undo that.
    sleep(std::time::Duration::from_secs(2)).await;
    Some(())
}

/// Every file below `root`, but for the yard's, each once. Their links must be what their names say.
async fn walk(fs: &Fs, root: SnapshotFile) -> Result<Vec<Past>> {
    let (mut files, mut unread, mut links) = (Vec::new(), vec![root], BTreeMap::<_, u32>::new());
    while let Some(file) = unread.pop() {
        let attr = fs.snapshot_attr(file).await?;
        let mut past = Past { attr, bytes: Bytes::new(), xattrs: Vec::new(), entries: BTreeMap::new() };
        for name in fs.snapshot_xattr_names(file).await? {
            let value = fs.snapshot_xattr(file, &name).await?;
            past.xattrs.push((name, value));
        }
        match attr.kind {
            FileKind::Regular | FileKind::Symlink => {
                past.bytes = fs.snapshot_read(file, 0, READ_BYTES as usize).await?
            }
            FileKind::Directory => {
                fs.snapshot_list(file, 2, |it| past.entries.insert(it.name.to_vec(), it.file).is_none())
                    .await?;
            }
            _ => {}
        }
        for (name, id) in
            past.entries.iter().filter(|(name, _)| *name != b"yard" && !name.starts_with(b"fixed"))
        {
            let child = fs.snapshot_lookup(file, name).await?.expect("a snapshot lists a name that it lacks");
            let count = links.entry(*id).or_default();
            *count += 1;
            assert!(*count == 1 || !id.is_directory(), "a snapshot has directory {id} twice");
            unread.extend((*count == 1).then_some(child));
        }
        files.push(past);
    }
    for Past { attr, .. } in files.iter().filter(|past| !past.attr.file.is_directory()) {
        assert_eq!(
            attr.links, links[&attr.file],
            "in a snapshot, the links of {:?} and its names differ",
            attr.file
        );
    }
    Ok(files)
}
