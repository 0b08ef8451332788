//! Faults that take several LUNs.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::Nemesis;
use super::pause::{Fenced, await_fence, stopped};
use crate::load::Client;
use crate::rig::Threat;
use crate::timeline::Condition;

/// It outlasts the time after which a silent node is fenced.
const HOLD: Duration = Duration::from_secs(6);

/// Files and journals begin here on every LUN but the first.
const DATA_OFFSET: u64 = 8 << 20;

impl Nemesis<'_> {
    pub(super) fn add_lun(&mut self) -> Result<()> {
        ensure!(self.rig.options.luns > 1, "adding a LUN needs --luns 2");
        let Some(before) = self.rig.errand(&self.mounts[0], Client::space)? else { return Ok(()) };
        self.announce("add the last LUN", &[]);
        // Adding it again must do no harm either.
        let was_added = std::mem::replace(&mut self.rig.has_all_luns, true);
        let added_bytes = if was_added { 0 } else { self.rig.options.lun_bytes() };
        self.grow_despite_a_crash(&["lun", "add"], before.total_bytes, added_bytes)
    }

    pub(super) fn held_write(&mut self) -> Result<()> {
        ensure!(self.rig.options.luns > 1, "a held write needs --luns 2");
        let victim = self.mounts[0].clone();
        self.rig.lun = 1;
        self.announce(
            &format!("have LUN 1 hold its data for {HOLD:?}, and stop until fenced"),
            &[victim.life],
        );
        let (ambush, bytes, delay_ms) = (self.ambush(), self.rig.options.lun_bytes(), HOLD.as_millis());
        let slow =
            format!(r#"slow_ranges=[{{"offset":{DATA_OFFSET},"bytes":{bytes},"delay_ms":{delay_ms}}}]"#);
        self.rig.threaten(&[victim.life], Some(Threat::Fenceable));
        self.rig.during(Condition::DiskDown, |rig| {
            rig.tell_disk(&["faults", "unabortable_writes=true", &slow])?;
            rig.idle(Duration::from_millis(500))
        })?;
        let fenced = stopped(self.rig, victim.life, |rig| {
            // The others' writes are held too.
            rig.during(Condition::DiskDown, |rig| {
                rig.tell_disk(&["faults", "slow_ranges=[]"])?;
                ambush.spring();
                rig.idle(HOLD)
            })?;
            await_fence(rig, victim.life, &ambush)?;
            Fenced::count(rig, &victim)
        })?;
        self.rig.tell_disk(&["faults", "unabortable_writes=false"])?;
        fenced.check_until_exit(self.rig)
    }
}
