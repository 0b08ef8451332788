//! A volume with more slots than one table holds.

use allmend_cluster::{Error, check_nobody_beats};
use allmend_env::sim::Host;
use allmend_format::slot::Control;
use allmend_format::{InSector, Plan, SLOTS_MAX, Slot, Superblock, TABLE_SLOTS};

use crate::farm::{Farm, pick, simulate, until};

/// Has machine `index` mount in `slot`, as if it had been there before.
fn give_slot(farm: &Farm, index: usize, slot: u16) {
    let control = Control { generation: 1, name: format!("n{index}"), ..Control::default() };
    farm.disk.poke(farm.superblock.control_offset(Slot(slot)), &control.encode(farm.superblock.volume, slot));
}

#[test]
fn nodes_in_both_tables_watch_recover_and_replace_each_other() {
    simulate(6, async || {
        let farm = Farm::format(SLOTS_MAX).await;
        let slots = [TABLE_SLOTS - 1, TABLE_SLOTS, TABLE_SLOTS + 1, SLOTS_MAX - 1];
        slots.iter().enumerate().for_each(|(index, slot)| give_slot(&farm, index, *slot));
        // So many come and go that the view's pages are written, which a later mount must then read.
        farm.mount_all(0..54).await;
        for (index, slot) in slots.into_iter().enumerate() {
            let dead = farm.node(index).me();
            assert_eq!(dead.slot.0, slot);
            pick(&[Host::kill, Host::power_off])(farm.host(index));
            until("it is gone", || farm.all_see(dead, None)).await;
            assert_eq!(farm.replays_of(dead).len(), 1);
            farm.mount_all([index]).await;
            assert_eq!(farm.node(index).me().slot, dead.slot);
        }
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn a_node_in_the_upper_table_is_found_without_the_superblock() {
    simulate(2, async || {
        let farm = Farm::format(SLOTS_MAX).await;
        give_slot(&farm, 0, SLOTS_MAX - 1);
        farm.mount_all([0]).await;
        let layout = Superblock::plan(1 << 40, Plan::default(), || 1).unwrap();
        assert!(matches!(check_nobody_beats(&farm.connect().await, &layout).await, Err(Error::Mounted(_))));
    });
}
