//! The adapter's looks at programs. One that may block runs on another thread.

use std::collections::BTreeSet;
use std::ops::Range;

use allmend_fuse::{Buffer, Callers, Check, Credentials, Place, Purpose, Sight, Transfer, Write, WriteCall};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rustix::process::{Pid, test_kill_process};

use super::Device;
use crate::callers::priority::LOAN;
use crate::callers::{checks, procfs, purposes, syscall, writers};
use crate::looks;
use crate::threads::spawn_blocking;

/// How long a look at a caller's memory may take. The guess that then stands is the one that loses no data.
const LOOK_MAX: std::time::Duration = std::time::Duration::from_secs(2);

impl Callers for Device {
    fn credentials(&self, thread: u32, uid: u32, gid: u32) -> Option<Credentials> {
        self.procfs.credentials(thread, uid, gid)
    }

    fn has_run(&self, thread: u32) -> LocalBoxFuture<'static, ()> {
        procfs::has_run(thread).boxed_local()
    }

    fn lend_priority(&self, thread: u32) {
        let board = self.board.clone();
        if let Some(loan) = board.notices().loans.lend(thread) {
            allmend_env::spawn(allmend_env::sleep(LOAN).map(move |()| board.notices().loans.end(loan)));
        }
    }

    fn look_at(&self, thread: u32) -> LocalBoxFuture<'static, Sight> {
        procfs::look_at(thread).boxed_local()
    }

    fn has_gone_on(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || syscall::has_gone_on(thread)).map(Result::unwrap_or_default).boxed_local()
    }

    fn may_wait_for_page(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || syscall::may_wait_for_page(thread));
        look.map(|may| may.unwrap_or(true)).boxed_local()
    }

    fn write_call(&self, write: Write, needs_place: bool) -> LocalBoxFuture<'static, WriteCall> {
        let connection = self.connection;
        let look = spawn_blocking(move || writers::write_call(&write, needs_place, connection));
        look.map(|call| call.unwrap_or(WriteCall::at(Place::Doubtful))).boxed_local()
    }

    fn hides_call(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || looks::read(thread, "syscall").is_none())
            .map(|it| it.unwrap_or(true))
            .boxed_local()
    }

    fn may_be_a_piece(&self, write: &Write) -> bool {
        !self.glances.is_writing(write.thread, write.data.len())
    }

    fn has_short_words(&self, thread: u32) -> bool {
        crate::callers::dialects::has_short_words(thread)
    }

    fn is_ring_worker(&self, thread: u32) -> bool {
        procfs::is_ring_worker(thread)
    }

    fn may_be_in_a_ring(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || writers::may_be_in_a_ring(thread));
        // The look may wait for a `munmap` or an `execve` that waits for this request.
        allmend_env::timeout(LOOK_MAX, look).map(|it| !matches!(it, Ok(Ok(false)))).boxed_local()
    }

    fn goes_by_position(&self, transfer: Transfer) -> LocalBoxFuture<'static, Option<bool>> {
        let look = async move {
            allmend_env::failpoint("mount.position.before_look").await;
            spawn_blocking(move || writers::goes_by_position(transfer)).await.ok()?
        };
        allmend_env::timeout(LOOK_MAX, look).map(|it| it.ok()?).boxed_local()
    }

    fn asks_to_truncate(&self, thread: u32, size: u64) -> LocalBoxFuture<'static, Option<bool>> {
        writers::asks_to_truncate(thread, size, LOOK_MAX).boxed_local()
    }

    fn has_as_output(&self, thread: u32, ino: u64) -> bool {
        crate::callers::descriptors::has_as_output(thread, ino)
    }

    fn kept_open(&self, thread: u32, among: BTreeSet<u64>) -> LocalBoxFuture<'static, BTreeSet<u64>> {
        let look = spawn_blocking(move || crate::callers::descriptors::kept_open(thread, &among));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn purpose(&self, thread: u32) -> LocalBoxFuture<'static, Purpose> {
        let look = spawn_blocking(move || purposes::purpose(thread));
        look.map(|purpose| purpose.unwrap_or(Purpose::Unknown)).boxed_local()
    }

    fn program_of(&self, thread: u32) -> Option<allmend_fuse::Program> {
        crate::callers::programs::program_of(thread)
    }

    fn command_of(&self, process: u32) -> LocalBoxFuture<'static, Option<String>> {
        let look = spawn_blocking(move || crate::callers::programs::command_of(process));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn is_changing_owner(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || purposes::is_changing_owner(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn is_opening_handle(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || purposes::is_opening_handle(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn is_listing_xattrs(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || purposes::is_listing_xattrs(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn open_flags(&self, thread: u32) -> LocalBoxFuture<'static, Option<libc::c_int>> {
        let look = spawn_blocking(move || purposes::open_flags(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn is_checking(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || checks::check(thread, 0).is_some());
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn check_by(&self, thread: u32, uid: u32) -> LocalBoxFuture<'static, Option<Check>> {
        match self.glances.check(thread, uid) {
            Some(check) => std::future::ready(check).boxed_local(),
            None => spawn_blocking(move || checks::check(thread, uid))
                .map(Result::unwrap_or_default)
                .boxed_local(),
        }
    }

    fn is_about_to_create(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = move || checks::is_about_to_create(thread);
        match self.glances.is_about_to_create(thread) {
            Some(is) => std::future::ready(is).boxed_local(),
            None => spawn_blocking(look).map(Result::unwrap_or_default).boxed_local(),
        }
    }

    fn is_in_first_user_namespace(&self, thread: u32) -> bool {
        procfs::is_in_first_user_namespace(thread)
    }

    fn is_within(&self, thread: u32, start: &'static str) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || checks::is_within(thread, start)).map(Result::unwrap_or_default).boxed_local()
    }

    fn buffer_of(
        &self,
        thread: u32,
        ino: u64,
        bytes: Range<u64>,
        may_repeat: bool,
    ) -> LocalBoxFuture<'static, Buffer> {
        let connection = self.connection;
        let look = spawn_blocking(move || syscall::buffer_of(thread, connection, ino, bytes, may_repeat));
        look.map(|buffer| buffer.unwrap_or(Buffer::MappedSomewhere)).boxed_local()
    }

    fn held_files(&self) -> LocalBoxFuture<'static, BTreeSet<u64>> {
        self.own_calls.held_files().boxed_local()
    }

    fn futex_waits(&self) -> LocalBoxFuture<'static, BTreeSet<(u64, u64)>> {
        self.own_calls.futex_waits().boxed_local()
    }

    fn copies_under_way(
        &self,
        threads: Vec<u32>,
        which: allmend_fuse::Copies,
    ) -> LocalBoxFuture<'static, Option<Vec<allmend_fuse::FileBytes>>> {
        let connection = self.connection;
        spawn_blocking(move || crate::callers::copiers::copies_under_way(connection, &threads, which))
            .map(Result::ok)
            .boxed_local()
    }

    fn is_reading_xattr(&self, thread: u32, name: &'static [u8]) -> LocalBoxFuture<'static, Option<bool>> {
        let look = spawn_blocking(move || syscall::is_reading_xattr(thread, name));
        look.map(|is_reading| is_reading.ok().flatten()).boxed_local()
    }

    fn killed(&self, thread: u32, may_be_gone: bool) -> LocalBoxFuture<'static, ()> {
        procfs::killed(thread, may_be_gone).boxed_local()
    }

    fn has_ended(&self, thread: u32) -> bool {
        Pid::from_raw(thread as i32).is_some_and(|it| test_kill_process(it) == Err(rustix::io::Errno::SRCH))
    }

    fn grace(&self) -> std::time::Duration {
        allmend_fuse::GRACE
    }
}
