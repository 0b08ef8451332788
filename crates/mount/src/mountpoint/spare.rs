//! Cloning a mount, so that the node can use the file system without keeping that mount busy.
//!
//! Only the administrator of a mount namespace may do that. An ordinary user becomes one for a moment, in a child with
//! namespaces of its own. The clone belongs to no namespace, and so outlives those.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_int, c_void};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{mem, ptr};

use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::mount::{OpenTreeFlags, open_tree};

const HOW: OpenTreeFlags = OpenTreeFlags::OPEN_TREE_CLONE.union(OpenTreeFlags::OPEN_TREE_CLOEXEC);

const STACK_BYTES: usize = 64 << 10;

/// Clones the mount that `root` is open on. The calling thread may take no signal afterwards.
pub fn clone_mount(root: &OwnedFd) -> Option<OwnedFd> {
    open_tree(root, c"", HOW | OpenTreeFlags::AT_EMPTY_PATH).ok().or_else(|| {
        // A descriptor leads to the mount in this namespace, and only a path to its copy in the child's.
        let clone = clone_as_user(&std::fs::read_link(format!("/proc/self/fd/{}", root.as_raw_fd())).ok()?)?;
        (device_of(&clone)? == device_of(root)?).then_some(clone)
    })
}

fn device_of(file: &OwnedFd) -> Option<(u32, u32)> {
    let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    statx(file, c"", how, StatxFlags::empty()).ok().map(|it| (it.stx_dev_major, it.stx_dev_minor))
}

/// Clones whatever is mounted at `path`, if this user may have namespaces.
fn clone_as_user(path: &Path) -> Option<OwnedFd> {
    struct PendingRequest<'a> {
        path: &'a CStr,
        fd: c_int,
    }
    extern "C" fn run(pending_request: *mut c_void) -> c_int {
        // SAFETY: it is the caller's `PendingRequest`, and the caller stands still until this process has ended.
        unsafe {
            let pending_request = &mut *pending_request.cast::<PendingRequest>();
            pending_request.fd =
                libc::syscall(libc::SYS_open_tree, libc::AT_FDCWD, pending_request.path.as_ptr(), HOW.bits())
                    as _;
        }
        0
    }
    let path = CString::new(path.as_os_str().as_bytes()).ok()?;
    let (mut pending_request, mut stack) =
        (PendingRequest { path: &path, fd: -1 }, vec![0u128; STACK_BYTES / 16]);
    let apart = libc::CLONE_NEWUSER | libc::CLONE_NEWNS;
    let shared = libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_VFORK;
    // SAFETY: the child makes one system call, on a stack of its own, and runs no handler in the memory that it shares.
    // The descriptor that it opens is in our table, and nobody else knows of it.
    unsafe {
        let mut all = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, ptr::null_mut());
        let child = libc::clone(
            run,
            stack.as_mut_ptr_range().end.cast(),
            apart | shared,
            (&raw mut pending_request).cast(),
        );
        if child > 0 {
            libc::waitpid(child, ptr::null_mut(), libc::__WCLONE);
        }
        (pending_request.fd >= 0).then(|| OwnedFd::from_raw_fd(pending_request.fd))
    }
}
