//! What each request passes on a mount that outlives its node.
//!
//! - All that a reply makes true is in the tables before the reply is sent.
//! - A change is marked before it has any effect. If the node ends, the successor carries out any other as if it were new.
//! - A node that has stopped answers nothing more, and so leaves its requests to the successor.

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;

use allmend_env::now;
use allmend_fs::Intent;
use rustix::io::Errno;

use super::begun::Mark;
use super::{Loser, Loss, Phase, Succession};
use crate::cache::inodes::Inode;
use crate::calls::{Adapter, Answer};
use crate::protocol::abi::{
    CopyIn, GETATTR_HANDLE, GetattrIn, Opcode, TRANSFER_LOCK_OWNER, TransferIn, WRITE_CACHE,
};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;
use crate::tables::Note;

/// The kernel adds this to the number of a request that it sends again (`FUSE_UNIQUE_RESEND`).
pub const RESENT: u64 = 1 << 63;

/// Must be kept until the reply has been sent.
pub struct Admitted {
    succession: Rc<Succession>,
    pub(super) unique: u64,
    pub(super) mark: Rc<Cell<Option<Mark>>>,
    pub(super) intent: Cell<Option<Rc<Intent>>>,
    is_working: bool,
    /// Whether it is a change that has been refused, for reasons that are all durable.
    is_refusal_confirmed: Cell<bool>,
}

impl Admitted {
    pub fn replied(self) {
        let Self { succession, unique, mark, is_working, .. } = self;
        // In this order, or a successor could carry the copy out again.
        if !succession.precautions.kernel_resends {
            succession.tables.write_note(Note::Request(unique), &[]);
        }
        mark.take().inspect(|mark| mark.remove(&succession.tables));
        if is_working {
            succession.stop_working();
        }
    }
}

/// What a request is, as far as that matters here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// It shows something, or changes nothing that a crash could undo.
    Look,
    /// It puts pages in the kernel.
    Fill,
    Change,
    WriteBack,
    /// It makes something durable.
    Sync,
    Release,
}

impl Kind {
    fn of(opcode: Opcode, request: &Request) -> Self {
        use Opcode::*;
        let has = |flag| request.peek().is_ok_and(|it: TransferIn| it.flags & flag != 0);
        match opcode {
            Read if !has(TRANSFER_LOCK_OWNER) => Self::Fill,
            Write if has(WRITE_CACHE) => Self::WriteBack,
            Write | Copy | Setattr | Fallocate | Setxattr | Removexattr | Create | Tmpfile => Self::Change,
            Mknod | Mkdir | Symlink | Link | Unlink | Rmdir | Rename | Rename2 => Self::Change,
            Ioctl if crate::calls::flags::sets_flags(request) => Self::Change,
            Flush | Fsync | Fsyncdir | Syncfs => Self::Sync,
            Release | Releasedir => Self::Release,
            // Each is named, so that a new kind of change cannot pass for a look.
            Lookup | Getattr | Statx | Readlink | Access | Statfs | Getxattr | Listxattr | Open | Opendir => {
                Self::Look
            }
            Read | Readdir | Lseek | Ioctl | Poll | Getlk | Setlk | Setlkw => Self::Look,
            Init | Destroy | Forget | BatchForget | Interrupt => Self::Look,
        }
    }
}

/// Whether a request would change the volume.
pub(in crate::calls) fn is_change(opcode: Opcode, request: &Request) -> bool {
    matches!(Kind::of(opcode, request), Kind::Change | Kind::WriteBack)
}

/// The descriptor that a request has come through, if it says.
fn handle_of(opcode: Opcode, request: &Request) -> Option<u64> {
    use Opcode::*;
    if opcode == Copy {
        return request.peek().ok().map(|copy: CopyIn| copy.to_handle);
    }
    if opcode == Getattr {
        // A cached read may send nothing else.
        let asked: GetattrIn = request.peek().ok()?;
        return (asked.flags & GETATTR_HANDLE != 0).then_some(asked.handle);
    }
    let is_first =
        matches!(opcode, Read | Write | Flush | Fsync | Fallocate | Lseek | Getlk | Setlk | Setlkw)
            || matches!(opcode, Release | Releasedir);
    request.peek().ok().filter(|_| is_first)
}

impl Succession {
    fn stop_working(&self) {
        self.working.update(|count| count - 1);
        if self.phase.get() == Phase::HandingOver && self.working.get() == 0 {
            self.change.notify_waiters();
        }
    }
}

impl Adapter {
    /// [`Adapter::carry_out`], with the tables kept.
    pub(in crate::calls) async fn carry_out_on_record(
        &self,
        succession: &Rc<Succession>,
        opcode: Opcode,
        request: &mut Request,
    ) -> (Answer, Option<Admitted>) {
        let (thread, unique) = (request.header.thread, request.header.unique & !RESENT);
        let (kind, handle) = (Kind::of(opcode, request), handle_of(opcode, request));
        // A release names no thread. Only the node's own opens get this handle.
        let is_own_release = kind == Kind::Release && handle == Some(0);
        if is_own_release || self.is_own_thread(thread) {
            // The takeover and the hand-over depend on these, and they end with this process.
            let mut answer = self.carry_out(opcode, request).await;
            answer
                .iter_mut()
                .filter(|_| succession.phase.get() != Phase::Serving)
                .for_each(Reply::grant_nothing);
            return (answer, None);
        }
        if !succession.precautions.kernel_resends {
            succession.tables.keep_request(request);
        }
        let mut admitted = Admitted {
            succession: succession.clone(),
            unique,
            mark: Rc::default(),
            intent: Cell::default(),
            is_working: false,
            is_refusal_confirmed: Cell::new(false),
        };
        if opcode == Opcode::Setlkw {
            succession.begin_wait(unique);
        }
        let answer = loop {
            if succession.phase.get() != Phase::Serving
                && let Err(errno) = Box::pin(self.wait_outside(succession, opcode, kind, request)).await
            {
                break Err(errno);
            }
            if let Some(refusal) = self.refusal_for(&admitted, opcode, kind, handle, request) {
                break Err(refusal);
            }
            succession.working.update(|count| count + 1);
            let unread = (opcode == Opcode::Setlkw).then(|| request.clone());
            let answer = self.carry_out_admitted(&admitted, opcode, kind, request).await;
            match (unread, &answer) {
                // A hand-over has ended its wait for a lock. Either this process or the next takes that up again.
                (Some(unread), Err(Errno::NOTCONN)) if self.is_serving() => *request = unread,
                _ => {
                    admitted.is_working = true;
                    let answer = succession.end_opening(request, answer);
                    break self.put_on_record(&admitted, opcode, kind, handle, request, answer);
                }
            }
            succession.stop_working();
        };
        if opcode == Opcode::Setlkw {
            succession.end_wait(unique);
        } else if opcode == Opcode::Open {
            allmend_env::failpoint("fuse.open.recorded").await;
        }
        (answer, Some(admitted))
    }

    /// Keeps a second try's `request`, which has done nothing yet, waiting as if it had not been let in. False if it is the node's own.
    pub(in crate::calls) async fn sit_out_hand_over(&self, request: &Request) -> bool {
        if self.is_own_thread(request.header.thread) {
            return false;
        }
        let succession = self.succession();
        succession.stop_working();
        succession.until(|| !self.turns.is_paused()).await;
        succession.working.update(|count| count + 1);
        true
    }

    /// Keeps a request waiting while the mount changes hands.
    async fn wait_outside(
        &self,
        succession: &Succession,
        opcode: Opcode,
        kind: Kind,
        request: &Request,
    ) -> Result<(), Errno> {
        let (unique, inode) = (request.header.unique, self.inode(request.inode()).ok());
        let is_piece = || inode.as_ref().is_some_and(|it| it.file.pages().pieces.are_awaited_through(it.id));
        match (succession.phase.get(), kind) {
            (Phase::TakingOver, Kind::WriteBack) => return Err(Errno::IO),
            (Phase::HandingOver, Kind::WriteBack) => return Ok(()),
            (Phase::HandingOver, _) if opcode == Opcode::Write && is_piece() => return Ok(()),
            _ => {}
        }
        // Its pages are locked, and the others must be dropped around them.
        let _fill = inode.as_ref().zip(request.peek().ok()).filter(|_| kind == Kind::Fill).map(
            |(inode, TransferIn { offset, size, .. })| {
                self.cache.begin_fill(inode, offset..offset + u64::from(size), unique, request.header.thread)
            },
        );
        let is_open = || succession.phase.get() == Phase::Serving;
        while opcode == Opcode::Setlkw && !is_open() {
            let wait = async {
                succession.until(is_open).await;
                Ok(())
            };
            if self.lock_waits.run(unique, async { Ok(()) }, wait).await == Err(Errno::INTR) {
                return Err(Errno::INTR);
            }
        }
        succession.until(is_open).await;
        Ok(())
    }

    /// The error for a request that comes from a barred job. One that an earlier process had begun gets its mark back.
    fn refusal_for(
        &self,
        admitted: &Admitted,
        opcode: Opcode,
        kind: Kind,
        handle: Option<u64>,
        request: &Request,
    ) -> Option<Errno> {
        let succession = &admitted.succession;
        let mut half_made = succession.half_made.borrow_mut();
        if !half_made.is_empty()
            && let Some(mark) = half_made.remove(&admitted.unique)
        {
            admitted.mark.set(Some(mark));
            if matches!(opcode, Opcode::Rename | Opcode::Rename2) {
                self.follow_half_made(request);
            }
        }
        if !self.has_barred_jobs() || matches!(kind, Kind::Release | Kind::WriteBack) {
            return None;
        }
        let (thread, is_flush) = (request.header.thread, opcode == Opcode::Flush);
        // The kernel drops the error of a read-ahead, and of the closes in `dup2`, `execve` and `exit`.
        let must_hear = !is_flush && kind != Kind::Fill;
        if !succession.jobs.refuses(thread, must_hear)
            && !handle.is_some_and(|handle| succession.descriptor_refuses(handle, kind, thread))
            && (kind != Kind::Change || !succession.serves_misled_client(thread))
        {
            return None;
        }
        request.peek().ok().filter(|_| is_flush).inspect(|flush| self.end_locks(flush));
        Some(Errno::IO)
    }

    async fn carry_out_admitted(
        &self,
        admitted: &Admitted,
        opcode: Opcode,
        kind: Kind,
        request: &mut Request,
    ) -> Answer {
        let (succession, handle) = (&admitted.succession, handle_of(opcode, request));
        self.ask_patience_for(kind, request.inode()).await;
        if !succession.heeds_all.get() && kind != Kind::Release {
            Box::pin(self.follow_above(request.inode())).await;
        }
        let is_risky = || match kind {
            Kind::Change => true,
            // It may end the evidence that a lock or a page has outlasted the lease.
            Kind::Look | Kind::Sync | Kind::Release
                if now() >= self.fs.cluster().lease_end()
                    && self.has_locks_or_pages(succession, request.inode(), handle) =>
            {
                true
            }
            Kind::Look => self.file_of(request.inode()).is_some_and(|it| self.fs.unconfirmed(it).is_some()),
            _ => false,
        };
        if !succession.hearing.has_heard_from_disk(&self.fs) && is_risky() {
            Box::pin(succession.hear_from_disk(&self.fs)).await;
            if self.fs.expect_not_stopped().is_err() && self.is_serving() {
                // To begin it now would only keep the successor from carrying it out.
                return pending().await;
            }
        }
        if opcode == Opcode::Setlkw {
            allmend_env::failpoint("fuse.lock.admitted").await;
        }
        let half_made = admitted.mark.get().map(|_| request.peek().ok().filter(|_| opcode == Opcode::Write));
        let answer = match kind {
            Kind::Change => self.carry_out_marked(admitted, opcode, request).await,
            _ => self.carry_out(opcode, request).await,
        };
        if matches!(opcode, Opcode::Setlk | Opcode::Setlkw) && answer.is_ok() {
            self.ask_patience_for_lock().await;
        }
        if let (Kind::Change, Err(errno)) = (kind, &answer) {
            admitted.is_refusal_confirmed.set(self.confirm_refusal(opcode, request.inode(), *errno).await);
        }
        if matches!(answer, Err(Errno::IO)) && self.is_serving() {
            // The error may be the first sign of a fence.
            _ = Box::pin(self.fs.cluster().restate()).await;
        }
        if let Some(write) = half_made
            && matches!(answer, Err(Errno::IO))
            && self.fs.expect_not_stopped().is_ok()
        {
            Box::pin(self.leave_in_doubt(opcode, request, write)).await;
        }
        match self.fs.expect_not_stopped() {
            Err(_) if self.is_serving() => pending().await,
            // No successor follows a node that is leaving, and the change may not be durable.
            Err(_) if kind == Kind::Change => Err(Errno::IO),
            _ => answer,
        }
    }

    /// For a `request` that fails since the last node may or may not have carried it out.
    async fn leave_in_doubt(&self, opcode: Opcode, request: &Request, write: Option<TransferIn>) {
        let (jobs, thread) = (&self.succession().jobs, request.header.thread);
        let reason = format!("has a {opcode:?} that the last node may or may not have made");
        let reason = self.with_path(&reason, request.inode());
        if self.interrupts.is_abandoned(request) || !jobs.cannot_bear_doubt(thread, write) {
            return tracing::warn!("{} {reason}, and that fails", jobs.describe(thread));
        }
        let member = jobs.member(thread);
        _ = jobs.end(vec![Loser { member, known_at: now(), loss: Loss::Work, reason }]).await;
    }

    /// Notes all that `answer` makes true. The reply must follow in this turn.
    fn put_on_record(
        &self,
        Admitted { succession, is_refusal_confirmed, .. }: &Admitted,
        opcode: Opcode,
        kind: Kind,
        handle: Option<u64>,
        request: &Request,
        mut answer: Answer,
    ) -> Answer {
        if self.interrupts.is_abandoned(request) || self.is_in_snapshots(request.inode()) {
            return answer;
        }
        let inode = self.inode(request.inode()).ok();
        let found = match &answer {
            Ok(Reply::Entry(entry) | Reply::Created(entry, _)) => self.inode(entry.inode()).ok(),
            _ if opcode == Opcode::Copy => handle.and_then(|it| self.inode(succession.inode_of(it)?).ok()),
            _ => None,
        };
        let shown = found.as_ref().or(inode.as_ref());
        shown.inspect(|inode| self.be_present_in(inode));
        if let Some((inode, record)) = shown.and_then(|inode| Some((inode, inode.record?))) {
            let told = inode.attributes.told();
            if inode.attributes.rights.doubts_running_checks() {
                record.note_lost_acl();
            }
            record.set_told(&told);
            if kind == Kind::Fill && answer.is_ok() {
                record.set_pages(Some(&told));
            }
            // Pages go before the lock does, and a change that is answered has dropped those that it touched.
            if matches!(kind, Kind::Fill | Kind::Change | Kind::Sync)
                && answer.is_ok()
                && !inode.file.id.is_directory()
                && let Some(version) = self.fs.durable_version(inode.file.id)
            {
                let date = |it: &Inode| _ = it.record.inspect(|record| record.date_pages(version));
                if kind == Kind::Fill { date(inode) } else { inode.file.for_each_inode(date) }
            }
        }
        succession.note_dropped_writes(&self.fs);
        self.record_descriptor(succession, opcode, handle, shown, request, &answer);
        let inodes = [inode.as_deref(), found.as_deref()];
        let is_confirmed = is_refusal_confirmed.get()
            || shown.is_some_and(|it| succession.shows_only_durable(opcode, it))
            || kind == Kind::Change && answer.is_ok() && !self.may_leave_to_close(opcode);
        if self.record_risks(succession, (opcode, kind), handle, inodes, request.header.thread, is_confirmed)
        {
            // The kernel would show it to others without asking.
            answer.iter_mut().for_each(Reply::grant_nothing);
        }
        answer
    }
}
