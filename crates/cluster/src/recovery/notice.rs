//! Telling a fenced node's watchdog of the fence.
//!
//! The node may be paused or hung, and so not learn of it. Its watchdog then sees that its requests keep no pages in
//! the kernel. A watchdog that cannot be heard is not waited for. One that is dropping pages which no pin protects is, however long
//! that takes: it grows with the processes that have mapped them, which the node cannot count.

use std::time::Duration;

use allmend_env::{Instant, now, sleep, timeout};
use allmend_format::slot::WatchdogContact;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::liveness::lingering::{ANSWER_MAX, TRUSTED_FOR, call_watchdog};
use crate::liveness::registrant::Registrant;

/// How long a watchdog has for its work.
const WORK_MAX: Duration = Duration::from_secs(1);

/// The same while it is [`Readiness::HeldUp`], for which a successor may have to start.
const HELD_UP_MAX: Duration = Duration::from_secs(10);

const PAUSE: Duration = Duration::from_millis(5);

/// A watchdog's answer to the notice, which is one byte.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Readiness {
    /// It has not done all that it can.
    AtWork = 0,
    /// It has.
    Ready = 1,
    /// Pages lie behind busy ones, and will go once somebody reads the node's requests.
    HeldUp = 2,
    /// Pages that no pin protects are on their way out. An earlier release takes this for [`Self::AtWork`].
    Dropping = 3,
}

/// What is sent to the watchdog that has this `token`.
pub fn notice_of_fence(token: [u8; 16]) -> [u8; 16] {
    token.map(|byte| !byte)
}

/// Tells `watchdog` once, and returns its answer. If its machine takes the call, it has so much `patience` in all.
pub(crate) async fn ask(me: &Registrant, watchdog: WatchdogContact, patience: Duration) -> Option<Readiness> {
    let ask = async {
        let mut stream = timeout(ANSWER_MAX, call_watchdog(me, watchdog.address)).await.ok()??;
        stream.write_all(&notice_of_fence(watchdog.token)).await.ok()?;
        let mut answer = Vec::new();
        _ = stream.take(2).read_to_end(&mut answer).await;
        Some(match answer[..] {
            // An earlier release's watchdog without a successor answers only that the pages are gone.
            [_, _] => Readiness::Ready,
            [byte] if byte == Readiness::Ready as u8 => Readiness::Ready,
            [byte] if byte == Readiness::HeldUp as u8 => Readiness::HeldUp,
            [byte] if byte == Readiness::Dropping as u8 => Readiness::Dropping,
            _ => Readiness::AtWork,
        })
    };
    timeout(patience, ask).await.ok()?
}

/// Returns once `watchdog` has acted on the fence. The node's lease is waited for until `lease_out` in any case.
/// False if it was never heard.
///
/// Unless the node has asked for `haste`, a watchdog that is only slow, or a stall of this node, does not pass for its absence.
pub(crate) async fn tell(
    me: &Registrant,
    watchdog: WatchdogContact,
    lease_out: Instant,
    haste: bool,
) -> bool {
    let (patience, mut is_heard, mut is_first) = (if haste { ANSWER_MAX } else { TRUSTED_FOR }, false, true);
    let (mut began, mut trusted_until) = (lease_out.max(now()), Instant::ZERO);
    loop {
        let (asked, may_repeat) = (now(), std::mem::take(&mut is_first) && !haste);
        match ask(me, watchdog, patience).await.inspect(|_| is_heard = true) {
            Some(Readiness::Ready) => return true,
            Some(Readiness::Dropping) => (began, trusted_until) = (began.max(now()), now() + TRUSTED_FOR),
            Some(Readiness::AtWork) if now() < began + WORK_MAX => {}
            Some(Readiness::HeldUp) if now() < began + HELD_UP_MAX => {}
            None if now() + ANSWER_MAX + PAUSE < lease_out => {}
            None if may_repeat && asked.elapsed() < patience => {}
            _ if now() < trusted_until => {}
            _ => return is_heard,
        }
        sleep(PAUSE).await;
    }
}
