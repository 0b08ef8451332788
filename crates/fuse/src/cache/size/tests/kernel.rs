//! How [`Slow`] answers the adapter.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::LocalBoxFuture;

use super::*;
use crate::kernel::*;
use crate::protocol::reply::Reply;

impl Kernel for Slow {
    fn notify(&self, notification: Notification) -> LocalBoxFuture<'static, bool> {
        if matches!(notification, Notification::DropPages(..)) {
            return Box::pin(ready(true));
        }
        self.notifications.update(|count| count + 1);
        Box::pin(pending())
    }

    fn rights_of(&self, _: NodeId) -> LocalBoxFuture<'static, Option<Rights>> {
        self.looks.update(|count| count + 1);
        Box::pin(ready(self.rights.get()))
    }

    fn is_own_stat(&self, thread: u32) -> bool {
        thread == OWN
    }

    fn size_of(&self, _: NodeId) -> LocalBoxFuture<'static, Option<u64>> {
        if self.is_starved.get() { Box::pin(pending()) } else { Box::pin(ready(Some(self.size.get()))) }
    }

    fn has_yet_to_raise(&self, _: NodeId) -> bool {
        self.is_starved.get() && !self.is_raiser_asleep.get()
    }

    fn expire_attributes(&self, _: NodeId) -> bool {
        !self.lacks_inode.get()
    }

    fn reply(&self, _: u64, _: Result<Reply, Errno>) {
        unreachable!()
    }

    fn background_max(&self) -> u64 {
        2
    }

    fn has_request(&self) -> bool {
        false
    }

    fn stat(&self, _: NodeId) -> LocalBoxFuture<'static, u32> {
        self.rights.set(Some(self.rights_after_stat.get().expect("the scene has a `stat`")));
        Box::pin(ready(OWN))
    }

    fn outlast_write_backs(&self, _: NodeId, _: Range<u64>) -> LocalBoxFuture<'static, bool> {
        Box::pin(ready(false))
    }

    fn outlast_lock_holder(&self, _: NodeId) -> LocalBoxFuture<'static, bool> {
        match self.is_unlocked.get() {
            Some(false) => Box::pin(pending()),
            is_unlocked => Box::pin(ready(is_unlocked.is_some())),
        }
    }

    fn is_ours(&self, _: u32) -> bool {
        unreachable!()
    }

    fn repeater(&self, _: [Vec<Bytes>; 2], _: bool) -> LocalBoxFuture<'static, Option<Walker>> {
        unreachable!()
    }

    fn walker(&self, _: Vec<Bytes>) -> LocalBoxFuture<'static, Option<Walker>> {
        unreachable!()
    }

    fn expire_dentries(&self, dir: NodeId, names: Vec<Bytes>) -> LocalBoxFuture<'static, ()> {
        let sent =
            Vec::from_iter(names.into_iter().map(|name| self.notify(Notification::ExpireDentry(dir, name))));
        Box::pin(async { drop(futures::future::join_all(sent).await) })
    }

    fn timeout_rounding(&self) -> std::time::Duration {
        std::time::Duration::from_millis(20)
    }

    fn can_expire_names(&self) -> bool {
        false
    }

    fn awaits_quiet(&self) -> bool {
        true
    }

    fn expire_names(&self, _inodes: Vec<NodeId>) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn review(&self, _inodes: Vec<NodeId>) -> LocalBoxFuture<'static, Option<crate::Review>> {
        Box::pin(async { None })
    }

    fn is_cut_off(&self) -> bool {
        false
    }

    fn times_requests_out(&self) -> bool {
        false
    }

    fn has_security_labels(&self) -> bool {
        false
    }

    fn habits(&self) -> crate::Habits {
        crate::Habits::default()
    }

    fn learn_generations(&self, _of: Generations) {}

    fn expect_dirty_pages(&self) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn expect_no_dirty_pages(&self) {}

    fn send_dirty_pages(&self) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn send_dirty_pages_of(
        &self,
        _inode: NodeId,
        _bytes: Range<u64>,
        _waits: bool,
    ) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn hold_pages(
        &self,
        _inode: NodeId,
        _parts: Vec<Range<u64>>,
        _only_user: Option<u32>,
    ) -> LocalBoxFuture<'static, Option<Holding>> {
        Box::pin(async { None })
    }

    fn has_futexes(&self) -> bool {
        false
    }

    fn wake_futexes(&self, _inode: NodeId, _offsets: Vec<u64>) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    fn note_waiter(&self, _thread: u32) {}

    fn request_pages_limit(&self) -> Option<u16> {
        None
    }

    fn page_bytes(&self) -> u64 {
        4096
    }
}

impl Callers for Slow {
    fn has_run(&self, _: u32) -> LocalBoxFuture<'static, ()> {
        Box::pin(pending())
    }

    fn lend_priority(&self, _: u32) {
        self.has_let_all_run.update(|had| had || self.heeds_loans.get());
    }

    fn may_wait_for_page(&self, _: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(ready(!self.is_behind_a_lock.get()))
    }

    fn credentials(&self, _: u32, _: u32, _: u32) -> Option<Credentials> {
        unreachable!()
    }

    fn look_at(&self, _: u32) -> LocalBoxFuture<'static, Sight> {
        Box::pin(ready(match () {
            () if self.has_let_all_run.get() => Sight::Elsewhere,
            () if self.is_starved.get() => Sight::Running { user_ticks: 0 },
            () => Sight::Blocked,
        }))
    }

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

    fn has_gone_on(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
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

    fn purpose(&self, _thread: u32) -> LocalBoxFuture<'static, Purpose> {
        Box::pin(async { Purpose::Unknown })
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

    fn is_checking(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn check_by(&self, _thread: u32, _uid: u32) -> LocalBoxFuture<'static, Option<Check>> {
        Box::pin(async { None })
    }

    fn is_about_to_create(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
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

    fn killed(&self, _thread: u32, _may_be_gone: bool) -> LocalBoxFuture<'static, ()> {
        Box::pin(std::future::pending())
    }

    fn grace(&self) -> std::time::Duration {
        GRACE
    }
}

impl Watchdog for Slow {
    fn post_grant(&self, _inode: NodeId) -> Option<Posted> {
        Some(Box::new(self.grants.clone()))
    }

    fn post_gate(&self, _dir: NodeId) -> Option<Posted> {
        Some(Box::new(()))
    }

    fn keep_callers(&self, _until: allmend_env::Instant) -> bool {
        true
    }

    fn post_pages(&self, _inode: NodeId, _kind: crate::PageKind) -> Option<Posted> {
        None
    }

    fn post(&self, _inode: NodeId) -> Option<Posted> {
        None
    }

    fn post_seek(&self, _inode: NodeId, _thread: u32) -> Option<Posted> {
        None
    }
}
