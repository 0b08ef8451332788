//! A path leads through a silent holder's directory to a file that it never touched, and never to a wrong one.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{now, sleep, timeout};
use allmend_fs::{FileId, Rename, Root, SetAttr, acl_of_mode};

use crate::rig::*;

/// Less than it takes to recover a node that is paused.
const SOON: Duration = Duration::from_millis(900);

struct Scene {
    holder: Node,
    walker: Node,
    others: Vec<Node>,
    dir: FileId,
    /// What `texture0` and so on stand for.
    files: Vec<FileId>,
}

/// A directory of so many `entries`, which its holder has just changed. The walker has never been there.
async fn held_directory(rig: &Rig, entries: usize) -> Scene {
    let (maker, holder, walker, idle) =
        (rig.mount().await, rig.mount().await, rig.mount().await, rig.mount().await);
    let make = maker.run(async move |fs| {
        let (dir, mut files) = (mkdir(fs, fs.root(), "shot").await, Vec::new());
        for number in 0..entries {
            files.push(put(fs, dir, &format!("texture{number}"), b"").await.unwrap());
        }
        (dir, files)
    });
    let (dir, files) = make.await;
    sleep(Duration::from_secs(5)).await;
    holder.run(async move |fs| put(fs, dir, "frame", b"").await.unwrap()).await;
    Scene { holder, others: vec![maker, walker.clone(), idle], walker, dir, files }
}

impl Scene {
    /// `None` if the lookup has to wait.
    async fn look_up(&self, name: &'static str) -> Option<Option<FileId>> {
        let dir = self.dir;
        let look = self.walker.run(async move |fs| fs.lookup_for(dir, name.as_bytes(), &Root).await.unwrap());
        Some(timeout(SOON, look).await.ok()?.map(|entry| entry.file))
    }

    /// Lets the lookups that have had to wait end.
    async fn end(&self, rig: &Rig) {
        rig.kill(&self.holder);
        sleep(Duration::from_secs(10)).await;
    }

    async fn mode(&self) -> Option<u32> {
        let dir = self.dir;
        Some(self.walker.run(async move |fs| fs.permissions_in_passing(dir).await).await?.mode & 0o777)
    }
}

#[test]
fn an_untouched_file_is_found_within_50_ms_whether_the_holder_is_paused_without_power_or_cut_off() {
    for (fault, entries) in [(0, 3), (1, 3), (2, 3), (0, 3000)] {
        on_volume(256 * MIB, async |rig| {
            let scene = held_directory(rig, entries).await;
            match fault {
                0 => scene.holder.host.pause(),
                1 => scene.holder.host.power_off(),
                _ => scene.others.iter().for_each(|other| sim::cut(other.host, scene.holder.host)),
            }
            let since = now();
            assert_eq!(scene.look_up("texture1").await, Some(Some(scene.files[1])));
            println!("fault {fault}, {entries} entries: {:?}", since.elapsed());
            assert!(since.elapsed() < Duration::from_millis(50));
            // These may be among the changes that are not durable.
            assert_eq!(scene.look_up("absent").await, None);
            scene.end(rig).await;
        });
    }
}

#[test]
fn a_name_that_the_holder_has_taken_away_is_not_found_whether_or_not_that_is_durable() {
    for is_handed_on in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let scene = held_directory(rig, 3).await;
            let (dir, file) = (scene.dir, scene.files[1]);
            let rename = scene
                .holder
                .run(async move |fs| fs.rename(dir, b"texture1", dir, b"old", Rename::NoReplace).await);
            rename.await.unwrap();
            if is_handed_on {
                scene.walker.run(async move |fs| fs.getattr(file).await.unwrap()).await;
            }
            scene.holder.host.pause();
            assert_eq!(scene.look_up("texture1").await, None);
            if is_handed_on {
                assert_eq!(scene.look_up("old").await, Some(Some(file)), "only its journal has this name");
            }
            scene.end(rig).await;
        });
    }
}

/// The first look finds the old name. To fetch the file's lock makes the rename durable.
#[test]
fn nor_is_it_if_the_holder_is_only_slow_and_gives_up_the_file() {
    on_volume(256 * MIB, async |rig| {
        let scene = held_directory(rig, 3).await;
        let (dir, Scene { holder, walker, .. }) = (scene.dir, &scene);
        let rename =
            holder.run(async move |fs| fs.rename(dir, b"texture1", dir, b"old", Rename::NoReplace).await);
        rename.await.unwrap();
        sim::set_link_delay(holder.host, walker.host, Duration::from_millis(100));
        let has_found_old_name = Rc::new(Cell::new(false));
        let (note, is_first) = (has_found_old_name.clone(), Cell::new(true));
        sim::on_failpoint(move |_, name| {
            note.update(|it| it || name == "fs.passing.before_lock");
            // The directory is the first to be recalled.
            let is_directory = name == "locks.handoff.before_surrender" && is_first.take();
            is_directory.then_some(Fault::Delay(SOON / 2))
        });
        assert_eq!(walker.run(async move |fs| find(fs, dir, "texture1").await).await, None);
        assert!(has_found_old_name.get());
    });
}

#[test]
fn a_change_of_permissions_that_has_returned_is_seen_in_passing() {
    on_volume(256 * MIB, async |rig| {
        let scene = held_directory(rig, 3).await;
        let dir = scene.dir;
        assert_eq!(scene.mode().await, Some(0o755));
        let chmod = SetAttr { permissions: Some(0o700), ..SetAttr::default() };
        scene.holder.run(async move |fs| fs.setattr(dir, chmod).await.unwrap()).await;
        assert_eq!(scene.mode().await, Some(0o700));
        let set_acl = scene.holder.run(async move |fs| {
            fs.setxattr(dir, b"system.posix_acl_access", &acl_of_mode(0o710), allmend_fs::SetXattr::Either)
                .await
        });
        set_acl.await.unwrap();
        assert_eq!(scene.mode().await, Some(0o710));
    });
}

#[test]
fn a_new_directorys_mode_changes_without_a_commit_and_is_never_seen_too_old() {
    on_volume(256 * MIB, async |rig| {
        let (holder, walker) = (rig.mount().await, rig.mount().await);
        let dir = holder.run(async |fs| mkdir(fs, fs.root(), "new").await).await;
        let scene = Scene { holder, walker, dir, others: Vec::new(), files: Vec::new() };
        let (mut passed, mut hasty) = (0, 0);
        for mode in (0o700..0o777).cycle().take(200) {
            let (chmod, since) = (SetAttr { permissions: Some(mode), ..SetAttr::default() }, now());
            scene.holder.run(async move |fs| fs.setattr(dir, chmod).await.unwrap()).await;
            hasty += u32::from(since.elapsed() < Duration::from_micros(20));
            if let Some(seen) = scene.mode().await {
                assert_eq!(seen, mode);
                passed += 1;
            }
            sleep(Duration::from_millis(90)).await;
        }
        assert!(hasty > 10 && passed > 0, "{hasty} {passed}");
    });
}
