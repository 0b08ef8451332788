//! What the silence of a node that rejoins costs the others.

use std::fs;
use std::time::{Duration, Instant};

use super::rig::Rig;
use crate::common::{Signal, wait_for};

/// Any other node would be given 3 s. The bound leaves room for a busy machine; the simulator's tests have the exact one.
#[test]
fn a_paused_node_holds_up_a_file_that_it_has_written_for_well_under_the_usual_patience() {
    let rig = Rig::new(&[]);
    fs::write(rig.path(0, "frame"), "pixels").unwrap();
    let node = rig.node(0);
    node.signal_node(Signal::STOP);
    let began = Instant::now();
    assert_eq!(fs::read_to_string(rig.path(1, "frame")).unwrap(), "pixels");
    let took = began.elapsed();
    node.signal_node(Signal::CONT);
    assert!(took < Duration::from_millis(1500), "it took {took:?}");
    wait_for("its successor", || fs::write(rig.path(0, "next"), "").ok());
    rig.finish();
}

#[test]
fn a_short_pause_costs_no_job_its_lock_its_stores_or_its_writes() {
    for script in [
        "fcntl.flock(os.open('file', os.O_RDONLY), fcntl.LOCK_EX); pause()",
        "pages = mmap.mmap(os.open('file', os.O_RDWR), 0); pages[0] = 66; pause(); pages.flush()",
        "fd = os.open('file', os.O_WRONLY); began = time.time()
while time.time() < began + 0.5: os.write(fd, b'.')
say('at half')
while not os.path.exists(f'{GO}.half'): os.write(fd, b'.')",
    ] {
        let rig = Rig::with_writable_mappings(&[]);
        rig.put("file", "bytes");
        let job = rig.job(&format!("{script}\nsay(put('done'))"));
        rig.end_node(super::rig::Fault::Pause, || std::thread::sleep(Duration::from_secs(1)));
        job.expect(&["done"]);
        assert_eq!(rig.fences(), 0);
        rig.finish();
    }
}
