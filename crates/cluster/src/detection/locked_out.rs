//! Learning of one's own fence through a new session, when the array refuses the old one.
//!
//! A fencer logs in under its victim's name, and an array may then keep that name for the fencer's address. A peer could tell the
//! victim (see `hearsay`), but it may know none that is left. So the node asks the disk as a stranger would. It stops only for what
//! it reads there: a disk that is merely away, for however long, costs no mount.

use std::rc::Rc;
use std::time::Duration;

use allmend_device::PathState;
use allmend_env::{reached, sleep, timeout};

use crate::liveness::registrant::{Registrant, our_keys};
use crate::sectors::slots::{Reading, read_one};
use crate::{Result, Stopped};

/// A node asks when it has had no path at two looks this far apart.
const PERIOD_MIN: Duration = Duration::from_secs(4);
/// And then ever more seldom, since some arrays shut out whoever keeps being refused.
const PERIOD_MAX: Duration = Duration::from_secs(16);

/// Runs for as long as the registrant does.
pub(crate) async fn ask_when_locked_out(me: Rc<Registrant>) {
    let has_path = || me.disk.stats().paths.iter().any(|path| path.state == PathState::Active);
    let (mut period, mut heartbeats) = (PERIOD_MIN, None);
    loop {
        sleep(period).await;
        if heartbeats.replace(me.stats.borrow().heartbeats) != heartbeats || has_path() {
            period = PERIOD_MIN;
            continue;
        }
        period = (period * 2).min(PERIOD_MAX);
        // A path that has come back meanwhile can tell a fence from a lost reservation or a restored snapshot.
        if timeout(PERIOD_MIN, is_fenced(&me)).await == Ok(Ok(true)) && !has_path() {
            reached("a node read of its fence through a new session");
            return me.stop(Stopped::Fenced);
        }
    }
}

async fn is_fenced(me: &Registrant) -> Result<bool> {
    let disk = me.disk.another_session().await?;
    Ok(match me.node.get() {
        Some(node) => read_one(&disk, &me.superblock, node.slot, Reading::Hint, Duration::ZERO)
            .await?
            .is_some_and(|control| !control.is_unfenced(node)),
        None => !our_keys(&disk).await?.contains(&me.key),
    })
}
