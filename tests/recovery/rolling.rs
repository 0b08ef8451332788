//! Rolling restarts, clean and unclean. Slots and keys do not leak, and the story can be read afterwards.

use super::rig::{Rig, Trap, setup, whole_farm};
use crate::common::{Setup, Signal, in_parallel};

#[test]
fn rolling_restarts_through_the_whole_farm_leak_no_slot_and_no_key() {
    // With no slot to spare, one that leaked would keep a node out.
    let nodes = whole_farm();
    let rig = Rig::new(nodes, Setup { slots: nodes as u16, ..setup() });
    for pass in 0..2 {
        for wave in rig.living().chunks(nodes.div_ceil(16)) {
            in_parallel(wave.len(), |index| {
                let life = &wave[index];
                life.doom();
                if (life.index + pass) % 2 == 0 {
                    life.leave()
                } else {
                    life.kill()
                }
                let heir = rig.mount(life.index);
                assert_eq!((heir.slot, heir.generation), (life.slot, life.generation + 1));
                rig.await_recovery(life);
            });
            rig.work(1);
        }
    }
    let status = rig.status();
    assert!((0..nodes).all(|slot| status["slots"][slot]["recoveries"] == 1), "{status:#}");
    rig.finish();
}

#[test]
fn a_node_may_die_at_any_step_of_leaving() {
    let rig = Rig::new(4, Setup { slots: 4, ..setup() });
    for step in [
        "fs.unmount.before_leave",
        "cluster.leave.after_begin",
        "locks.leave.after_surrender",
        "cluster.leave.before_free",
        "cluster.leave.before_view",
        "cluster.leave.before_unregister",
    ] {
        let (victim, _) = rig.victim_and_survivors();
        let trap = Trap::set(std::slice::from_ref(&victim), &format!("{step} kill"));
        victim.doom();
        victim.signal(Signal::TERM);
        trap.wait().wait();
        rig.recover_and_remount(&[victim]);
    }
    rig.finish();
}

#[test]
fn the_log_and_the_status_tell_who_died_who_replayed_and_how_long_it_took() {
    let rig = Rig::new(3, setup());
    let (victim, survivors) = rig.victim_and_survivors();
    let trap = Trap::set(&survivors, "cluster.recover.before_replay hold");
    victim.crash();
    let recoverer = trap.wait();
    let row = |start: &str| {
        let table = rig.farm.must(["status", &rig.farm.url()]);
        let mut rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" "));
        rows.find(|row| row.contains(start)).unwrap_or_else(|| panic!("no `{start}` in:\n{table}"))
    };
    row(&format!("{} node0 recovering (by node {}) 1", victim.slot, recoverer.id()));
    trap.release();

    let line = recoverer.wait_for_log(&format!("node {} (node0) is recovered", victim.id()));
    let times = |text: &str| -> Vec<_> {
        text.split(" ms").filter_map(|part| part.rsplit(' ').next()?.parse::<u32>().ok()).collect()
    };
    let told = row(&format!("node0 ({}) node{}", victim.id(), recoverer.index));
    assert!(times(&told).len() == 5 && times(&told) == times(&line), "{told}\n{line}");
    row(&format!("{} node0 free 2", victim.slot));
    for words in [" is suspected", " (node0) is fenced; replaying its journal"] {
        assert!(rig.story().contains(&format!("node {}{words}", victim.id())), "{words}");
    }
    rig.finish();
}
