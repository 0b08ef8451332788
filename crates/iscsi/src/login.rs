//! Getting from an address to a logged-in connection: discovery, the stages of a login, and redirection.
//!
//! Every login through one [`Portal`] names a new session under the same ISID. The target must then end the old
//! one first, so no command that was sent earlier to the same [`TargetPort`] can still land.

use std::cell::{Cell, OnceCell, RefCell};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::Duration;
use std::{fmt, io};

use allmend_env::net::{self, Stream};
use bytes::Bytes;

use crate::identity::Identity;
use crate::negotiation::{Negotiation, UNAUTHORIZED};
use crate::queue::Request;
use crate::wire::framing::{Inbox, Outbox};
use crate::wire::pdu::{Header, NO_TAG, Pdu, flag, opcode, stage};
use crate::wire::scsi::{Sense, sense_key, status};
use crate::wire::text::{Keys, Limits, TEXT_BYTES_MAX};
use crate::wire::{chap, violation};
use crate::{Address, Chap, Options};

/// A connection is tried afresh after this long. TCP would wait ever longer between its own attempts, and
/// so be late when the disk comes back.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_ATTEMPTS: usize = 5;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A write that has not reached the target by then never does. Left to itself, TCP would deliver it a quarter
/// of an hour later, when only the reservation could stop it.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const REDIRECTS_MAX: usize = 4;
const ROUNDS_MAX: usize = 16;

/// The kind of error for a target that takes the connection, and does not answer the login in time.
pub(crate) const UNANSWERED: io::ErrorKind = io::ErrorKind::ResourceBusy;
/// The kind of error for a portal that says it cannot serve just now, as a disabled portal group does.
pub(crate) const OUT_OF_ORDER: io::ErrorKind = io::ErrorKind::NotConnected;

/// All that it takes to log in, again and again.
pub(crate) struct Portal {
    /// They are tried in this order.
    addresses: RefCell<Vec<SocketAddr>>,
    options: Options,
    isid: u64,
    /// Unless the URL names the target, each portal is asked for it.
    target: OnceCell<String>,
    /// How often anything has come from the target, in a login or after one.
    pub times_heard: Cell<u64>,
    /// Whether it has taken the latest connection, and left its login unanswered. So does a controller that hangs, or that is
    /// waiting for a write of the old session.
    pub is_holding_login: Cell<bool>,
    /// Whether the target has asked for the secret in an earlier session.
    wants_secret: Cell<bool>,
    /// Which [reading](chap::Credentials::readings) of the CHAP file it has last taken.
    reading: Cell<usize>,
}

/// The target's end of a path. Sessions with different ones know nothing of each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TargetPort {
    pub target: String,
    /// The portal group's tag.
    pub group: usize,
    /// The port's number in the array, if that is known. Two controllers may have the same tag, but not the same number.
    pub relative: Option<u16>,
}

/// A connection in the full feature phase.
pub(crate) struct Link {
    pub stream: Stream,
    /// The portal's address that led here, perhaps by a redirection.
    pub address: SocketAddr,
    pub port: TargetPort,
    pub inbox: Inbox,
    pub limits: Limits,
    pub cmd_sn: u32,
    pub max_cmd_sn: u32,
    pub exp_stat_sn: u32,
}

enum Outcome {
    LoggedIn,
    Moved(Address),
}

impl fmt::Display for Portal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.addresses.borrow().iter().take(1).try_for_each(|address| address.fmt(f))
    }
}

impl Portal {
    /// Draws a new ISID.
    pub fn new(addresses: Vec<SocketAddr>, target: Option<String>, options: Options) -> Portal {
        const RANDOM_ISID: u64 = 0x80 << 40;
        let isid = RANDOM_ISID | allmend_env::random() >> 24;
        Portal {
            addresses: addresses.into(),
            options,
            isid,
            target: target.map(OnceCell::from).unwrap_or_default(),
            times_heard: Cell::new(0),
            is_holding_login: Cell::new(false),
            wants_secret: Cell::new(false),
            reading: Cell::new(0),
        }
    }

    /// Another portal of the same target, with an ISID of its own.
    pub fn sibling(&self, address: SocketAddr) -> Portal {
        Portal::new(vec![address], self.target.get().cloned(), self.options.clone())
    }

    /// The same portal, with an ISID of its own.
    pub fn twin(&self) -> Portal {
        let options = Options { on_open_disk: None, ..self.options.clone() };
        let twin = Portal::new(self.addresses.borrow().clone(), self.target.get().cloned(), options);
        Portal { reading: self.reading.clone(), ..twin }
    }

    /// The same portal, as another initiator's path would log in to it.
    pub fn posing_as(&self, initiator_name: String, isid: u64) -> Portal {
        let twin = self.twin();
        Portal { isid, options: Options { initiator_name, ..twin.options }, ..twin }
    }

    /// The same portal, for the reader with this `number`. That has a name of its own too, unless the name was given.
    pub fn for_reader(&self, number: u8) -> Portal {
        let name = &self.options.initiator_name;
        let name = if self.options.has_fresh_name() { format!("{name}.reader") } else { name.clone() };
        let portal = self.posing_as(name, self.isid ^ (1 + u64::from(number)));
        Portal { wants_secret: self.wants_secret.clone(), ..portal }
    }

    /// The same portal, with an ISID of its own. It has a name of its own too, unless the name was given.
    pub fn for_another_session(&self) -> Portal {
        Portal { options: self.options.for_another_session(), ..self.twin() }
    }

    /// The same portal, as it is reached from the local address `source`.
    pub fn sent_from(&self, source: IpAddr) -> Portal {
        let twin = self.twin();
        Portal { options: Options { source: Some(source), ..twin.options }, ..twin }
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    pub fn pumps_writes(&self) -> bool {
        self.options.pumps_writes
    }

    pub fn login_patience(&self) -> Duration {
        self.options.login_patience
    }

    pub fn isid(&self) -> u64 {
        self.isid
    }

    pub fn has_address(&self, address: SocketAddr) -> bool {
        self.addresses.borrow().contains(&address)
    }

    pub fn add_address(&self, address: SocketAddr) {
        if !self.has_address(address) {
            self.addresses.borrow_mut().push(address);
        }
    }

    pub fn prefer_next_address(&self) {
        self.addresses.borrow_mut().rotate_left(1);
    }

    pub async fn log_in(&self) -> io::Result<Link> {
        if self.target.get().is_none() {
            let target = self.open_session(None).await?.only_target().await?;
            let _ = self.target.set(target);
        }
        self.open_session(self.target.get().map(String::as_str)).await
    }

    /// Asks a discovery session for the portals of `target`.
    pub async fn discover(&self, target: &str) -> io::Result<Vec<(SocketAddr, TargetPort)>> {
        let mut link = self.open_session(None).await?;
        let answer = link.send_targets("All").await?;
        allmend_env::spawn(link.log_out());
        Ok(portals_of(target, &answer))
    }

    /// Logs in to `target`, or for discovery if there is none.
    async fn open_session(&self, target: Option<&str>) -> io::Result<Link> {
        let Some(chap) = &self.options.chap else {
            return self.open_session_with(&self.options, target).await;
        };
        let readings = chap.initiator.readings();
        let mut outcome = Err(UNAUTHORIZED.into());
        for (index, reading) in
            readings.iter().enumerate().cycle().skip(self.reading.get()).take(readings.len())
        {
            let chap = Some(Chap { initiator: reading.clone(), ..chap.clone() });
            outcome = self.open_session_with(&Options { chap, ..self.options.clone() }, target).await;
            if !outcome.as_ref().is_err_and(|error| error.kind() == UNAUTHORIZED) {
                self.reading.set(index);
                break;
            }
        }
        outcome
    }

    async fn open_session_with(&self, options: &Options, target: Option<&str>) -> io::Result<Link> {
        let (mut addresses, mut first_reached) = (self.addresses.borrow().clone(), None);
        for _ in 0..REDIRECTS_MAX {
            let (stream, reached) = connect(&addresses, self.options.source)
                .await
                .inspect_err(|_| self.is_holding_login.set(false))?;
            stream.give_up_after(DELIVERY_TIMEOUT)?;
            let address = *first_reached.get_or_insert(reached);
            let port = TargetPort { target: target.unwrap_or_default().to_owned(), ..TargetPort::default() };
            let (inbox, limits) = Default::default();
            let mut link =
                Link { stream, address, port, inbox, limits, cmd_sn: 1, max_cmd_sn: 0, exp_stat_sn: 0 };
            self.is_holding_login.set(true);
            let outcome = self.negotiate(&mut link, options, target).await;
            self.is_holding_login.set(outcome.as_ref().is_err_and(|error| error.kind() == UNANSWERED));
            match outcome? {
                Outcome::LoggedIn => {
                    link.inbox.digests = link.limits.digests;
                    return Ok(link);
                }
                Outcome::Moved(address) => addresses = resolve(&address)?,
            }
        }
        Err(violation("the target redirects without end"))
    }

    async fn negotiate(
        &self,
        link: &mut Link,
        options: &Options,
        target: Option<&str>,
    ) -> io::Result<Outcome> {
        let mut negotiation = Negotiation::new(options, target);
        let ((mut present, mut keys), mut is_private) = (negotiation.introduction(), false);
        for round in 0..ROUNDS_MAX {
            let next = if present == stage::SECURITY { stage::OPERATIONAL } else { stage::FULL_FEATURE };
            let request = Header::new(opcode::LOGIN_REQUEST).with_isid(self.isid);
            // We always ask to move on. A target that wants CHAP first declines.
            let request = request.with_stages(present, Some(next));
            let answered = link.exchange(request, &keys, opcode::LOGIN_RESPONSE).await;
            let (header, answer) =
                answered.map_err(|error| explain_hang_up(error, round == 0 || present == stage::SECURITY))?;
            self.times_heard.update(|count| count + 1);
            if header.login_status() != 0 {
                return refusal(header.login_status(), &answer);
            }
            is_private |= answer.get("TargetAlias") == Some(chap::PRIVATE_ALIAS);
            link.limits.learn(&answer);
            link.port.group = answer.number("TargetPortalGroupTag").unwrap_or(link.port.group);
            keys = negotiation.reply(&keys, &answer)?;
            if !header.has(flag::FINAL) {
                continue;
            }
            negotiation.check_proof()?;
            if header.stages().1 == stage::FULL_FEATURE {
                if target.is_some() {
                    self.note_guard(negotiation.is_challenged, is_private)?;
                }
                return Ok(Outcome::LoggedIn);
            }
            (present, keys) = (stage::OPERATIONAL, negotiation.propose(Keys::default()));
        }
        Err(violation("the login does not end"))
    }

    /// Takes note of how the target has guarded a login. It fails if the target no longer asks for the secret.
    fn note_guard(&self, is_challenged: bool, is_private: bool) -> io::Result<()> {
        if self.wants_secret.get() && !is_challenged {
            return Err(io::Error::other(
                "what is served there now does not ask for the CHAP secret, as the disk did; \
                 have it ask again, or mount anew",
            ));
        }
        self.wants_secret.set(is_challenged);
        if let Some(warn) = self.options.on_open_disk.filter(|_| !is_challenged && !is_private) {
            warn();
        }
        Ok(())
    }
}

/// The portals that an `answer` to SendTargets lists for `target`.
fn portals_of(target: &str, answer: &Keys) -> Vec<(SocketAddr, TargetPort)> {
    let portal = |listed: &str| {
        let (address, group) = listed.rsplit_once(',')?;
        let address =
            resolve(&Address::parse(address)?).ok()?.pop().filter(|it| !it.ip().is_unspecified())?;
        Some((address, TargetPort { target: target.to_owned(), group: group.parse().ok()?, relative: None }))
    };
    let (mut is_ours, mut portals) = (true, Vec::new());
    for (key, value) in answer.iter() {
        match key {
            "TargetName" => is_ours = value.eq_ignore_ascii_case(target),
            "TargetAddress" if is_ours => portals.extend(portal(value)),
            _ => {}
        }
    }
    portals
}

/// Adds advice to a hang-up during authentication. That is how LIO refuses a login that offers no secret.
fn explain_hang_up(error: io::Error, is_authenticating: bool) -> io::Error {
    if !matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset)
        || !is_authenticating
    {
        return error;
    }
    io::Error::new(
        error.kind(),
        "the target hung up during the login; if it wants a CHAP secret, check --chap-file, \
         and if it is another user's private disk, use sudo",
    )
}

/// What a login `status` other than success means: a redirection, or an error with advice.
fn refusal(status: u16, answer: &Keys) -> io::Result<Outcome> {
    let reason = match status {
        0x0100..=0x01ff => {
            let address = answer.get("TargetAddress").and_then(|address| address.split(',').next());
            return address
                .and_then(Address::parse)
                .map(Outcome::Moved)
                .ok_or_else(|| violation("a redirection to nowhere"));
        }
        0x0201 => "authentication failed; check the CHAP user and secret, which go in --chap-file",
        0x0202 => "this initiator is not allowed; add its name to the target's access list",
        0x0203 | 0x0204 => "there is no such target; check the URL",
        0x0300..=0x03ff => "the target is out of order or out of resources; try again later",
        _ => "the target refused the login; check its log",
    };
    let kind = match status {
        0x0201 | 0x0202 => UNAUTHORIZED,
        0x0300..=0x03ff => OUT_OF_ORDER,
        _ => io::ErrorKind::Other,
    };
    Err(io::Error::new(kind, format!("{reason} (login status {status:#06x})")))
}

pub(crate) fn resolve(address: &Address) -> io::Result<Vec<SocketAddr>> {
    let advise = |error| io::Error::other(format!("{error}; check the host's name, or give its address"));
    Ok((address.host.as_str(), address.port).to_socket_addrs().map_err(advise)?.collect())
}

async fn connect(addresses: &[SocketAddr], source: Option<IpAddr>) -> io::Result<(Stream, SocketAddr)> {
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
    for _ in 0..CONNECT_ATTEMPTS {
        for &address in addresses {
            match allmend_env::timeout(CONNECT_TIMEOUT, net::connect(address, source)).await {
                Ok(Ok(stream)) => return Ok((stream, address)),
                Ok(Err(error)) => failure = error,
                Err(_) => failure = io::ErrorKind::TimedOut.into(),
            }
        }
        if failure.kind() != io::ErrorKind::TimedOut {
            break;
        }
    }
    Err(io::Error::new(failure.kind(), format!("{failure}; check that the disk is served there")))
}

impl Link {
    /// Sends keys and collects the answer, over as many PDUs as it takes.
    async fn exchange(&mut self, mut request: Header, keys: &Keys, kind: u8) -> io::Result<(Header, Keys)> {
        let (mut data, mut text) = (keys.encode(), Vec::new());
        for _ in 0..ROUNDS_MAX {
            let mut outbox = Outbox::with_digests(self.inbox.digests);
            outbox
                .push(request.immediate().with_cmd_sn(self.cmd_sn).with_exp_stat_sn(self.exp_stat_sn), data);
            let round_trip = async {
                outbox.send_all(&mut self.stream).await?;
                self.inbox.receive(&mut self.stream).await
            };
            let answer = allmend_env::timeout(ANSWER_TIMEOUT, round_trip).await;
            let answer =
                answer.map_err(|_| io::Error::new(UNANSWERED, "the target does not answer the login"))??;
            if answer.header.opcode() != kind || text.len() + answer.data.len() > TEXT_BYTES_MAX {
                return Err(violation("the answer is not an iSCSI target's; check the port"));
            }
            self.exp_stat_sn = answer.header.stat_sn().wrapping_add(1);
            self.max_cmd_sn = answer.header.max_cmd_sn();
            text.extend_from_slice(&answer.data);
            let more = match kind {
                opcode::TEXT_RESPONSE => !answer.header.has(flag::FINAL),
                _ => answer.header.has(flag::CONTINUE),
            };
            if !more {
                return Ok((answer.header, Keys::parse(&text)));
            }
            (request, data) = (request.with_transfer_tag(answer.header.transfer_tag()), Bytes::new());
        }
        Err(violation("the target's answer does not end"))
    }

    /// Carries out a small command that reads, before any other may use the link.
    pub async fn ask(&mut self, lun: u64, request: &Request) -> io::Result<Bytes> {
        for _ in 0..ROUNDS_MAX {
            let answer = allmend_env::timeout(ANSWER_TIMEOUT, self.ask_once(lun, request)).await;
            match answer
                .map_err(|_| io::Error::other("the target accepts a login but answers no command"))??
            {
                (status::GOOD, _, data) => return Ok(data),
                (_, Sense { key: sense_key::UNIT_ATTENTION, .. }, _) => {}
                (status, sense, _) => {
                    let is_unknown = sense.key == sense_key::ILLEGAL_REQUEST && sense != Sense::NO_SUCH_LUN;
                    let kind = if is_unknown { io::ErrorKind::Unsupported } else { io::ErrorKind::Other };
                    return Err(io::Error::new(
                        kind,
                        format!("a command fails with status {status:#04x} ({sense})"),
                    ));
                }
            }
        }
        Err(violation("the target's unit attentions do not end"))
    }

    /// Asks what answers for `lun`, and learns the target port's number from that.
    pub async fn identify(&mut self, lun: u64) -> io::Result<Identity> {
        let ask = async |request| match self.ask(lun, &request).await {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(Bytes::new()),
            other => other,
        };
        let identity = Identity::read(ask).await?;
        self.port.relative = identity.relative_port;
        Ok(identity)
    }

    async fn ask_once(&mut self, lun: u64, request: &Request) -> io::Result<(u8, Sense, Bytes)> {
        let command = Header::new(opcode::COMMAND).with_flags(flag::FINAL | flag::READ | flag::SIMPLE);
        let command = command
            .with_lun(lun)
            .with_expected_bytes(request.data_in_bytes)
            .with_cdb(request.cdb.expect("it reads"));
        let mut outbox = Outbox::with_digests(self.inbox.digests);
        outbox.push(command.with_cmd_sn(self.cmd_sn).with_exp_stat_sn(self.exp_stat_sn), Bytes::new());
        self.cmd_sn = self.cmd_sn.wrapping_add(1);
        outbox.send_all(&mut self.stream).await?;
        let (mut sense, mut answer) = (Sense::NONE, Bytes::new());
        loop {
            let Pdu { header, data } = self.inbox.receive(&mut self.stream).await?;
            match header.opcode() {
                opcode::DATA_IN => answer = data,
                opcode::RESPONSE if header.response() != 0 => {
                    return Err(violation("the target failed internally"));
                }
                opcode::RESPONSE => sense = Sense::parse(data.get(2..).unwrap_or_default()),
                _ => continue,
            }
            if header.opcode() == opcode::RESPONSE || header.has(flag::STATUS) {
                (self.exp_stat_sn, self.max_cmd_sn) = (header.stat_sn().wrapping_add(1), header.max_cmd_sn());
                return Ok((header.status(), sense, answer));
            }
        }
    }

    pub async fn log_out(mut self) {
        let request = Header::new(opcode::LOGOUT_REQUEST).with_task_tag(1);
        let _ = self.exchange(request, &Keys::default(), opcode::LOGOUT_RESPONSE).await;
    }

    async fn send_targets(&mut self, which: &str) -> io::Result<Keys> {
        let request = Header::new(opcode::TEXT_REQUEST).with_task_tag(1).with_transfer_tag(NO_TAG);
        Ok(self.exchange(request, Keys::default().push("SendTargets", which), opcode::TEXT_RESPONSE).await?.1)
    }

    /// Asks for all the portals of the target that this link has reached.
    pub async fn portals(&mut self) -> io::Result<Vec<(SocketAddr, TargetPort)>> {
        let target = self.port.target.clone();
        Ok(portals_of(&target, &self.send_targets(&target).await?))
    }

    /// Asks a discovery session for the name of the portal's one target.
    async fn only_target(mut self) -> io::Result<String> {
        let answer = self.send_targets("All").await?;
        let names: Vec<_> =
            answer.iter().filter(|&(key, _)| key == "TargetName").map(|pair| pair.1).collect();
        match names[..] {
            [name] => Ok(name.to_owned()),
            _ => {
                Err(io::Error::other(format!("it offers the targets {names:?}; add /TARGET/LUN to the URL")))
            }
        }
    }
}
