//! A walk of the node's own along a path of its mount, on a thread of its own.

#![allow(unsafe_code)]

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use allmend_fuse::{Walk, Walker};
use bytes::Bytes;
use futures::FutureExt;
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;
use rustix::mount::{OpenTreeFlags, open_tree};
use tokio::sync::oneshot;

use crate::apart::apart;
use crate::mountpoint::Connection;

const STACK_BYTES: usize = 128 << 10;

const COPY: OpenTreeFlags = OpenTreeFlags::OPEN_TREE_CLONE
    .union(OpenTreeFlags::OPEN_TREE_CLOEXEC)
    .union(OpenTreeFlags::AT_EMPTY_PATH);

/// See [`Kernel::walker`](allmend_fuse::Kernel::walker).
#[allmend_env::boxed]
pub async fn start((mount, connection): (PathBuf, Connection), names: Vec<Bytes>) -> Option<Walker> {
    let ((introduce, introduced), (go, told_to_go), (end, ended)) =
        (oneshot::channel(), mpsc::channel(), oneshot::channel());
    let prepare = move || {
        _ = introduce.send(rustix::thread::gettid().as_raw_pid() as u32);
        told_to_go.recv().ok()
    };
    let work = move || {
        // SAFETY: a walk opens all that it uses.
        let walk = unsafe { apart(None, prepare, || walk(&mount, connection, &names)) };
        _ = end.send(walk.unwrap_or(Walk::Impossible));
    };
    std::thread::Builder::new().name("follow".into()).stack_size(STACK_BYTES).spawn(work).ok()?;
    let walk = async move {
        _ = go.send(());
        ended.await.unwrap_or(Walk::Impossible)
    };
    Some((introduced.await.ok()?, walk.boxed_local()))
}

fn walk(mount: &Path, connection: Connection, names: &[Bytes]) -> Option<Walk> {
    let how = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut dir = connection.directory_at(mount)?;
    // One name at a time, since the path may be longer than a call can take.
    for name in names {
        let enter = |dir: &OwnedFd| {
            openat2(dir, &name[..], how, Mode::empty(), ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV)
        };
        let next = match enter(&dir) {
            // Something is mounted there, but not in a copy of the mount.
            Err(Errno::XDEV) => enter(&open_tree(&dir, c"", COPY).ok()?),
            next => next,
        };
        match next {
            Ok(next) => dir = next,
            Err(Errno::STALE | Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::INTR) => {
                return Some(Walk::Thwarted);
            }
            Err(_) => return None,
        }
    }
    Some(Walk::Arrived)
}
