//! A thread that has cut a file or punched a hole holds up readers only while it is clearing pages.

use std::fs::{self, File};
use std::process::Command;

use crate::common::{Farm, Mapping};
use crate::exactness::rig::{Kind, PAGE, confine};

/// `posix_spawn` sleeps uninterruptibly until its child has opened the FIFO, as a call to a hung NFS server would.
const SLEEPER: &str = "
import os
os.mkfifo('fifo')
os.open('mnt/1/scene', os.O_RDWR | os.O_TRUNC)
print('truncated', flush=True)
os.posix_spawn('/bin/true', ['true'], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, 'fifo', os.O_RDONLY, 0)])
";

fn read_beside_a_sleeper(kind: Kind) {
    let farm = Farm::new(1);
    farm.spawn(1, |command| confine(kind, command)).wait_until_mounted();
    fs::write(farm.path(0, "scene"), "old").unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", SLEEPER]).current_dir(farm.dir());
    let job = farm.start(python);
    job.wait_for_log("truncated");
    fs::write(farm.path(0, "scene"), [7; PAGE]).unwrap();
    let mapping = Mapping::new(&File::open(farm.path(1, "scene")).unwrap(), PAGE, false);
    let seen = mapping.can_be_read().then(|| mapping.get(PAGE - 1));
    fs::write(farm.dir().join("fifo"), "").unwrap();
    assert!(job.wait().success(), "{}", job.log());
    assert_eq!(seen, Some(7));
    drop(mapping);
    farm.finish();
}

#[test]
fn a_job_that_has_truncated_a_file_and_sleeps_elsewhere_holds_up_no_reader() {
    read_beside_a_sleeper(Kind::Ordinary);
}

#[test]
fn nor_does_it_on_a_node_without_file_handles_or_the_right_to_trace() {
    read_beside_a_sleeper(Kind::NoHandles);
    read_beside_a_sleeper(Kind::NoPtrace);
}
