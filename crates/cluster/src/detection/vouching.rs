//! Asking a silent node's watchdog whether the node is only starved, before it is fenced early.
//!
//! A node that gets no processor, or whose thread waits in the kernel, is as silent as one that is stopped, and its lateness
//! gives no warning of the first such stall. But its watchdog runs at the highest priority, and wakes as the lease ends. If that
//! *vouches* for the node, the node has the usual patience. Nothing here bears on safety.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::timeout;
use allmend_format::slot::WatchdogContact;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::liveness::lingering::call_watchdog;
use crate::liveness::registrant::Registrant;

const QUESTION_MAX: Duration = Duration::from_secs(1);

/// What is sent to the watchdog that has this `token`. It answers 1 if its node lives and is not stopped, and otherwise 0.
pub fn question_of_life(token: [u8; 16]) -> [u8; 16] {
    token.map(|byte| byte ^ 0x55)
}

/// What a watchdog has said.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Word {
    /// There is none to ask, or it does not vouch.
    #[default]
    Nothing,
    /// It was first asked this long ago, on the watch clock.
    Awaited(Duration),
    Vouches,
}

/// One guardian's questions about one silence.
#[derive(Default)]
pub(crate) struct Vouching {
    first_asked: Cell<Option<Duration>>,
    is_asking: Cell<bool>,
    last_answer: Cell<Option<bool>>,
}

impl Vouching {
    /// Says what is known now, and sees that the asking goes on.
    pub fn word(self: &Rc<Self>, me: &Rc<Registrant>, watchdog: WatchdogContact) -> Word {
        let first_asked = self.first_asked.get().unwrap_or_else(|| me.clock.now());
        self.first_asked.set(Some(first_asked));
        if !self.is_asking.replace(true) {
            me.spawn((self.clone(), me.clone()), async move |(vouching, me)| {
                let answer = timeout(QUESTION_MAX, ask(&me, watchdog)).await.ok().flatten();
                vouching.last_answer.update(|last| answer.or(last));
                vouching.is_asking.set(false);
            });
        }
        match self.last_answer.get() {
            Some(true) => Word::Vouches,
            Some(false) => Word::Nothing,
            None => Word::Awaited(me.clock.since(first_asked)),
        }
    }
}

async fn ask(me: &Registrant, watchdog: WatchdogContact) -> Option<bool> {
    let mut stream = call_watchdog(me, watchdog.address).await?;
    stream.write_all(&question_of_life(watchdog.token)).await.ok()?;
    // One that has not heard the question in time answers another, or none.
    let mut answer = Vec::new();
    _ = stream.take(2).read_to_end(&mut answer).await;
    (answer.len() == 1).then(|| answer == [1])
}
