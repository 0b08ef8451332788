//! A volume's whole life on a target that we did not write. It destroys what is on that disk.
//!
//! `scripts/test-against-lio` runs this on Linux's own. For any other, name it in `ALLMEND_TEST_DISK`, and
//! its secret's file in `ALLMEND_TEST_CHAP`, and pass `--ignored`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use crate::common::*;
use allmend_iscsi::wire::scsi::access_state::{OPTIMIZED, STANDBY, TRANSITIONING};
use allmend_iscsi::{Chap, Options};

/// The guest's LIO holds no write for so long. A node leaves a lost portal group only after this time.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(3);

/// No setting shortens a fence's wait for the writes behind a lost portal group.
const FENCE_WAIT: Duration = Duration::from_secs(180);

fn frame(number: usize) -> Vec<u8> {
    contents(number as u64, 100 + number % 7 * 3000)
}

fn publish(node: &Node, number: usize) -> io::Result<()> {
    let path = node.path(format!("frames/{number}"));
    let mut file = File::create(path.with_extension("tmp"))?;
    file.write_all(&frame(number))?;
    fs::rename(path.with_extension("tmp"), path)?;
    file.sync_all()
}

fn setting(name: &str) -> String {
    std::env::var(name).unwrap_or_else(|_| panic!("set {name}"))
}

/// Enables or disables one of the array's two portal groups, and sets its ALUA state. Further targets go by their names.
fn switch(group: impl std::fmt::Display, is_enabled: bool, access_state: u8) {
    let mut stream = TcpStream::connect(setting("ALLMEND_TEST_SWITCH")).unwrap();
    writeln!(stream, "{group} {} {access_state}", u8::from(is_enabled)).unwrap();
    assert_eq!(io::read_to_string(stream).unwrap(), "done\n");
}

#[test]
#[ignore = "needs another target"]
fn a_volume_survives_a_kill_and_fences_a_paused_writer() {
    live_through(&Farm::on_disk(setting("ALLMEND_TEST_DISK")), |_| {});
}

/// The node is killed, and the paused one fenced, while one group is away. The paused one wakes to both.
/// The second group is added while the volume is mounted, since `mkfs` and mounts refuse two.
#[test]
#[ignore = "needs another target, with two portal groups"]
fn so_it_does_while_each_of_two_portal_groups_goes_away_in_turn() {
    let farm = Farm::on_disk(setting("ALLMEND_TEST_ARRAY"));
    let has_paths = |count: u64| {
        let status =
            farm.must(["status", &farm.url(), "--json", "--chap-file", &setting("ALLMEND_TEST_CHAP")]);
        let status: serde_json::Value = serde_json::from_str(&status[status.find('{').unwrap()..]).unwrap();
        let slots = status["slots"].as_array().unwrap().iter();
        slots.filter(|slot| slot["state"] == "active").all(|slot| slot["paths"] == count)
    };
    let restore = |group| {
        switch(group, true, OPTIMIZED);
        wait_until("every node to be registered in one portal group", || has_paths(1));
    };
    [1, 2].into_iter().for_each(|group| switch(group, true, OPTIMIZED));
    farm.run(["mkfs", &farm.url(), "--force", "--chap-file", &setting("ALLMEND_TEST_CHAP")])
        .expect_refusal("a single portal group");
    switch(2, false, OPTIMIZED);
    live_through(&farm, |moment| match moment {
        Moment::AtWork(wait_for_frames) => {
            restore(2);
            for (is_enabled, state) in
                [(false, OPTIMIZED), (true, STANDBY), (true, TRANSITIONING), (false, OPTIMIZED)]
            {
                for group in [1, 2] {
                    switch(group, is_enabled, state);
                    wait_for_frames();
                    restore(group);
                    wait_for_frames();
                }
            }
            switch(1, false, OPTIMIZED);
        }
        Moment::Killed => {
            std::thread::sleep(FENCE_WAIT);
            let has_replayed = (0..3).any(|index| farm.node(index).log().contains("replaying its journal"));
            assert!(!has_replayed, "the lost group's writes were not waited out");
        }
        Moment::Paused => {
            restore(1);
            switch(2, false, OPTIMIZED);
        }
        Moment::Fenced => restore(2),
        Moment::AtRest => switch(2, false, OPTIMIZED),
    });
}

#[test]
#[ignore = "needs another target, with two portal groups"]
fn writes_in_flight_on_a_portal_group_that_goes_away_are_outwaited_before_the_other_is_used() {
    [1, 2].into_iter().for_each(|group| switch(group, true, OPTIMIZED));
    let options = Options {
        chap: Chap::from_file(setting("ALLMEND_TEST_CHAP").as_ref()).ok(),
        command_timeout: COMMAND_TIMEOUT,
        ..Options::default()
    };
    allmend_env::block_on(async {
        let disk =
            allmend_iscsi::connect(&setting("ALLMEND_TEST_ARRAY").parse().unwrap(), options).await.unwrap();
        disk.register(7).await.and(disk.reserve().await).unwrap();
        let registrations = async || disk.read_keys().await.unwrap().iter().filter(|key| **key == 7).count();
        for group in [1, 2, 1, 2] {
            let (failovers, began) = (disk.stats().failovers, allmend_env::now());
            let switched = std::thread::spawn(move || switch(group, false, OPTIMIZED));
            let lane = async |offset: u64| {
                while !switched.is_finished() {
                    let data = contents(allmend_env::random(), 1 << 16);
                    disk.write(offset, data.clone().into()).await.unwrap();
                    assert!(disk.read(offset, data.len()).await.unwrap() == data);
                }
            };
            futures::future::join_all((1..=32).map(|number| lane(number << 20))).await;
            assert_eq!((disk.stats().failovers, registrations().await), (failovers + 1, 1));
            assert!(began.elapsed() >= COMMAND_TIMEOUT);
            switch(group, true, OPTIMIZED);
        }
        // The new path is registered after those writes were sent, so each drain may reset the unit, but only once.
        assert!(disk.stats().resets <= disk.stats().failovers);
        disk.unregister().await.unwrap();
    });
}

/// Each has a write cache. The odd ones have their own names for a product, as targetcli gives them.
/// Their CHAP user is an IQN without a colon, and their secret has one.
#[test]
#[ignore = "needs LIO"]
fn a_fileio_store_with_a_write_cache_is_refused_and_a_block_store_is_not() {
    switch("cached", true, OPTIMIZED);
    for (lun, is_fileio) in [true, true, false, false].into_iter().enumerate() {
        let farm = Farm::on_disk(format!("{}/{lun}", setting("ALLMEND_TEST_CACHED_DISKS")));
        let made = farm.run([
            "mkfs",
            &farm.url(),
            "--force",
            "--slots",
            "2",
            "--chap-file",
            &setting("ALLMEND_TEST_CHAP"),
        ]);
        if is_fileio { made.expect_refusal("write_back=false") } else { drop(made.expect_success()) }
    }
    switch("cached", false, OPTIMIZED);
}

/// Crashes the target's machine, and waits until it serves the lasting disk.
fn reboot() {
    let mut switch = TcpStream::connect(setting("ALLMEND_TEST_SWITCH")).unwrap();
    writeln!(switch, "reboot").unwrap();
    let _ = io::read_to_string(switch);
    let chap = Chap::from_file(setting("ALLMEND_TEST_CHAP").as_ref()).ok();
    let (url, began) = (setting("ALLMEND_TEST_LASTING_DISK").parse().unwrap(), std::time::Instant::now());
    let connect =
        async || allmend_iscsi::connect(&url, Options { chap: chap.clone(), ..Options::default() }).await;
    while allmend_env::block_on(async { connect().await.is_err() }) {
        assert!(began.elapsed().as_secs() < 150, "the target has not come back");
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

/// The last reboot finds nobody mounted, so that no node can remember anything.
#[test]
#[ignore = "needs another target, which can be rebooted"]
fn reboots_of_the_target_cost_no_mount_and_call_for_no_fsck() {
    reboot();
    let farm = Farm::on_disk(setting("ALLMEND_TEST_LASTING_DISK"));
    live_through(&farm, |moment| {
        if let Moment::AtWork(wait_for_frames) = moment {
            for _ in 0..2 {
                reboot();
                wait_for_frames();
            }
        }
    });
    reboot();
    let node = farm.spawn(0, |mount| _ = mount.args(["--chap-file", &setting("ALLMEND_TEST_CHAP")]));
    node.wait_until_mounted();
    assert!(fs::read(node.path("frames/0")).unwrap() == frame(0));
    farm.unmount_all();
}

enum Moment<'a> {
    /// With the means to wait for more work to be done.
    AtWork(&'a dyn Fn()),
    Killed,
    Paused,
    Fenced,
    AtRest,
}

fn live_through(farm: &Farm, at: impl Fn(Moment)) {
    let (url, chap) = (farm.url(), setting("ALLMEND_TEST_CHAP"));
    let mkfs = ["mkfs", &url, "--force", "--slots", "6", "--journal-size", "4M"];
    let wrong = farm.dir().join("wrong-secret");
    fs::write(&wrong, "farm:not-the-right-secret").unwrap();
    fs::set_permissions(&wrong, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    farm.run(mkfs).expect_refusal("CHAP");
    farm.run(mkfs.iter().chain(&["--chap-file", wrong.to_str().unwrap()])).expect_refusal("CHAP");
    farm.must(mkfs.iter().chain(&["--chap-file", &chap]));
    let mount = |index| {
        let node = farm.spawn(index, |mount| {
            _ = mount.args(["--chap-file", &chap, &format!("--disk-command-timeout={COMMAND_TIMEOUT:?}")])
        });
        node.wait_until_mounted();
        node
    };
    let nodes = [0, 1, 2, 3].map(mount);
    fs::create_dir(nodes[0].path("frames")).unwrap();
    fs::write(nodes[0].path("scene"), [b'0'; 1 << 16]).unwrap();

    let (next, done, confirmed) = (AtomicUsize::new(0), AtomicBool::new(false), Mutex::new(Vec::new()));
    let render = |index: usize| {
        while !done.load(SeqCst) {
            let number = next.fetch_add(1, SeqCst);
            publish(&nodes[index], number)?;
            confirmed.lock().unwrap().push(number);
            // The disk is small.
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        io::Result::Ok(())
    };
    let wait_for_frames = || {
        let before = confirmed.lock().unwrap().len();
        wait_until("more frames", || confirmed.lock().unwrap().len() > before + 40);
    };
    let scene = |index: usize| File::options().write(true).open(nodes[index].path("scene")).unwrap();
    std::thread::scope(|scope| {
        let renderers = [0, 1, 3].map(|index| scope.spawn(move || render(index)));
        wait_for_frames();
        at(Moment::AtWork(&wait_for_frames));
        nodes[3].kill();
        at(Moment::Killed);
        wait_for_frames();

        // It stops with a write to the scene in its hands, which only the target can refuse.
        let zombie = scene(2);
        zombie.write_all_at(&[b'1'; 1 << 16], 0).and_then(|()| zombie.sync_all()).unwrap();
        nodes[2].set_failpoints("fs.write_back.before_data stop");
        let late =
            scope.spawn(move || zombie.write_all_at(&[b'2'; 1 << 16], 0).and_then(|()| zombie.sync_all()));
        nodes[2].wait_until_paused();
        at(Moment::Paused);
        let heir = scene(1);
        heir.write_all_at(&[b'3'; 1 << 16], 0).and_then(|()| heir.sync_all()).unwrap();
        at(Moment::Fenced);
        nodes[2].resume();
        assert!(late.join().unwrap().is_err() && !nodes[2].wait().success());
        wait_for_frames();
        done.store(true, SeqCst);
        assert_eq!(renderers.map(|renderer| renderer.join().unwrap().is_ok()), [true, true, false]);
    });

    at(Moment::AtRest);
    let fresh = mount(3);
    assert!(fs::read(fresh.path("scene")).unwrap() == [b'3'; 1 << 16], "a fenced node wrote");
    for &number in confirmed.lock().unwrap().iter() {
        assert!(fs::read(fresh.path(format!("frames/{number}"))).unwrap() == frame(number), "frame {number}");
    }
    farm.unmount_all();
    farm.must(["check-disk", &url, "--nodes", "8", "--chap-file", &chap]);
    farm.must(["fsck", &url, "--chap-file", &chap]);
}
