//! The first request of a connection, which settles the features.
//!
//! `POSIX_ACL` has the kernel check permissions, as `default_permissions` does, before the node checks them again.
//!
//! Three are left out on purpose. `WRITEBACK_CACHE` would
//! have it keep writes from us. With `ATOMIC_O_TRUNC` it would zero `i_size` at some time after an `OPEN`. With
//! `ASYNC_DIO` one thread could send requests without limit.
//!
//! A mount gets either `AUTO_INVAL_DATA`, which cached reads need, or `DIRECT_IO_ALLOW_MMAP`, which allows dirty pages. With both,
//! any `stat` could wait for those to be written. The node goes by what is agreed, and not by its options.

use std::io;

use zerocopy::IntoBytes;

use crate::Kernel;
use crate::protocol::abi::{self, InitIn, InitOut, Opcode, feature};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// Coherence depends on each of these.
const REQUIRED: u64 = feature::ASYNC_READ
    | feature::POSIX_LOCKS
    | feature::FLOCK_LOCKS
    | feature::BIG_WRITES
    | feature::DONT_MASK
    | feature::EXPLICIT_INVAL_DATA
    | feature::PARALLEL_DIROPS
    | feature::POSIX_ACL
    | feature::MAX_PAGES
    | feature::EXPORT_SUPPORT
    | feature::HANDLE_KILLPRIV_V2;
const IN_OLDEST_KERNEL: u64 = REQUIRED | feature::AUTO_INVAL_DATA | feature::CACHE_SYMLINKS;
const WANTED: u64 = IN_OLDEST_KERNEL
    | feature::INIT_EXT
    | feature::HAS_EXPIRE_ONLY
    | feature::DIRECT_IO_ALLOW_MMAP
    | feature::REQUEST_TIMEOUT
    | feature::HAS_SYNCFS;

/// How many pages a request can have, unless `fs.fuse.max_pages_limit` says otherwise, which came with Linux 6.13.
const DEFAULT_PAGES_LIMIT: u16 = 256;

/// `UIO_MAXIOV`.
const SEGMENTS_MAX: u16 = 1024;

/// What a node asks of its kernel.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// Whether to agree to nothing newer than Linux 5.14.
    pub oldest_kernel: bool,
    /// Which shared mappings to allow.
    pub mappings: Mappings,
}

/// Which shared mappings a mount allows. That is settled for as long as the kernel has the mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mappings {
    /// None through a descriptor that can write, so the kernel never holds a dirty page.
    ReadOnly,
    /// Writable ones too. A kernel that cannot give those is refused.
    Writable,
    /// Writable ones if the kernel offers them. With an offer [`as_agreed`], that keeps a mount as it is.
    AsOffered,
}

/// How the kernel differs from Linux 5.14.
#[derive(Clone, Copy, Debug)]
pub struct Features {
    /// Whether a notification can end a dentry's timeout without dropping it.
    pub expires_dentries: bool,
    /// Whether a descriptor that bypasses the page cache can be mapped shared. Only then can a page become dirty.
    pub maps_direct_files: bool,
    /// Whether read-only descriptors use the page cache. See `cache/reading.rs`.
    pub caches_reads: bool,
    /// What no flag tells of.
    pub habits: Habits,
    /// Whether it promises to tell of `sync` and `syncfs`. See `calls/confirming.rs`.
    pub tells_of_syncs: bool,
    /// After how many pages of its buffer a write is cut, if that can happen to one of up to 1 MiB (`fuse_get_user_pages`).
    pub cuts_writes_at_pages: Option<u16>,
}

/// What a kernel has been seen to do. A node counts on none that it has not seen.
#[derive(Clone, Copy, Debug, Default)]
pub struct Habits {
    /// Dropping a page waits for a write-back that was begun before.
    pub drops_after_write_back: bool,
    /// A `splice` puts the cached page itself in a pipe. Without that, a copy into a mapping is lost unnoticed.
    pub splices_hold_pages: bool,
    /// The reply to a copy raises the size, as that to a write does.
    pub copies_raise_size: bool,
    /// [`Notification::AwaitLock`](crate::Notification::AwaitLock) does wait.
    pub notifications_await_lock: bool,
    /// It can send the requests that an earlier process has read again.
    pub resends_requests: bool,
    /// A transfer by `io_uring` without `O_DIRECT` moves its position. See `calls/compat/io_uring`.
    pub rings_move_position: bool,
    /// The same with `O_DIRECT`.
    pub direct_rings_move_position: bool,
}

/// Answers the kernel's first request.
pub fn handshake(kernel: &dyn Kernel, request: &[u8], terms: Terms) -> io::Result<Features> {
    let request = Request::parse(request).filter(|request| request.opcode() == Some(Opcode::Init));
    let mut request = request.ok_or_else(|| io::Error::other("the kernel did not start the connection"))?;
    let limit = kernel.request_pages_limit().unwrap_or(DEFAULT_PAGES_LIMIT);
    let enough = pages_for_any_write(kernel.page_bytes());
    let pages = limit.min(if terms.oldest_kernel { DEFAULT_PAGES_LIMIT } else { enough });
    let (mut answer, features, _) = agree(&mut request, terms, pages)?;
    if kernel.times_requests_out() {
        // A wait for a lock would end the mount. Zero stands for the machine's default, so there is no asking for none.
        answer.request_timeout_seconds = u16::MAX;
    }
    kernel.reply(request.header.unique, Ok(Reply::Data(answer.as_bytes().to_vec().into())));
    let habits = kernel.habits();
    Ok(Features {
        expires_dentries: features & feature::HAS_EXPIRE_ONLY != 0,
        maps_direct_files: features & feature::DIRECT_IO_ALLOW_MMAP != 0,
        caches_reads: features & feature::AUTO_INVAL_DATA != 0,
        habits: Habits { copies_raise_size: habits.copies_raise_size && !terms.oldest_kernel, ..habits },
        tells_of_syncs: features & feature::HAS_SYNCFS != 0,
        cuts_writes_at_pages: (pages < enough).then_some(pages),
    })
}

/// The first `request` as if the kernel had offered only what is agreed, for a later release that would want more.
pub fn as_agreed(request: &[u8], terms: Terms) -> io::Result<Vec<u8>> {
    let mut request = Request::parse(request).ok_or(io::ErrorKind::InvalidData)?;
    let offer: InitIn = request.peek()?;
    let (answer, ..) = agree(&mut request, terms, 1)?;
    let offer = InitIn { flags: answer.flags, ..offer };
    Ok([request.header.as_bytes(), offer.as_bytes(), answer.flags_high.as_bytes()].concat())
}

/// The most pages that the buffer of a write of up to 1 MiB can touch. Each segment may begin and end within one.
pub fn pages_for_any_write(page_bytes: u64) -> u16 {
    (abi::TRANSFER_BYTES_MAX as u64 / page_bytes) as u16 + 2 * SEGMENTS_MAX
}

/// Chooses among the features that the kernel offers.
pub fn agree(request: &mut Request, terms: Terms, max_pages: u16) -> io::Result<(InitOut, u64, u32)> {
    let offer: InitIn = request.take()?;
    let mut offered = u64::from(offer.flags);
    if offered & feature::INIT_EXT != 0 {
        offered |= u64::from(request.take::<u32>()?) << 32;
    }
    if offer.major != abi::MAJOR || offer.minor < abi::MINOR_OLDEST || !offered & REQUIRED != 0 {
        let version = format!("{}.{}", offer.major, offer.minor);
        return Err(io::Error::other(format!(
            "this kernel's FUSE ({version}) is too old; use Linux 5.14 or later"
        )));
    }
    let mut features = offered & if terms.oldest_kernel { IN_OLDEST_KERNEL } else { WANTED };
    match terms.mappings {
        Mappings::ReadOnly => features &= !feature::DIRECT_IO_ALLOW_MMAP,
        Mappings::Writable if features & feature::DIRECT_IO_ALLOW_MMAP == 0 => {
            let advice = "--writable-mappings takes Linux 6.6 or later; leave it out, and keep the files that need it on a local disk";
            return Err(io::Error::new(io::ErrorKind::Unsupported, advice));
        }
        Mappings::Writable | Mappings::AsOffered => {}
    }
    if features & feature::DIRECT_IO_ALLOW_MMAP != 0 {
        features &= !feature::AUTO_INVAL_DATA;
    }
    let answer = InitOut {
        major: abi::MAJOR,
        minor: abi::MINOR,
        max_readahead: offer.max_readahead,
        flags: features as u32,
        flags_high: (features >> 32) as u32,
        // A read-ahead that the kernel held back would lock pages that we have not heard of.
        max_background: u16::MAX,
        congestion_threshold: u16::MAX,
        max_write: abi::TRANSFER_BYTES_MAX as u32,
        max_pages,
        time_granularity_ns: 1,
        ..Default::default()
    };
    Ok((answer, features, offer.minor))
}
