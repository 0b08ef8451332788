//! A walk or a rename of the node's own on its mount, on a thread of its own.
//!
//! If none can be started, it borrows one that the pool for own calls has kept.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};

use allmend_fuse::{REPEATER_GROUP, Walk, Walker};
use bytes::Bytes;
use futures::FutureExt;
use rustix::fs::{Gid, Mode, OFlags, RenameFlags, ResolveFlags, openat2, renameat_with};
use rustix::io::Errno;
use rustix::mount::{MountAttrFlags, OpenTreeFlags, open_tree};
use rustix::process::{dumpable_behavior, set_dumpable_behavior};
use tokio::sync::{Semaphore, oneshot};

use crate::apart::apart;
use crate::mountpoint::Connection;
use crate::mountpoint::everywhere::mounts_of;
use crate::threads::OWN_CALLS;

const STACK_BYTES: usize = 128 << 10;

/// The pool's other thread is left for the calls that a walk may wait for.
static LOANS: Semaphore = Semaphore::const_new(1);

const COPY: OpenTreeFlags = OpenTreeFlags::OPEN_TREE_CLONE
    .union(OpenTreeFlags::OPEN_TREE_CLOEXEC)
    .union(OpenTreeFlags::AT_EMPTY_PATH);

pub enum Errand {
    /// See [`Kernel::walker`](allmend_fuse::Kernel::walker).
    Walk(Vec<Bytes>),
    /// See [`Kernel::repeater`](allmend_fuse::Kernel::repeater).
    Rename { paths: [Vec<Bytes>; 2], is_exchange: bool },
}

#[allmend_env::boxed]
pub async fn start((mount, connection): (PathBuf, Connection), errand: Errand) -> Option<Walker> {
    let ((introduce, introduced), (go, told_to_go), (end, ended)) =
        (oneshot::channel(), mpsc::channel(), oneshot::channel());
    // An exchange changes its thread's group for good.
    let may_borrow = !matches!(errand, Errand::Rename { is_exchange: true, .. });
    let prepare = move || {
        _ = introduce.send(rustix::thread::gettid().as_raw_pid() as u32);
        told_to_go.recv().ok()
    };
    let work = move || {
        // SAFETY: a walk opens all that it uses.
        let walk = unsafe { apart(None, prepare, || run(&mount, connection, &errand)) };
        _ = end.send(walk.unwrap_or(Walk::Impossible));
    };
    let work = Arc::new(Mutex::new(Some(work)));
    let job = move || {
        let work = work.lock().expect("nothing panics with it").take();
        work.into_iter().for_each(|work| work());
    };
    if std::thread::Builder::new().name("follow".into()).stack_size(STACK_BYTES).spawn(job.clone()).is_err() {
        let loan = LOANS.try_acquire().ok().filter(|_| may_borrow)?;
        allmend_env::spawn(OWN_CALLS.run(move || {
            job();
            drop(loan);
        }));
    }
    let walk = async move {
        _ = go.send(());
        ended.await.unwrap_or(Walk::Impossible)
    };
    Some((introduced.await.ok()?, walk.boxed_local()))
}

fn run(mount: &Path, connection: Connection, errand: &Errand) -> Option<Walk> {
    // It may have been moved, or be left only in a container.
    let elsewhere = || mounts_of(connection, true).find_map(|path| connection.directory_at(&path));
    let root = connection.directory_at(mount).or_else(elsewhere)?;
    let outcome = match errand {
        Errand::Walk(names) => walk(&root, names).map(drop),
        Errand::Rename { paths, is_exchange } => {
            if *is_exchange {
                mark_thread()?;
            }
            match rename(&root, paths, *is_exchange) {
                Err(Errno::XDEV | Errno::ROFS) => rename(&writable_copy(&root)?, paths, *is_exchange),
                outcome => outcome,
            }
        }
    };
    match outcome {
        Ok(()) => Some(Walk::Arrived),
        Err(Errno::STALE | Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::INTR) => Some(Walk::Thwarted),
        Err(_) => None,
    }
}

fn mark_thread() -> Option<()> {
    // Any thread's change of its ids would end the whole process's core dumps.
    let dumps = dumpable_behavior().ok()?;
    rustix::thread::set_thread_gid(Gid::from_raw(REPEATER_GROUP)).ok()?;
    _ = set_dumpable_behavior(dumps);
    Some(())
}

fn walk(root: &OwnedFd, names: &[Bytes]) -> Result<OwnedFd, Errno> {
    let how = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut dir = rustix::io::fcntl_dupfd_cloexec(root, 0)?;
    // One name at a time, since the path may be longer than a call can take.
    for name in names {
        let enter = |dir: &OwnedFd| {
            openat2(dir, &name[..], how, Mode::empty(), ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV)
        };
        dir = match enter(&dir) {
            // Something is mounted there, but not in a copy of the mount.
            Err(Errno::XDEV) => enter(&open_tree(&dir, c"", COPY)?),
            next => next,
        }?;
    }
    Ok(dir)
}

fn rename(root: &OwnedFd, paths: &[Vec<Bytes>; 2], is_exchange: bool) -> Result<(), Errno> {
    let [from, to] = paths.each_ref().map(|path| {
        let (name, way) = path.split_last().expect("it is a file's");
        walk(root, way).map(|dir| (dir, &name[..]))
    });
    let (from, to) = (from?, to?);
    let how = if is_exchange { RenameFlags::EXCHANGE } else { RenameFlags::WHITEOUT };
    renameat_with(from.0, from.1, to.0, to.1, how)
}

/// A copy of the mount that only this thread can reach, with nothing mounted in it.
fn writable_copy(root: &OwnedFd) -> Option<OwnedFd> {
    let copy = open_tree(root, c"", COPY).ok()?;
    // A `struct mount_attr`: what to set, what to clear, the propagation and a user namespace.
    let change: [u64; 4] = [0, MountAttrFlags::MOUNT_ATTR_RDONLY.bits().into(), 0, 0];
    // SAFETY: the kernel only reads the path and `change`.
    unsafe {
        let (copy, path, flags) = (copy.as_raw_fd(), c"".as_ptr(), libc::AT_EMPTY_PATH);
        libc::syscall(libc::SYS_mount_setattr, copy, path, flags, change.as_ptr(), size_of_val(&change));
    }
    Some(copy)
}
