//! The disk is enlarged and the volume grown, perhaps while nodes or the disk crash.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;

use super::Nemesis;
use crate::load::Client;
use crate::promise::Promise;

/// Each growth adds this part of the disk.
const GROWTH_SHARE: u64 = 16;
/// So many growths stay within the 16 times its first size that a volume can reach.
const GROWTHS_LIMIT: usize = 40;

impl Nemesis<'_> {
    pub(super) fn grow(&mut self) -> Result<()> {
        if self.rig.timeline.faults.iter().filter(|(_, name)| name == "grow").count() > GROWTHS_LIMIT {
            return Ok(());
        }
        let Some(before) = self.rig.errand(&self.mounts[0], Client::space)? else { return Ok(()) };
        let added_bytes = (self.rig.options.size_bytes() / GROWTH_SHARE).next_multiple_of(64 << 20);
        self.rig.lun = 0;
        self.announce(&format!("grow by {} MiB", added_bytes >> 20), &[]);
        self.rig.options.size =
            Some(self.rig.options.size_bytes() + added_bytes * u64::from(self.rig.options.luns));
        self.rig.crash_disk(Duration::ZERO)?;
        // The nodes need a moment to reconnect.
        self.idle_some_ms(1000..2000)?;
        self.grow_despite_a_crash(&["grow"], before.total_bytes, added_bytes)
    }

    /// Gives the `order` that grows the volume, disturbs it, and gives it again. Every node must then have gained.
    pub(super) fn grow_despite_a_crash(
        &mut self,
        order: &[&str],
        before_bytes: u64,
        added_bytes: u64,
    ) -> Result<()> {
        let (count, way) = (self.rng.random_range(1..self.mounts.len()), self.rng.random_range(0..3));
        let victims = self.victims(count);
        let interrupted = self.rig.start_growing(order)?;
        std::thread::sleep(Duration::from_millis(self.rng.random_range(0..150)));
        match way {
            0 => {
                self.announce("  kill", &victims);
                self.rig.kill(&victims);
                self.rig.await_exits(&victims, Promise::NoHang)?;
            }
            1 => {
                self.announce("  kill the disk", &[]);
                self.rig.crash_disk(Duration::ZERO)?;
            }
            _ => self.announce("  kill the command", &[]),
        }
        drop(interrupted);
        self.rig.await_recoveries()?;
        self.rig.grow(order)?;

        self.rig.revive()?;
        for mount in self.rig.mounts() {
            let Some(after) = self.rig.errand(&mount, Client::space)? else { continue };
            // Bitmaps take a little, and space comes in whole groups.
            let gained_bytes = after.total_bytes.saturating_sub(before_bytes);
            self.rig.remark(Promise::Grows, gained_bytes >= added_bytes / 2, |timeline| {
                format!(
                    "the disk grew by {added_bytes} bytes, and {} shows {gained_bytes}",
                    timeline.name(mount.life)
                )
            });
        }
        Ok(())
    }
}
