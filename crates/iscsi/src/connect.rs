//! Opening a session: reaching one portal, finding the disk behind it, and starting a path to every other.

use std::cell::Cell;
use std::io;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::timeout;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::disk::{Initiator, Owned, Shared};
use crate::login::{self, Link, Portal};
use crate::path::State;
use crate::probe::{self, Unit};
use crate::readers::Readers;
use crate::session::Session;
use crate::{Address, Chap, Disk, Error, Result, Url};

/// How long a portal that does not answer holds up the start. Its path joins the others when it can.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
const FRESH_NAME_PREFIX: &str = "iqn.2026-01.org.allmend:node.";
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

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
    /// if the disk refuses to be reset: whoever needs a fenced node's writes ended then waits this long.
    pub command_timeout: Duration,
    /// The most further sessions to open for large reads. Each has a thread, so a simulation has none.
    pub read_sessions: usize,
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
            command_timeout: Duration::from_secs(180),
            read_sessions: 0,
        }
    }
}

/// Logs in through each of the URL's portals, and through any further portal group that the target names.
/// It fails fast if none of the URL's can be reached. From then on, each is tried for ever.
pub async fn connect(url: &Url, options: Options) -> Result<Disk> {
    Ok(Rc::new(open(url, options).await?))
}

pub(crate) async fn open(url: &Url, options: Options) -> Result<Initiator> {
    let failed = |error: &dyn std::fmt::Display| Error::Connect(format!("{url}: {error}"));
    let portal_at = |address: &Address| {
        let target = url.unit.as_ref().map(|(target, _)| target.clone());
        Ok(Portal::new(login::resolve(address)?, target, options.clone()))
    };
    let (first, portal, mut link) = reach_any(url, &portal_at).await.map_err(|error| failed(&error))?;
    let discovered = match link.portals().await {
        Ok(portals) => portals,
        Err(error) => {
            tracing::debug!("the target does not list its portals: {error}");
            link = portal.log_in().await.map_err(|error| failed(&error))?;
            Vec::new()
        }
    };
    let discovered: Vec<_> =
        discovered.into_iter().map(|(address, port)| (portal.sibling(address), address, port)).collect();
    let (session, local_ip) = (Owned(Rc::default()), link.stream.local_addr().ip());
    session.0.resets.command_timeout.set(options.command_timeout);
    session.0.add_path(portal, Some(link.port.clone()), Some(link));

    let open = async {
        let session = &session.0;
        // Only now can another portal be checked for leading to the same disk.
        probe::identify(session, url.unit.as_ref().map(|&(_, lun)| lun)).await?;
        for address in url.addresses.iter().filter(|address| *address != first) {
            match portal_at(address) {
                Ok(portal) => session.add_path(portal, None, None),
                Err(error) => tracing::warn!("not using the portal at {address}: {error}"),
            }
        }
        // The URL's addresses come first: they may be the only ones that reach the target from here.
        await_first_logins(session).await;
        for (portal, address, port) in discovered {
            let is_known = session.paths.borrow().iter().any(|path| path.portal.has_address(address));
            if !is_known && session.path_to(&port).is_none() {
                session.add_path(portal, Some(port), None);
            }
        }
        await_first_logins(session).await;
        Unit::probe(session).await
    };
    let unit = timeout(PROBE_TIMEOUT, open)
        .await
        .map_err(|_| failed(&"it accepts a login but answers no command"))?;
    let unit = unit.map_err(|error| failed(&error))?;
    if unit.fences_by_name && !options.initiator_name.starts_with(FRESH_NAME_PREFIX) {
        tracing::warn!(
            "this disk is Linux's LIO, which lets a fenced session write once another of the same name \
             registers; never use a name twice, or leave out --initiator-name"
        );
    }
    Ok(Initiator {
        shared: Rc::new(Shared {
            session,
            unit,
            local_ip,
            key: Cell::new(None),
            complaints: Default::default(),
            flush_lacks_room: Default::default(),
            readers: Readers::new(url, &options),
        }),
        urgent: false,
    })
}

/// The first of the URL's portals to accept a login. If none does, the error is the last to come.
async fn reach_any<'a>(
    url: &'a Url,
    portal_at: &impl Fn(&Address) -> io::Result<Portal>,
) -> io::Result<(&'a Address, Portal, Link)> {
    let reach = async |address| {
        let portal = portal_at(address)?;
        let link = portal.log_in().await?;
        Ok((address, portal, link))
    };
    let mut attempts: FuturesUnordered<_> = url.addresses.iter().map(reach).collect();
    let mut outcome = Err(io::Error::other("it has no portal"));
    while outcome.is_err()
        && let Some(attempt) = attempts.next().await
    {
        outcome = attempt;
    }
    outcome
}

async fn await_first_logins(session: &Session) {
    let are_tried = || session.paths.borrow().iter().all(|path| path.state.get() != State::Untried);
    let _ = timeout(STRAGGLER_TIMEOUT, session.until(are_tried)).await;
}
