//! Runs a program on a real mount. The calls are made by two child processes, so that no page fault of theirs can
//! hold up the server.

#![allow(unsafe_code, reason = "forks, mappings and AIO have no safe interface")]

use std::ffi::CString;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use allmend_kernel_model::wire::Attr;
use allmend_kernel_model::{Change, Release, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{
    self, Access, AtFlags, FallocateFlags, Mode, OFlags, RawDir, RenameFlags, SeekFrom, Timestamps, Uid,
};
use rustix::io::Errno;
use rustix::mm::{self, MapFlags, MsyncFlags, ProtFlags};
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_change, unmount};

use crate::program::{At, Call, FileCall, Program, SLOTS, Step, Trace, show_attr, show_bytes};
use crate::server::Server;

/// How long a step has to come to what the model did.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a step that the model says is blocked is watched.
const BLOCKED_FOR: Duration = Duration::from_millis(20);
const MAPPED_BYTES: usize = 16 * 4096;

pub fn release() -> Release {
    let text = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let mut numbers = text.split(|it: char| !it.is_ascii_digit()).map(|number| number.parse().unwrap());
    Release(numbers.next().unwrap(), numbers.next().unwrap())
}

/// Keeps this thread's mounts to itself and its children, so that no other program's requests reach them.
pub fn hide_mounts() -> Result<()> {
    // SAFETY: the table of descriptors stays shared.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }?;
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
}

/// Fails with the first step that differs, and what it did.
pub fn compare(program: &Program, expected: &[Trace]) -> Result<(), (usize, Trace)> {
    let directory = tempfile::tempdir().unwrap();
    let mut mounted = Mounted::new(program, directory.path());
    let outcome = program.steps.iter().zip(expected).enumerate().try_for_each(|(index, (step, expected))| {
        mounted.begin(index, step);
        let seen = mounted.serve_until(expected);
        if seen == *expected { Ok(()) } else { Err((index, seen)) }
    });
    unmount(directory.path(), UnmountFlags::FORCE | UnmountFlags::DETACH).unwrap();
    for (pid, socket) in mounted.children {
        socket.shutdown(std::net::Shutdown::Both).unwrap();
        // SAFETY: it is our own child, and its status is not wanted.
        unsafe { libc::waitpid(pid, std::ptr::null_mut(), 0) };
    }
    outcome
}

struct Mounted {
    device: Arc<OwnedFd>,
    server: Server,
    children: [(i32, UnixStream); 2],
    results: (mpsc::Sender<String>, mpsc::Receiver<String>),
    running: usize,
}

impl Mounted {
    fn new(program: &Program, path: &Path) -> Self {
        let children = [(); 2].map(|()| fork(program, path));
        let device = fs::open("/dev/fuse", OFlags::RDWR | OFlags::NONBLOCK, Mode::empty()).unwrap();
        let checks = if program.mount.default_permissions { ",default_permissions" } else { "" };
        let options =
            format!("fd={},rootmode=40000,user_id=0,group_id=0,allow_other{checks}", device.as_raw_fd());
        mount("model", path, "fuse", MountFlags::empty(), CString::new(options).unwrap().as_c_str()).unwrap();
        let results = mpsc::channel();
        for (_, socket) in &children {
            let (lines, results) = (BufReader::new(socket.try_clone().unwrap()).lines(), results.0.clone());
            std::thread::spawn(move || {
                lines.map_while(Result::ok).try_for_each(|line| results.send(line).ok())
            });
        }
        let mut mounted =
            Self { device: Arc::new(device), server: Server::new(program), children, results, running: 0 };
        mounted.serve_until(&Trace::default());
        mounted
    }

    fn begin(&mut self, index: usize, step: &Step) {
        let held = self.server.begin(step);
        match *step {
            Step::Call(process, ..) => {
                self.running += 1;
                self.children[process].1.write_all(&index.to_ne_bytes()).unwrap();
            }
            Step::Notify(notification) => {
                let Some((message, unreadable)) = self.server.encode(notification) else { return };
                let (device, results) = (self.device.clone(), self.results.0.clone());
                self.running += 1;
                std::thread::spawn(move || {
                    results.send(show(notify(&device, &message, unreadable).map(nothing)))
                });
            }
            Step::Release => {
                held.iter().for_each(|reply| _ = rustix::io::write(&self.device, reply).unwrap())
            }
            Step::Elsewhere(_) | Step::Hold(_) => {}
        }
    }

    /// What comes too late for a step shows in the next.
    fn serve_until(&mut self, expected: &Trace) -> Trace {
        let (start, mut request) = (Instant::now(), vec![0; 1 << 17]);
        let earliest = start + if expected.is_blocked() { BLOCKED_FOR } else { Duration::ZERO };
        loop {
            for result in self.results.1.try_iter() {
                self.server.trace.results.push(result);
                self.running -= 1;
            }
            while let Ok(length) = rustix::io::read(&self.device, &mut request) {
                let reply = self.server.serve(&request[..length]);
                reply.inspect(|reply| _ = rustix::io::write(&self.device, reply).unwrap());
            }
            let seen = self.server.snapshot(self.running);
            let has_strayed = !expected.requests.starts_with(&seen.requests) && !seen.results.is_empty();
            if (seen == *expected && Instant::now() >= earliest) || has_strayed || start.elapsed() > PATIENCE
            {
                return seen;
            }
            _ = poll(
                &mut [PollFd::new(&self.device, PollFlags::IN)],
                Some(&Timespec { tv_sec: 0, tv_nsec: 50_000 }),
            );
        }
    }
}

fn notify(device: &OwnedFd, message: &[u8], unreadable: usize) -> Result<usize> {
    let parts = [(message.as_ptr(), message.len()), (std::ptr::null(), unreadable)];
    let parts = parts.map(|(start, iov_len)| libc::iovec { iov_base: start.cast_mut().cast(), iov_len });
    // SAFETY: the kernel only reads the parts, and turns a bad address into `EFAULT`.
    checked(unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), 2) } as i64)
}

fn checked(returned: i64) -> Result<usize> {
    usize::try_from(returned).map_err(|_| Errno::from_io_error(&std::io::Error::last_os_error()).unwrap())
}

fn show(result: Result<String>) -> String {
    format!("{:?}", result.map_err(Errno::raw_os_error))
}

fn nothing<T>(_: T) -> String {
    String::new()
}

fn show_stat(stat: fs::Stat) -> String {
    let (ino, size, mode, nlink) = (stat.st_ino, stat.st_size as u64, stat.st_mode, stat.st_nlink as u32);
    show_attr(Attr { ino, size, mode, nlink, uid: stat.st_uid, mtime: stat.st_mtime, ..Attr::default() })
}

/// Starts a process that makes the call of each step whose number it is sent.
fn fork(program: &Program, path: &Path) -> (i32, UnixStream) {
    let (parent, mut socket) = UnixStream::pair().unwrap();
    // SAFETY: the child uses only the allocator, which the C library makes safe to use after a fork.
    let pid = unsafe { libc::fork() };
    if pid != 0 {
        return (pid, parent);
    }
    drop(parent);
    rustix::process::umask(Mode::empty());
    let (mut client, mut index) = (None, [0; size_of::<usize>()]);
    while socket.read_exact(&mut index).is_ok() {
        let Step::Call(_, credentials, call) = program.steps[usize::from_ne_bytes(index)] else { break };
        let client = client.get_or_insert_with(|| Client::new(path));
        // SAFETY: they take plain numbers.
        unsafe { (libc::setfsuid(credentials.uid), libc::setfsgid(credentials.gid)) };
        _ = writeln!(socket, "{}", show(client.call(call)));
    }
    // SAFETY: nothing of the test's is to run in the child.
    unsafe { libc::_exit(0) }
}

struct Client {
    root: OwnedFd,
    /// Each with the flags that it was opened with, to which `O_DIRECTORY` is added for a directory.
    files: [Option<(OwnedFd, OFlags)>; SLOTS],
    /// Its address, and whether it is writable.
    mapping: Option<(*mut libc::c_void, bool)>,
}

impl Client {
    fn new(path: &Path) -> Self {
        Self {
            root: fs::open(path, OFlags::PATH, Mode::empty()).unwrap(),
            files: Default::default(),
            mapping: None,
        }
    }

    fn from(&self, (slot, _): At) -> BorrowedFd<'_> {
        slot.and_then(|slot| self.files[slot].as_ref()).map_or(&self.root, |(file, _)| file).as_fd()
    }

    fn call(&mut self, call: Call) -> Result<String> {
        let (none, (mut from_pipe, mut to_pipe)) = (AtFlags::empty(), std::io::pipe().unwrap());
        match (call, self.mapping) {
            (Call::Stat(at), _) => fs::statat(self.from(at), at.1, none).map(show_stat),
            (Call::Access(at, mask), _) => {
                fs::accessat(self.from(at), at.1, Access::from_bits_retain(mask), AtFlags::EACCESS)
                    .map(nothing)
            }
            (Call::Change((_, path), change), _) => self.change(path, change).map(nothing),
            (Call::Mkdir(at), _) => fs::mkdirat(self.from(at), at.1, 0o777.into()).map(nothing),
            (Call::Unlink(at), _) => fs::unlinkat(self.from(at), at.1, none).map(nothing),
            (Call::Rmdir(at), _) => fs::unlinkat(self.from(at), at.1, AtFlags::REMOVEDIR).map(nothing),
            (Call::Link(old, new), _) => {
                fs::linkat(self.from(old), old.1, self.from(new), new.1, none).map(nothing)
            }
            (Call::Rename(old, new, flags), _) => fs::renameat_with(
                self.from(old),
                old.1,
                self.from(new),
                new.1,
                RenameFlags::from_bits_retain(flags),
            )
            .map(nothing),
            (Call::Open(slot, at, flags), _) if self.files[slot].is_none() => {
                let mut flags = OFlags::from_bits_retain(flags as u32);
                let file = fs::openat(self.from(at), at.1, flags, 0o666.into())?;
                let kind = fs::statx(
                    &file,
                    "",
                    AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC,
                    fs::StatxFlags::TYPE,
                )?;
                flags.set(OFlags::DIRECTORY, u32::from(kind.stx_mode) & libc::S_IFMT == libc::S_IFDIR);
                Ok(nothing(self.files[slot].replace((file, flags))))
            }
            (Call::On(slot, call), _) if self.files[slot].is_some() => self.call_on(slot, call),
            // The kernel does the access, so that a bus error comes as `EFAULT`.
            (Call::Load(offset), Some((start, _))) => {
                // SAFETY: the address lies in the mapping.
                checked(unsafe { libc::write(to_pipe.as_raw_fd(), start.add(offset as usize), 8) } as i64)?;
                let mut bytes = vec![0; 8];
                from_pipe.read_exact(&mut bytes).unwrap();
                Ok(show_bytes(bytes))
            }
            (Call::Store(offset, byte), Some((start, true))) => {
                to_pipe.write_all(&[byte; 8]).unwrap();
                // SAFETY: the address lies in the mapping.
                checked(unsafe { libc::read(from_pipe.as_raw_fd(), start.add(offset as usize), 8) } as i64)
                    .map(nothing)
            }
            (Call::Msync, Some((start, _))) => {
                // SAFETY: this is the mapping.
                unsafe { mm::msync(start, MAPPED_BYTES, MsyncFlags::SYNC) }.map(nothing)
            }
            (Call::Munmap, Some((start, _))) => {
                self.mapping = None;
                // SAFETY: this is the mapping, and nothing refers to it any more.
                unsafe { mm::munmap(start, MAPPED_BYTES) }.map(nothing)
            }
            _ => Ok(String::new()),
        }
    }

    fn change(&self, path: &str, change: Change) -> Result<()> {
        let (root, none) = (&self.root, AtFlags::empty());
        match change {
            Change::Mode(mode) => fs::chmodat(root, path, mode.into(), none),
            Change::Owner(uid) => fs::chownat(root, path, Some(Uid::from_raw(uid)), None, none),
            Change::Modified(seconds) => fs::utimensat(root, path, &modified(seconds), none),
            Change::Size(size) => {
                let path = CString::new(format!("/proc/self/fd/{}/{path}", root.as_raw_fd())).unwrap();
                // SAFETY: the path is a string that outlives the call.
                checked(unsafe { libc::truncate(path.as_ptr(), size as i64) }.into()).map(drop)
            }
        }
    }

    fn call_on(&mut self, slot: usize, call: FileCall) -> Result<String> {
        let (file, flags) = self.files[slot].as_ref().unwrap();
        let mut buffer = vec![0; 1 << 16];
        let start_of = |buffer: &[u8], count: usize| show_bytes(buffer[..count].to_vec());
        match call {
            FileCall::Close => {
                let file = std::os::fd::IntoRawFd::into_raw_fd(self.files[slot].take().unwrap().0);
                // SAFETY: the descriptor is ours, and nothing else closes it.
                checked(unsafe { libc::close(file) }.into()).map(nothing)
            }
            FileCall::Stat => fs::fstat(file).map(show_stat),
            FileCall::List if flags.contains(OFlags::DIRECTORY) => list(file),
            _ if flags.contains(OFlags::DIRECTORY) => Ok(String::new()),
            FileCall::Change(Change::Mode(mode)) => fs::fchmod(file, mode.into()).map(nothing),
            FileCall::Change(Change::Owner(uid)) => {
                fs::fchown(file, Some(Uid::from_raw(uid)), None).map(nothing)
            }
            FileCall::Change(Change::Size(size)) => fs::ftruncate(file, size).map(nothing),
            FileCall::Change(Change::Modified(seconds)) => {
                fs::futimens(file, &modified(seconds)).map(nothing)
            }
            FileCall::SeekEnd => fs::seek(file, SeekFrom::End(0)).map(|end| end.to_string()),
            FileCall::Fsync => fs::fsync(file).map(nothing),
            FileCall::Read(offset, length) => rustix::io::pread(file, &mut buffer[..length as usize], offset)
                .map(|count| start_of(&buffer, count)),
            FileCall::ReadAsync(offset, length) => {
                read_async(file, &mut buffer[..length as usize], offset).map(|count| start_of(&buffer, count))
            }
            FileCall::Splice(mut offset, length) => {
                let (mut from_pipe, to_pipe) = std::io::pipe().unwrap();
                let (offset, none) = ((&raw mut offset).cast(), std::ptr::null_mut());
                // SAFETY: the offset outlives the call.
                let count = unsafe {
                    libc::splice(file.as_raw_fd(), offset, to_pipe.as_raw_fd(), none, length as usize, 0)
                };
                let count = checked(count as i64)?;
                from_pipe.read_exact(&mut buffer[..count]).unwrap();
                Ok(start_of(&buffer, count))
            }
            FileCall::Write(offset, length, byte) => {
                rustix::io::pwrite(file, &vec![byte; length as usize], offset).map(|count| count.to_string())
            }
            FileCall::Fallocate(mode, offset, length) => {
                fs::fallocate(file, FallocateFlags::from_bits_retain(mode as u32), offset, length)
                    .map(nothing)
            }
            FileCall::Mmap if self.mapping.is_none() => {
                let is_writable = flags.intersects(OFlags::RWMODE);
                let rights = if is_writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
                // SAFETY: the kernel chooses an address that is free.
                let start = unsafe {
                    mm::mmap(std::ptr::null_mut(), MAPPED_BYTES, rights, MapFlags::SHARED, file, 0)
                }?;
                Ok(nothing(self.mapping.replace((start, is_writable))))
            }
            FileCall::Mmap | FileCall::List => Ok(String::new()),
        }
    }
}

fn modified(tv_sec: i64) -> Timestamps {
    let last_access = Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT };
    Timestamps { last_access, last_modification: Timespec { tv_sec, tv_nsec: 0 } }
}

fn list(directory: &OwnedFd) -> Result<String> {
    fs::seek(directory, SeekFrom::Start(0))?;
    let (mut buffer, mut names) = (Vec::with_capacity(4096), String::new());
    let mut entries = RawDir::new(directory, buffer.spare_capacity_mut());
    while let Some(entry) = entries.next() {
        names.push_str(entry?.file_name().to_str().unwrap());
    }
    Ok(names)
}

/// One read through AIO. The control block and the event are laid out as in `linux/aio_abi.h`.
fn read_async(file: &OwnedFd, buffer: &mut [u8], offset: u64) -> Result<usize> {
    static CONTEXT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
        let mut context = 0;
        // SAFETY: it stores one word.
        checked(unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut context) }).unwrap();
        context
    });
    let control = [
        0,
        0,
        (file.as_raw_fd() as u64) << 32,
        buffer.as_mut_ptr() as u64,
        buffer.len() as u64,
        offset,
        0,
        0,
    ];
    let mut event = [0i64; 4];
    // SAFETY: the buffer, the block and the event outlive the read, which the second call waits for.
    unsafe {
        checked(libc::syscall(libc::SYS_io_submit, *CONTEXT, 1, [control.as_ptr()].as_ptr()))?;
        checked(libc::syscall(libc::SYS_io_getevents, *CONTEXT, 1, 1, event.as_mut_ptr(), 0usize))?;
    }
    usize::try_from(event[2]).map_err(|_| Errno::from_raw_os_error(-event[2] as i32))
}
