//! An ordinary user's calls, however many, take neither a node's thread nor its memory. See `SECURITY.md`.
//!
//! Every node here panics if its event loop is held for half a second of its own processor time.

#![allow(unsafe_code, reason = "the C library has no wrappers for asynchronous I/O")]

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;

use crate::common::{Farm, Setup, wait_until};

/// Under `FxHash`, all names of 16 bytes that begin with its own first constant have one value.
#[test]
fn many_links_whose_names_would_collide_in_a_table_without_a_key_hold_up_no_node() {
    const LINKS: u64 = 30_000;
    let farm = Farm::with(2, Setup { time_limit: Duration::from_secs(600), ..Setup::default() });
    let dir = farm.path(0, "dir");
    fs::create_dir(&dir).unwrap();
    File::create(dir.join("file")).unwrap();
    for number in 0..LINKS {
        let name = [&0x243f_6a88_85a3_08d3_u64.to_le_bytes(), format!("{number:08}").as_bytes()].concat();
        fs::hard_link(dir.join("file"), dir.join(OsStr::from_bytes(&name))).unwrap();
    }
    fs::rename(farm.path(1, "dir"), farm.path(1, "moved")).unwrap();
    assert!(!dir.exists());
    // The kernel keeps the dentries of a directory that it has followed. A remount drops all that are unused (`shrink_dcache_sb`).
    farm.shell("mount -i -o remount 0");
    wait_until("the kernel to forget them all at once", || farm.node(0).counter("/fuse/inodes") < LINKS / 2);
    farm.finish();
}

fn peak_bytes(farm: &Farm) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", farm.node(0).pid())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}

#[test]
fn one_asynchronous_write_of_a_gibibyte_takes_little_of_a_nodes_memory() {
    const MIB: usize = 1 << 20;
    const VECTORS: usize = 1024;
    const PWRITEV: u16 = 8;
    let farm = Farm::new(1);
    let mut options = File::options();
    let file =
        options.create(true).write(true).custom_flags(libc::O_DIRECT).open(farm.path(0, "file")).unwrap();
    file.set_len((VECTORS * MIB) as u64).unwrap();
    let buffer = vec![1u8; MIB];
    let vectors = vec![libc::iovec { iov_base: buffer.as_ptr().cast_mut().cast(), iov_len: MIB }; VECTORS];
    let (before, mut context, mut event) = (peak_bytes(&farm), 0u64, [0i64; 4]);
    // SAFETY: zeros are a valid `iocb`, and all that it points to outlives the transfer, which is waited for.
    unsafe {
        let mut block: libc::iocb = std::mem::zeroed();
        (block.aio_fildes, block.aio_lio_opcode) = (file.as_raw_fd() as u32, PWRITEV);
        (block.aio_buf, block.aio_nbytes) = (vectors.as_ptr() as u64, VECTORS as u64);
        assert_eq!(libc::syscall(libc::SYS_io_setup, 1, &raw mut context), 0);
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, 1i64, &[&raw mut block]), 1);
        while libc::syscall(libc::SYS_io_getevents, context, 1i64, 1i64, &raw mut event, 0usize) != 1 {}
        libc::syscall(libc::SYS_io_destroy, context);
    }
    assert_eq!(event[2], (VECTORS * MIB) as i64);
    let grown = peak_bytes(&farm) - before;
    assert!(grown < 256 * MIB as u64, "the node took {} MiB", grown >> 20);
    drop(file);
    farm.finish();
}
