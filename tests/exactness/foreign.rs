//! Callers that a node could misread: 32-bit programs.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use super::rig::PAGE;
use crate::common::{Farm, Node, Process, Setup, wait_until};

/// Builds `foreign.c` for so many `bits`, as `job` on node 1. False if this machine cannot run it.
pub fn build(farm: &Farm, bits: u32, call: &str) -> bool {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/exactness/foreign.c");
    let build = |call| {
        format!(
            "gcc -O -m{bits} -nostdlib -static -fno-pie -no-pie -fno-stack-protector -DCALL={call} -o 1/job {source}"
        )
    };
    if farm.shell(&format!("{} && 1/job && echo runs || true", build("EXIT"))).trim() != "runs" {
        allmend_env::skipped("this machine has no calls of i386");
        return false;
    }
    farm.shell(&build(call));
    true
}

fn start_job(farm: &Farm) -> Process {
    let mut command = Command::new("bash");
    command.args(["-c", "exec ../1/job <source 1<>target"]).current_dir(farm.path(0, ""));
    farm.start(command)
}

/// Runs `call`, and `meanwhile` while `node` holds it at `failpoint`.
pub fn hold<T: Send>(
    node: &Node,
    failpoint: &str,
    call: impl FnOnce() -> T + Send,
    meanwhile: impl FnOnce(),
) -> T {
    let hits = || node.log().matches(&format!("failpoint {failpoint}\n")).count();
    let before = hits();
    node.set_failpoints(&format!("{failpoint} hold"));
    std::thread::scope(|scope| {
        let call = scope.spawn(call);
        wait_until("the call to be held", || hits() > before);
        meanwhile();
        node.clear_failpoints();
        call.join().unwrap()
    })
}

/// Whether the job says that it has read into its mapping while the pages went, and what the file then has.
fn read_into_mapping(farm: &Farm) -> (bool, Vec<u8>) {
    fs::write(farm.path(0, "source"), [[1; PAGE], [2; PAGE]].concat()).unwrap();
    fs::write(farm.path(0, "target"), [0; PAGE]).unwrap();
    let target = || fs::read(farm.path(1, "target")).unwrap();
    let status = hold(&farm.node(0), "fuse.read.direct", || start_job(farm).wait(), || drop(target()));
    (status.success(), target())
}

#[test]
fn a_32_bit_programs_read_into_a_mapping_is_kept() {
    let farm = Farm::with_writable_mappings(2);
    for (call, byte) in [("READ", 1), ("READV", 1), ("PREAD", 2), ("PREADV", 2)] {
        if build(&farm, 32, call) {
            assert!(read_into_mapping(&farm) == (true, vec![byte; PAGE]), "{call} was lost");
        }
    }
    farm.finish();
}

#[test]
fn a_64_bit_programs_32_bit_read_into_a_mapping_is_not_lost_quietly() {
    let farm = Farm::with_writable_mappings(2);
    if build(&farm, 64, "READ") {
        let (has_succeeded, found) = read_into_mapping(&farm);
        assert!(!has_succeeded || found == [1; PAGE], "the read was lost");
    }
    farm.finish();
}

#[test]
fn a_32_bit_programs_append_by_flag_overwrites_no_other_nodes() {
    let farm = Farm::new(2);
    if build(&farm, 32, "PWRITEV2") {
        farm.shell("touch 0/source; printf first > 0/target");
        let append = || {
            File::options().append(true).open(farm.path(1, "target")).unwrap().write_all(b"there").unwrap()
        };
        assert!(hold(&farm.node(0), "fuse.write.begin", || start_job(&farm).wait(), append).success());
        assert_eq!(fs::read_to_string(farm.path(1, "target")).unwrap(), "firsttherehere");
    }
    farm.finish();
}

#[test]
fn a_32_bit_program_can_list_a_directory_of_a_large_volume() {
    let farm = Farm::with(4, Setup { size: "200T", ..Setup::default() });
    fs::create_dir(farm.path(0, "shot")).unwrap();
    let mut names = Vec::from_iter((100..400).map(|frame| frame.to_string()));
    let make = |(index, name)| {
        File::create(farm.path(index % 4, "shot").join(name)).unwrap().metadata().unwrap().ino()
    };
    assert!(names.iter().enumerate().map(make).max() > Some(u32::MAX.into()));
    if build(&farm, 32, "GETDENTS64") {
        names.splice(..0, [".".into(), "..".into()]);
        assert_eq!(Vec::from_iter(farm.shell("1/job <0/shot >1/out && LC_ALL=C sort 1/out").lines()), names);
    }
    farm.finish();
}
