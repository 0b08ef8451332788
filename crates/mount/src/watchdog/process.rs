//! The life of the [`watchdog`](crate::watchdog)'s process, from its fork to its exit.
//!
//! It is forked from a process with threads, so it makes only plain system calls, and allocates nothing.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{mem, ptr, thread};

use allmend_cluster::{
    Readiness, Timing, notice_of_fence, question_of_life, question_of_pages, question_of_work,
};
use allmend_env::{Instant, now};
use allmend_fuse::protocol::abi::NodeId;
use allmend_fuse::tables::Field;
use allmend_fuse::{LAST_SIZE, WAIT_FOR_UNSEEN};

use crate::callers::procfs::{block_until_run, is_stopped, processor_time_ms};
use crate::device::board::{List, Notices, SharedMemory};
use crate::mountpoint::Connection;
use crate::watchdog::alarm::{Alarm, await_signal, died, has_ended};
use crate::watchdog::combing::Combers;
use crate::watchdog::evictor;
use crate::watchdog::gate::Gate;
use crate::watchdog::loss::Loss;
use crate::watchdog::messages::Messenger;
use crate::watchdog::relief::{Punctuality, Relief};
use crate::watchdog::sweep::{STEP, Sweep};

const WITH_PAGES: &[List] = &[List::Clean, List::Pinned, List::Writable];

/// The same, by what waits for them: the node's recovery, or only changes to their files. [`Punctuality`] allows each a time.
/// Those that cannot be dirty come first, since the others can use up the sweepers.
const BY_DEADLINE: [&[List]; 2] = [&[List::Clean, List::Writable], &[List::Pinned]];

/// How often the board is looked at while the node has no lease, once its pages are gone.
const SILENT_POLL: Duration = Duration::from_millis(20);

/// How long requests are failed after a kill. To end the connection fails those under way with another error than
/// `ENOTCONN`, and whoever has just reaped the node should not get that.
const REFUSING: Duration = Duration::from_millis(1500);

/// The same after any other end, for the reads that the gate has held up. They send their requests only once it is gone.
const REFUSING_HELD_READS: Duration = Duration::from_millis(300);

/// Sweepers that all sleep for this long, though requests are being failed, need the connection to end.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// Before Linux 6.9 the requests that the node had read are not sent again, so their numbers are tried, newest first, this
/// many at each step. The first step covers a request that it had not noted yet.
const NUMBERS_AT_ONCE: u64 = 1 << 14;

const ANSWERS_AT_ONCE: usize = 64;

/// A fenced node that runs for this long without ending hangs, and keeps its successor away.
const ENDING_MAX: Duration = Duration::from_secs(10);

/// How long combing may take before a fenced node's requests are taken from it.
const COMBING_MAX: Duration = Duration::from_millis(200);

/// What the process has of its node.
pub struct Watch<'a> {
    pub node: libc::pid_t,
    pub notices: &'a Notices,
    pub alarm: &'a Alarm,
    pub kernel: Messenger<'a>,
    pub abort: BorrowedFd<'a>,
    pub connection: Connection,
    /// `None` too once this process has closed it.
    pub gate: Cell<Option<&'a Gate>>,
    /// Where other nodes ask whether the pages are gone, and the answer that means yes.
    pub listener: Option<(&'a TcpListener, [u8; 16])>,
    pub has_answered: Cell<bool>,
    /// As in [`Options`](crate::Options).
    pub oldest_kernel: bool,
    /// Whether [`Messenger::await_lock`] does wait on this kernel.
    pub can_await_lock: bool,
    /// Set if the mount is to outlive the node.
    pub relief: Option<Relief<'a>>,
    pub loss: Loss,
    /// When the lease of a node that has ended would have run out.
    pub last_lease_end: Cell<Instant>,
    /// Whether all pages have been dropped since the node last had a lease.
    pub are_pages_gone: Cell<bool>,
    /// Since when pages may have lain behind busy ones.
    pub held_up_since: Cell<Option<Instant>>,
    /// Whether those of each part of [`BY_DEADLINE`] are still on their way out.
    pub are_going: Cell<[bool; 2]>,
    pub punctuality: Punctuality,
}

impl Watch<'_> {
    /// Closes every descriptor but its own, with `ready` last, and then watches.
    pub fn run(&self, ready: RawFd) -> ! {
        self.set_up_process(ready);
        let silent_since = Cell::new(None);
        let let_unmount_through = || {
            let end = self.notices.lease_end();
            // Only on a block device does it wait for an answer to `DESTROY`. Not at once, since the pages come first.
            if self.connection.major != 0 && now() > end + Timing::LEASE && silent_since.get() != Some(end) {
                silent_since.set(self.watch_for_unmount(end).then_some(end));
            }
        };
        let tried_from = Cell::new(None);
        let was_killed = self.watch_lease(|pause| {
            let_unmount_through();
            match self.relief {
                Some(relief) => self.end_hung_node(relief),
                None => self.fail_requests_that_keep_pages(&tried_from),
            }
            // SAFETY: a plain system call.
            let is_orphan = unsafe { libc::getppid() } != self.node;
            let signal = await_signal(&[has_ended(), died()], if is_orphan { Duration::ZERO } else { pause });
            (is_orphan || signal.is_some()).then_some(signal != Some(has_ended()))
        });
        self.punctuality.note_lease(self.notices);
        self.last_lease_end.set(self.notices.lease_end());
        self.notices.end_lease();
        self.notices.loans.end_all();
        if let Some(relief) = self.relief.filter(|_| was_killed) {
            self.loss.note(self.notices);
            let is_relieved = self.watch_lease(|pause| {
                let_unmount_through();
                relief.wait(self.node, self.notices, &self.punctuality, pause)
            });
            if is_relieved {
                self.close_gate();
                // The successor has dropped the pages.
                self.stay_behind(&[]);
                // SAFETY: it ends the process.
                unsafe { libc::_exit(0) }
            }
        }
        self.watch_lease(|pause| {
            let left = self.notices.callers_kept_until().saturating_duration_since(now());
            thread::sleep(left.min(pause));
            left.is_zero().then_some(())
        });
        self.wind_up(was_killed);
        // SAFETY: it ends the process.
        unsafe { libc::_exit(0) }
    }

    /// Whether the node has been fenced, and its requests keep pages in the kernel.
    fn keeps_pages(&self) -> bool {
        self.loss.since(self.notices).is_some()
            && self.held_up_since.get().is_some_and(|since| since.elapsed() > COMBING_MAX)
    }

    /// Such a node would fail them all when it woke. Those that it had read have been `tried_from` that number up.
    fn fail_requests_that_keep_pages(&self, tried_from: &Cell<Option<u64>>) {
        if self.keeps_pages() && self.notices.callers_kept_until() <= now() {
            let end = tried_from.get().unwrap_or_else(|| self.notices.last_request() + NUMBERS_AT_ONCE);
            tried_from.set(Some(self.refuse_numbers_below(end)));
            self.kernel.refuse_requests(STEP);
        }
    }

    /// Fails the requests that the node had read, among some numbers before `end`. Returns the first of those.
    fn refuse_numbers_below(&self, end: u64) -> u64 {
        let start = end.saturating_sub(NUMBERS_AT_ONCE);
        self.kernel.refuse_read_requests(start..end);
        start
    }

    /// A node that has been fenced or has handed over can only end. One that is stopped would not, and would keep its successor away.
    fn end_hung_node(&self, relief: Relief) {
        // Nobody fences one that has left the view, or was alone in it.
        if relief.has_handed_over(self.node) && self.notices.lease_end() <= now() {
            self.loss.note(self.notices);
        }
        let Some(since) = self.loss.since(self.notices) else { return };
        if (self.keeps_pages() || is_stopped(self.node as u32) || since.elapsed() > ENDING_MAX)
            && self.notices.lease_end() <= now()
            && let Some(node) = rustix::process::getppid().filter(|it| it.as_raw_pid() == self.node)
        {
            _ = rustix::process::kill_process(node, rustix::process::Signal::KILL);
        }
    }

    fn set_up_process(&self, ready: RawFd) {
        // SAFETY: plain system calls on memory of this frame. `ready` is never used again.
        unsafe {
            let mut all: libc::sigset_t = mem::zeroed();
            libc::sigfillset(&mut all);
            libc::sigprocmask(libc::SIG_SETMASK, &all, ptr::null_mut());
            libc::signal(libc::SIGCHLD, libc::SIG_IGN);
            // A signal for the node's whole process group must not take us along.
            libc::setsid();
            libc::prctl(libc::PR_SET_NAME, c"fuse-watchdog".as_ptr());
            libc::prctl(libc::PR_SET_PDEATHSIG, died());
            // Other nodes count on its speed, however busy the machine. Only root may ask for this.
            libc::setpriority(libc::PRIO_PROCESS, 0, -20);
            // That counts only within its session, if the kernel schedules by those.
            _ = rustix::fs::open(
                c"/proc/self/autogroup",
                rustix::fs::OFlags::WRONLY,
                rustix::fs::Mode::empty(),
            )
            .and_then(|group| rustix::io::write(group, b"-20"));
            self.close_all_but([self.abort.as_raw_fd(), self.kernel.0.as_raw_fd(), ready].map(Some));
            crate::mountpoint::hold_namespace();
            libc::close(ready);
        }
    }

    /// Closes every descriptor but the gate, the listener, the alarm and these. The rest must never be used again.
    fn close_all_but(&self, [a, b, c]: [Option<RawFd>; 3]) {
        let gate = self.gate.get().map(|gate| gate.0.as_raw_fd());
        let line = self.relief.map(|relief| relief.line.as_raw_fd());
        let listener = self.listener.map(|(listener, _)| listener.as_raw_fd());
        let [timer, signals] = self.alarm.descriptors().map(Some);
        let mut kept = [a, b, c, gate, line, listener, timer, signals, Some(RawFd::MAX)];
        kept.sort_unstable();
        let mut first = 0;
        for fd in kept.into_iter().flatten() {
            if first < fd {
                // SAFETY: this process exits without dropping any owner of a descriptor.
                unsafe { libc::syscall(libc::SYS_close_range, first, fd - 1, 0) };
            }
            first = fd.saturating_add(1);
        }
    }

    /// Shuts the gate and drops the pages whenever the lease is out, until `wait` has a result. That is told how long it may take.
    fn watch_lease<T>(&self, wait: impl Fn(Duration) -> Option<T>) -> T {
        let (drop_pages, fork) = (|inode| self.kernel.drop_pages(inode), || self.fork());
        let (mut lapse, mut pause) = (None::<(Instant, _, _)>, Duration::ZERO);
        loop {
            if let Some(result) = wait(pause) {
                return result;
            }
            let end = self.notices.lease_end();
            self.punctuality.note_lease(self.notices);
            lapse.take_if(|(since, ..)| *since != end);
            if now() < end {
                self.held_up_since.set(None);
                self.are_pages_gone.set(false);
                self.are_going.set([false; _]);
                self.answer_with(false, false);
                self.alarm.sleep(self.listener.map(|(listener, _)| listener));
                // Whoever has called has yet to say what for.
                pause = self.notices.lease_end().saturating_duration_since(now()).min(SILENT_POLL);
                continue;
            }
            // Each time, since the node may have been about to open it. A read is better off waiting for a successor behind it.
            self.gate.get().filter(|_| self.last_lease_end.get() <= now()).inspect(|gate| gate.shut());
            let (_, sweeps, combers) = lapse.get_or_insert_with(|| {
                self.expire_grants();
                let sweeps = BY_DEADLINE.map(|lists| Sweep::new(self.notices, lists, &drop_pages, &fork));
                // SAFETY: zero is a valid counter.
                (end, sweeps, unsafe { SharedMemory::<Combers>::zeroed() })
            });
            for sweep in sweeps.iter_mut() {
                sweep.advance(|inode| combers.iter().for_each(|combers| self.comb_file(inode, combers)));
            }
            let has_looked = self.note_hold_up(sweeps, combers.as_deref().ok());
            let are_gone = sweeps.iter().all(Sweep::is_done) && self.notices.lease_end() == end;
            self.are_pages_gone.update(|were| were || are_gone);
            self.evict_if_unheard();
            let left = match has_looked && self.held_up_since.get().is_none() {
                // A busy page is dirty, which is a loss in any case, or has yet to be filled.
                true => [Some([0; _]); 2],
                false => [sweeps[0].last_files(), sweeps[1].blocked_files()],
            };
            if let Some(relief) = self.relief.filter(|_| self.notices.lease_end() == end) {
                self.punctuality.note_pages(relief.header, left);
            }
            self.are_going.set(sweeps.each_ref().map(|it| !it.is_at_rest() && !self.kernel.has_ended()));
            self.answer_with(are_gone, has_looked);
            let is_at_rest = sweeps.iter().all(|sweep| sweep.is_done() || sweep.asleep_for() > Timing::LEASE);
            pause = if is_at_rest { SILENT_POLL } else { STEP };
        }
    }

    /// Starts the [`evictor`], once, if pages may be left and the kernel has the file system but takes no notification.
    fn evict_if_unheard(&self) {
        let Self { notices, kernel, .. } = *self;
        let is_due = !(self.are_pages_gone.get() || notices.has_left() || notices.has_evicted.load(SeqCst))
            && kernel.has_ended()
            && !kernel.drop_some_pages(NodeId::ROOT, 0..1)
            && self.gate.get().is_some_and(Gate::is_needed);
        match is_due.then(|| self.fork()) {
            Some(0) => {
                _ = evictor::become_one(notices, WITH_PAGES, self.connection);
                // SAFETY: it ends the process.
                unsafe { libc::_exit(1) }
            }
            Some(1..) => notices.has_evicted.store(true, SeqCst),
            _ => {}
        }
    }

    /// Makes the kernel discard the replies that would start a timeout after the lease. It takes a microsecond for each busy thread.
    fn expire_grants(&self) {
        self.notices.inodes(List::Granted).for_each(|inode| self.kernel.expire_attributes(inode));
    }

    /// Notes whether pages may lie behind busy ones. False while the `sweeps` have yet to show that.
    fn note_hold_up(&self, sweeps: &mut [Sweep], combers: Option<&Combers>) -> bool {
        if !sweeps.iter().all(Sweep::is_at_rest) {
            return false;
        }
        let has_successor_passed = |it: Relief| it.header.get(Field::FillsPassed) == self.node as u64;
        let is_passed =
            combers.is_some_and(Combers::are_done) || self.relief.is_some_and(has_successor_passed);
        let is_over = |sweep: &Sweep| sweep.is_done() || is_passed && !sweep.has_files_waiting();
        let is_held_up = !sweeps.iter().all(is_over);
        self.held_up_since.update(|since| is_held_up.then(|| since.unwrap_or_else(now)));
        if self.loss.since(self.notices).is_some() {
            sweeps
                .iter_mut()
                .filter(|it| !it.is_done() && it.has_files_waiting())
                .for_each(Sweep::forget_sweepers);
        }
        true
    }

    /// Returns once each seek in `inode` that the node has answered has read the size. One wait, `unseen_until` then, does for
    /// all those from other PID namespaces, of which the board can have thousands.
    fn outlast_seeks(&self, inode: NodeId, unseen_until: Instant) {
        self.notices.outlast_seeks(inode, |thread| match thread {
            0 => thread::sleep(unseen_until.saturating_duration_since(now())),
            _ => block_until_run(thread),
        });
    }

    /// Starts a child that ends the connection when the last mount has gone, as the kernel itself does for a plain mount. It
    /// watches for as long as the lease has this `end`. False if it could not be started.
    fn watch_for_unmount(&self, end: Instant) -> bool {
        let (watchdog, child) = (rustix::process::getpid(), self.fork());
        if child != 0 {
            return child > 0;
        }
        // It has the device open, and so must not outlive this process.
        _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
        while rustix::process::getppid() == Some(watchdog)
            && self.notices.lease_end() == end
            && !self.kernel.has_ended()
        {
            if self.kernel.is_unmounted() {
                _ = rustix::io::write(self.abort, b"1");
            }
            thread::sleep(SILENT_POLL);
        }
        // SAFETY: it ends the process.
        unsafe { libc::_exit(0) }
    }

    /// Leaves the kernel nothing to answer by itself, and ends the connection.
    fn wind_up(&self, was_killed: bool) {
        let Self { notices, kernel, .. } = *self;
        self.gate.get().inspect(|gate| gate.shut());
        self.expire_grants();
        let has_all_requests = !self.oldest_kernel && kernel.resend_requests();
        // Where no seek can be waited for, the gate stays shut instead.
        let (unseen_until, hides) =
            (now() + WAIT_FOR_UNSEEN, self.can_await_lock || self.gate.get().is_none());
        let (drop_pages, fork) = (|inode| kernel.drop_pages(inode), || self.fork());
        // In this order, or the last page would show zeros past the true end, and a seek the size that hides it.
        let hide_end = |inode| {
            // Older kernels heed this after `umount -f` too. Chance must not decide whether their gate stays.
            let is_heard = kernel.drop_pages(inode) && !kernel.has_ended();
            if hides {
                self.outlast_seeks(inode, unseen_until);
                // A seek that needed no request has that lock.
                kernel.await_lock(inode);
                kernel.raise_size(inode, LAST_SIZE);
            }
            is_heard
        };
        let [unpinned, pinned] = BY_DEADLINE.map(|lists| Sweep::new(notices, lists, &drop_pages, &fork));
        let mut sweeps = [unpinned, pinned, Sweep::new(notices, &[List::Open], &hide_end, &fork)];
        self.complete(&mut sweeps, has_all_requests);
        self.are_going.set([false; _]);
        let [pages @ .., ends] = &sweeps;
        if !pages.iter().all(Sweep::is_done) {
            self.evict_if_unheard();
        }
        let refusing = match self.gate.get() {
            _ if has_all_requests && was_killed => REFUSING,
            Some(_) => REFUSING_HELD_READS,
            None => Duration::ZERO,
        };
        let is_in_time = notices.has_left() || now() < self.last_lease_end.get() + Timing::LEASE_MARGIN;
        if hides && ends.is_done() && (is_in_time || self.deny_waiting_reads()) {
            // Every read now sends a request, and so fails with `ENOTCONN` like any other call.
            self.close_gate();
        }
        let until = now() + refusing;
        while now() < until && kernel.refuse_requests(SILENT_POLL) {
            self.answer(pages);
        }
        _ = rustix::io::write(self.abort, b"1");
        self.stay_behind(pages);
    }

    /// Fails the reads that are waiting at the gate now. False if it cannot.
    fn deny_waiting_reads(&self) -> bool {
        let Some(gate) = self.gate.get() else { return true };
        // SAFETY: this process has one thread.
        let child = unsafe { libc::fork() };
        if child == 0 {
            // This waits for the opens of their files, which the parent refuses.
            self.close_all_but([None; _]);
            gate.deny_taken_reads();
            gate.deny_reads();
            // SAFETY: it ends the process.
            unsafe { libc::_exit(0) }
        }
        // SAFETY: a plain system call.
        while child > 0 && unsafe { libc::waitpid(child, ptr::null_mut(), libc::WNOHANG) } == 0 {
            if !self.kernel.refuse_requests(STEP) {
                thread::sleep(STEP);
            }
        }
        child > 0
    }

    /// Fails requests until the `sweeps` are done, or have begun every file and are stuck. The first two drop the pages.
    fn complete(&self, sweeps: &mut [Sweep; 3], has_all_requests: bool) {
        let is_over = |sweep: &Sweep| {
            sweep.is_done()
                || sweep.asleep_for() >= STUCK_AFTER
                    && !sweep.has_files_waiting()
                    && !self.notices.has_seeks()
        };
        let mut tried_from = if has_all_requests { 0 } else { self.notices.last_request() + NUMBERS_AT_ONCE };
        while !sweeps.iter().all(is_over) {
            tried_from = self.refuse_numbers_below(tried_from);
            for sweep in sweeps.iter_mut() {
                sweep.advance(|_| {});
                if sweep.has_files_waiting() && sweep.asleep_for() > SILENT_POLL {
                    sweep.forget_sweepers();
                }
            }
            if !self.kernel.refuse_requests(STEP) {
                return;
            }
            let [pages @ .., _] = &*sweeps;
            self.are_going.set(pages.each_ref().map(|it| !it.is_done() && it.asleep_for() < STUCK_AFTER));
            self.answer(pages);
        }
    }

    /// Leaves a child to do what may outlast the connection, since the node waits for this process. `SIGTERM` ends it.
    ///
    /// It tells a recoverer that has yet to ask. And if some file's end could not be hidden, it keeps the gate shut and fails
    /// the reads, for as long as the kernel has the file system.
    fn stay_behind(&self, pages: &[Sweep]) {
        let until = now() + Timing::DROP_TIME_MAX;
        let is_needed = || {
            self.gate.get().is_some_and(Gate::is_needed)
                || self.notices.has_many_pages() && !self.has_answered.get() && now() < until
        };
        // SAFETY: this process has one thread.
        if is_needed() && unsafe { libc::fork() } == 0 {
            // It must not itself keep the file system.
            self.close_all_but([None; _]);
            _ = rustix::process::chdir(c"/");
            self.gate.get().inspect(|gate| gate.deny_taken_reads());
            while is_needed() && await_signal(&[libc::SIGTERM], SILENT_POLL).is_none() {
                self.answer(pages);
                self.gate.get().inspect(|gate| gate.deny_reads());
            }
        }
    }

    /// Tells those who are asking whether the sweeps of the `pages` are done.
    fn answer(&self, pages: &[Sweep]) {
        self.answer_with(pages.iter().all(Sweep::is_done), true);
    }

    /// Tells them whether the pages `are_gone`, and one who reports a fence whether all else `is_done` that the fence calls for.
    fn answer_with(&self, are_gone: bool, is_done: bool) {
        let Some((listener, token)) = self.listener else { return };
        let readiness = match self.held_up_since.get() {
            Some(_) if !are_gone => Readiness::HeldUp,
            _ if self.are_going.get()[0] => Readiness::Dropping,
            _ if is_done && (self.relief.is_none() || self.loss.since(self.notices).is_some()) => {
                Readiness::Ready
            }
            _ => Readiness::AtWork,
        };
        let until = now() + STEP;
        for mut asker in listener.incoming().map_while(Result::ok).take(ANSWERS_AT_ONCE) {
            let words = hear(&mut asker, until);
            let is_parent = || rustix::process::getppid().is_some_and(|it| it.as_raw_pid() == self.node);
            let lives = || is_parent() && self.loss.since(self.notices).is_none();
            if words == Some(question_of_life(token)) {
                _ = asker.write_all(&[(lives() && !is_stopped(self.node as u32)).into()]);
            } else if words == Some(question_of_work(token)) {
                let time = lives().then(|| processor_time_ms(self.node as u32)).flatten();
                _ = asker.write_all(&time.unwrap_or_default().to_le_bytes());
            } else if words == Some(question_of_pages(token)) {
                _ = asker.write_all(&[self.are_going.get().contains(&true).into()]);
            } else if words == Some(notice_of_fence(token)) {
                self.loss.note(self.notices);
                _ = asker.write_all(&[readiness as u8]);
            } else {
                self.has_answered.set(are_gone && asker.write_all(&token).is_ok());
            }
        }
    }

    /// Starts to [comb](crate::watchdog::combing) the rest of a file whose drop is blocked.
    fn comb_file(&self, inode: NodeId, combers: &Combers) {
        combers.start(|| self.fork(), |pages| _ = self.kernel.drop_some_pages(inode, pages));
    }

    /// Makes a child that may block for long, and so must not keep the gate.
    fn fork(&self) -> libc::pid_t {
        // SAFETY: this process has one thread.
        let child = unsafe { libc::fork() };
        if child == 0 {
            self.close_gate();
        }
        child
    }

    fn close_gate(&self) {
        // SAFETY: this process never drops the gate, and no longer has a way to it.
        self.gate.take().inspect(|gate| _ = unsafe { libc::close(gate.0.as_raw_fd()) });
    }
}

/// What a `caller` says by that `time`.
fn hear(caller: &mut TcpStream, time: Instant) -> Option<[u8; 16]> {
    let (mut words, patience) = ([0; _], time.saturating_duration_since(now()));
    caller.set_read_timeout(Some(patience)).or_else(|_| caller.set_nonblocking(true)).ok()?;
    (caller.read(&mut words).ok()? == words.len()).then_some(words)
}
