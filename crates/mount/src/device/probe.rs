//! Tries out, before each mount, the habits of the kernel that coherence rests on and no feature flag promises.
//!
//! A scratch mount that is attached nowhere serves one file to a child process, which says by its exit status
//! which step went wrong. It has to be a process: a thread that waits for its own process cannot be killed.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use allmend_fuse::protocol::abi::{
    self, Attr, NodeId, Opcode, OpenIn, OpenOut, REQUEST_BYTES_MAX, TransferIn, opened,
};
use allmend_fuse::protocol::notification::Notification;
use allmend_fuse::protocol::reply::{Entry, Reply, Timeout};
use allmend_fuse::protocol::request::Request;
use allmend_fuse::{Terms, agree};
use bytes::Bytes;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, openat, statx};
use rustix::io::{Errno, pread};
use rustix::process::{Pid, WaitOptions, waitpid};
use zerocopy::IntoBytes;

use crate::device;
use crate::device::habits::{self, Trials};
use crate::device::own_calls::open_handle;
use crate::mountpoint::{Kind, mount_nowhere};

/// The version of FUSE in Linux 6.18, the first to tell a mount on a block device of `sync`. It only spares older
/// kernels a loop device: the node counts on no `sync` until it has heard one.
const MINOR_SYNCING_BLOCK_MOUNTS: u32 = 45;

const FILE: NodeId = NodeId(2);

/// A file whose name gets a timeout, and is used twice before its handle is opened and once after.
const KEPT: NodeId = NodeId(3);

static HANDLES_EXPIRE_NAMES: AtomicBool = AtomicBool::new(false);

/// See [`Kernel::can_expire_names`](allmend_fuse::Kernel::can_expire_names). False until [`probe`] has seen it.
pub fn handles_expire_names() -> bool {
    HANDLES_EXPIRE_NAMES.load(Relaxed)
}

/// What the kernel has failed to do, by the child's exit status less one.
const HABITS: [&str; 5] = [
    "serve a file at all",
    "mark just those reads that bypass the page cache",
    "show a reply's attributes to its caller, yet discard them after an invalidation",
    "raise a file's size for a store whose data cannot be read",
    "leave the cached page alone in such a store",
];

/// Fails, with the reason, on a kernel that would give wrong answers or cannot meet the `terms`. It blocks for some milliseconds.
/// Returns the kind of mount that root needs here, in order to hear of `sync`.
pub fn probe(terms: Terms) -> io::Result<Kind> {
    Ok(examine(terms)?.kind())
}

/// What the handshake of the scratch mount has settled.
#[derive(Default)]
pub struct Agreed {
    pub features: u64,
    /// The kernel's version of FUSE.
    pub minor: u32,
}

impl Agreed {
    pub fn kind(&self) -> Kind {
        match self.minor >= MINOR_SYNCING_BLOCK_MOUNTS && self.features & abi::feature::HAS_SYNCFS == 0 {
            true => Kind::Block,
            false => Kind::Plain,
        }
    }
}

/// [`probe`], with all that was agreed.
pub fn examine(terms: Terms) -> io::Result<Agreed> {
    let (device, root) = mount_nowhere()?;
    // SAFETY: the child makes only async-signal-safe calls and never returns.
    let child = match unsafe { libc::fork() } {
        0 => run_child(root),
        -1 => return Err(io::Error::last_os_error()),
        child => Pid::from_raw(child),
    };
    // The mount now ends with the child.
    drop(root);
    let mut trials = Trials::default();
    let served = serve(&device, terms, &mut trials);
    drop(device);
    let status = rustix::io::retry_on_intr(|| waitpid(child, WaitOptions::empty()))?;
    let agreed = served?;
    match status.and_then(|(_, status)| status.exit_status()) {
        _ if trials.have_begun => {
            trials.finish();
            Ok(agreed)
        }
        step => {
            let habit = step.and_then(|step| HABITS.get(step as usize - 1)).unwrap_or(&HABITS[0]);
            Err(io::Error::other(format!(
                "this kernel's FUSE does not {habit}, so its caches cannot be kept true"
            )))
        }
    }
}

fn run_child(root: OwnedFd) -> ! {
    // SAFETY: plain system calls, in a process that owns its descriptors and uses none but these again.
    unsafe {
        libc::dup2(root.as_raw_fd(), 0);
        libc::syscall(libc::SYS_close_range, 1, libc::c_uint::MAX, 0);
        libc::_exit(try_habits(BorrowedFd::borrow_raw(0)).unwrap_or(1))
    }
}

/// Returns the number of the first habit that is missing, or 0. Each call here has its answer in [`serve`].
fn try_habits(root: BorrowedFd<'_>) -> Result<i32, Errno> {
    let open = |flags| openat(root, c"file", flags, Mode::empty());
    let (cached, direct) = (open(OFlags::RDONLY)?, open(OFlags::RDWR)?);
    let read = |file: &OwnedFd| {
        let mut bytes = [0xff; 2];
        pread(file, &mut bytes, 0).map(|_| bytes)
    };
    let size =
        |flags| statx(&cached, c"", AtFlags::EMPTY_PATH | flags, StatxFlags::SIZE).map(|it| it.stx_size);
    let sizes = || Ok::<_, Errno>((size(AtFlags::STATX_FORCE_SYNC)?, size(AtFlags::STATX_DONT_SYNC)?));
    let habits = [
        (read(&direct)?, read(&cached)?) == (*b"d\xff", *b"c\xff"),
        sizes()? == (7, 1),
        sizes()?.1 == 2,
        read(&cached)? == *b"c\0",
    ];
    // A kernel without this habit is only slower.
    let find = || openat(root, c"kept", OFlags::PATH, Mode::empty());
    let _held = (find()?, find()?);
    if open_handle(&cached, (KEPT, 0)).is_ok() {
        find()?;
    }
    if let Some(index) = habits.iter().position(|is_there| !is_there) {
        return Ok(index as i32 + 2);
    }
    habits::try_all(root);
    Ok(0)
}

/// Answers the child until its mount has gone.
fn serve(device: &OwnedFd, terms: Terms, trials: &mut Trials) -> io::Result<Agreed> {
    let mut agreed = Agreed::default();
    let attr = |size| Attr { ino: FILE.0, size, mode: libc::S_IFREG | 0o666, nlink: 1, ..Default::default() };
    let (mut buffer, mut getattrs, mut finds) = (vec![0; REQUEST_BYTES_MAX], 0, 0);
    loop {
        let mut request = match rustix::io::retry_on_intr(|| rustix::io::read(device, &mut buffer)) {
            Ok(len) => Request::parse(&buffer[..len]).ok_or(Errno::PROTO)?,
            Err(Errno::NODEV | Errno::CONNABORTED) => return Ok(agreed),
            Err(errno) => return Err(errno.into()),
        };
        let reply = match request.opcode() {
            _ if trials.take(device, &request) => continue,
            Some(Opcode::Init) => {
                let (mut answer, features, minor) = agree(&mut request, terms, 1)?;
                agreed = Agreed { features, minor };
                // Checks of rights and of timeouts would add to the requests that are counted here.
                answer.flags &= !((abi::feature::POSIX_ACL | abi::feature::AUTO_INVAL_DATA) as u32);
                Ok(Reply::Data(answer.as_bytes().to_vec().into()))
            }
            Some(Opcode::Lookup) if request.take_name()? == b"kept"[..] => {
                finds += 1;
                HANDLES_EXPIRE_NAMES.store(finds == 2, Relaxed);
                Ok(Reply::Entry(
                    Entry::new(KEPT, 0, (attr(1), Timeout::NONE)).trusted_for(Some(Timeout::FOR_GOOD)),
                ))
            }
            Some(Opcode::Lookup) => Ok(Reply::Entry(Entry::new(FILE, 0, (attr(1), Timeout::NONE)))),
            Some(Opcode::Open) => {
                let is_direct = request.take::<OpenIn>()?.flags as libc::c_int & libc::O_RDWR != 0;
                let flags = opened::KEEP_CACHE | if is_direct { opened::DIRECT_IO } else { 0 };
                Ok(Reply::small(OpenOut { flags, ..Default::default() }))
            }
            Some(Opcode::Read) => {
                let is_direct = request.take::<TransferIn>()?.flags & abi::TRANSFER_LOCK_OWNER != 0;
                Ok(Reply::Data(Bytes::from_static(if is_direct { b"d" } else { b"c" })))
            }
            Some(Opcode::Getattr) => {
                getattrs += 1;
                match getattrs {
                    2 => _ = device::expire_attributes(device.as_fd(), FILE),
                    3 => _ = device::notify(device, &Notification::RaiseSize(FILE, 2)),
                    _ => {}
                }
                let size = [1, 7, 7].get(getattrs - 1).unwrap_or(&2);
                Ok(Reply::Attributes(attr(*size), [Timeout::NONE]))
            }
            Some(Opcode::Forget | Opcode::BatchForget | Opcode::Interrupt) => continue,
            _ => Err(Errno::NOSYS),
        };
        // It fails only if the child has gone.
        _ = rustix::io::write(device, &Reply::to_bytes(request.header.unique, &reply));
    }
}
