//! Two files that all nodes queue to lock, one with `flock` and one with `fcntl`.
//!
//! To the checker a lock is a name that its holder creates and removes, so two holders at once are two
//! creates that both won.

use rustix::fs::{FlockOperation, OFlags};

use super::client::{Client, Step};
use super::posix::failed;
use crate::history::{Answer, Call, Object};

/// How long a lock is held. A second holder can be seen only within this time.
const HOLD: std::time::Duration = std::time::Duration::from_millis(10);

impl Client {
    pub fn take_lock(&mut self) -> Step {
        let stamp = self.load.stamp();
        let (index, object) = (stamp % 2, Object::Lock(stamp % 2));
        let file = self.open(&format!("files/lock.{index}"), OFlags::RDWR | OFlags::CREATE)?;
        let set =
            |to| if index == 0 { rustix::fs::flock(&file, to) } else { rustix::fs::fcntl_lock(&file, to) };
        let asked = self.load.clock.now();
        self.call(object, Call::Create { name: 0, stamp }, || {
            Ok(set(FlockOperation::LockExclusive).map(|()| Answer::Done)?)
        })?;
        std::thread::sleep(HOLD);
        match self.timed(|| set(FlockOperation::Unlock)) {
            (Ok(()), span) => self.record(object, Call::Remove { name: 0 }, span, Answer::Done)?,
            // A node that died lost the lock at some moment since it asked for it.
            (Err(errno), (_, end)) => {
                self.record(object, Call::Remove { name: 0 }, (asked, end), failed(&errno.into()))?
            }
        };
        self.close(file)
    }
}
