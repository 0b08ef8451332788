//! A node that is told to leave while its disk is away.
//!
//! Leaving takes writes, so the node waits for the disk as it always does. It says so, and gives up if it is
//! told a second time. A second signal ends no node whose disk answers, since programs such as `timeout` send
//! two where they mean one.

use std::time::Duration;

use allmend_cluster::Cluster;
use allmend_env::{sleep, timeout};
use allmend_format::SECTOR_BYTES;

use crate::process::QuitSignals;

/// How long the disk must have ignored a read to count as away.
const AWAY_AFTER: Duration = Duration::from_secs(2);
const PROBE_PAUSE: Duration = Duration::from_millis(250);

/// Ready once there have been two `signals`, and the disk is away.
pub async fn abandoned(cluster: &Cluster, mut signals: QuitSignals) {
    signals.next().await;
    let disk = cluster.disk().urgent();
    loop {
        sleep(PROBE_PAUSE).await;
        let mut probe = disk.read(0, SECTOR_BYTES);
        if timeout(AWAY_AFTER, &mut probe).await.is_ok() {
            continue;
        }
        tracing::warn!(
            "cannot leave while the disk does not answer; waiting for it. A second SIGTERM ends this node as \
                 a crash would, and loses the writes that were neither closed nor synced"
        );
        tokio::select! {
            biased;
            _ = probe => {}
            () = signals.next() => return,
        }
    }
}
