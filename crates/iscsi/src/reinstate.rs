//! Ending a fenced node's sessions, so that its last writes do not depend on the reservation to stop them.
//!
//! A preemption leaves the victim's connections standing. What is still in their sockets arrives later, and lands
//! if the reservation has gone by then, or the key has come back. So the fencer also logs in under the name and ISID of each of
//! the victim's paths, upon which the target must end the old session (RFC 7143, 6.3.5). The victim then has to log
//! in again, and looks for the reservation and its own fence before it sends anything.
//!
//! That login is also the best proof that the victim's writes have ended, since the target answers it only then, and not
//! every disk's preemption waits for them (see `vendor`). Where a portal is lost or refuses it, another proof is needed.
//!
//! The same login is the only way to remove a registration without having one, which a full table calls for.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, pause_for, reached, sleep, spawn};
use futures::future::join_all;

use crate::aside::Aside;
use crate::keys;
use crate::listing::{ListedNexus, parse};
use crate::login::UNANSWERED;
use crate::negotiation::UNAUTHORIZED;
use crate::path::{Path, State};
use crate::session::Session;
use crate::vendor::Vendor;

/// How long a fence waits for these logins, on a disk whose preemption waits. They go on afterwards.
const PATIENCE: Duration = Duration::from_millis(100);
/// A portal counts as lost when it has failed for this long. That outlasts the new logins which follow a reset.
const LOST_AFTER: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Ends the sessions that `status` lists under the family of `victim`. True if the writes of those have ended, or if a
/// preemption would see to that.
pub(crate) async fn end_sessions(session: &Rc<Session>, status: &[u8], victim: u64) -> bool {
    let listed: Rc<[_]> = parse(status).into();
    let of_victim = listed.iter().filter(|nexus| keys::family(nexus.key) == victim);
    let takeovers =
        join_all(of_victim.map(|nexus| spawn(end_session(session, listed.clone(), nexus.clone()))));
    if session.vendor.get() == Vendor::Allmend {
        pause_for(PATIENCE, takeovers).await;
        return true;
    }
    takeovers.await.into_iter().all(|has_ended| has_ended)
}

/// Ends the session of `nexus`. `listed` shows which of our paths leads to its target port. True once it has ended.
pub(crate) fn end_session(
    session: &Rc<Session>,
    listed: Rc<[ListedNexus]>,
    nexus: ListedNexus,
) -> impl Future<Output = bool> + use<> {
    Takeover { session: session.clone(), listed, nexus }.run()
}

/// The ending of one session of another node.
struct Takeover {
    session: Rc<Session>,
    listed: Rc<[ListedNexus]>,
    nexus: ListedNexus,
}

impl Takeover {
    /// True once the session has ended.
    async fn run(self) -> bool {
        let (resets, isid, began) = (&self.session.resets, self.nexus.isid, now());
        // Where nothing else can end its writes, they are waited out, once.
        let must_insist =
            self.session.vendor.get().waits_only_in_logins() && !resets.outwaited.borrow().contains(&isid);
        let mut has_warned = false;
        loop {
            let Err(error) = self.log_in().await else {
                reached("a fenced node's session was ended");
                return true;
            };
            let is_worth_a_retry = match error.kind() {
                _ if self.session.vendor.get() == Vendor::Allmend || self.is_lost() => false,
                // The target is waiting for a write. The answer to a later login shows that the first has done its work.
                UNANSWERED => true,
                UNAUTHORIZED => false,
                _ => began.elapsed() < LOST_AFTER,
            };
            // No time is long enough for a write that the target shows to be still in its hands.
            let is_held = error.kind() == UNANSWERED && self.session.vendor.get().waits_only_in_logins();
            let is_overdue = !is_held && began.elapsed() >= resets.write_lifetime();
            if is_overdue {
                resets.outwaited.borrow_mut().insert(isid);
            }
            if is_overdue || self.session.has_given_up() || !(must_insist || is_worth_a_retry) {
                reached("a fenced node's session could not be ended");
                tracing::debug!("cannot end a fenced node's session: {error}");
                return false;
            }
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("waiting for the disk to end a fenced node's session: {error}");
            }
            sleep(if is_worth_a_retry { RETRY_PAUSE } else { LOST_AFTER }).await;
        }
    }

    async fn log_in(&self) -> std::io::Result<()> {
        let no_path = || std::io::Error::other("its target port cannot be reached");
        let path = self.path().ok_or_else(no_path)?;
        let portal = path.portal.posing_as(self.nexus.initiator_name.clone(), self.nexus.isid);
        // It goes on if nobody waits for it, since a controller that hangs may come round.
        let login = spawn(async move { portal.log_in().await.map(|link| drop(spawn(link.log_out()))) });
        let loss = async {
            sleep(PATIENCE).await;
            while !self.is_lost() {
                sleep(PATIENCE).await;
            }
        };
        tokio::select! {
            biased;
            outcome = login => outcome,
            () = loss, if !self.session.vendor.get().waits_only_in_logins() => Err(no_path()),
        }
    }

    /// Our path to the session's target port. A login at any other would succeed too, and end nothing.
    fn path(&self) -> Option<Rc<Path>> {
        self.session.all_paths().into_iter().find(|path| {
            // If a portal does not say which target port it leads to, our own registration there does.
            let own = self.listed.iter().find(|nexus| nexus.isid == path.portal.isid());
            match own.map(|own| own.relative_target_port).or(path.relative_port().map(u64::from)) {
                Some(port) => port == self.nexus.relative_target_port,
                None => !self.session.has_several_paths(),
            }
        })
    }

    /// Our own path tells a portal that is lost from one that holds the login because of a write.
    fn is_lost(&self) -> bool {
        let is_down = |path: &Path| matches!(path.state.get(), State::Untried | State::Down);
        self.path().is_none_or(|path| is_down(&path) && path.changed_at.get().elapsed() >= LOST_AFTER)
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
