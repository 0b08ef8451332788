//! Keeping the reservation through restarts, by a key that belongs to no node: the *sentinel*.
//!
//! The reservation goes with the last registration, and a controller that restarts may forget its own. Nodes use only some
//! of the controllers, so the sentinel is registered at each, and again wherever it has been forgotten.
//!
//! Linux's LIO ties even an all-registrants reservation to one registration, which is the sentinel's. After a restart it keeps
//! each saved registration asleep until it knows that initiator's name (`core_scsi3_check_aptpl_registration`), and
//! without an access list it learns a name only by a login. Until then it shows no reservation.
//!
//! So the sentinel is moved to a name that every node knows, and whoever misses the reservation logs in under that name
//! and looks again. Nothing is taken anew: a reservation that the disk has not saved stays lost.

use std::collections::BTreeSet;
use std::time::Duration;

use allmend_env::{reached, sleep, spawn, timeout};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::aside::Aside;
use crate::disk::Initiator;
use crate::negotiation::UNAUTHORIZED;
use crate::session::Session;
use crate::vendor::Vendor;
use crate::{Result, keys, listing};

/// Volumes depend on it, so it can never change.
const NAME: &str = "iqn.2026-01.org.allmend:sentinel";
/// A target that is starting may turn a login away, or have only some of its portals yet.
const WAKING_ATTEMPTS: usize = 4;
const WAKING_PAUSE: Duration = Duration::from_millis(500);
const MOVE_MAX: Duration = Duration::from_secs(10);
const REGISTRATION_MAX: Duration = Duration::from_secs(2);

impl Session {
    /// Whether a restart can cost even a sole path its registration. LIO saves only those that are awake, so one that
    /// sleeps through another node's change is gone after the next restart.
    pub fn may_lose_any_registration(&self) -> bool {
        self.vendor.get() == Vendor::Lio
    }

    /// Whether the reservation stands, or does once the sentinel has been woken. `read` sends READ RESERVATION.
    pub async fn find_reservation<E>(
        &self,
        mut read: impl AsyncFnMut() -> Result<Bytes, E>,
    ) -> Result<bool, E> {
        if keys::is_fence(&read().await?) {
            return Ok(true);
        }
        let mut names = self.sentinel_names.borrow().clone();
        if self.vendor.get() == Vendor::Lio {
            names.insert(NAME.to_owned());
        }
        for _ in 0..WAKING_ATTEMPTS {
            let (mut logins, mut has_failed) = (FuturesUnordered::new(), false);
            for path in self.all_paths() {
                for name in &names {
                    // Any ISID will do. With our own, nodes that come together do not end each other's logins.
                    let portal = path.portal.posing_as(name.clone(), path.portal.twin().isid());
                    logins.push(async move { portal.log_in().await });
                }
            }
            while let Some(login) = logins.next().await {
                match login {
                    Ok(link) => drop(spawn(link.log_out())),
                    Err(error) => has_failed |= error.kind() != UNAUTHORIZED,
                }
                if keys::is_fence(&read().await?) {
                    reached("the sentinel was woken");
                    tracing::info!("the disk has restarted, and has given its reservation back");
                    return Ok(true);
                }
            }
            if !has_failed {
                break;
            }
            sleep(WAKING_PAUSE).await;
        }
        Ok(false)
    }
}

impl Initiator {
    /// Registers the sentinel, whose key is `key`, at each controller that serves and lacks it.
    pub(crate) async fn spread(&self, key: u64) -> Result<()> {
        let session = &self.shared.session.0;
        let paths = session.all_paths();
        // LIO keeps one list for all its portals.
        if session.vendor.get() == Vendor::Lio || paths.iter().all(|it| it.controller == paths[0].controller)
        {
            return Ok(());
        }
        let count = self.list_keys().await?.into_iter().filter(|listed| *listed == key).count();
        if count >= paths.len() {
            return Ok(());
        }
        let mut listed = listing::parse(&self.read_status().await);
        listed.retain(|nexus| nexus.key == key);
        if listed.len() != count {
            return Ok(());
        }
        let has_it = |port: u16| listed.iter().any(|nexus| nexus.relative_target_port == u64::from(port));
        let covered = paths.iter().filter(|path| path.relative_port().is_none_or(has_it));
        let mut covered = BTreeSet::from_iter(covered.map(|path| path.controller.get()));
        // An access list has let that name in before. Our own would outlive our fence on a disk that goes by names.
        let known = listed.first().map(|it| it.initiator_name.clone());
        let name = known.or(session.sentinel_names.borrow().first().cloned()).unwrap_or(NAME.to_owned());
        for path in paths.iter().filter(|path| path.is_up() && covered.insert(path.controller.get())) {
            let portal = path.portal.posing_as(name.clone(), path.portal.twin().isid());
            if let Some(aside) = Aside::open(session, path, portal).await
                && !session.has_given_up()
                && timeout(REGISTRATION_MAX, aside.ask(keys::register(key)))
                    .await
                    .is_ok_and(|it| it.result.is_ok())
            {
                reached("the sentinel was registered at another controller");
            }
        }
        Ok(())
    }

    /// Learns the names of the sentinel, whose key is `key`. On LIO it moves the sentinel to [`NAME`].
    ///
    /// The names are kept on a disk of any vendor, since appliances sell LIO as their own.
    pub(crate) async fn anchor(&self, key: u64) -> Result<()> {
        let session = &self.shared.session.0;
        if session.vendor.get() == Vendor::Allmend {
            return Ok(());
        }
        let status = self.read_status().await;
        let listed = listing::parse(&status).into_iter().filter(|nexus| nexus.key == key);
        let names: BTreeSet<_> = listed.map(|nexus| nexus.initiator_name).collect();
        let must_move = session.vendor.get() == Vendor::Lio && names.iter().any(|name| name != NAME);
        session.sentinel_names.replace(names);
        // An access list refuses the name. But LIO knows the names of that list as it starts, and needs no login.
        if must_move && timeout(MOVE_MAX, move_sentinel(session, key)).await != Ok(Some(())) {
            tracing::debug!("the sentinel keeps its name");
        }
        Ok(())
    }
}

/// Registers [`NAME`] under the sentinel's key, and preempts that key. LIO spares the sender, and hands it the
/// reservation in the same step (`core_scsi3_pro_preempt`). If this is cut short, the next mount finishes it.
async fn move_sentinel(session: &Session, key: u64) -> Option<()> {
    let path = session.all_paths().into_iter().find(|path| session.is_carrier(path))?;
    let portal = path.portal.posing_as(NAME.to_owned(), path.portal.twin().isid());
    let heir = Aside::open(session, &path, portal).await?;
    heir.send(keys::register(key)).await.result.ok()?;
    keys::preempt(async |request| heir.send(request).await, key, key).await.ok()?;
    reached("the sentinel was moved");
    Some(())
}
