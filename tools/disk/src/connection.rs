//! One connection, from its login to its last write: numbering, collecting data, and answering.
//!
//! It runs on one thread and hands off only the landing of large writes: a command that meets no fault and no slow sync is received,
//! carried out and answered in one turn. What an initiator can make it hold is bounded, and whatever the
//! initiator does wrong ends this connection only.

use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allmend_env::timeout;
use allmend_iscsi::wire::framing::{Inbox, SEGMENT_BYTES_MAX};
use allmend_iscsi::wire::pdu::{Header, NO_TAG, Pdu, flag, opcode};
use allmend_iscsi::wire::scsi::Sense;
use allmend_iscsi::wire::text::Keys;
use allmend_iscsi::wire::violation;
use bytes::Bytes;
use futures::future::{AbortHandle, Abortable, LocalBoxFuture, Shared, join_all};
use futures::stream::{Aborted, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;

use crate::answers::Answers;
use crate::controller::{self, Controller, ControllerState};
use crate::scsi::{Outcome, Session, Task};
use crate::target::Target;
use crate::{TARGET_NAME, login};

/// How many commands an initiator may have outstanding.
pub(crate) const QUEUE_DEPTH: u32 = 128;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(15);
/// With this much unsent, the connection takes on no more work.
const BACKLOG_BYTES_MAX: usize = 2 << 20;
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a connection that is ending may take to send its last answer.
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);

/// Both ends of a connection.
#[derive(Clone, Copy)]
pub(crate) struct Addresses {
    pub controller: usize,
    pub local: SocketAddr,
    pub peer: SocketAddr,
}

/// A command whose data is being asked for.
struct Transfer {
    task: Task,
    command: Header,
    data: Vec<u8>,
    burst_end: usize,
    bursts: u32,
    data_sn: u32,
}

/// A connection that has logged in.
struct Connection {
    /// None in a discovery session.
    session: Option<Rc<Session>>,
    target: Arc<Target>,
    addresses: Addresses,
    answers: Answers,
    /// The commands whose data is still coming, by task tag.
    transfers: FxHashMap<u32, Transfer>,
    /// The commands that are being carried out.
    running: FuturesUnordered<Abortable<LocalBoxFuture<'static, (Header, Outcome)>>>,
    /// The means to abort each of those, by task tag.
    aborts: FxHashMap<u32, AbortHandle>,
    /// The end of each HEAD OF QUEUE command that later ones must wait for.
    heads: Vec<Shared<oneshot::Receiver<()>>>,
    logged_out: bool,
}

/// Serves a connection to its end, and then sees out the writes that it left in flight.
pub(crate) async fn serve(
    target: Arc<Target>,
    addresses: Addresses,
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) {
    let complain = |error: io::Error| {
        if error.kind() == io::ErrorKind::InvalidData {
            target.protocol_errors.fetch_add(1, Relaxed);
            tracing::warn!("closed the connection from {}: {error}", addresses.peer);
        } else {
            tracing::debug!("the connection from {} ended: {error}", addresses.peer);
        }
    };
    let mut inbox = Inbox::default();
    let login = async {
        target.controllers[addresses.controller].runs().await?;
        login::admit(&target, addresses, &mut inbox, &mut reader, &mut writer).await
    };
    let admitted = match timeout(LOGIN_TIMEOUT, login).await {
        Ok(Ok(admitted)) => admitted,
        Ok(Err(error)) => return complain(error),
        Err(_) => return complain(violation("it did not log in")),
    };
    let begin = |port| Session::begin(&target, port, addresses.peer);
    let (session, hung_up) = admitted.port.clone().map(begin).unzip();
    target.backend.drain(|port| Some(port) == admitted.port.as_ref()).await;
    drop(admitted.turn);
    let mut connection = Connection {
        session,
        target: target.clone(),
        addresses,
        answers: Answers::after_login(admitted.answer, admitted.limits),
        transfers: FxHashMap::default(),
        running: FuturesUnordered::new(),
        aborts: FxHashMap::default(),
        heads: Vec::new(),
        logged_out: false,
    };
    let hung_up = async {
        match hung_up {
            Some(hung_up) => drop(hung_up.await),
            None => std::future::pending().await,
        }
    };
    let (result, is_meant) = tokio::select! {
        biased;
        () = hung_up => (Err(io::Error::other("it was superseded, or told to end")), true),
        result = connection.run(&mut inbox, &mut reader, &mut writer) => (result, false),
    };
    connection.session.iter().for_each(|session| session.ended.set(true));
    let is_announced = is_meant && connection.announce_drop();
    if is_announced || result.as_ref().err().is_none_or(|error| error.kind() == io::ErrorKind::InvalidData) {
        // That message, the answer to a logout, or the reject that says what was wrong.
        let _ = timeout(FAREWELL_TIMEOUT, connection.answers.outbox.send_all(&mut writer)).await;
    }
    result.unwrap_or_else(complain);
    drop((reader, writer));
    connection.wind_up(inbox.take_partial()).await;
}

impl Connection {
    /// Receives, carries out and answers commands, until a logout or an error.
    async fn run(
        &mut self,
        inbox: &mut Inbox,
        reader: &mut (impl AsyncRead + Unpin),
        writer: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        loop {
            self.sit_out_hang().await?;
            // First do all that needs no waiting, so that the answers leave together.
            while self.has_room() && !self.logged_out {
                if let Some(Some(finished)) = self.running.next().now_or_never() {
                    self.finish(finished)?;
                } else if let Some(pdu) =
                    inbox.take().inspect_err(|refused| self.answers.reject(refused.0))?
                {
                    let header = pdu.header;
                    if let Some(session) = &self.session {
                        session.take_in(pdu.data.len()).await;
                    }
                    self.receive(pdu).inspect_err(|_| self.answers.reject(header))?;
                } else {
                    break;
                }
            }
            if self.logged_out {
                return Ok(());
            }
            let (has_room, outbox) = (self.has_room(), &mut self.answers.outbox);
            let (has_answers, has_work) = (!outbox.is_empty(), !self.running.is_empty());
            tokio::select! {
                biased;
                sent = async { timeout(SEND_TIMEOUT, outbox.send_some(writer)).await }, if has_answers => {
                    sent.map_err(|_| violation("it has stopped reading"))??;
                }
                Some(finished) = self.running.next(), if has_room && has_work => self.finish(finished)?,
                filled = inbox.fill(reader), if has_room => filled?,
            }
        }
    }

    /// Waits while the controller is hung. Writes that are past recall are not the controller's any more, so
    /// they go on and only their answers wait, unless the faults say otherwise.
    async fn sit_out_hang(&mut self) -> io::Result<()> {
        loop {
            let controller = &self.target.controllers[self.addresses.controller];
            let goes_on =
                || self.target.faults().unabortable_writes && !self.target.faults().hangs_hold_writes;
            if controller.state() != ControllerState::Hung || self.running.is_empty() || !goes_on() {
                return controller.runs().await;
            }
            if let Ok(Some(finished)) = timeout(controller::HANG_POLL, self.running.next()).await {
                self.finish(finished)?;
            }
        }
    }

    /// Says that the connection is about to be dropped, if the faults call for that.
    fn announce_drop(&mut self) -> bool {
        const DROPPING_THE_SESSION: u8 = 3;
        let faults = self.target.faults();
        if faults.announces_drops {
            let message = Header::new(opcode::ASYNC_MESSAGE).with_task_tag(NO_TAG);
            let message = message.with_event(DROPPING_THE_SESSION).with_time_to_wait_s(faults.time_to_wait_s);
            self.answer(message, Bytes::new());
        }
        faults.announces_drops
    }

    fn has_room(&self) -> bool {
        self.answers.outbox.len() < BACKLOG_BYTES_MAX
    }

    fn outstanding(&self) -> usize {
        self.transfers.len() + self.aborts.len()
    }

    fn receive(&mut self, Pdu { header, data }: Pdu) -> io::Result<()> {
        let session = self.session.clone();
        match (header.opcode(), &session) {
            (opcode::DATA_OUT, _) => {
                self.take_data(header, &data);
                return Ok(());
            }
            (opcode::COMMAND | opcode::TASK_REQUEST, Some(_)) => {}
            (opcode::NOP_OUT | opcode::TEXT_REQUEST | opcode::LOGOUT_REQUEST, _) => {}
            (kind, _) => return Err(violation(format!("a PDU of kind {kind:#04x} has no place here"))),
        }
        if !self.answers.accepts(header) {
            return Ok(());
        }
        let answer = |kind| Header::new(kind).with_task_tag(header.task_tag());
        match (header.opcode(), &session) {
            (opcode::COMMAND, Some(session)) => return self.take_command(session, header, data),
            (opcode::TASK_REQUEST, Some(session)) => {
                if let Some(response) = self.manage_tasks(session, header) {
                    self.answer(answer(opcode::TASK_RESPONSE).with_response(response), Bytes::new());
                }
            }
            (opcode::NOP_OUT, _) if header.task_tag() == NO_TAG => {}
            (opcode::NOP_OUT, _) => self.answer(answer(opcode::NOP_IN).with_transfer_tag(NO_TAG), data),
            (opcode::TEXT_REQUEST, _) => {
                let mut keys = Keys::default();
                if session.is_some() && self.target.faults().lists_portals_only_in_discovery {
                    keys.push("SendTargets", "Reject");
                } else if matches!(Keys::parse(&data).get("SendTargets"), Some("All" | "" | TARGET_NAME)) {
                    keys.push("TargetName", TARGET_NAME);
                    self.portals().for_each(|portal| _ = keys.push("TargetAddress", portal));
                }
                self.answer(answer(opcode::TEXT_RESPONSE).with_transfer_tag(NO_TAG), keys.encode());
            }
            _ => {
                self.abort_all();
                self.answer(answer(opcode::LOGOUT_RESPONSE), Bytes::new());
                self.logged_out = true;
            }
        }
        Ok(())
    }

    /// Each controller's address and tag. One that listens on all addresses is named by the one in use here.
    fn portals(&self) -> impl Iterator<Item = String> {
        self.target.controllers.iter().enumerate().map(|(index, &Controller { mut address, .. })| {
            if address.ip().is_unspecified() {
                address.set_ip(self.addresses.local.ip());
            }
            format!("{address},{}", controller::portal_group(index, &self.target.faults()))
        })
    }

    fn answer(&mut self, header: Header, data: Bytes) {
        self.answers.open_window(self.outstanding());
        self.answers.status(header, data);
    }

    fn take_command(&mut self, session: &Rc<Session>, command: Header, data: Bytes) -> io::Result<()> {
        let tag = command.task_tag();
        let wanted_bytes = if command.has(flag::WRITE) { command.expected_bytes() } else { 0 };
        if data.len() > wanted_bytes || self.aborts.contains_key(&tag) || self.transfers.contains_key(&tag) {
            return Err(violation("a command with too much data, or with a tag that is in use"));
        }
        // Immediate commands stand outside the window, and so need a limit of their own.
        if self.outstanding() > QUEUE_DEPTH as usize {
            self.answers.queue_is_full(command);
            return Ok(());
        }
        let task = session.task(command);
        // A command that is too large will fail without its data.
        if data.len() == wanted_bytes || wanted_bytes > SEGMENT_BYTES_MAX {
            self.start(task, command, data);
        } else {
            self.ask_for_data(Transfer {
                task,
                command,
                data: data.into(),
                burst_end: 0,
                bursts: 0,
                data_sn: 0,
            });
        }
        Ok(())
    }

    fn ask_for_data(&mut self, mut transfer: Transfer) {
        let missing = transfer.data.len()..transfer.command.expected_bytes();
        transfer.burst_end = self.answers.ask_for_data(transfer.command, transfer.bursts, missing);
        (transfer.bursts, transfer.data_sn) = (transfer.bursts + 1, 0);
        self.transfers.insert(transfer.command.task_tag(), transfer);
    }

    fn take_data(&mut self, header: Header, data: &[u8]) {
        // Data may have been on its way when its command ended.
        let Some(mut transfer) = self.transfers.remove(&header.task_tag()) else { return };
        if (header.data_sn(), header.buffer_offset()) != (transfer.data_sn, transfer.data.len())
            || transfer.data.len() + data.len() > transfer.burst_end
        {
            return self.conclude(transfer.command, Err(Sense::DATA_PHASE_ERROR.into()));
        }
        transfer.data.extend_from_slice(data);
        transfer.data_sn = transfer.data_sn.wrapping_add(1);
        if transfer.data.len() == transfer.command.expected_bytes() {
            self.start(transfer.task, transfer.command, transfer.data.into());
        } else if transfer.data.len() == transfer.burst_end {
            self.ask_for_data(transfer);
        } else {
            self.transfers.insert(header.task_tag(), transfer);
        }
    }

    fn start(&mut self, task: Task, command: Header, data: Bytes) {
        if !task.honours_head_of_queue() {
            return self.launch(command, task.execute(data));
        }
        self.heads.retain(|end| end.clone().now_or_never().is_none());
        if command.flags() & flag::HEAD_OF_QUEUE == flag::HEAD_OF_QUEUE {
            let (running, end) = oneshot::channel();
            self.heads.push(end.shared());
            self.launch(command, task.execute(data).inspect(|_| drop(running)));
        } else {
            self.launch(command, join_all(self.heads.clone()).then(|_| task.execute(data)));
        }
    }

    fn launch(&mut self, request: Header, work: impl Future<Output = Outcome> + 'static) {
        let (abort, registration) = AbortHandle::new_pair();
        self.aborts.insert(request.task_tag(), abort);
        let run = async move { (request, work.await) };
        self.running.push(Abortable::new(run.boxed_local(), registration));
    }

    fn finish(&mut self, finished: Result<(Header, Outcome), Aborted>) -> io::Result<()> {
        let Ok((command, outcome)) = finished else { return Ok(()) };
        self.aborts.remove(&command.task_tag());
        if self.session.as_ref().is_some_and(|session| session.keeps_quiet_about(&outcome)) {
            return Ok(());
        }
        if self.session.as_ref().is_some_and(|session| session.loses_answer()) {
            return Err(io::Error::other("an answer was lost on purpose"));
        }
        self.conclude(command, outcome);
        Ok(())
    }

    fn conclude(&mut self, command: Header, outcome: Outcome) {
        if command.opcode() == opcode::TASK_REQUEST {
            return self
                .answer(Header::new(opcode::TASK_RESPONSE).with_task_tag(command.task_tag()), Bytes::new());
        }
        self.answers.open_window(self.outstanding());
        self.answers.conclude(command, outcome);
    }

    /// Carries out a task management function, and returns its response code, unless that comes later.
    fn manage_tasks(&mut self, session: &Rc<Session>, request: Header) -> Option<u8> {
        const ABORT_TASK: u8 = 1;
        const ABORT_TASK_SET: u8 = 2;
        const UNIT_RESET: u8 = 5;
        const WARM_RESET: u8 = 6;
        const COMPLETE: u8 = 0;
        const NO_SUCH_TASK: u8 = 1;
        const UNSUPPORTED: u8 = 5;
        match request.flags() & !flag::FINAL {
            ABORT_TASK => {
                let tag = request.transfer_tag();
                let was_running = self.aborts.remove(&tag).inspect(AbortHandle::abort).is_some();
                if !was_running && self.transfers.remove(&tag).is_none() {
                    return Some(NO_SUCH_TASK);
                }
            }
            ABORT_TASK_SET => self.abort_all(),
            UNIT_RESET | WARM_RESET if !self.target.faults().refuses_resets => {
                self.abort_all();
                self.launch(request, session.clone().reset_unit());
                return None;
            }
            _ => return Some(UNSUPPORTED),
        }
        Some(COMPLETE)
    }

    fn abort_all(&mut self) {
        self.transfers.clear();
        self.aborts.clear();
        self.running.clear();
    }

    /// Sees out what an initiator has left behind. A write that it had half sent may tear, and one that it
    /// had sent whole may still land.
    async fn wind_up(mut self, partial: Option<Pdu>) {
        let Some(session) = self.session else { return };
        for transfer in self.transfers.values() {
            transfer.task.tear(&transfer.data);
        }
        if let Some(Pdu { header, data }) = partial.filter(|pdu| pdu.header.opcode() == opcode::COMMAND)
            && self.answers.accepts(header)
        {
            session.task(header).tear(&data);
        }
        while self.running.next().await.is_some() {}
    }
}
