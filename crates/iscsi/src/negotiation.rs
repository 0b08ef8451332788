//! The keys of one login: what we offer, and how we answer the target's challenges and proposals.
//!
//! With a second secret the target must prove itself too (mutual CHAP). A session that could carry data is not
//! opened without that proof, so a stranger who has taken the disk's address is sent nothing.

use std::collections::BTreeSet;
use std::io;

use crate::Options;
use crate::wire::chap::{self, Challenge};
use crate::wire::framing::SEGMENT_BYTES_MAX;
use crate::wire::pdu::stage;
use crate::wire::text::Keys;
use crate::wire::violation;

/// The kind of error for a login that fails over a secret or an access list. To try again soon is of no use.
pub(crate) const UNAUTHORIZED: io::ErrorKind = io::ErrorKind::PermissionDenied;

/// The keys with which a target only tells us something. They take no answer.
const DECLARATIONS: [&str; 5] =
    ["TargetName", "TargetAlias", "TargetAddress", "TargetPortalGroupTag", "MaxRecvDataSegmentLength"];

pub(crate) struct Negotiation<'a> {
    options: &'a Options,
    /// `None` for a discovery session.
    target: Option<&'a str>,
    /// The keys that we have sent. What the target says under any other is a proposal of its own.
    sent: BTreeSet<String>,
    /// Our challenge to the target, until it has answered.
    challenge: Option<Challenge>,
    is_proved: bool,
    /// Whether the target has asked for our secret.
    pub is_challenged: bool,
}

impl<'a> Negotiation<'a> {
    pub fn new(options: &'a Options, target: Option<&'a str>) -> Self {
        Self {
            options,
            target,
            sent: BTreeSet::new(),
            challenge: None,
            is_proved: false,
            is_challenged: false,
        }
    }

    /// The stage in which the login begins, and its first keys.
    ///
    /// Without a secret, one request is the whole login. LIO lets no other begin while it waits for a second, so a node that
    /// stopped between two would hold up its own fence.
    pub fn introduction(&self) -> (u8, Keys) {
        let mut keys = Keys::default();
        keys.push("InitiatorName", &self.options.initiator_name);
        match self.target {
            Some(target) => keys.push("SessionType", "Normal").push("TargetName", target),
            None => keys.push("SessionType", "Discovery"),
        };
        let methods = match self.options.chap {
            // With None too, so that a target without secrets gets as far as the message that says what it lacks.
            Some(_) if self.needs_proof() => "CHAP,None",
            // None first: LIO takes the first that it knows, even for discovery, where it may have no secret.
            Some(_) => "None,CHAP",
            None => return (stage::OPERATIONAL, self.propose(keys)),
        };
        keys.push("AuthMethod", methods);
        (stage::SECURITY, keys)
    }

    /// Adds the first keys of the operational stage.
    pub fn propose(&self, mut keys: Keys) -> Keys {
        let digests = if self.options.digests && self.target.is_some() { "CRC32C,None" } else { "None" };
        keys.push("HeaderDigest", digests).push("DataDigest", digests).push("ErrorRecoveryLevel", 0);
        keys.push("DefaultTime2Wait", 0).push("DefaultTime2Retain", 0);
        keys.push("MaxRecvDataSegmentLength", SEGMENT_BYTES_MAX);
        if self.target.is_some() {
            keys.push("InitialR2T", "Yes").push("ImmediateData", "Yes").push("MaxOutstandingR2T", 1);
            keys.push("MaxBurstLength", SEGMENT_BYTES_MAX).push("FirstBurstLength", SEGMENT_BYTES_MAX);
            keys.push("MaxConnections", 1).push("DataPDUInOrder", "Yes").push("DataSequenceInOrder", "Yes");
        }
        keys
    }

    /// Takes in the target's `answer` to what we `sent`. Gives what to send next, if the stage goes on.
    pub fn reply(&mut self, sent: &Keys, answer: &Keys) -> io::Result<Keys> {
        self.sent.extend(sent.iter().map(|(key, _)| key.to_owned()));
        let mut keys = self.authenticate(answer)?;
        for (key, value) in answer.iter() {
            let is_answer =
                self.sent.contains(key) || ["NotUnderstood", "Irrelevant", "Reject"].contains(&value);
            if !is_answer && !key.starts_with("CHAP_") && !DECLARATIONS.contains(&key) {
                keys.push(key, answer_to_proposal(key, value));
            }
        }
        Ok(keys)
    }

    /// The next step of CHAP, if `answer` calls for one.
    fn authenticate(&mut self, answer: &Keys) -> io::Result<Keys> {
        let mut keys = Keys::default();
        let Some(chap) = &self.options.chap else { return Ok(keys) };
        if let Some((challenge, target)) = self.challenge.take().zip(chap.target.as_ref()) {
            self.is_proved = challenge.is_met(target, answer);
        }
        if answer.get("AuthMethod") == Some("CHAP") {
            keys.push("CHAP_A", chap::MD5);
        }
        if answer.get("CHAP_C").is_some() {
            let theirs = Challenge::parse(answer).ok_or_else(|| violation("an unreadable CHAP challenge"))?;
            theirs.respond(&chap.initiator, &mut keys);
            self.is_challenged = true;
            self.challenge = chap.target.as_ref().map(|_| Challenge::make(&mut keys));
        }
        Ok(keys)
    }

    /// Discovery has secrets of its own on many arrays, or none. All that it can name must prove itself later.
    fn needs_proof(&self) -> bool {
        self.target.is_some() && self.options.chap.as_ref().is_some_and(|chap| chap.target.is_some())
    }

    /// Fails if the target must prove itself, and has not.
    pub fn check_proof(&self) -> io::Result<()> {
        if self.is_proved || !self.needs_proof() {
            return Ok(());
        }
        Err(io::Error::new(
            UNAUTHORIZED,
            "what is served there has not proved that it is the disk; set up mutual CHAP on the array, \
             with the user and secret in the second line of --chap-file",
        ))
    }
}

/// Our answer to a key that the target has brought up itself (RFC 7143, 6.2 and 13).
fn answer_to_proposal(key: &str, value: &str) -> &'static str {
    match key {
        "IFMarker" | "OFMarker" | "RDMAExtensions" => "No",
        "TaskReporting" if value.split(',').any(|choice| choice == "RFC3720") => "RFC3720",
        "TaskReporting" | "IFMarkInt" | "OFMarkInt" => "Reject",
        "iSCSIProtocolLevel" if value == "0" => "0",
        "iSCSIProtocolLevel" => "1",
        // We propose these ourselves, except for discovery, which moves no data.
        "InitialR2T"
        | "ImmediateData"
        | "MaxOutstandingR2T"
        | "MaxBurstLength"
        | "FirstBurstLength"
        | "MaxConnections"
        | "DataPDUInOrder"
        | "DataSequenceInOrder" => "Irrelevant",
        _ => "NotUnderstood",
    }
}
