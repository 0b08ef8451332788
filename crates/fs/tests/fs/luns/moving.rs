//! Moving a LUN: wherever the mover dies, the volume is whole on one side, and moving again finishes it.

use std::cell::Cell;

use allmend_disk::BadRange;
use allmend_env::sim::Fault;
use allmend_fs::Move;

use super::*;
use crate::growth::strike_at;

const TARGET: usize = 4;

impl Site {
    /// Gives the skipped sectors, and how much had been copied at the first report.
    async fn move_lun(&self, index: usize, skips_unreadable: bool) -> Result<(Vec<u64>, u64), VolumeError> {
        let first_report = Cell::new(None);
        let order = Move {
            connect: connector(),
            connect_to_target: connector(),
            url: &self.url_of(0),
            index,
            target_url: &self.url_of(TARGET),
            force: false,
            assume_dead: false,
            skips_unreadable,
            progress: &|done, _| first_report.update(|first| first.or(Some(done))),
        };
        let skipped = allmend_fs::move_lun(&order).await?;
        if index == 0 {
            self.url.replace(self.url_of(TARGET));
        }
        Ok((skipped, first_report.get().unwrap_or(0)))
    }

    async fn kill_mover_at(&self, index: usize, step: (&'static str, u32)) {
        let (struck, tool) = (strike_at(step, Fault::Kill), self.clone());
        machine().spawn(async move { tool.move_lun(index, false).await.unwrap() });
        struck.await;
    }
}

fn kill_at_each_step(luns: usize, index: usize) {
    let last = match index {
        0 => &["fs.luns.move.after_retiring"][..],
        _ => &["fs.luns.between_tables", "fs.luns.before_superblock", "fs.superblock.after_copy"],
    };
    let common = ["fs.luns.move.after_copy", "fs.luns.move.before_retiring", "fs.luns.move.before_reopening"];
    let steps = common.iter().chain(last).map(|step| (*step, 0)).chain([("fs.luns.move.copying", 40)]);
    for (step, mounts_between) in steps.flat_map(|step| [(step, false), (step, true)]) {
        on_luns((step, mounts_between), luns, async |site| {
            let node = site.mount().await;
            site.write_frames(&node, 15).await;
            node.host.kill();
            site.kill_mover_at(index, step).await;
            if mounts_between {
                let is_retired =
                    index == 0 && ["after_retiring", "reopening"].iter().any(|it| step.0.ends_with(it));
                match site.try_mount_on(machine()).await {
                    Ok(node) if !is_retired => site.write_frames(&node, 15).await,
                    outcome => assert!(is_retired && outcome.is_err()),
                }
                site.unmount_all().await;
            }
            site.move_lun(index, false).await.unwrap();

            let url = site.url.replace(site.url_of(index));
            site.expect_refusal(&["which has been moved"]).await;
            site.url.replace(url);
            site.arrays[index].power_off();
            site.write_frames(&site.mount().await, 15).await;
        });
    }
}

#[test]
fn a_further_lun_moves_whichever_step_the_mover_is_killed_at() {
    kill_at_each_step(2, 1);
}

#[test]
fn the_first_lun_moves_whichever_step_the_mover_is_killed_at() {
    kill_at_each_step(2, 0);
}

#[test]
fn an_only_lun_moves_whichever_step_the_mover_is_killed_at() {
    kill_at_each_step(1, 0);
}

#[test]
fn a_move_goes_on_where_it_was_and_fills_no_thin_target() {
    on_luns((), 2, async |site| {
        site.write_frames(&site.mount().await, 15).await;
        site.unmount_all().await;
        site.arrays[1].set_faults(Faults { commands_per_s: 50, ..Faults::default() });
        site.kill_mover_at(1, ("fs.luns.move.copying", 55)).await;
        site.arrays[1].set_faults(Faults::default());
        assert!(site.move_lun(1, false).await.unwrap().1 > 50 * MIB);
        assert!(site.arrays[TARGET].mapped_bytes() < LUN_BYTES / 4);
    });
}

#[test]
fn a_move_is_refused_while_mounted_and_stops_at_an_unreadable_sector_unless_told() {
    on_luns((), 2, async |site| {
        site.write_frames(&site.mount().await, 3).await;
        assert!(site.move_lun(1, false).await.unwrap_err().to_string().contains("mounted by"));
        assert!(site.move_lun(2, false).await.unwrap_err().to_string().contains("LUNs 0 to 1"));
        assert_eq!(site.written_bytes()[TARGET], 0);
        site.unmount_all().await;
        let bad_ranges = vec![BadRange { offset: 200 * MIB, bytes: 512, reads: true, writes: false }];
        site.arrays[1].set_faults(Faults { bad_ranges, ..Faults::default() });
        assert!(site.move_lun(1, false).await.unwrap_err().to_string().contains("--skip-unreadable"));
        assert_eq!(site.move_lun(1, true).await.unwrap().0.len(), 1);
    });
}
