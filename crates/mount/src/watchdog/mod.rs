//! A second process, which does for the kernel what a dead or paused node cannot.
//!
//! **When the lease ends, it shuts the read [`gate`] and drops the pages of open files.** A mapping or a `splice` checks no
//! timeout, and would show them for ever. It tells other nodes that ask whether they are going or gone. If a fenced node's
//! requests keep some there, it fails those, or kills the node so that a successor gets them. If `umount -f` has come first, the
//! [`evictor`] sees to them.
//!
//! **While the node is silent, it lets the last unmount through,** which on a block device would wait for the node.
//!
//! **If the mount outlives its node,** it goes on with those two until a successor serves (`relief`).
//! It kills a node that has been fenced or has handed over, and hangs.
//!
//! **When the node ends** otherwise, it does the same, and raises those files' sizes. So a `splice` sends a request, and fails, where
//! it would find an end that other nodes have since moved. A seek that the node has answered is first left to read the
//! true size, however long that takes. The gate stays shut until then. If other nodes can have gone on meanwhile, the reads
//! that have waited there fail, since a `copy_file_range` among them has read the size already.
//!
//! **It fails every request** from the node's end on, as the kernel would if the device had been closed. It first waits
//! until no directory's owner can act on one any more.
//!
//! **It then ends the connection.** The kernel does that when the device is closed, which is when the last thread has
//! exited. But a thread in the middle of an invalidation may be waiting, unkillably, for a lock that an unanswered
//! request holds; and that request waits for the connection to end.

#![allow(unsafe_code)]

mod alarm;
mod combing;
pub mod evictor;
pub mod gate;
mod leases;
mod locker;
mod loss;
pub mod messages;
mod process;
mod relief;
mod sweep;
mod unchecked;

use std::cell::Cell;
use std::io;
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::rc::Rc;

use allmend_cluster::{Cluster, Timing};
use allmend_env::{Instant, now, random};
use allmend_format::slot::WatchdogContact;
use allmend_fuse::tables::Field;
use rustix::io::Errno;
use rustix::process::{Pid, WaitId, WaitIdOptions, WaitOptions};

use crate::Options;
use crate::device::board::Board;
use crate::mountpoint::{Connection, open_abort_file};
use crate::watchdog::alarm::Alarm;
use crate::watchdog::gate::Gate;
use crate::watchdog::messages::Messenger;
use crate::watchdog::process::Watch;
pub use crate::watchdog::relief::Relief;

/// The second process. Dropping it has it do what it does when the node dies, and waits for that.
pub struct Watchdog {
    abort: OwnedFd,
    alarm: Rc<Alarm>,
    /// Set from the start on.
    process: Cell<Option<Pid>>,
    pub gate: Option<Gate>,
    connection: Connection,
    oldest_kernel: bool,
}

impl Watchdog {
    /// Watches the calling thread and the lease of `cluster`, on behalf of the connection with this number and this `device`.
    pub fn start(
        connection: Connection,
        device: BorrowedFd<'_>,
        board: &Rc<Board>,
        gate: Option<Gate>,
        cluster: &Cluster,
        options: &Options,
        relief: Option<Relief<'_>>,
    ) -> io::Result<Self> {
        let (abort, alarm) = (open_abort_file(connection)?, Rc::new(Alarm::new()?));
        let (told, timer, rejoins) = (Rc::downgrade(board), alarm.clone(), relief.is_some());
        let latest = Cell::new(Instant::ZERO);
        cluster.on_lease_end(move |end, drop_time| {
            let Some(board) = told.upgrade() else { return };
            if end > latest.get() {
                latest.set(end);
                board.note_renewal();
            }
            // A heartbeat from before a pause gives a lease that is over already. No page is filled under it, so it must not
            // undo the evidence that they went in time.
            let end = if rejoins && end <= now() { end.min(board.notices().lease_end()) } else { end };
            // The timer comes first, so that it is never later than the last heartbeat allows. A node that stops is about to end.
            timer.set(match end {
                Instant::ZERO => board.notices().last_lease_end().min(now() + Timing::LEASE),
                end => end,
            });
            board.set_lease(end, drop_time > Timing::DROP_TIME_FREE);
        });
        let oldest_kernel = options.oldest_kernel;
        let watchdog = Self { abort, alarm, process: Cell::new(None), gate, connection, oldest_kernel };
        watchdog.fork(device, board, cluster, relief)?;
        Ok(watchdog)
    }

    /// For a node that serves a mount which is to outlive it. Starts another process if the last has been killed.
    pub fn keep_alive(
        &self,
        device: BorrowedFd<'_>,
        board: &Board,
        cluster: &Cluster,
        relief: Relief<'_>,
    ) -> io::Result<()> {
        let process = || self.process.get().expect("it has been started");
        let (last, look) = (process(), WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT);
        if rustix::process::waitid(WaitId::Pid(last), look)?.is_some() {
            self.fork(device, board, cluster, Some(relief))?;
            tracing::warn!("this node's watchdog had ended, and another has been started");
            _ = rustix::process::waitpid(Some(last), WaitOptions::empty());
        }
        relief
            .header
            .set(Field::Watchdog, u64::from(std::process::id()) << 32 | process().as_raw_pid() as u64);
        Ok(())
    }

    fn fork(
        &self,
        device: BorrowedFd<'_>,
        board: &Board,
        cluster: &Cluster,
        relief: Option<Relief<'_>>,
    ) -> io::Result<()> {
        let listener = listen(cluster).inspect_err(|error| {
            tracing::warn!(
                "if this node dies with many pages, changes to their files may wait for 20 s: {error}"
            );
        });
        let (mut heard, ready) = io::pipe()?;
        let watch = Watch {
            node: rustix::process::getpid().as_raw_nonzero().get(),
            notices: board.notices(),
            alarm: &self.alarm,
            kernel: Messenger(device),
            abort: self.abort.as_fd(),
            connection: self.connection,
            gate: self.gate.as_ref().into(),
            listener: listener.as_ref().ok().map(|(listener, contact)| (listener, contact.token)),
            has_answered: false.into(),
            oldest_kernel: self.oldest_kernel,
            can_await_lock: crate::device::habits::seen().notifications_await_lock,
            relief,
            loss: Default::default(),
            last_lease_end: Default::default(),
            are_pages_gone: false.into(),
            held_up_since: None.into(),
            are_going: Default::default(),
            punctuality: Default::default(),
        };
        // SAFETY: the child makes only async-signal-safe calls and never returns.
        match unsafe { libc::fork() } {
            0 => watch.run(ready.as_raw_fd()),
            -1 => return Err(io::Error::last_os_error()),
            child => self.process.set(Pid::from_raw(child)),
        }
        board.is_watched.set(true);
        listener.iter().for_each(|(_, contact)| cluster.set_watchdog(*contact));
        // Until it has closed its copies, the sockets would outlive a kill of this process.
        drop(ready);
        io::copy(&mut heard, &mut io::sink())?;
        Ok(())
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        let Some(process) = self.process.get() else { return };
        // The reads that it holds up go on only when both processes have closed it.
        self.gate = None;
        // SAFETY: plain system calls, on a child that has not been reaped.
        unsafe {
            libc::kill(process.as_raw_pid(), alarm::has_ended());
            libc::kill(process.as_raw_pid(), libc::SIGCONT);
        }
        while rustix::process::waitpid(Some(process), WaitOptions::empty()).err() == Some(Errno::INTR) {}
        // It may have been killed.
        let _ = rustix::io::write(&self.abort, b"1");
    }
}

fn listen(cluster: &Cluster) -> io::Result<(TcpListener, WatchdogContact)> {
    let listener = TcpListener::bind((cluster.ip(), 0))?;
    listener.set_nonblocking(true)?;
    let contact =
        WatchdogContact { address: listener.local_addr()?, token: std::array::from_fn(|_| random() as u8) };
    Ok((listener, contact))
}
