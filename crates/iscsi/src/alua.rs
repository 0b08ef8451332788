//! Asymmetric access (ALUA): which of the paths the array wants used.
//!
//! It bears only on speed. A path that cannot serve answers NOT READY, and the command goes elsewhere. We
//! follow the array's own changes of state, and never ask for one.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{pause_for, sleep};
use bytes::Bytes;

use crate::path::Path;
use crate::queue::Request;
use crate::session::Session;
use crate::wire::number;
use crate::wire::scsi::{Cdb, access_state, action, op};
use crate::{Error, Result};

/// The question also shows whether a path that carries nothing is still there.
const POLL: Duration = Duration::from_secs(1);
/// How often it is asked of a path that cannot serve, while no other can.
const EAGER_POLL: Duration = Duration::from_millis(100);
const ANSWER_BYTES: usize = 4096;

/// What the array says of a path, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    Optimized,
    NonOptimized,
    Standby,
    /// It is out of order, or on its way from one state to another.
    Unavailable,
}

impl Access {
    /// Whether it reads and writes.
    pub fn is_active(self) -> bool {
        self <= Access::NonOptimized
    }
}

impl Path {
    pub fn set_access(&self, session: &Session, access: Access) {
        if self.access.replace(access) != access {
            tracing::info!("the path to the disk at {} is now {access:?}", self.portal);
            session.update();
        }
    }
}

/// Keeps the access state of `path` up to date. While there is no other path to choose, it asks nothing.
pub(crate) async fn follow(session: Rc<Session>, path: Rc<Path>) {
    while session
        .until(|| path.is_up() && (session.has_several_paths() || !path.access.get().is_active()))
        .await
    {
        refresh(&session, &path).await;
        sleep(EAGER_POLL).await;
        if session.paths.borrow().iter().any(|path| session.is_carrier(path)) {
            pause_for(POLL - EAGER_POLL, path.access_changed.notified()).await;
        }
    }
}

/// Asks the array for the access state of `path`.
pub(crate) async fn refresh(session: &Session, path: &Path) {
    let Some(group) = path.controller.get() else { return path.set_access(session, Access::Optimized) };
    match report(session, path).await {
        Ok(report) => path.set_access(session, access_of(group.into(), &report)),
        Err(Error::Closed) => {}
        // It has no ALUA, so all its paths are alike.
        Err(_) => path.set_access(session, Access::Optimized),
    }
}

/// How many target ports the array lists for the LUN. Without ALUA it lists none.
pub(crate) async fn count_ports(session: &Session, path: &Path) -> usize {
    let report = report(session, path).await.unwrap_or_default();
    groups(&report).map(|group| usize::from(group[7])).sum()
}

async fn report(session: &Session, path: &Path) -> Result<Bytes> {
    let cdb = Cdb::new(op::MAINTENANCE_IN, action::REPORT_TARGET_PORT_GROUPS).with(6, 4, ANSWER_BYTES as u64);
    session.ask(path, Request::reading(cdb, ANSWER_BYTES)).await.result
}

/// The whole descriptors in an answer to REPORT TARGET PORT GROUPS.
fn groups(report: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = report.get(4..).unwrap_or_default();
    std::iter::from_fn(move || rest.split_off(..8 + 4 * number(rest, 7, 1) as usize))
}

/// The state of `group` in an answer to REPORT TARGET PORT GROUPS. One that is not listed is worth a try.
fn access_of(group: u64, report: &[u8]) -> Access {
    let listed = groups(report).find(|listed| number(listed, 2, 2) == group).unwrap_or_default();
    match number(listed, 0, 1) as u8 & 0x0f {
        access_state::OPTIMIZED => Access::Optimized,
        access_state::NON_OPTIMIZED | access_state::DEPENDS_ON_BLOCK => Access::NonOptimized,
        access_state::STANDBY => Access::Standby,
        _ => Access::Unavailable,
    }
}
