//! Making sure that a caller has mounted this very disk, and not a copy of it.
//!
//! A copy has the secret, and the ids and addresses of this disk's nodes. What it cannot share is a reservation key
//! that was drawn after it was made. So nothing that a caller sends is read until this disk has listed its key.
//! A node on a copy hears nothing from us, sees no heartbeat of ours, and recovers us there like any dead node.

use std::net::SocketAddr;
use std::pin::pin;

use allmend_env::net::Stream;
use allmend_env::{reached, sleep, timeout};
use allmend_format::NodeId;
use allmend_format::slot::ReservationKey;
use tokio::io::AsyncWriteExt;

use super::Peers;
use super::frame::Progress;
use super::handshake::Failure;
use super::link::STALL;
use crate::Result;
use crate::liveness::registrant::our_keys;

impl Peers {
    /// Whether `peer`, who has called on `stream` and says that it has `key`, may be listened to.
    pub(super) async fn has_same_disk(
        &self,
        stream: &mut Stream,
        from: SocketAddr,
        peer: NodeId,
        key: ReservationKey,
    ) -> bool {
        let tenant = self.links.borrow().get(&peer).and_then(|link| link.borrow().tenant);
        if tenant.is_some_and(|(_, known)| known == key) {
            return true;
        }
        let mut is_listed = pin!(self.is_listed(key));
        loop {
            match timeout(self.me.timing.beat, &mut is_listed).await {
                Ok(Ok(true)) => return true,
                Ok(Ok(false)) => break,
                Ok(Err(_)) => return false,
                // The caller may be this node's guardian, who gives more time to one that lives and has lost the disk.
                Err(_) => {
                    reached("a caller waited for the disk to list its key");
                    let mut sign_of_life = Vec::new();
                    Progress { view: 0, received: 0, next: 0, is_beating: false, heartbeats: 0 }
                        .encode(&mut sign_of_life);
                    if !matches!(timeout(STALL, stream.write_all(&sign_of_life)).await, Ok(Ok(()))) {
                        return false;
                    }
                }
            }
        }
        self.note_stranger(from, &Failure::AnotherDisk);
        // It calls again as soon as we hang up, and each call costs a command.
        sleep(STALL).await;
        false
    }

    async fn is_listed(&self, key: ReservationKey) -> Result<bool> {
        let is_known = || self.listed_keys.borrow().contains(&key);
        if !is_known() {
            let _turn = self.listing.lock().await;
            if !is_known() {
                let keys = our_keys(&self.me.disk).await?;
                self.listed_keys.replace(keys);
            }
        }
        Ok(is_known())
    }
}
