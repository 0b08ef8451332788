//! A session for one pending request or for reads, beside the node's own. It has one path, no key, and nothing else to carry.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, pause_for};

use crate::disk::Owned;
use crate::identity::Identity;
use crate::login::{Portal, TargetPort};
use crate::path::{Path, State};
use crate::queue::{Lane, Reply, Request};
use crate::session::Session;

const LOGIN_MAX: Duration = Duration::from_millis(2500);

/// It ends when it is dropped.
pub(crate) struct Aside {
    session: Owned,
    path: Rc<Path>,
}

/// Where one is to log in. Another thread can take it.
pub(crate) struct Destination {
    portal: Portal,
    port: Option<TargetPort>,
    identity: (u64, Identity),
}

impl Destination {
    /// The disk of `main`, through `portal`, which leads where `path` does.
    pub fn beside(main: &Session, path: &Path, portal: Portal) -> Option<Destination> {
        Some(Destination { portal, port: path.port.borrow().clone(), identity: main.identity.get()?.clone() })
    }
}

impl Aside {
    /// Logs in through `portal`, which leads where `beside` does. `None` unless that soon reaches the disk of `main`.
    pub async fn open(main: &Session, beside: &Path, portal: Portal) -> Option<Aside> {
        Aside::reach(Destination::beside(main, beside, portal)?).await
    }

    pub async fn reach(Destination { portal, port, identity }: Destination) -> Option<Aside> {
        let session = Owned(Rc::default());
        let _ = session.0.identity.set(identity);
        session.0.on_trial_until.set(now() + LOGIN_MAX);
        session.0.add_path(portal, port, None);
        let path = session.0.paths.borrow().first()?.clone();
        pause_for(LOGIN_MAX, session.0.until(|| path.state.get() != State::Untried)).await;
        path.is_up().then_some(Aside { session, path })
    }

    /// Sends `request` again as often as the connection ends.
    pub async fn send(&self, request: Request) -> Reply {
        self.session.0.submit(self.session.0.lun(), Lane::Urgent, request).await
    }

    /// Waits for its connection to end.
    pub async fn ended(&self) {
        while self.path.state.get() != State::Down {
            self.session.0.changed.notified().await;
        }
    }

    pub fn session(&self) -> &Session {
        &self.session.0
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// If the connection ends first, the result is [`Error::Closed`](crate::Error::Closed).
    pub async fn ask(&self, request: Request) -> Reply {
        self.session.0.ask(&self.path, request).await
    }
}
