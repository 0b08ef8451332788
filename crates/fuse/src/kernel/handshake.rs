//! The first request of a connection, which settles the features.
//!
//! `POSIX_ACL` has the kernel check permissions, as `default_permissions` does, before the node checks them again.
//!
//! Three are left out on purpose. `WRITEBACK_CACHE` would
//! have it keep writes from us. With `ATOMIC_O_TRUNC` it would zero `i_size` at some time after an `OPEN`. With
//! `ASYNC_DIO` one thread could send requests without limit.
//!
//! `AUTO_INVAL_DATA` is the [gate](crate::cache::gate) of cached reads. It also has whoever stores a new time or size drop the pages.

use std::io;

use allmend_env::{Part, uses};
use zerocopy::IntoBytes;

use super::Kernel;
use super::abi::{self, InitIn, InitOut, Opcode, feature};
use super::reply::Reply;
use super::request::Request;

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
    | feature::HANDLE_KILLPRIV_V2;
const IN_OLDEST_KERNEL: u64 = REQUIRED | feature::CACHE_SYMLINKS;
const WANTED: u64 = IN_OLDEST_KERNEL
    | feature::INIT_EXT
    | feature::HAS_EXPIRE_ONLY
    | feature::DIRECT_IO_ALLOW_MMAP
    | feature::HAS_SYNCFS;

/// How the kernel differs from Linux 5.14.
#[derive(Clone, Copy, Debug)]
pub struct Features {
    /// Whether a descriptor that bypasses the page cache can be mapped shared.
    pub maps_direct_files: bool,
    /// Whether dropping a page waits for a write-back that was begun before, as it does from Linux 6.16.
    pub drops_after_write_back: bool,
    /// Whether `sync` reaches the node through a [relay](super::sync_relay), and in no other way.
    pub needs_sync_relay: bool,
    /// Whether a notification can end a dentry's timeout without dropping it.
    pub expires_dentries: bool,
}

/// Answers the kernel's first request. With `oldest_kernel`, it agrees to nothing newer than Linux 5.14.
pub fn handshake(kernel: &dyn Kernel, request: &[u8], oldest_kernel: bool) -> io::Result<Features> {
    let request = Request::parse(request).filter(|request| request.opcode() == Some(Opcode::Init));
    let mut request = request.ok_or_else(|| io::Error::other("the kernel did not start the connection"))?;
    let (answer, features, minor) = agree(&mut request, oldest_kernel, kernel.page_bytes())?;
    kernel.reply(request.header.unique, Ok(Reply::Data(answer.as_bytes().to_vec().into())));
    Ok(Features {
        maps_direct_files: features & feature::DIRECT_IO_ALLOW_MMAP != 0,
        expires_dentries: features & feature::HAS_EXPIRE_ONLY != 0,
        drops_after_write_back: minor >= 44,
        needs_sync_relay: minor >= 45 && !oldest_kernel && features & feature::HAS_SYNCFS == 0,
    })
}

pub(super) fn agree(
    request: &mut Request,
    oldest_kernel: bool,
    page_bytes: u64,
) -> io::Result<(InitOut, u64, u32)> {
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
    let mut features = offered & if oldest_kernel { IN_OLDEST_KERNEL } else { WANTED };
    if uses(Part::Gate) {
        features = features & !feature::EXPLICIT_INVAL_DATA | feature::AUTO_INVAL_DATA;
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
        max_pages: (abi::TRANSFER_BYTES_MAX as u64 / page_bytes) as u16,
        time_granularity_ns: 1,
        ..Default::default()
    };
    Ok((answer, features, offer.minor))
}
