//! The target's side of a login: who is there, whether they know the secret, and how data will move.

use std::io;
use std::net::SocketAddr;

use allmend_iscsi::wire::chap::Challenge;
use allmend_iscsi::wire::framing::{Inbox, Outbox, SEGMENT_BYTES_MAX};
use allmend_iscsi::wire::pdu::{Header, Pdu, flag, opcode, stage};
use allmend_iscsi::wire::text::{Keys, Limits, TEXT_BYTES_MAX};
use allmend_iscsi::wire::{chap, violation};
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::OwnedMutexGuard;

use crate::connection::{Addresses, QUEUE_DEPTH};
use crate::reservations::Port;
use crate::target::Target;
use crate::{Faults, TARGET_NAME, controller};

const NAME_BYTES_MAX: usize = 223;

/// A login that has succeeded. Its last answer is not sent yet, since that must wait until the port's old
/// session is over.
pub(crate) struct Admitted {
    /// None for a discovery session.
    pub port: Option<Port>,
    pub limits: Limits,
    pub answer: Pdu,
    /// Keeps other logins waiting, under [`Faults::logs_in_like_lio`].
    pub turn: Option<OwnedMutexGuard<()>>,
}

/// A login status, and what it means.
struct Refusal(u16, &'static str);

const MALFORMED: Refusal = Refusal(0x0200, "a malformed login");
const NOT_AUTHENTICATED: Refusal = Refusal(0x0201, "a login without the right CHAP user and secret");

/// What the disk proposes under [`Faults::proposes_keys`].
const PROPOSALS: [(&str, &str); 2] = [("TaskReporting", "FastAbort,RFC3720"), ("X-org.allmend.Quirk", "Yes")];

/// How far CHAP has come.
enum Authentication {
    Required,
    Chosen,
    Challenged(Challenge),
    Done,
}

struct Login<'a> {
    target: &'a Target,
    controller: usize,
    peer: SocketAddr,
    authentication: Authentication,
    /// Who is logging in, known from the first request on. The inner `None` is a discovery session.
    identity: Option<Option<Port>>,
    limits: Limits,
    /// Whether this end has said how large a segment it accepts.
    declared_limit: bool,
    /// Whether it has made its [`PROPOSALS`], and has had no answer yet.
    awaits_answers: bool,
    faults: Faults,
}

/// Takes a new connection through its login.
pub(crate) async fn admit(
    target: &Target,
    Addresses { controller, peer, .. }: Addresses,
    inbox: &mut Inbox,
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
) -> io::Result<Admitted> {
    let authentication = if target.chap.is_some() { Authentication::Required } else { Authentication::Done };
    let mut login = Login {
        target,
        controller,
        peer,
        authentication,
        identity: None,
        limits: Limits::default(),
        declared_limit: false,
        awaits_answers: false,
        faults: target.faults(),
    };
    let (mut outbox, mut text, mut stat_sn) = (Outbox::default(), Vec::new(), 0u32);
    let mut turn = None;
    loop {
        let Pdu { header: request, data } = inbox.receive(reader).await?;
        if login.faults.logs_in_like_lio && turn.is_none() {
            turn = Some(target.controllers[controller].one_login.clone().lock_owned().await);
        }
        text.extend_from_slice(&data);
        let header = Header::new(opcode::LOGIN_RESPONSE)
            .with_stages(request.stages().0, None)
            .with_isid(request.isid())
            .with_task_tag(request.task_tag())
            .with_stat_sn(stat_sn)
            .with_exp_cmd_sn(request.cmd_sn())
            .with_max_cmd_sn(request.cmd_sn().wrapping_add(QUEUE_DEPTH - 1));
        stat_sn = stat_sn.wrapping_add(1);
        match login.step(request, &mut text) {
            Ok((keys, next)) => {
                let header = header.with_stages(request.stages().0, next);
                if next == Some(stage::FULL_FEATURE) {
                    inbox.digests = login.limits.digests;
                    let answer = Pdu { header: header.with_tsih(1), data: keys.encode() };
                    return Ok(Admitted {
                        port: login.identity.flatten(),
                        limits: login.limits,
                        answer,
                        turn,
                    });
                }
                outbox.push(header, keys.encode());
                outbox.send_all(writer).await?;
            }
            Err(Refusal(status, reason)) => {
                outbox.push(header.with_login_status(status), Bytes::new());
                outbox.send_all(writer).await?;
                return Err(violation(reason));
            }
        }
    }
}

impl Login<'_> {
    /// The answer to one request, and the stage to go on to.
    fn step(&mut self, request: Header, text: &mut Vec<u8>) -> Result<(Keys, Option<u8>), Refusal> {
        let (present, next) = request.stages();
        let moving = request.has(flag::FINAL);
        if request.opcode() != opcode::LOGIN_REQUEST {
            return Err(Refusal(0x020b, "something else than a login"));
        }
        if present > stage::OPERATIONAL
            || (moving && (next <= present || next == 2))
            || text.len() > TEXT_BYTES_MAX
        {
            return Err(MALFORMED);
        }
        if request.status() != 0 {
            return Err(Refusal(0x0205, "an unknown version of iSCSI"));
        }
        if request.tsih() != 0 {
            return Err(Refusal(0x020a, "a second connection for one session"));
        }
        let mut answer = Keys::default();
        if request.has(flag::CONTINUE) {
            return Ok((answer, None));
        }
        let keys = Keys::parse(&std::mem::take(text));
        if self.identity.is_none() {
            let port = self.identity.insert(identify(&keys, request.isid(), self.controller)?);
            let goes_by_address = self.faults.ties_names_to_addresses;
            if (self.faults.refuses_takeovers || goes_by_address)
                && port.as_ref().is_some_and(|port| self.target.is_takeover(port, self.peer, goes_by_address))
            {
                return Err(Refusal(0x0202, "a login under another initiator's name"));
            }
            if port.as_ref().is_some_and(|port| !self.target.has_room_for(port, self.faults.sessions_max)) {
                return Err(Refusal(0x0302, "a login beyond the most sessions"));
            }
            answer.push("TargetPortalGroupTag", controller::portal_group(self.controller, &self.faults));
            if self.target.is_private {
                answer.push("TargetAlias", chap::PRIVATE_ALIAS);
            }
        }
        if present == stage::SECURITY {
            self.authenticate(&keys, &mut answer)?;
        }
        let is_exempt =
            self.target.is_chap_optional && matches!(self.authentication, Authentication::Required);
        let authenticated = is_exempt || matches!(self.authentication, Authentication::Done);
        if self.faults.refuses_secrets || (present == stage::OPERATIONAL && !authenticated) {
            return Err(NOT_AUTHENTICATED);
        }
        if self.awaits_answers && PROPOSALS.iter().any(|(key, _)| keys.get(key).is_none()) {
            return Err(Refusal(0x0207, "a login that leaves a proposal unanswered"));
        }
        self.negotiate(&keys, &mut answer);
        self.awaits_answers = false;
        if present == stage::OPERATIONAL && !std::mem::replace(&mut self.declared_limit, true) {
            answer.push("MaxRecvDataSegmentLength", SEGMENT_BYTES_MAX);
            if self.faults.proposes_keys {
                PROPOSALS.iter().for_each(|(key, value)| _ = answer.push(key, value));
                self.awaits_answers = true;
            }
        }
        Ok((answer, (moving && authenticated && !self.awaits_answers).then_some(next)))
    }

    fn authenticate(&mut self, keys: &Keys, answer: &mut Keys) -> Result<(), Refusal> {
        let offers = |key, value| keys.get(key).is_some_and(|list| list.split(',').any(|item| item == value));
        self.authentication = match (&self.authentication, &self.target.chap) {
            (Authentication::Done, _) if keys.get("AuthMethod").is_none() => return Ok(()),
            (Authentication::Done, None) if offers("AuthMethod", "None") => {
                answer.push("AuthMethod", "None");
                Authentication::Done
            }
            (Authentication::Required, _)
                if self.target.is_chap_optional
                    && keys.get("AuthMethod").is_some_and(|list| list.starts_with("None")) =>
            {
                answer.push("AuthMethod", "None");
                Authentication::Done
            }
            (Authentication::Required, _) if offers("AuthMethod", "CHAP") => {
                answer.push("AuthMethod", "CHAP");
                Authentication::Chosen
            }
            (Authentication::Chosen, _) if offers("CHAP_A", chap::MD5) => {
                answer.push("CHAP_A", chap::MD5);
                let make =
                    if self.faults.base64_challenges { Challenge::make_in_base64 } else { Challenge::make };
                Authentication::Challenged(make(answer))
            }
            (Authentication::Challenged(ours), Some(chap)) if ours.is_met(&chap.initiator, keys) => {
                // Without a second secret we prove nothing, and the initiator decides whether to go on.
                if let Some(disk) = chap.target.as_ref().filter(|_| keys.get("CHAP_C").is_some()) {
                    let theirs = Challenge::parse(keys).filter(|theirs| theirs != ours);
                    theirs.ok_or(NOT_AUTHENTICATED)?.respond(disk, answer);
                }
                Authentication::Done
            }
            _ => return Err(NOT_AUTHENTICATED),
        };
        Ok(())
    }

    fn negotiate(&mut self, keys: &Keys, answer: &mut Keys) {
        self.limits.learn(keys);
        for (key, value) in keys.iter() {
            match key {
                "InitiatorName" | "InitiatorAlias" | "TargetName" | "SessionType" | "AuthMethod" => continue,
                "MaxRecvDataSegmentLength" | "CHAP_A" | "CHAP_N" | "CHAP_R" | "CHAP_I" | "CHAP_C" => continue,
                _ if self.awaits_answers && PROPOSALS.iter().any(|proposal| proposal.0 == key) => continue,
                "HeaderDigest" | "DataDigest" => {
                    let known = value.split(',').find(|digest| ["CRC32C", "None"].contains(digest));
                    answer.push(key, known.unwrap_or("Reject"))
                }
                "InitialR2T" | "DataPDUInOrder" | "DataSequenceInOrder" => answer.push(key, "Yes"),
                "ImmediateData" => answer.push(key, if self.limits.immediate_data { "Yes" } else { "No" }),
                "IFMarker" | "OFMarker" => answer.push(key, "No"),
                "MaxConnections" | "MaxOutstandingR2T" => answer.push(key, 1),
                "ErrorRecoveryLevel" | "DefaultTime2Retain" => answer.push(key, 0),
                "DefaultTime2Wait" => {
                    let least = if self.faults.announces_drops { 0 } else { self.faults.time_to_wait_s };
                    answer.push(key, keys.number(key).unwrap_or(0).max(least.into()))
                }
                "MaxBurstLength" => answer.push(key, self.limits.burst_bytes),
                "FirstBurstLength" => {
                    answer.push(key, self.limits.first_burst_bytes.min(self.limits.burst_bytes))
                }
                _ => answer.push(key, "NotUnderstood"),
            };
        }
    }
}

fn identify(keys: &Keys, isid: u64, controller: usize) -> Result<Option<Port>, Refusal> {
    const INCOMPLETE: Refusal = Refusal(0x0207, "a login that does not name both ends");
    let name = keys.get("InitiatorName").ok_or(INCOMPLETE)?;
    if name.is_empty() || name.len() > NAME_BYTES_MAX || name.contains(char::is_control) {
        return Err(MALFORMED);
    }
    if keys.get("SessionType") == Some("Discovery") {
        return Ok(None);
    }
    if keys.get("TargetName").ok_or(INCOMPLETE)? != TARGET_NAME {
        return Err(Refusal(0x0203, "a login to another target"));
    }
    Ok(Some(Port { name: name.into(), isid, controller }))
}
