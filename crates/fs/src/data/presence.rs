//! Telling other nodes that this one uses a file, by a pin on its [`Lock::Presence`]: that its kernel has a directory, or
//! that it has a program open for writing. Whoever moves the one or starts the other then knows whom to ask.

use std::cell::OnceCell;
use std::rc::{Rc, Weak};

use allmend_env::spawn;
use allmend_format::FileId;
use allmend_locks::{Mode, Pin};

use crate::{Fs, Lock};

/// While this lives, whoever moves its directory waits for this node to follow.
pub struct Presence {
    fs: Weak<Fs>,
    pin: OnceCell<Pin>,
}

impl Presence {
    pub(crate) fn new(fs: &Fs, pin: Pin) -> Self {
        Self { fs: fs.this.clone(), pin: pin.into() }
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        if let Some((fs, pin)) = self.fs.upgrade().zip(self.pin.get()) {
            fs.locks.forget(pin.key());
        }
    }
}

impl Fs {
    /// Starts to register this node as present in `dir`, unless it counts as that anyway. Until that is done it hears
    /// of moves all the same, but is not waited for.
    pub fn be_present_in(&self, dir: FileId) -> Option<Rc<Presence>> {
        if dir.creator() == Some(self.cluster.me()) {
            return None;
        }
        let presence = Rc::new(Presence { fs: self.this.clone(), pin: OnceCell::new() });
        let (fs, wanted) = (self.this.upgrade()?, Rc::downgrade(&presence));
        spawn(async move {
            let (_turn, key) = (fs.background_turn()?, Lock::Presence(dir.block()).key());
            let guard = fs.take_lock(key, Mode::Shared).await.ok()?;
            match wanted.upgrade() {
                Some(presence) => _ = presence.pin.set(guard.pin()),
                None => fs.locks.forget(key),
            }
            Some(())
        });
        Some(presence)
    }
}
