//! `fsck` and `mkfs` against mounts, living and dead.

use std::rc::Rc;

use allmend_cluster::{Error, Exclusive, check_can_fence, format_disk};
use allmend_env::sim::{self, Fault};
use allmend_env::{random, sleep};
use allmend_format::{Plan, SECTOR_BYTES, Superblock};
use allmend_iscsi::Options;

use crate::farm::{Farm, ms, pick, simulate, trap, until};
use crate::tenant::replayer;

async fn take(farm: &Farm) -> Result<Exclusive, Error> {
    Exclusive::take(&farm.connect().await, &farm.superblock).await
}

#[test]
fn a_mounted_volume_is_refused_and_a_held_one_keeps_mounts_out() {
    simulate(4, async || {
        let farm = Farm::start(4, 1).await;
        assert!(matches!(take(&farm).await, Err(Error::Mounted(_))));
        farm.latest(0).unmount().await;
        let exclusive = take(&farm).await.unwrap();
        assert_eq!(farm.refusal(0).await, Error::Exclusive);
        assert_eq!(take(&farm).await.err(), Some(Error::Exclusive));
        exclusive.release().await.unwrap();
        farm.check_nothing_leaks().await;
        farm.mount_all([0]).await;
    });
}

#[test]
fn of_a_mount_and_a_check_that_start_together_at_most_one_goes_on() {
    simulate(40, async || {
        let farm = Farm::format(4).await;
        let mount = farm.mount(0);
        sleep(std::time::Duration::from_micros(random() % 2000)).await;
        let exclusive = take(&farm).await;
        let joined = mount.joined().await;
        assert!(exclusive.is_err() || joined.is_err());
    });
}

#[test]
fn a_holder_that_is_killed_keeps_nobody_out() {
    simulate(4, async || {
        let farm = Farm::format(4).await;
        let (caught, checker) = (trap("cluster.exclusive.after_mark", Fault::Kill), farm.clone());
        farm.host(9).spawn(async move { take(&checker).await.map(drop) });
        until("it is killed", || caught.get().is_some()).await;
        farm.mount_all([0, 1]).await;
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn a_check_that_can_get_no_proof_of_a_fence_waits_as_long_as_it_is_told_that_commands_take() {
    simulate(2, async || {
        let farm = Farm::start(4, 1).await;
        farm.disk.set_faults(allmend_disk::Faults { refuses_resets: true, ..farm.disk.faults() });
        farm.host(0).kill();
        let (caught, checker) = (trap("cluster.fence.before_record", Fault::Kill), farm.clone());
        farm.host(9).spawn(async move { take(&checker).await.map(drop) });
        until("the first fencer is killed", || caught.get().is_some()).await;
        let options = Options { command_timeout: ms(60_000), ..Options::default() };
        let (disk, began) =
            (allmend_iscsi::connect(&farm.disk.url(), options).await.unwrap(), sim::elapsed());
        Exclusive::take(&disk, &farm.superblock).await.unwrap();
        assert!(sim::elapsed() - began >= ms(60_000));
    });
}

#[test]
fn a_check_fences_and_recovers_the_dead() {
    simulate(6, async || {
        let farm = Farm::start(4, 3).await;
        farm.host(0).kill();
        farm.host(1).power_off();
        farm.host(2).pause();
        let disk = farm.connect().await;
        let mut exclusive = Exclusive::take(&disk, &farm.superblock).await.unwrap();
        assert_eq!(exclusive.unrecovered().len(), 3);
        farm.host(2).resume();
        exclusive.recover(replayer(Rc::downgrade(&farm), disk)).await.unwrap();
        assert_eq!((exclusive.unrecovered().len(), farm.replays.borrow().len()), (0, 3));
        exclusive.release().await.unwrap();
        farm.check_nothing_leaks().await;
        farm.mount_all(0..3).await;
    });
}

#[test]
fn a_damaged_view_or_control_sector_is_rebuilt_from_the_other() {
    simulate(12, async || {
        let farm = Farm::start(4, 2).await;
        let (sb, dead, view) = (&farm.superblock, farm.node(0).me(), farm.node(0).view().number);
        let (view_start, sector) = (sb.view_area().start, SECTOR_BYTES as u64);
        let damaged = pick(&[view_start, view_start + sector, sb.control_offset(dead.slot)]);
        farm.disk.poke(damaged, b"rot");
        let mend = async |disk| Exclusive::take_and_mend(&disk, sb).await;
        assert!(matches!(mend(farm.connect().await).await, Err(Error::Mounted(_))));
        (0..2).for_each(|index| farm.host(index).kill());
        assert!(matches!(take(&farm).await, Err(Error::DamagedView | Error::DamagedControl(_))));

        let disk = farm.connect().await;
        let mut exclusive = mend(disk.clone()).await.unwrap();
        assert_eq!((exclusive.mended().len(), exclusive.unrecovered().len()), (1, 2));
        exclusive.recover(replayer(Rc::downgrade(&farm), disk)).await.unwrap();
        exclusive.release().await.unwrap();
        farm.mount_all(0..2).await;
        assert!(farm.node(0).view().number > view);
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn a_new_volume_fences_the_nodes_of_the_old_one() {
    simulate(2, async || {
        let farm = Farm::start(4, 1).await;
        farm.host(0).pause();
        let disk = farm.connect().await;
        check_can_fence(&disk).await.unwrap();
        drop(Exclusive::take(&disk, &farm.superblock).await.unwrap());
        format_disk(&disk, &Superblock::plan(1 << 40, Plan::default(), random).unwrap()).await.unwrap();
        farm.host(0).resume();
        until("it has stopped", || farm.members().is_empty()).await;
        assert_eq!(disk.read_keys().await.unwrap().len(), 1);
    });
}
