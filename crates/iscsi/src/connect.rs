//! Opening a session: reaching one portal, finding the disk behind it, and starting a path to every other.
//!
//! Each of the URL's portals that answers must lead to the same LUN, or there would be no telling which is meant.

use std::cell::Cell;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, pause_for, random, reached, sleep, timeout};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::bulk::Readers;
use crate::choice::Rule;
use crate::disk::{Initiator, Owned, Shared};
use crate::login::{self, Link, OUT_OF_ORDER, Portal, TargetPort, UNANSWERED};
use crate::path::{Path, State};
use crate::probe::{self, Unit};
use crate::reset::COMMAND_TIMEOUT;
use crate::session::Session;
use crate::{Address, Chap, Disk, Error, Result, Url, alua};

/// How long a portal that does not answer holds up the start. Its path joins the others when it can.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for one of the URL's portals that has begun to answer. It has yet to show which LUN it leads to.
const SLOW_LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
const LOGIN_PAUSE_MAX: Duration = Duration::from_secs(2);
const FRESH_NAME_PREFIX: &str = "iqn.2026-01.org.allmend:node.";
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);
const MUTE: &str = "it accepts a login but answers no command";

/// How to present ourselves to the target.
#[derive(Clone, Debug)]
pub struct Options {
    /// A new random one by default. SCSI tells sessions of one name apart by their ISIDs, but Linux's LIO
    /// goes by the name when it checks a write: there, a name shared with a live session defeats the fence.
    pub initiator_name: String,
    /// The secret, if the target asks for one.
    pub chap: Option<Chap>,
    /// Called at each login that the target would have granted to anyone.
    pub on_open_disk: Option<fn()>,
    /// The local address to connect from.
    pub source: Option<IpAddr>,
    /// Whether to have headers and data checked by CRC32C on the wire, if the target can.
    pub digests: bool,
    /// The longest that the disk takes to finish or abort a command, even in a failover. It matters only
    /// if the disk refuses to be reset: whoever needs a fenced node's writes ended then waits this long, and
    /// never less than the default.
    pub command_timeout: Duration,
    /// The most paths to use at a time. Each takes one of the array's registrations.
    pub paths: u8,
    /// How long to wait for a silent portal of the URL, in case it leads to another LUN than the others.
    pub portal_patience: Duration,
    /// For how long the first login is tried again, if the target is there and does not answer it.
    pub login_patience: Duration,
    /// The most further sessions to have for [`read_data`](allmend_device::Device::read_data), while there is much to read.
    // With them and the next, one mount moves several times as much. Off, since only a mount has streams; it turns them on. See
    // `journal/decisions/threads-for-bytes.md`.
    pub read_sessions: usize,
    /// Whether another thread sends large writes, while there are many.
    pub pumps_writes: bool,
}

impl Options {
    pub(crate) fn has_fresh_name(&self) -> bool {
        self.initiator_name.starts_with(FRESH_NAME_PREFIX)
    }

    /// The same for a session that does little. It has a name of its own, unless the name was given.
    pub(crate) fn for_another_session(&self) -> Options {
        let Options { initiator_name, on_open_disk, login_patience, read_sessions, pumps_writes, .. } =
            Options::default();
        let initiator_name = if self.has_fresh_name() { initiator_name } else { self.initiator_name.clone() };
        let portal_patience = STRAGGLER_TIMEOUT;
        Options {
            initiator_name,
            on_open_disk,
            portal_patience,
            login_patience,
            read_sessions,
            pumps_writes,
            ..self.clone()
        }
    }
}

impl Default for Options {
    fn default() -> Options {
        let initiator_name = format!("{FRESH_NAME_PREFIX}{:016x}", allmend_env::random());
        Options {
            initiator_name,
            chap: None,
            on_open_disk: None,
            source: None,
            digests: true,
            command_timeout: COMMAND_TIMEOUT,
            paths: 2,
            portal_patience: STRAGGLER_TIMEOUT,
            login_patience: Duration::ZERO,
            read_sessions: 0,
            pumps_writes: false,
        }
    }
}

/// Logs in through each of the URL's portals, and through any further target port that the target names.
/// It fails fast if none of the URL's can be reached. From then on, each is tried for ever.
#[allmend_env::boxed]
pub async fn connect(url: &Url, options: Options) -> Result<Disk> {
    Ok(Rc::new(open(url, options).await?))
}

pub(crate) async fn open(url: &Url, options: Options) -> Result<Initiator> {
    let failed = |error: &dyn std::fmt::Display| Error::Connect(format!("{url}: {error}"));
    let portal_at = |address: &Address| {
        let target = url.unit.as_ref().map(|(target, _)| target.clone());
        Ok(Portal::new(login::resolve(address)?, target, options.clone()))
    };
    let Contact { address: first, session, local_ip, discovered } =
        reach_any(url, &portal_at, options.command_timeout).await.map_err(|error| failed(&error))?;

    let open = async {
        let session = &session.0;
        let first_path = session.paths.borrow()[0].clone();
        // Only now can another portal be checked for leading to the same disk.
        for address in url.addresses.iter().filter(|address| *address != first) {
            match portal_at(address) {
                Ok(portal) => session.add_path(portal, None, None),
                Err(error) => tracing::warn!("not using the portal at {address}: {error}"),
            }
        }
        // The URL's addresses come first: they may be the only ones that reach the target from here.
        await_logins(session, options.portal_patience, |_| true).await;
        await_logins(session, SLOW_LOGIN_TIMEOUT, |path| path.portal.times_heard.get() > 0).await;
        refuse_other_luns(session, &first_path)?;
        add_discovered(session, &first_path, discovered).await;
        await_logins(session, STRAGGLER_TIMEOUT, |_| true).await;
        let unit = Unit::probe(session).await?;
        let needs_one_group = session.vendor.get().waits_only_in_logins();
        choose(session, if needs_one_group { Rule::OneGroup } else { Rule::AtMost(options.paths) }).await;
        Ok::<_, Error>(unit)
    };
    let unit = timeout(PROBE_TIMEOUT, open).await.map_err(|_| failed(&MUTE))?;
    let unit = unit.map_err(|error| failed(&error))?;
    // LIO also keeps unit attentions by name, so a reader could take one that the node must hear.
    let must_be_alone = unit.fences_by_name && !options.has_fresh_name();
    Ok(Initiator {
        shared: Rc::new(Shared {
            session,
            unit,
            url: url.clone(),
            local_ip,
            key: Cell::new(None),
            complaints: Default::default(),
            flush_lacks_room: Default::default(),
            early_reads: Default::default(),
            readers: Readers::new(if must_be_alone { 0 } else { options.read_sessions }),
            again: (!must_be_alone).then(|| (url.clone(), options)),
        }),
        urgent: false,
    })
}

/// A session with one path, which has shown what disk it leads to.
struct Contact<'a> {
    address: &'a Address,
    session: Owned,
    local_ip: IpAddr,
    discovered: Vec<(SocketAddr, TargetPort)>,
}

/// The first of the URL's portals to identify its disk. Each goes that far by itself, since a controller may fail just
/// after it has accepted a login. The disk's own refusal is final. Of other errors, the last to come is returned.
/// That a portal is out of order is said only if all are, since another's error may tell what to change.
async fn reach_any<'a>(
    url: &'a Url,
    portal_at: &impl Fn(&Address) -> io::Result<Portal>,
    command_timeout: Duration,
) -> io::Result<Contact<'a>> {
    let reach = async |address| {
        let portal = portal_at(address)?;
        let mut link = log_in_patiently(&portal).await?;
        let discovered = list_portals(&portal, &mut link).await?;
        let (session, local_ip) = (Owned(Rc::default()), link.stream.local_addr().ip());
        session.0.resets.command_timeout.set(command_timeout);
        session.0.add_path(portal, Some(link.port.clone()), Some(link));
        let identify = probe::identify(&session.0, url.unit.as_ref().map(|&(_, lun)| lun));
        let answer = timeout(PROBE_TIMEOUT, identify).await.map_err(|_| io::Error::other(MUTE))?;
        Ok(answer.map(|()| Contact { address, session, local_ip, discovered }))
    };
    let mut attempts: FuturesUnordered<_> = url.addresses.iter().map(reach).collect();
    let mut outcome = Err(io::Error::new(OUT_OF_ORDER, "it has no portal"));
    let is_out_of_order = |it: &io::Result<_>| it.as_ref().is_err_and(|error| error.kind() == OUT_OF_ORDER);
    while outcome.is_err()
        && let Some(attempt) = attempts.next().await
    {
        if is_out_of_order(&outcome) || !is_out_of_order(&attempt) {
            outcome = attempt;
        }
    }
    outcome?.map_err(io::Error::other)
}

/// Logs in, and tries again while the target takes the connection and does not answer. A whole farm may be calling it.
async fn log_in_patiently(portal: &Portal) -> io::Result<Link> {
    let (began, mut has_said) = (now(), false);
    loop {
        match portal.log_in().await {
            Err(error) if is_busy(portal, &error) && began.elapsed() < portal.login_patience() => {
                reached("a first login was tried again");
                if !std::mem::replace(&mut has_said, true) {
                    tracing::warn!("still waiting for the disk at {portal}: {error}");
                }
                // At random, so that a farm does not knock in step.
                sleep(LOGIN_PAUSE_MAX * (random() % 1024) as u32 / 1024).await;
            }
            outcome => return outcome,
        }
    }
}

/// Whether `error` is that of a target which is there, and has too much to do. Its queue of callers may be full.
fn is_busy(portal: &Portal, error: &io::Error) -> bool {
    error.kind() == UNANSWERED || (error.kind() == io::ErrorKind::TimedOut && portal.times_heard.get() > 0)
}

/// The target's portals. Some targets list them only in a discovery session, and some end the `link` that asks.
async fn list_portals(portal: &Portal, link: &mut Link) -> io::Result<Vec<(SocketAddr, TargetPort)>> {
    match link.portals().await {
        Ok(portals) if !portals.is_empty() => return Ok(portals),
        Ok(_) => {}
        Err(_) => *link = log_in_patiently(portal).await?,
    }
    let listed = portal.discover(&link.port.target).await;
    Ok(listed
        .inspect_err(|error| tracing::debug!("the target does not list its portals: {error}"))
        .unwrap_or_default())
}

/// Gives the paths that are `awaited` some time to end their first logins.
async fn await_logins(session: &Session, patience: Duration, awaited: impl Fn(&Path) -> bool) {
    let is_pending = |path: &Rc<Path>| path.state.get() == State::Untried && awaited(path);
    pause_for(patience, session.until(|| !session.paths.borrow().iter().any(is_pending))).await;
}

fn refuse_other_luns(session: &Session, first: &Path) -> Result<()> {
    let describe = |path: &Path, lun: &_| format!("{} has {lun}", path.portal);
    let stranger = |path: &Rc<Path>| path.stranger.borrow().as_ref().map(|lun| describe(path, lun));
    let mut luns: Vec<_> = session.paths.borrow().iter().filter_map(stranger).collect();
    if luns.is_empty() {
        return Ok(());
    }
    luns.extend(session.identity.get().map(|(_, lun)| describe(first, lun)));
    luns.sort();
    Err(Error::DifferentLuns(luns.join(", but ")))
}

/// Starts a path to each `discovered` portal that may lead to a target port of its own.
async fn add_discovered(session: &Rc<Session>, first: &Path, discovered: Vec<(SocketAddr, TargetPort)>) {
    let mut in_known_groups = Vec::new();
    for (address, port) in discovered {
        let paths = session.all_paths();
        let is_its_group = |known: &TargetPort| (&known.target, known.group) == (&port.target, port.group);
        if paths.iter().any(|path| path.portal.has_address(address)) {
            continue;
        }
        match paths.iter().any(|path| path.port.borrow().iter().any(is_its_group)) {
            true => in_known_groups.push(address),
            false => session.add_path(first.portal.sibling(address), Some(port), None),
        }
    }
    // By the standard a portal group is one port. Its other addresses matter only if the array counts more ports.
    if !in_known_groups.is_empty() && alua::count_ports(session, first).await > session.all_paths().len() {
        in_known_groups
            .into_iter()
            .for_each(|address| session.add_path(first.portal.sibling(address), None, None));
    }
}

async fn choose(session: &Rc<Session>, rule: Rule) {
    let paths = session.all_paths();
    if paths.len() > rule.paths_max() {
        let states = paths.iter().map(|path| alua::refresh(session, path));
        pause_for(STRAGGLER_TIMEOUT, join_all(states)).await;
        if rule == Rule::OneGroup {
            tracing::info!(
                "this disk is Linux's LIO or FreeBSD's target, which cannot end the writes of a portal group that is lost; using one \
                 portal group, and another only when that has been away for --disk-command-timeout"
            );
        }
    }
    session.choose_paths(rule);
}
