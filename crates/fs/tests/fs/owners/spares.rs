//! Inodes that are prepared during a lookup, for the create that is expected to follow it.

use std::time::Duration;

use allmend_env::{now, sleep, wall_clock};
use allmend_fs::{Error, FileId, FileKind, Fs, NewFile, Rename, Root, SetAttr, User};

use super::owned_directory;
use crate::rig::*;

const WRITE_TIME: Duration = Duration::from_millis(10);
const ARTIST: User = User { uid: 7, gid: 20 };

fn frame(user: User) -> NewFile<'static> {
    NewFile { uid: user.uid, gid: user.gid, ..NewFile::of(FileKind::Regular, 0o644) }
}

/// Has the node expect that a lookup in `dir` of a name without an extension is followed by its create.
pub(super) async fn form_habit(fs: &Fs, dir: FileId, new: NewFile<'_>) {
    for _ in 0..3 {
        fs.lookup_for(dir, b"lesson", &Root).await.unwrap();
        fs.make(dir, b"lesson", new).await.unwrap();
        match new.kind {
            FileKind::Directory => fs.rmdir(dir, b"lesson").await.unwrap(),
            _ => fs.unlink(dir, b"lesson").await.unwrap(),
        };
    }
}

/// A requester that expects creates of [`frame`]s, in a directory that anybody may change.
async fn expectant_requester(rig: &Rig) -> (Node, Node, FileId) {
    let (owner, requester, dir) = owned_directory(rig).await;
    owner.run(async move |fs| set_permissions(fs, dir, 0o777).await).await;
    requester.run(async move |fs| form_habit(fs, dir, frame(ARTIST)).await).await;
    (owner, requester, dir)
}

async fn set_permissions(fs: &Fs, dir: FileId, permissions: u32) {
    fs.setattr(dir, SetAttr { permissions: Some(permissions), ..SetAttr::default() }).await.unwrap();
}

async fn writes_in_a_row<T>(call: impl Future<Output = T>) -> (u32, T) {
    let (began, outcome) = (now(), call.await);
    (began.elapsed().div_duration_f64(WRITE_TIME) as u32, outcome)
}

#[test]
fn a_publish_waits_for_one_disk_write_in_each_of_its_three_calls() {
    on_volume(256 * MIB, async |rig| {
        let (_owner, requester, dir) = expectant_requester(rig).await;
        let mut faults = rig.disk.faults();
        faults.latency_us = WRITE_TIME.as_micros() as u32;
        rig.disk.set_faults(faults);
        let publish = requester.run(async move |fs| {
            fs.lookup_for(dir, b"part", &ARTIST).await.unwrap();
            // On a real network the lookup takes as long as a write.
            sleep(WRITE_TIME).await;
            let (create, made) = writes_in_a_row(fs.make_for(dir, b"part", frame(ARTIST), &ARTIST)).await;
            let (handle, _) = fs.open(made.unwrap().file).await.unwrap();
            fs.write(&handle, allmend_fs::WriteAt::End, &noise(1, 64 << 10)).await.unwrap();
            let (close, _) = writes_in_a_row(fs.flush(&handle)).await;
            let (rename, _) = writes_in_a_row(fs.rename(dir, b"part", dir, b"frame", Rename::Replace)).await;
            // Another job's create leaves the resolving of its link in the open commit.
            fs.make(dir, b"other.log", frame(ARTIST)).await.unwrap();
            let (again, _) = writes_in_a_row(fs.rename(dir, b"frame", dir, b"last", Rename::Replace)).await;
            [create, close, rename, again]
        });
        assert_eq!(publish.await, [1; 4]);
    });
}

#[test]
fn a_create_that_is_not_as_expected_gets_what_it_asks_for() {
    let asked = [
        NewFile { permissions: 0o600, ..frame(ARTIST) },
        NewFile { umask: 0o077, ..frame(ARTIST) },
        NewFile { kind: FileKind::Directory, ..frame(ARTIST) },
        frame(User { uid: 8, ..ARTIST }),
        frame(User { gid: 21, ..ARTIST }),
    ];
    for new in asked {
        on_volume(256 * MIB, async |rig| {
            let (_owner, requester, dir) = expectant_requester(rig).await;
            let make = requester.run(async move |fs| {
                fs.lookup_for(dir, b"new", &ARTIST).await.unwrap();
                fs.make(dir, b"new", new).await.unwrap().attr.unwrap()
            });
            let made = make.await;
            assert_eq!(
                (made.kind, made.permissions, made.uid, made.gid),
                (new.kind, new.permissions & !new.umask, new.uid, new.gid)
            );
        });
    }
}

#[test]
fn a_create_goes_by_the_directory_and_the_time_of_the_call_and_not_of_the_lookup() {
    for permissions in [0o777, 0o2777, 0o755] {
        on_volume(256 * MIB, async |rig| {
            let (owner, requester, dir) = expectant_requester(rig).await;
            requester.run(async move |fs| fs.lookup_for(dir, b"new", &ARTIST).await.unwrap()).await;
            if permissions != 0o777 {
                owner.run(async move |fs| set_permissions(fs, dir, permissions).await).await;
            }
            let make = requester.run(async move |fs| {
                let began = allmend_format::inode::Time::from(wall_clock());
                let made = fs.make_for(dir, b"new", frame(ARTIST), &ARTIST).await?.attr.unwrap();
                let nanos = |time: allmend_format::inode::Time| (time.seconds(), time.nanos());
                let times = [made.born, made.accessed, made.modified, made.changed];
                assert!(times.into_iter().all(|time| nanos(time) >= nanos(began)));
                Ok(made.gid)
            });
            match (permissions, make.await) {
                (0o777, Ok(20)) | (0o2777, Ok(0)) | (0o755, Err(Error::Denied)) => {}
                (_, outcome) => panic!("{permissions:o}: {outcome:?}"),
            }
        });
    }
}

#[test]
fn a_spare_that_no_create_takes_is_freed_whether_its_node_stays_or_dies() {
    let files_left = |names: &'static [&str], dies| {
        let report = on_volume(256 * MIB, async |rig| {
            let (_owner, requester, dir) = expectant_requester(rig).await;
            for name in names {
                requester
                    .run(async move |fs| fs.lookup_for(dir, name.as_bytes(), &ARTIST).await)
                    .await
                    .unwrap();
            }
            sleep(Duration::from_millis(10)).await;
            if dies {
                rig.kill(&requester);
            }
            sleep(Duration::from_secs(10)).await;
        });
        (report.usage.files, report.usage.orphans)
    };
    for dies in [false, true] {
        assert_eq!(files_left(&["absent", "b"], dies), files_left(&[], dies));
    }
}
