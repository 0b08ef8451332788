//! Fencing an initiator that was made up for the purpose, to see whether the disk does its part.
//!
//! Its writes change nothing: a compare-and-write against random bytes, and a write of what a sector holds. No
//! compare-and-write is sent that the disk is meant to turn away, since each of those weakens LIO's later ones (see `race`).

use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::{Decoy, Device, Doubt, Fencing, Finding, Login, OtherMachine, Trials, Verdict};
use allmend_env::{now, sleep, spawn, timeout};
use async_trait::async_trait;

use crate::aside::Aside;
use crate::disk::Initiator;
use crate::login::{Portal, UNANSWERED};
use crate::path::Path;
use crate::queue::Request;
use crate::vendor::Vendor;
use crate::wire::scsi::{Cdb, op, sense_key};
use crate::{Error, Options, Result, SECTOR_BYTES, keys, listing, probe, race, settings};

const SECOND_INITIATOR: &str = "room for a second initiator";
const COMPARISON: &str = "a COMPARE AND WRITE that compares";
const NAMES: &str = "a READ FULL STATUS that names each session";
const PREEMPTION: &str = "a PREEMPT AND ABORT that shuts its victim out";
const TAKEOVER: &str = "a login that ends another initiator's session";
const SECOND_ADDRESS: &str = "a login that ends a session from another address";

const NO_LOGIN: &str = "It takes no second login. Let several initiators use the LUN at once";

/// The writes are aimed at one that a volume leaves unused, in case a disk writes without comparing.
const UNUSED_SECTOR: u64 = 1;

/// An array may refuse a login or a reset for a moment, as while it fails over.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(1);
const REFUSAL_PAUSE: Duration = Duration::from_millis(250);
/// The made-up initiator has one path, which may be lost. The trial is then made again on another.
const ATTEMPT_MAX: Duration = Duration::from_secs(60);
const ATTEMPTS: usize = 3;
/// A connection that a trial ends has ended by then.
const DISTURBANCE: Duration = Duration::from_secs(5);

#[async_trait(?Send)]
impl Trials for Initiator {
    async fn examine_settings(&self) -> Result<Vec<Finding>> {
        settings::examine(&self.shared).await
    }

    async fn try_beside_nodes(&self, other: &dyn OtherMachine, is_alone: bool) -> Result<Vec<Finding>> {
        let mut findings = vec![Finding { need: NAMES, verdict: self.try_naming(None).await? }];
        match self.open_decoy().await {
            Some(decoy) => {
                findings.push(Finding { need: PREEMPTION, verdict: try_preempting_nobody(&decoy).await });
                findings.push(match self.try_takeover_by(other, &decoy).await? {
                    Some(verdict) => Finding { need: SECOND_ADDRESS, verdict },
                    None => Finding { need: TAKEOVER, verdict: self.try_own_takeover(&decoy).await? },
                });
            }
            None => findings.push(Finding { need: TAKEOVER, verdict: Verdict::Unknown(NO_LOGIN.to_owned()) }),
        }
        if is_alone && probe::claims_resets(&self.shared.session.0).await?.is_none() {
            let verdict = insist(async || self.try_reset().await).await?;
            findings.push(Finding { need: settings::RESET, verdict });
        }
        Ok(findings)
    }

    async fn try_swaps(&self, scratch_offset: u64, has_rival_out_of_turn: bool) -> Result<Finding> {
        race::try_swaps(self, scratch_offset, has_rival_out_of_turn).await
    }

    async fn try_second_address(&self, source: IpAddr) -> Result<Finding> {
        let verdict = match self.open_decoy().await {
            Some(decoy) => self.try_takeover_by(&decoy.path().portal.sent_from(source), &decoy).await?,
            None => None,
        };
        let unreached =
            || Verdict::Unmet(format!("No login from {source} has reached it. Give another address"));
        Ok(Finding { need: SECOND_ADDRESS, verdict: verdict.unwrap_or_else(unreached) })
    }

    async fn try_fence(&self, victim_key: u64, doubt: Doubt) -> Result<Vec<Finding>> {
        let key = keys::family(victim_key);
        for _ in 0..ATTEMPTS {
            let attempt = timeout(ATTEMPT_MAX, self.fence_made_up_initiator(key, doubt)).await;
            let listed = self.read_keys().await?;
            if !self.registered_key().is_some_and(|own| listed.contains(&own)) {
                // Another `mkfs` has taken the disk, so whatever has failed is not the disk's fault.
                return Err(Error::Fenced);
            }
            if listed.contains(&key) {
                self.remove_key(key).await?;
            }
            if let Ok(findings) = attempt {
                let mut findings = findings?;
                findings.push(Finding {
                    need: settings::RESET,
                    verdict: insist(async || self.try_reset().await).await?,
                });
                return Ok(findings);
            }
        }
        Err(Error::Protocol("it takes a second login, and then answers no command".to_owned()))
    }

    async fn count_free_registrations(&self, key: u64, most: usize) -> Result<usize> {
        let key = keys::family(key);
        let count = async {
            for count in 0..most {
                // A registration outlasts its session, so only one is open at a time.
                let Some(other) = self.make_up_initiator(count).await.filter(|it| it.may_register) else {
                    return Err(Error::Rejected("a login under another name".to_owned()));
                };
                let registered = timeout(ATTEMPT_MAX, other.aside.send(keys::register(key))).await;
                match registered.map_err(|_| Error::Closed)?.result {
                    Ok(_) => {}
                    Err(Error::TooManyRegistrations | Error::Rejected(_)) => return Ok(count),
                    Err(error) => return Err(error),
                }
            }
            Ok(most)
        };
        let count = count.await;
        self.remove_key(key).await.and(count)
    }
}

#[async_trait(?Send)]
impl OtherMachine for Initiator {
    async fn log_in_as(&self, decoy: &Decoy) -> Login {
        // A login at any other target port would succeed too, and end nothing.
        let mut paths = self.shared.session.0.all_paths().into_iter();
        match paths.find(|path| path.is_up() && port_of(path) == decoy.port) {
            Some(path) if decoy.source != self.shared.local_ip => {
                let own_login = path.logins.get();
                let login = path.portal.log_in_as(decoy).await;
                // A disk that is restarting refuses everybody.
                if path.is_in_login(own_login) { login } else { Login::NotTried }
            }
            _ => Login::NotTried,
        }
    }
}

#[async_trait(?Send)]
impl OtherMachine for Portal {
    async fn log_in_as(&self, decoy: &Decoy) -> Login {
        use std::io::ErrorKind::{AddrNotAvailable, ConnectionRefused, TimedOut};
        match self.posing_as(decoy.initiator_name.clone(), decoy.isid).log_in().await {
            Ok(link) => {
                spawn(link.log_out());
                Login::Granted
            }
            Err(error)
                if matches!(error.kind(), AddrNotAvailable | ConnectionRefused | TimedOut | UNANSWERED) =>
            {
                Login::NotTried
            }
            Err(error) => Login::Refused(error.to_string()),
        }
    }
}

/// A second session, which stands for another node.
struct MadeUp {
    aside: Aside,
    /// False if the disk's access list has refused a new name, so that it has ours.
    has_own_name: bool,
    /// On LIO, taking one registration of a name away stops the writes of all that have that name.
    may_register: bool,
}

impl Initiator {
    /// Logs in beside one of the carriers, which `turn` picks.
    async fn make_up_initiator(&self, turn: usize) -> Option<MadeUp> {
        let (session, began) = (&self.shared.session.0, now());
        let carriers = || -> Vec<Rc<Path>> {
            session.all_paths().into_iter().filter(|path| session.is_carrier(path)).collect()
        };
        while session.until(|| !carriers().is_empty()).await {
            let path = carriers().into_iter().cycle().nth(turn)?;
            let twin = path.portal.twin();
            let stranger = twin.posing_as(Options::default().initiator_name, twin.isid());
            if let Some(aside) = Aside::open(session, &path, stranger).await {
                return Some(MadeUp { aside, has_own_name: true, may_register: true });
            }
            if let Some(aside) = Aside::open(session, &path, twin).await {
                return Some(MadeUp {
                    aside,
                    has_own_name: false,
                    may_register: session.vendor.get() != Vendor::Lio,
                });
            }
            if began.elapsed() >= REFUSAL_PATIENCE * 10 {
                break;
            }
            sleep(REFUSAL_PAUSE).await;
        }
        None
    }

    /// A further session, which takes no registration. It has this node's name if that was given, as a fencer will need it.
    async fn open_decoy(&self) -> Option<Aside> {
        let session = &self.shared.session.0;
        let carrier = || session.all_paths().into_iter().find(|path| session.is_carrier(path));
        session.until(|| carrier().is_some() || session.has_given_up()).await;
        let path = carrier()?;
        Aside::open(session, &path, path.portal.for_another_session()).await
    }

    /// Has `other` log in under the name and ISID of `victim`, and looks whether its connection still answers. `None` if he
    /// could not try.
    async fn try_takeover_by(&self, other: &dyn OtherMachine, victim: &Aside) -> Result<Option<Verdict>> {
        const RISK: &str = "so a dead node's last writes could land after its recovery";
        let path = victim.path();
        let decoy = Decoy {
            initiator_name: path.portal.options().initiator_name.clone(),
            isid: path.portal.isid(),
            port: port_of(path),
            source: self.shared.local_ip,
        };
        let verdict = insist(async || {
            let _ = victim.send(ping()).await;
            let victims_login = path.logins.get();
            victim.session().on_trial_until.set(now() + DISTURBANCE);
            let login = other.log_in_as(&decoy).await;
            if login == Login::NotTried {
                return Ok(Verdict::Unknown(String::new()));
            }
            // The victim logs in again at once, which may end that login before it has been answered.
            if !path.is_in_login(victims_login) || victim.ask(ping()).await.result == Err(Error::Closed) {
                return Ok(Verdict::Met);
            }
            Ok(Verdict::Unmet(match login {
                Login::Refused(why) => format!(
                    "It refuses that login ({why}), {RISK}. Let each node log in under the others' names, from its own address"
                ),
                _ => format!("It lets the old session go on, {RISK}. Use another target"),
            }))
        });
        Ok(Some(verdict.await?).filter(|verdict| !matches!(verdict, Verdict::Unknown(_))))
    }

    async fn try_own_takeover(&self, victim: &Aside) -> Result<Verdict> {
        insist(async || {
            let verdict = self.try_takeover_by(&victim.path().portal, victim).await?;
            Ok(verdict.unwrap_or_else(|| Verdict::Unmet(NO_LOGIN.to_owned())))
        })
        .await
    }

    async fn fence_made_up_initiator(&self, key: u64, doubt: Doubt) -> Result<Vec<Finding>> {
        let lacking = |why| Ok(vec![Finding { need: SECOND_INITIATOR, verdict: Verdict::Unmet(why) }]);
        let Some(MadeUp { aside: victim, has_own_name, may_register }) = self.make_up_initiator(0).await
        else {
            return lacking(NO_LOGIN.to_owned());
        };
        let verdict = match has_own_name {
            true => Verdict::Met,
            false => Verdict::Unknown(
                "It admits no made-up name, so this machine's own was used. See to it that every node can log in \
                 under every other's name, from its own address and with its own secret"
                    .to_owned(),
            ),
        };
        let mut findings = vec![Finding { need: SECOND_INITIATOR, verdict }];
        if may_register {
            if let Err(error) = victim.send(keys::register(key)).await.result {
                return lacking(format!("A second registration has failed: {error}"));
            }
            let compared = Verdict::of(
                try_write(&victim).await?,
                "It refuses a registered initiator, or its sector always matches",
            );
            findings.push(Finding { need: COMPARISON, verdict: compared });
            findings.push(Finding { need: NAMES, verdict: self.try_naming(Some(victim.path())).await? });
            if doubt == Doubt::WhatCanVary && self.shared.session.0.vendor.get() == Vendor::Allmend {
                // It leaves by itself, so that the preemption finds nobody.
                let _ = victim.send(keys::change_key(key, 0)).await;
            }
            findings.push(Finding { need: PREEMPTION, verdict: self.try_preemption(&victim, key).await? });
            let _ = victim.send(keys::change_key(key, 0)).await;
        }
        findings.push(Finding { need: TAKEOVER, verdict: self.try_own_takeover(&victim).await? });
        Ok(findings)
    }

    /// Whether the disk names the registration of `path`, or without one, any.
    async fn try_naming(&self, path: Option<&Path>) -> Result<Verdict> {
        let status = match self.send(listing::read_full_status()).await.result {
            Err(Error::Rejected(_)) => Default::default(),
            status => status?,
        };
        let is_meant = |isid| path.is_none_or(|path| isid == path.portal.isid());
        Ok(Verdict::of(
            listing::parse(&status).iter().any(|nexus| is_meant(nexus.isid)),
            "A fencer must learn a dead node's name and ISID to end its session. Use a target that lists them",
        ))
    }

    async fn try_preemption(&self, victim: &Aside, key: u64) -> Result<Verdict> {
        match self.remove_key(key).await {
            Err(Error::Rejected(why)) => Ok(lacks_preemption(&why)),
            Err(error) => Err(error),
            Ok(()) => {
                let present = self.read(UNUSED_SECTOR * SECTOR_BYTES as u64, SECTOR_BYTES).await?;
                let rewrite = Request::writing(Cdb::on_sectors(op::WRITE_16, 0, UNUSED_SECTOR, 1), present);
                let is_refused = victim.send(rewrite).await.result == Err(Error::Fenced);
                Ok(Verdict::of(
                    is_refused,
                    "It takes the writes of an initiator that has been fenced. Use another target",
                ))
            }
        }
    }

    async fn try_reset(&self) -> Result<Verdict> {
        // No setting of LIO's refuses one, and it can hang for good if a connection closes meanwhile.
        if self.shared.session.0.vendor.get() == Vendor::Lio {
            return Ok(Verdict::Met);
        }
        self.shared.session.0.on_trial_until.set(now() + DISTURBANCE);
        match self.shared.session.0.send_reset().await {
            Err(Error::Rejected(why)) => Ok(Verdict::Unmet(format!(
                "It refuses the reset ({why}), without which a recovery can take minutes. Allow resets at the array"
            ))),
            reset => reset.map(|()| Verdict::Met),
        }
    }

    /// Preempts `key`, and leaves its sessions alone.
    async fn remove_key(&self, key: u64) -> Result<()> {
        let own_key = self.registered_key().ok_or(Error::Fenced)?;
        keys::evict(async |request| self.send(request).await, own_key, key).await.map(drop)
    }
}

fn port_of(path: &Path) -> (usize, Option<u16>) {
    path.port.borrow().as_ref().map(|port| (port.group, port.relative)).unwrap_or_default()
}

/// A disk that has the command answers an `unregistered` sender with a conflict.
async fn try_preempting_nobody(unregistered: &Aside) -> Verdict {
    match keys::preempt(async |request| unregistered.send(request).await, 1, 2).await {
        Err(Error::Rejected(why)) => lacks_preemption(&why),
        _ => Verdict::Met,
    }
}

fn lacks_preemption(why: &str) -> Verdict {
    Verdict::Unmet(format!("It rejects the command ({why}). Use a target that has it"))
}

/// Whether the disk lets `initiator` write, and finds that the sector differs.
async fn try_write(initiator: &Aside) -> Result<bool> {
    // This takes any unit attention, with which the disk would turn the swap away.
    let _ = initiator.send(ping()).await;
    let reply = initiator.send(hopeless_swap()).await;
    match reply.result {
        Err(error @ (Error::Medium(_) | Error::Closed)) => Err(error),
        _ => Ok(reply.sense.key == sense_key::MISCOMPARE),
    }
}

fn ping() -> Request {
    Request::reading(Cdb::new(op::TEST_UNIT_READY, 0), 0)
}

fn hopeless_swap() -> Request {
    let sectors = [race::noise(), race::noise()].concat();
    Request::writing(Cdb::on_sectors(op::COMPARE_AND_WRITE, 0, UNUSED_SECTOR, 1), sectors.into())
}

/// Repeats `trial` while the disk's refusal may be a passing one.
async fn insist(trial: impl AsyncFn() -> Result<Verdict>) -> Result<Verdict> {
    let began = now();
    loop {
        match trial().await? {
            Verdict::Unmet(_) if began.elapsed() < REFUSAL_PATIENCE => sleep(REFUSAL_PAUSE).await,
            verdict => return Ok(verdict),
        }
    }
}
