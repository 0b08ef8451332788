//! One piece of work for a new client. Whoever waits for it polls, and so never hangs with a mount.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};

use super::client::{Client, Step};
use super::{Load, Mount};

/// Work that a client was given.
pub struct Errand<T> {
    pub(super) receiver: Receiver<T>,
    result: Option<T>,
}

impl<T> Errand<T> {
    /// Whether the work has ended, in success or not.
    pub fn is_done(&mut self) -> bool {
        match self.receiver.try_recv() {
            Ok(result) => self.result = Some(result),
            Err(TryRecvError::Empty) => return self.result.is_some(),
            Err(TryRecvError::Disconnected) => {}
        }
        true
    }

    /// There is no result if a call failed. That call is in the history.
    pub fn result(self) -> Option<T> {
        self.result
    }
}

impl Load {
    /// Has a new client of `mount` do `work`.
    pub fn errand<T: Send + 'static>(
        self: &Arc<Self>,
        mount: &Mount,
        work: impl FnOnce(&mut Client) -> Step<T> + Send + 'static,
    ) -> Errand<T> {
        let (mount, (sender, receiver)) = (mount.clone(), mpsc::channel());
        self.spawn(move |load| {
            if let Ok(result) = Client::attach(load, &mount).and_then(|mut client| work(&mut client)) {
                let _nobody_waits = sender.send(result);
            }
        });
        Errand { receiver, result: None }
    }
}
