//! What the adapter sees of a simulated machine's programs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use allmend_env::sleep;
use allmend_fuse::{
    Buffer, Callers, Check, Copies, Credentials, FileBytes, Place, Program, Purpose, Sight, Transfer, Write,
    WriteCall, ending,
};
use allmend_kernel_model::Call;
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::Machine;

impl Callers for Machine {
    fn credentials(&self, thread: u32, uid: u32, _: u32) -> Option<Credentials> {
        let found = self.kernel.credentials_of(thread).filter(|found| found.uid == uid)?;
        Some(Credentials {
            capabilities: if found.uid == 0 { u64::MAX } else { 0 },
            ..Credentials::default()
        })
    }

    fn purpose(&self, thread: u32) -> LocalBoxFuture<'static, Purpose> {
        let purpose = match self.kernel.call_of(thread) {
            Call::Stat | Call::Open | Call::Create => Purpose::Look { climbs: false },
            Call::Rename(flags) => {
                // Not every node may read its callers' memory.
                let paths = self.kernel.paths_of(thread).filter(|_| self.mount.number.is_multiple_of(2));
                let endings = paths.map(|paths| paths.map(|it| ending(it.as_bytes())));
                Purpose::Rename { climbs: false, may_replace: flags != libc::RENAME_NOREPLACE, endings }
            }
            Call::Remove => Purpose::Remove { climbs: false },
            Call::Change => Purpose::Change { climbs: false },
            Call::Other => Purpose::Other { climbs: false },
        };
        Box::pin(async move { purpose })
    }

    fn is_checking(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        std::future::ready(self.kernel.is_checking(thread)).boxed_local()
    }

    fn check_by(&self, thread: u32, _: u32) -> LocalBoxFuture<'static, Option<Check>> {
        let check = match self.kernel.call_of(thread) {
            Call::Create => Check::OfCreate,
            Call::Rename(0) => Check::OfRename,
            Call::Remove => Check::OfRemoval,
            _ => Check::Plain,
        };
        std::future::ready(self.kernel.is_checking(thread).then_some(check)).boxed_local()
    }

    fn is_about_to_create(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        std::future::ready(self.kernel.is_in_atomic_open(thread)).boxed_local()
    }

    fn look_at(&self, thread: u32) -> LocalBoxFuture<'static, Sight> {
        let sight = match () {
            () if !self.kernel.is_in_call(thread) => Sight::Elsewhere,
            () if self.kernel.is_asleep(thread) => Sight::Blocked,
            () => Sight::Running { user_ticks: 0 },
        };
        Box::pin(async move { sight })
    }

    fn grace(&self) -> Duration {
        match self.farm.upgrade().is_some_and(|farm| farm.scenario.kills_programs()) {
            // A node gives none just after it has let another caller go.
            true => Duration::ZERO,
            false => allmend_fuse::GRACE,
        }
    }

    fn killed(&self, thread: u32, _: bool) -> LocalBoxFuture<'static, ()> {
        if !self.farm.upgrade().is_some_and(|farm| farm.scenario.kills_programs()) {
            return Box::pin(std::future::pending());
        }
        let kernel = self.kernel.clone();
        Box::pin(async move {
            while !kernel.is_killed(thread) {
                sleep(Duration::from_millis(50)).await;
            }
        })
    }

    fn has_run(&self, thread: u32) -> LocalBoxFuture<'static, ()> {
        let kernel = self.kernel.clone();
        Box::pin(async move {
            while kernel.is_runnable(thread) {
                sleep(Duration::from_millis(1)).await;
            }
        })
    }

    // The model leaves out the rest.

    fn program_of(&self, _thread: u32) -> Option<Program> {
        None
    }

    fn is_in_first_user_namespace(&self, _thread: u32) -> bool {
        true
    }

    fn is_within(&self, _thread: u32, _start: &'static str) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn command_of(&self, _process: u32) -> LocalBoxFuture<'static, Option<String>> {
        Box::pin(async { None })
    }

    fn lend_priority(&self, _thread: u32) {}

    fn has_gone_on(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn may_wait_for_page(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    fn write_call(&self, write: Write, _needs_place: bool) -> LocalBoxFuture<'static, WriteCall> {
        let place = if write.is_appender { Place::End } else { Place::Offset };
        Box::pin(async move { WriteCall::at(place) })
    }

    fn hides_call(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn may_be_a_piece(&self, _write: &Write) -> bool {
        false
    }

    fn has_short_words(&self, _thread: u32) -> bool {
        false
    }

    fn is_ring_worker(&self, _thread: u32) -> bool {
        false
    }

    fn may_be_in_a_ring(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn goes_by_position(&self, _transfer: Transfer) -> LocalBoxFuture<'static, Option<bool>> {
        Box::pin(async { Some(false) })
    }

    fn asks_to_truncate(&self, _thread: u32, _size: u64) -> LocalBoxFuture<'static, Option<bool>> {
        Box::pin(async { Some(true) })
    }

    fn kept_open(&self, _thread: u32, _among: BTreeSet<u64>) -> LocalBoxFuture<'static, BTreeSet<u64>> {
        Box::pin(async { BTreeSet::new() })
    }

    fn has_as_output(&self, _thread: u32, _ino: u64) -> bool {
        false
    }

    fn is_changing_owner(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn is_opening_handle(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn is_listing_xattrs(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn open_flags(&self, _thread: u32) -> LocalBoxFuture<'static, Option<libc::c_int>> {
        Box::pin(async { None })
    }

    fn buffer_of(
        &self,
        _thread: u32,
        _ino: u64,
        _bytes: Range<u64>,
        _may_repeat: bool,
    ) -> LocalBoxFuture<'static, Buffer> {
        Box::pin(async { Buffer::Elsewhere })
    }

    fn held_files(&self) -> LocalBoxFuture<'static, BTreeSet<u64>> {
        Box::pin(async { BTreeSet::new() })
    }

    fn futex_waits(&self) -> LocalBoxFuture<'static, BTreeSet<(u64, u64)>> {
        Box::pin(async { BTreeSet::new() })
    }

    fn copies_under_way(
        &self,
        _threads: Vec<u32>,
        _which: Copies,
    ) -> LocalBoxFuture<'static, Option<Vec<FileBytes>>> {
        Box::pin(async { Some(Vec::new()) })
    }

    fn is_reading_xattr(&self, _thread: u32, _name: &'static [u8]) -> LocalBoxFuture<'static, Option<bool>> {
        Box::pin(async { None })
    }
}
