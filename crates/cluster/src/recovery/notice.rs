//! Telling a fenced node's watchdog of the fence, if that node's mount waits for a successor.
//!
//! The node may be paused or hung, and so not learn of it. Its watchdog then hides the ends of its open files, which others are
//! about to extend without telling it. A watchdog that cannot be heard is not waited for.

use std::time::Duration;

use allmend_env::{Instant, now, sleep, timeout};
use allmend_format::slot::WatchdogContact;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::liveness::lingering::call_watchdog;
use crate::liveness::registrant::Registrant;

/// How long a watchdog has for an answer, and for the work.
const ANSWER_MAX: Duration = Duration::from_millis(100);
const WORK_MAX: Duration = Duration::from_secs(1);

const PAUSE: Duration = Duration::from_millis(5);

/// What is sent to the watchdog that has this `token`. It answers with one byte, which is zero while it is at work.
pub fn notice_of_fence(token: [u8; 16]) -> [u8; 16] {
    token.map(|byte| !byte)
}

/// Returns once `watchdog` has acted on the fence. The node's lease is waited for until `lease_out` in any case.
pub(crate) async fn tell(me: &Registrant, watchdog: WatchdogContact, lease_out: Instant) {
    let ask = async || {
        let mut stream = call_watchdog(me, watchdog.address).await?;
        stream.write_all(&notice_of_fence(watchdog.token)).await.ok()?;
        let mut answer = Vec::new();
        _ = stream.take(2).read_to_end(&mut answer).await;
        Some(answer == [1])
    };
    let give_up = lease_out.max(now()) + WORK_MAX;
    loop {
        match timeout(ANSWER_MAX, ask()).await.ok().flatten() {
            Some(false) if now() < give_up => {}
            None if now() + ANSWER_MAX + PAUSE < lease_out => {}
            _ => return,
        }
        sleep(PAUSE).await;
    }
}
