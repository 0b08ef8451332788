//! A dead man's switch, which expires the attributes that may outlast the lease.
//!
//! Each such inode has a *slot*: a ready-made notification. For each *bank* of slots, a thread has queued their writes
//! to an io_uring, behind a read of an eventfd. It then sleeps inside `io_submit`, in a read that nothing will satisfy.
//! A stop, a freeze, a tracer and the lease's timer all end that sleep. Its end rings the eventfd (`aio_complete`), and
//! the thread makes the writes before it looks at its signals (`task_work_run` in `get_signal`). So it cannot come to rest
//! with a slot unsent.
//!
//! A kill gets past this. The slots are therefore on the board, and the watchdog sends them when the node has ended.

#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::os::fd::{AsRawFd, OwnedFd};
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use allmend_env::{Instant, now};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io_uring::{
    IORING_OFF_SQ_RING, IORING_OFF_SQES, IoringEnterFlags, IoringOp, IoringSqeFlags, io_uring_enter,
    io_uring_params, io_uring_ptr, io_uring_setup, io_uring_sqe,
};
use rustix::mm::{MapFlags, ProtFlags, mmap};

use super::abi::{self, NodeId};
use super::board::Board;

const BANK_SLOTS: usize = 2047;
const BANKS_MAX: usize = 32;
pub const SLOTS: usize = BANK_SLOTS * BANKS_MAX;

/// The kernel stores this in a bank's state on the way into the sleep, and the eventfd's count on the way out.
const ARMED: u64 = u64::MAX;

/// A signal that finds the thread awake is lost, so the timer repeats it.
const REPEAT: Duration = Duration::from_millis(10);

/// `fuse_out_header` and `fuse_notify_inval_inode_out`. The inode is the third word.
pub type Message = [AtomicU64; 5];

pub struct DeadMan {
    board: Rc<Board>,
    device: std::sync::Weak<OwnedFd>,
    banks: RefCell<Vec<Arc<Bank>>>,
    vacant: RefCell<Vec<usize>>,
    deadline: Cell<Instant>,
    is_retired: Cell<bool>,
}

#[derive(Default)]
struct Bank {
    state: AtomicU64,
    deadline_nanos: AtomicU64,
    timer: OnceLock<usize>,
}

/// Keeps an inode in its slot.
pub struct Slot(Rc<DeadMan>, usize);

impl Slot {
    /// If so, the slot has yet to be sent, and that will void the reply to any request that has been read.
    pub fn is_armed(&self) -> bool {
        let Self(switch, index) = self;
        !switch.is_retired.get() && switch.banks.borrow()[index / BANK_SLOTS].state.load(SeqCst) == ARMED
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.board.notices().slots[self.1][2].store(0, SeqCst);
        self.0.vacant.borrow_mut().push(self.1);
    }
}

impl DeadMan {
    pub fn new(board: Rc<Board>, device: &Arc<OwnedFd>) -> Rc<Self> {
        let (banks, vacant, deadline, is_retired) = Default::default();
        Rc::new(Self { board, device: Arc::downgrade(device), banks, vacant, deadline, is_retired })
    }

    /// `None` if all are taken, or no deadline has been set.
    pub fn slot_for(self: &Rc<Self>, inode: NodeId) -> Option<Slot> {
        let notices = self.board.notices();
        let index = self.vacant.borrow_mut().pop().unwrap_or(notices.slots_used.load(SeqCst) as usize);
        let message = notices.slots.get(index).filter(|_| self.deadline.get() != Instant::ZERO)?;
        let header: u64 = zerocopy::transmute!([size_of::<Message>() as i32, abi::NOTIFY_INVALIDATE_INODE]);
        message.iter().zip([header, 0, inode.0, u64::MAX, 0]).for_each(|(word, it)| word.store(it, SeqCst));
        notices.slots_used.fetch_max(index as u64 + 1, SeqCst);
        if self.banks.borrow().len() * BANK_SLOTS < SLOTS.min(index + BANK_SLOTS / 8) {
            self.add_bank();
        }
        Some(Slot(self.clone(), index))
    }

    /// Has the slots sent at `deadline`, unless a later one is set by then.
    pub fn hold_until(&self, deadline: Instant) {
        if !self.is_retired.get() && self.deadline.replace(deadline) != deadline {
            self.banks.borrow().iter().for_each(|bank| bank.set_deadline(deadline));
        }
    }

    /// Sends the slots now, and arms none again. The connection must not have ended.
    pub fn retire(&self) {
        if let Some(device) = self.device.upgrade().filter(|_| !self.is_retired.replace(true)) {
            self.board.notices().send_slots(&*device);
        }
        self.banks.borrow().iter().for_each(|bank| bank.set_deadline(Instant::from_nanos(u64::MAX >> 2)));
    }

    /// The inodes that have slots.
    pub fn inodes(&self) -> Vec<NodeId> {
        let notices = self.board.notices();
        let used = &notices.slots[..notices.slots_used.load(SeqCst) as usize];
        used.iter().map(|slot| NodeId(slot[2].load(SeqCst))).filter(|inode| inode.0 != 0).collect()
    }

    fn add_bank(&self) {
        let (bank, mut banks) = (Arc::new(Bank::default()), self.banks.borrow_mut());
        bank.set_deadline(self.deadline.get());
        let first = ptr::from_ref(&self.board.notices().slots[banks.len() * BANK_SLOTS]) as usize;
        // The thread lasts as long as the process, and so must what it points the kernel to.
        mem::forget(self.board.clone());
        banks.push(bank.clone());
        let Some(device) = self.device.upgrade() else { return };
        _ = thread::Builder::new().name("dead man".into()).stack_size(128 << 10).spawn(move || {
            // SAFETY: `first` is the start of a bank, on a board that is never unmapped.
            let Err(error) = unsafe { bank.run(&device, first as *mut Message) };
            tracing::info!("the kernel will keep attributes only for a lease: {error}");
        });
    }
}

impl Bank {
    fn set_deadline(&self, deadline: Instant) {
        self.deadline_nanos.store(deadline.as_nanos().max(1), SeqCst);
        self.set_timer();
    }

    fn set_timer(&self) {
        let spec =
            |it: Duration| libc::timespec { tv_sec: it.as_secs() as _, tv_nsec: it.subsec_nanos() as _ };
        let it_value = spec(Duration::from_nanos(self.deadline_nanos.load(SeqCst)));
        let setting = libc::itimerspec { it_interval: spec(REPEAT), it_value };
        if let Some(timer) = self.timer.get() {
            // SAFETY: the timer is never deleted, and `setting` outlives the call.
            unsafe { libc::timer_settime(*timer as _, libc::TIMER_ABSTIME, &setting, ptr::null_mut()) };
        }
    }

    /// # Safety
    ///
    /// `slots` must point to [`BANK_SLOTS`] messages that stay for ever.
    unsafe fn run(&self, device: &OwnedFd, slots: *mut Message) -> io::Result<std::convert::Infallible> {
        const STEPS: u32 = BANK_SLOTS as u32 + 1;
        extern "C" fn ignore(_: libc::c_int) {}
        let ((silent, _writer), bell) = (io::pipe()?, eventfd(0, EventfdFlags::CLOEXEC)?);
        let armed = memfd_create("armed", MemfdFlags::CLOEXEC)?;
        rustix::io::write(&armed, &ARMED.to_ne_bytes())?;
        // SAFETY: zeros are valid for each of these structures, the ring's memory is used at the offsets that the kernel
        // has named, and all that the kernel is pointed to lives for as long as this function runs.
        unsafe {
            let (mut action, mut event, mut others): (libc::sigaction, libc::sigevent, libc::sigset_t) =
                mem::zeroed();
            let (signal, mut timer, mut context) =
                (libc::SIGRTMIN() + 1, ptr::null_mut(), 0 as libc::c_ulong);
            action.sa_sigaction = ignore as *const () as usize;
            libc::sigaction(signal, &action, ptr::null_mut());
            libc::sigfillset(&mut others);
            libc::sigdelset(&mut others, signal);
            libc::pthread_sigmask(libc::SIG_SETMASK, &others, ptr::null_mut());
            libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 });
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, signal);
            event.sigev_notify_thread_id = libc::gettid();
            let mut layout = io_uring_params::default();
            let ring = io_uring_setup(STEPS, &mut layout)?;
            if libc::syscall(libc::SYS_io_setup, 2, &raw mut context) != 0
                || libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) != 0
            {
                return Err(io::Error::last_os_error());
            }
            _ = self.timer.set(timer as usize);
            self.set_timer();

            let rights = ProtFlags::READ | ProtFlags::WRITE;
            let map =
                |bytes: u32, at| mmap(ptr::null_mut(), bytes as usize, rights, MapFlags::SHARED, &ring, at);
            let queues = map(layout.sq_off.array + 4 * STEPS, IORING_OFF_SQ_RING)?;
            let entries = map(64 * STEPS, IORING_OFF_SQES)?.cast::<io_uring_sqe>();
            let word = |offset: u32| AtomicU32::from_ptr(queues.byte_add(offset as usize).cast());
            for step in 0..STEPS {
                let entry = &mut *entries.add(step as usize);
                let (opcode, fd, place, bytes) = match step.checked_sub(1) {
                    None => (IoringOp::Read, &bell, self.state.as_ptr().cast(), 8),
                    Some(slot) => {
                        (IoringOp::Write, device, slots.add(slot as usize).cast(), size_of::<Message>())
                    }
                };
                (entry.opcode, entry.fd, entry.len.len) = (opcode, fd.as_raw_fd(), bytes as u32);
                entry.addr_or_splice_off_in.addr = io_uring_ptr::new(place);
                entry.flags.set(IoringSqeFlags::IO_HARDLINK, step + 1 < STEPS);
                word(layout.sq_off.array + 4 * step).store(step, SeqCst);
            }

            let (mut reads, mut sink): ([libc::iocb; 2], [u64; 8]) = mem::zeroed();
            let places = [(armed.as_raw_fd(), self.state.as_ptr()), (silent.as_raw_fd(), sink.as_mut_ptr())];
            for (read, (fd, place)) in reads.iter_mut().zip(places) {
                (read.aio_fildes, read.aio_buf, read.aio_nbytes) = (fd as u32, place as u64, 8);
            }
            // `IOCB_FLAG_RESFD`.
            (reads[1].aio_flags, reads[1].aio_resfd) = (1, bell.as_raw_fd() as u32);
            let list = reads.each_mut().map(ptr::from_mut);
            loop {
                while self.deadline_nanos.load(SeqCst) <= now().as_nanos() {
                    thread::sleep(REPEAT);
                }
                let end = word(layout.sq_off.tail).fetch_add(STEPS, SeqCst).wrapping_add(STEPS);
                if io_uring_enter(&ring, STEPS, 0, IoringEnterFlags::empty())? != STEPS {
                    return Err(io::ErrorKind::OutOfMemory.into());
                }
                let submitted = libc::syscall(libc::SYS_io_submit, context, 2, list.as_ptr());
                assert_eq!(submitted, 2, "a node that cannot invalidate must stop");
                libc::syscall(libc::SYS_io_getevents, context, 2, 2, sink.as_mut_ptr(), 0);
                while word(layout.cq_off.tail).load(SeqCst) != end {
                    _ = io_uring_enter(&ring, 0, STEPS, IoringEnterFlags::GETEVENTS);
                }
                word(layout.cq_off.head).store(end, SeqCst);
            }
        }
    }
}
