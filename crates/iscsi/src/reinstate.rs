//! Ending a fenced node's sessions, so that its last writes do not depend on the reservation to stop them.
//!
//! A preemption leaves the victim's connections standing. What is still in their sockets arrives later, and lands
//! if the reservation has gone by then, or the key has come back. So the fencer also logs in under the name and ISID of each of
//! the victim's paths, upon which the target must end the old session (RFC 7143, 6.3.5). The victim then has to log
//! in again, and looks for the reservation and its own fence before it sends anything.
//!
//! An array may refuse, as one does that has a secret for each initiator, and the fence does not rest on this. But on
//! LIO it does. Its preemption waits for no write, and only this login waits for those of the old session.
//!
//! The same login is the only way to remove a registration without having one, which a full table calls for.

use std::time::Duration;

use allmend_env::{now, reached, spawn, timeout};
use futures::future::join_all;

use crate::aside::Aside;
use crate::keys;
use crate::login::{Portal, UNANSWERED};
use crate::path::Path;
use crate::probe::Unit;
use crate::queue::Request;
use crate::session::Session;
use crate::wire::number;
use crate::wire::scsi::action;

/// How long a fence waits for these logins, on a disk whose preemption waits. They go on afterwards.
const PATIENCE: Duration = Duration::from_millis(100);
/// The most that an allocation length can ask for. It has room for about 700 registrations.
const STATUS_BYTES: usize = 0xfffc;
const DESCRIPTOR_HEAD_BYTES: usize = 24;

/// One registration, as READ FULL STATUS describes it.
struct ListedNexus {
    key: u64,
    relative_target_port: u64,
    initiator_name: String,
    isid: u64,
}

pub(crate) fn read_full_status() -> Request {
    keys::reserve_in(action::READ_FULL_STATUS, STATUS_BYTES)
}

/// Ends the sessions that `status` lists under the family of `victim`.
pub(crate) async fn end_sessions(session: &Session, unit: &Unit, status: &[u8], victim: u64) {
    let retry_for = if unit.preemption_waits { Duration::ZERO } else { session.resets.command_timeout.get() };
    let (listed, mut logins) = (parse(status), Vec::new());
    for path in session.all_paths() {
        // If a portal does not say which target port it leads to, our own registration there does.
        let own = listed.iter().find(|nexus| nexus.isid == path.portal.isid());
        let port = own.map(|own| own.relative_target_port).or(path.relative_port().map(u64::from));
        let leads_to = |nexus: &ListedNexus| port.is_none_or(|port| port == nexus.relative_target_port);
        for nexus in listed.iter().filter(|nexus| keys::family(nexus.key) == victim && leads_to(nexus)) {
            let portal = path.portal.posing_as(nexus.initiator_name.clone(), nexus.isid);
            logins.push(spawn(end_session(portal, retry_for)));
        }
    }
    if unit.preemption_waits {
        let _ = timeout(PATIENCE, join_all(logins)).await;
    } else {
        join_all(logins).await;
    }
}

/// Logs in through `portal`. A login that the target holds is begun anew for as long as `retry_for`. LIO takes one at a
/// time, so the answer to a later one shows that the first has done its work.
async fn end_session(portal: Portal, retry_for: Duration) {
    let began = now();
    loop {
        match portal.log_in().await {
            Ok(link) => {
                reached("a fenced node's session was ended");
                spawn(link.log_out());
                return;
            }
            Err(error) if error.kind() == UNANSWERED && began.elapsed() < retry_for => {
                tracing::warn!("waiting for the disk at {portal} to end a fenced node's session");
            }
            Err(error) => return tracing::debug!("cannot end a fenced node's session at {portal}: {error}"),
        }
    }
}

/// Logs in as one of the paths that `status` lists under the family of `dead`, and gives up its registration.
///
/// The login ends that path's commands, so a fencer who later finds only the other paths misses no write.
pub(crate) async fn unregister_one(session: &Session, status: &[u8], dead: u64) -> bool {
    let (listed, paths) = (parse(status), session.all_paths());
    // The reservation would go with the last registration.
    for nexus in listed.iter().filter(|nexus| keys::family(nexus.key) == dead && listed.len() > 1) {
        // At any other controller that name has no registration, and the command is refused.
        for path in paths.iter().filter(|path| path.is_up()) {
            let portal = path.portal.posing_as(nexus.initiator_name.clone(), nexus.isid);
            if let Some(aside) = Aside::open(session, path, portal).await
                && aside.ask(keys::change_key(nexus.key, 0)).await.result.is_ok()
            {
                return true;
            }
        }
    }
    false
}

/// Whether `status` lists `key` at the target port where it lists `path`.
pub(crate) fn is_listed_beside(path: &Path, status: &[u8], key: u64) -> bool {
    let listed = parse(status);
    let port = listed.iter().find(|own| own.isid == path.portal.isid()).map(|own| own.relative_target_port);
    listed.iter().any(|nexus| nexus.key == key && Some(nexus.relative_target_port) == port)
}

/// The whole descriptors in `status` that name an iSCSI initiator port.
fn parse(status: &[u8]) -> Vec<ListedNexus> {
    let (mut rest, mut listed) = (status.get(8..).unwrap_or_default(), Vec::new());
    while let Some((descriptor, after)) =
        rest.split_at_checked(DESCRIPTOR_HEAD_BYTES + number(rest, 20, 4) as usize)
    {
        listed.extend(parse_descriptor(descriptor));
        rest = after;
    }
    listed
}

fn parse_descriptor(descriptor: &[u8]) -> Option<ListedNexus> {
    let port_name = str::from_utf8(descriptor.get(DESCRIPTOR_HEAD_BYTES + 4..)?).ok()?;
    let (initiator_name, isid) = port_name.split('\0').next()?.rsplit_once(",i,0x")?;
    Some(ListedNexus {
        key: number(descriptor, 0, 8),
        relative_target_port: number(descriptor, 18, 2),
        initiator_name: initiator_name.to_owned(),
        isid: u64::from_str_radix(isid, 16).ok()?,
    })
}
