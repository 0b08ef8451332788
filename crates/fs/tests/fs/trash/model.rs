//! Several users do random work in nested trees, on nodes that die and whose clocks differ. A walk after each step is the judge:
//!
//! - No restore gives its user bytes that he could not have read at some time, unless the file is his.
//! - A name that is old enough is in the trash once it has been removed.
//! - What is listed comes back, or the restore says why not.
//! - The quota's count equals the walk's.

use std::collections::BTreeSet;
use std::rc::Rc;

use allmend_env::{Instant, now, random};
use allmend_format::inode::FileFlags;
use allmend_fs::{Attr, EXECUTE, READ, Rename, User, WriteAt};

use super::*;

const USERS: [u32; 3] = [10, 11, 12];
const MIN_AGE_SECONDS: u32 = 2;

fn pick<T: Clone>(among: &[T]) -> T {
    among[random() as usize % among.len()].clone()
}

fn user(uid: u32) -> User {
    User { uid, gid: uid }
}

/// A name that a walk has found.
#[derive(Clone)]
struct Found {
    path: String,
    dir: FileId,
    attr: Rc<Attr>,
    /// The users who may search each directory above it.
    reached_by: Vec<u32>,
}

impl Found {
    fn name(&self) -> &[u8] {
        self.path.rsplit('/').next().unwrap().as_bytes()
    }

    fn users_with(&self, right: u32) -> Vec<u32> {
        let shift = |uid| if self.attr.uid == uid { 6 } else { 0 };
        self.reached_by
            .iter()
            .copied()
            .filter(|uid| self.attr.permissions >> shift(*uid) & right != 0)
            .collect()
    }
}

/// `/show`, and all below it.
async fn walk(fs: &Fs) -> Vec<Found> {
    let attr = Rc::new(fs.getattr(find(fs, fs.root(), "show").await.unwrap()).await.unwrap());
    let (mut all, mut next) =
        (vec![Found { path: "show".into(), dir: fs.root(), attr, reached_by: USERS.into() }], 0);
    while let Some(above) = all.get(next).cloned() {
        next += 1;
        let dir = above.attr.file;
        for (name, file, _) in if dir.is_directory() { entries(fs, dir).await.unwrap() } else { Vec::new() } {
            let (path, attr) = (format!("{}/{name}", above.path), Rc::new(fs.getattr(file).await.unwrap()));
            all.push(Found { path, dir, attr, reached_by: above.users_with(EXECUTE) });
        }
    }
    all
}

#[derive(Default)]
struct Model {
    /// Who could have read which file at which size. Files only grow.
    readable: BTreeSet<(u32, FileId, u64)>,
    first_seen: BTreeMap<FileId, Instant>,
    restored: usize,
    /// A private directory that the next step opens, on whichever node.
    to_open: Option<FileId>,
}

impl Model {
    async fn step(&mut self, fs: &Fs) {
        if let Some(dir) = self.to_open.take() {
            fs.setattr(dir, SetAttr { permissions: Some(0o777), ..SetAttr::default() }).await.unwrap();
        }
        let (all, uid) = (walk(fs).await, pick(&USERS));
        for it in &all {
            self.readable.extend(it.users_with(READ).iter().map(|uid| (*uid, it.attr.file, it.attr.size)));
            self.first_seen.entry(it.attr.file).or_insert(now());
        }
        let within_reach = Vec::from_iter(all.iter().filter(|it| it.reached_by.contains(&uid)));
        let dirs = Vec::from_iter(within_reach.iter().filter(|it| it.attr.file.is_directory()));
        let (one, into, name) = (pick(&within_reach), pick(&dirs), pick(&["a", "b", "c"]));
        let (file, dir, path) = (one.attr.file, into.attr.file, format!("{}/{name}", into.path));
        let (caller, name, mode) =
            (&user(uid), name.as_bytes(), pick(&[0o777, 0o777, 0o755, 0o711, 0o700, 0o1777]));
        let new = |kind| NewFile { uid, gid: uid, ..NewFile::of(kind, mode) };
        let call = pick(&[
            "mkdir",
            "mkdir",
            "create",
            "create",
            "tmpfile",
            "write",
            "link",
            "rename",
            "rename",
            "chmod",
            "chattr",
            "remove",
            "remove",
            "rm -r",
            "restore",
            "restore",
            "restore to",
            "sleep",
            "withdraw",
            "clear and open",
        ]);
        print!("\n{uid} {call}: {} ({file}), {path}, {mode:o}", one.path);
        let outcome = match call {
            "mkdir" => fs.make_for(dir, name, new(FileKind::Directory), caller).await.map(drop),
            "create" => fs.make_for(dir, name, new(FileKind::Regular), caller).await.map(drop),
            "tmpfile" => match fs.create_unnamed(dir, new(FileKind::Regular), caller).await {
                Ok((attr, _open)) => fs.link_for(attr.file, dir, name, caller).await.map(drop),
                Err(error) => Err(error),
            },
            "write" if !file.is_directory() => {
                fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b"x").await.map(drop)
            }
            "link" => fs.link_for(file, dir, name, caller).await.map(drop),
            "rename" => {
                fs.rename_for([(one.dir, one.name()), (dir, name)], Rename::Replace, caller).await.map(drop)
            }
            "chmod" => fs
                .setattr_for(file, SetAttr { permissions: Some(mode), ..SetAttr::default() }, caller)
                .await
                .map(drop),
            "chattr" if !file.is_directory() => {
                let flags = pick(&[FileFlags::IMMUTABLE, FileFlags::empty(), FileFlags::empty()]);
                fs.set_flags_for(file, flags, &Root).await.map(drop)
            }
            "withdraw" if fs.link_for(file, dir, name, caller).await.is_ok() => {
                self.readable.extend(USERS.map(|uid| (uid, file, one.attr.size)));
                fs.remove_for(dir, name, false, &Root).await.unwrap();
                fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b"x").await.map(drop)
            }
            "clear and open" => {
                let with = |permissions, kind| NewFile { permissions, ..new(kind) };
                let Ok(made) = fs.make_for(dir, name, with(0o700, FileKind::Directory), caller).await else {
                    return;
                };
                let old = fs.make(made.file, b"a", with(0o666, FileKind::Regular)).await.unwrap().file;
                sleep(Duration::from_secs(MIN_AGE_SECONDS.into())).await;
                assert_eq!(fs.remove_for(made.file, b"a", false, caller).await.unwrap(), old);
                sleep(Duration::from_millis(100)).await;
                self.to_open = Some(made.file);
                Ok(())
            }
            "remove" => self.remove(fs, one, caller).await,
            "rm -r" => {
                for it in within_reach.iter().rev().filter(|it| lies_at(&it.path, &one.path)) {
                    _ = self.remove(fs, it, caller).await;
                }
                Ok(())
            }
            "restore" | "restore to" => {
                let mut paths =
                    Vec::from_iter(listed(fs, &Root, "show").await.iter().map(|it| format!("show{it}")));
                paths.extend(dirs.iter().map(|it| it.path.clone()));
                self.restore(fs, uid, &pick(&paths), (call != "restore").then_some(&path)).await
            }
            _ => return sleep(Duration::from_secs(1)).await,
        };
        print!(" -> {outcome:?}");
        assert!(outcome.err().is_none_or(|it| it.errno() != libc::EIO));
    }

    async fn remove(&self, fs: &Fs, it: &Found, caller: &User) -> Result<(), Error> {
        let file = it.attr.file;
        let is_old = self.first_seen[&file].elapsed().as_secs() >= MIN_AGE_SECONDS.into();
        fs.remove_for(it.dir, it.name(), file.is_directory(), caller).await?;
        let is_it = |event: &TrashEvent| matches!(event, TrashEvent::Listed(item) if item.file == file && item.path == it.path.as_bytes()[4..]);
        let is_kept = run(fs, &Root, "show", TrashAction::List).await.iter().any(is_it);
        assert!(is_kept || !is_old, "{} was not kept", it.path);
        Ok(())
    }

    async fn restore(&mut self, fs: &Fs, uid: u32, path: &str, to: Option<&String>) -> Result<(), Error> {
        let job = async |action| {
            let query =
                TrashQuery { path: names(path), since: None, trusts_clocks: true, before: None, action };
            TrashJob::new(fs.root(), query).unwrap().finish(fs, &user(uid)).await
        };
        let shown = job(TrashAction::List).await?;
        let events = job(to.map_or(TrashAction::Restore, |to| TrashAction::RestoreTo(names(to)))).await?;
        print!(" of {path}: {events:?}");
        self.restored += events.iter().filter(|it| matches!(it, TrashEvent::Restored(..))).count();
        let after = walk(fs).await;
        for it in after.iter().filter(|it| !it.attr.file.is_directory() && it.users_with(READ).contains(&uid))
        {
            let could_read = self.readable.contains(&(uid, it.attr.file, it.attr.size));
            assert!(could_read || it.attr.uid == uid, "{uid} has gained {}", it.path);
        }
        for event in shown {
            let TrashEvent::Listed(item) = event else { panic!("{event:?}") };
            let below = String::from_utf8(item.path).unwrap();
            let is_told = |event: &TrashEvent| matches!(event, TrashEvent::Left(at, _) if lies_at(&below, str::from_utf8(at).unwrap()));
            let is_back = after.iter().any(|it| it.path == format!("{}{below}", to.map_or(path, |to| to)));
            assert!(is_back || events.iter().any(is_told), "{below:?} was left out");
        }
        Ok(())
    }
}

fn lies_at(path: &str, top: &str) -> bool {
    path.strip_prefix(top).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

async fn play(rig: &Rig) -> usize {
    let is_skewed = pick(&[false, true]);
    let mount = async || {
        let node = rig.mount().await;
        node.host.step_wall_clock(if is_skewed { pick(&[-3600, -3, 0, 3, 3600]) } else { 0 });
        node
    };
    let (mut nodes, mut model) = ([mount().await, mount().await, mount().await], Model::default());
    let lay_out = nodes[0].run(async |fs| {
        let public = NewFile::of(FileKind::Directory, 0o777);
        let top = fs.make(fs.root(), b"show", public).await.unwrap().file;
        for dir in [top, fs.make(top, b"inner", public).await.unwrap().file] {
            enable(fs, dir, WEEK, pick(&[0, MIN_AGE_SECONDS])).await;
        }
        fs.set_quota(top, Default::default()).await.unwrap();
        top
    });
    let top = lay_out.await;
    for _ in 0..200 {
        let node = &mut nodes[pick(&[0, 1, 2])];
        model = node.run(async move |fs| (model.step(fs).await, model).1).await;
        if random().is_multiple_of(60) {
            node.run(async |fs| fs.sync().await.unwrap()).await;
            rig.kill(node);
            *node = mount().await;
        }
    }
    sleep(2 * SWEPT).await;
    let count = nodes[0].run(async move |fs| {
        let files = BTreeSet::from_iter(walk(fs).await.iter().map(|it| it.attr.file));
        let quota = fs.report_quotas(top).await.unwrap().into_iter().find(|it| it.is_here).unwrap();
        assert_eq!(quota.used.files, files.len() as i64 - 1);
        model.restored
    });
    count.await
}

#[test]
fn users_gain_nothing_and_lose_nothing_in_random_work() {
    let (seeds, mut restored) =
        (std::env::var("ALLMEND_TRASH_SEEDS").map_or(20, |it| it.parse().unwrap()), 0);
    for seed in std::env::var("ALLMEND_TRASH_FIRST_SEED").map_or(0, |it| it.parse().unwrap())..seeds {
        println!("seed {seed}");
        on_seeded_volume(seed, 256 * MIB, async |rig| restored += play(rig).await);
    }
    assert!(restored as u64 > seeds, "{restored}");
}
