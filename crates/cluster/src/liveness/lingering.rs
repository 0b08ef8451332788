//! Dead nodes whose kernels may still show pages of files.
//!
//! A mapping heeds no timeout, and to drop gigabytes of pages takes longer than a recovery. So the view lists such a
//! node as *lingering*, from before it expires until its pages are gone. Its recovery goes on, and its slot and its locks
//! go to others. It is for the file system to leave the contents of its files alone meanwhile.
//!
//! The pages are gone when the node's watchdog says so. They are *assumed* gone after the time that the node's last
//! heartbeat states, unless the watchdog says that it is still dropping them.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, net, now, reached, sleep, sleep_until, timeout};
use allmend_format::NodeId;
use allmend_format::slot::{Terms, WatchdogContact};
use allmend_format::view::Roster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::liveness::registrant::Registrant;
use crate::liveness::terms::{LONGEST, drop_time_of, lease_of, with_margin};
use crate::{Result, Timing};

/// The pause between two questions to a watchdog.
const ASKING_PAUSE: Duration = Duration::from_millis(20);

/// How long one question may take. The machine may be without its network for a while.
const QUESTION_MAX: Duration = Duration::from_secs(1);

/// The same where silence lets others go on.
pub(crate) const ANSWER_MAX: Duration = Duration::from_millis(100);

/// A watchdog that has said that it is dropping pages is waited for this long without another word. Its machine may be very busy.
pub(crate) const TRUSTED_FOR: Duration = Duration::from_secs(2);

/// What is sent to the watchdog that has this `token`. It answers 1 while pages are on their way out, and otherwise 0.
pub fn question_of_pages(token: [u8; 16]) -> [u8; 16] {
    token.map(|byte| byte ^ 0x0f)
}

/// Lists `dead` as lingering if its last heartbeat, which was first `seen` then, has `terms` that call for it. It is
/// fenced and its lease is out, but it has not expired yet. If its watchdog `is_heard`, that gets the time to speak.
pub(crate) async fn begin(
    me: &Registrant,
    dead: NodeId,
    terms: Terms,
    seen: Instant,
    is_heard: bool,
) -> Result<()> {
    if terms.drop_ms == 0 {
        return Ok(());
    }
    let mut gone_at = seen + with_margin(lease_of(terms) + drop_time_of(terms));
    if is_heard {
        gone_at = gone_at.max(now() + TRUSTED_FOR);
    }
    let is_due = |roster: &Roster| !roster.is_over(dead) && !roster.head.lingering.contains(&dead);
    let list = |roster: &mut Roster| {
        if is_due(roster) && roster.head.has_room_for(1) {
            roster.head.lingering.push(dead);
        }
    };
    while now() < gone_at || is_dropping(me, terms.watchdog, &mut gone_at).await {
        me.views.edit(list).await?;
        if !is_due(&me.views.roster()) {
            break;
        }
        reached("a recovery waited for room among the lingering nodes");
        me.next_tick().await;
    }
    let me = me.this.upgrade().expect("it is in use");
    me.spawn(me.clone(), async move |me| {
        outlast(&me, dead, hear_from(&me, terms.watchdog), run_out(&me, terms.watchdog, gone_at)).await
    });
    Ok(())
}

/// Sees that no node is listed for ever if its recoverer has died. Runs for as long as the member does.
///
/// The terms are lost once the slot has another tenant, so this allows the longest that they can have been. The watchdog
/// that is named there may thus be another's, and can only prolong the wait.
pub(crate) async fn end_the_abandoned(me: Rc<Registrant>) {
    let mut known = BTreeSet::new();
    loop {
        me.views.wait_for(|roster| roster.head.lingering.iter().any(|dead| !known.contains(dead))).await;
        let listed = BTreeSet::from_iter(me.views.roster().head.lingering.iter().copied());
        let gone_at = now() + with_margin(drop_time_of(LONGEST));
        for &dead in listed.difference(&known) {
            me.spawn(me.clone(), async move |me| {
                let wait = async {
                    let pulse = me.pulse_at(dead.slot.0, me.superblock.heartbeat_offset(dead.slot)).await;
                    run_out(&me, pulse.ok().flatten().and_then(|last| last.terms.watchdog), gone_at).await
                };
                outlast(&me, dead, std::future::pending(), wait).await
            });
        }
        known = listed;
    }
}

/// Takes `dead` off the list on its watchdog's `word`, or when its `time` is over.
async fn outlast(
    me: &Registrant,
    dead: NodeId,
    word: impl Future<Output = ()>,
    time: impl Future<Output = ()>,
) {
    let why = tokio::select! {
        biased;
        () = me.views.wait_for(|roster| !roster.head.lingering.contains(&dead)) => return,
        () = word => "its watchdog has dropped them",
        () = time => "its watchdog cannot be heard, but has had the time to drop them",
    };
    let strike = |roster: &mut Roster| roster.head.lingering.retain(|node| *node != dead);
    while me.views.edit(strike).await.is_err() {
        sleep(Timing::LEASE).await;
    }
    tracing::info!("the files whose pages node {dead} had can be changed again: {why}");
}

/// Returns once `watchdog` has said that the pages are gone.
async fn hear_from(me: &Registrant, watchdog: Option<WatchdogContact>) {
    let Some(WatchdogContact { address, token }) = watchdog else { return std::future::pending().await };
    let ask = async || {
        let mut answer = [0; _];
        call_watchdog(me, address).await?.read_exact(&mut answer).await.ok()?;
        Some(answer)
    };
    while timeout(QUESTION_MAX, ask()).await.ok().flatten() != Some(token) {
        sleep(ASKING_PAUSE).await;
    }
}

/// Returns at `gone_at`, or once `watchdog` is no longer dropping pages.
async fn run_out(me: &Registrant, watchdog: Option<WatchdogContact>, mut gone_at: Instant) {
    sleep(gone_at.saturating_duration_since(now() + TRUSTED_FOR)).await;
    while is_dropping(me, watchdog, &mut gone_at).await || now() < gone_at {
        sleep_until(gone_at.min(now() + ASKING_PAUSE)).await;
    }
}

/// Whether `watchdog` says that it is. That puts off `gone_at`.
async fn is_dropping(me: &Registrant, watchdog: Option<WatchdogContact>, gone_at: &mut Instant) -> bool {
    let Some(watchdog) = watchdog else { return false };
    let is_dropping = ask_watchdog(me, watchdog, question_of_pages, ANSWER_MAX).await == Some([1]);
    if is_dropping {
        *gone_at = (*gone_at).max(now() + TRUSTED_FOR);
    }
    is_dropping
}

/// The answer of `watchdog` to a `question`, if it comes within the `limit`.
pub(crate) async fn ask_watchdog<const N: usize>(
    me: &Registrant,
    watchdog: WatchdogContact,
    question: fn([u8; 16]) -> [u8; 16],
    limit: Duration,
) -> Option<[u8; N]> {
    let call = async {
        let mut stream = call_watchdog(me, watchdog.address).await?;
        stream.write_all(&question(watchdog.token)).await.ok()?;
        // One that has not heard the question in time, or does not know it, answers another, or none.
        let mut answer = Vec::new();
        _ = stream.take(N as u64 + 1).read_to_end(&mut answer).await;
        answer.try_into().ok()
    };
    timeout(limit, call).await.ok().flatten()
}

/// Connects to the watchdog at `address`, from the address of this node's own.
pub(crate) async fn call_watchdog(me: &Registrant, address: std::net::SocketAddr) -> Option<net::Stream> {
    let own =
        me.terms.watchdog.get().map(|own| own.address.ip()).filter(|ip| ip.is_ipv4() == address.is_ipv4());
    net::connect(address, own).await.ok()
}
