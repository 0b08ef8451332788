//! What a job has without a descriptor of the node's: a place among waiters, or a file that it only holds.

use std::time::Duration;

use super::ends::during_an_upgrade;
use super::rig::{Rig, mounts};
use crate::common::{Signal, wait_until};

/// The kernel sends their requests again in the order of a hash table.
#[test]
fn waiters_for_a_lock_keep_their_order_through_an_upgrade() {
    const WAITERS: usize = 8;
    const IN_LINE: &str = "fs.advisory.in_line hold";
    let rig = Rig::new(&[]);
    let lock = "fd = os.open('lock', os.O_WRONLY | os.O_CREAT | os.O_APPEND); fcntl.flock(fd, fcntl.LOCK_EX)";
    let (holder, mount) = (rig.job(&format!("{lock}; pause()")), rig.node(0));
    let arrivals = || mount.log().matches("failpoint fs.advisory.in_line\n").count();
    mount.set_failpoints(IN_LINE);
    let waiters = Vec::from_iter((0..WAITERS).map(|number| {
        let job = rig.start_job(0, &format!("{lock}; os.write(fd, b'{number}')"));
        wait_until("its place", || arrivals() > number);
        job
    }));
    mount.set_later_failpoints("mount.heir.before_join hold");
    mount.signal(Signal::HUP);
    mount.wait_for_failpoint("mount.heir.before_join");
    let before = arrivals();
    mount.set_failpoints(IN_LINE);
    wait_until("their return", || mounts(&mount) == 2 && arrivals() >= before + WAITERS);
    mount.clear_failpoints();
    holder.expect(&[]);
    waiters.iter().for_each(|job| job.expect(&[]));
    assert_eq!(rig.get("lock"), "01234567");
    rig.finish();
}

#[test]
fn a_file_that_is_only_held_outlives_a_sweep_during_an_upgrade() {
    let rig = Rig::new(&[]);
    rig.put("asset", "old");
    let job = rig.job(
        "fd = os.open('asset', os.O_PATH); pause(); attempt('read', lambda: get(f'/proc/self/fd/{fd}'))",
    );
    during_an_upgrade(&rig, || {
        rig.node(2).set_failpoints("fs.held.asked hold");
        rig.shell("rm 1/asset");
        rig.node(2).wait_for_failpoint("fs.held.asked");
        rig.node(2).clear_failpoints();
        // The sweep gets its chance. If it is slower, the test only proves less.
        std::thread::sleep(Duration::from_millis(500));
    });
    job.expect(&["read: old"]);
    rig.finish();
}
