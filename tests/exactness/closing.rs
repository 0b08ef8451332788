//! A descriptor that has been closed keeps nobody from its file, though its read-ahead is still under way.

use std::fs;
use std::process::Command;

use allmend_disk::control::Control;

use crate::common::{Farm, Mapping, wait_until};

/// It reads through so many of its pages that the kernel reads ahead: half a MiB for each argument.
const TOOL: &str = "
    const volatile char table[24 << 20] = {1};
    int main(int count, char **words) {
        for (int at = 0; at < (count - 1) << 19; at += 4096) table[at];
    }";

/// Two nodes, and a `tool` of which `link` is another name.
fn farm_with_tool() -> Farm {
    let farm = Farm::new(2);
    fs::write(farm.dir().join("tool.c"), TOOL).unwrap();
    farm.shell("gcc -o ../tool ../tool.c; cp ../tool 0/; ln 0/tool 0/link; sync 0/tool");
    farm
}

/// Runs `script` in Python on a slow disk, beside those names.
fn on_a_slow_disk(script: &str) {
    let farm = farm_with_tool();
    let disk = Control::new(farm.dir().join("disk"));
    let delay = |microseconds: u32| {
        disk.change_faults([("latency_us".to_owned(), microseconds.into())].into_iter().collect()).unwrap();
    };
    delay(30_000);
    farm.shell(&format!("cd 0; python3 -c 'import os, subprocess\n{script}'"));
    delay(0);
    farm.finish();
}

#[test]
fn a_program_that_has_ended_can_be_written_by_another_name() {
    on_a_slow_disk(
        r#"
for words in 1, 2, 3:
    subprocess.run(["./tool"] + ["on"] * words, check=True)
    os.close(os.open("link", os.O_WRONLY))"#,
    );
}

#[test]
fn a_program_can_be_started_by_another_name_once_its_writer_has_closed_it() {
    on_a_slow_disk(
        r#"
fd = os.open("tool", os.O_RDWR)
os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_WILLNEED)
os.close(fd)
subprocess.run(["./link"], check=True)"#,
    );
}

#[test]
fn a_program_can_be_written_though_its_read_ahead_outlives_it_by_a_second() {
    for name in ["0/link", "1/tool"] {
        let farm = farm_with_tool();
        // It waits for the first fills, and not for the last.
        farm.node(0).set_failpoints("fuse.fill.begin sleep:1500 8");
        farm.shell(&format!("0/tool on; : >>{name}"));
        farm.node(0).clear_failpoints();
        farm.finish();
    }
}

/// Kills `script` while it waits for a page on node 0. The node answers that request, and stays busy with it.
fn kill_during_fill(farm: &Farm, script: &str) {
    farm.node(0).set_failpoints("fuse.fill.begin hold");
    let mut job = Command::new("bash").args(["-c", script]).current_dir(farm.path(0, "")).spawn().unwrap();
    farm.node(0).wait_for_failpoint("fuse.fill.begin");
    job.kill().unwrap();
    job.wait().unwrap();
    wait_until("the fill to be abandoned", || farm.node(0).counter("/fuse/calls_abandoned") > 0);
}

#[test]
fn a_killed_program_can_be_written_while_its_node_still_reads_for_it() {
    let farm = farm_with_tool();
    kill_during_fill(&farm, "exec ./tool");
    farm.shell(": >>0/tool; : >>0/link; : >>1/tool");
    farm.node(0).clear_failpoints();
    farm.finish();
}

#[test]
fn a_program_can_be_started_while_a_node_still_reads_for_its_killed_writer() {
    let farm = farm_with_tool();
    let script = "import mmap; mmap.mmap(0, 0, mmap.MAP_PRIVATE)[12 << 20]";
    kill_during_fill(&farm, &format!("exec python3 -c '{script}' <>tool"));
    farm.shell("1/tool");
    let (node, link) = (farm.node(0), farm.path(0, "link"));
    let reads = node.counter("/fuse/calls/read");
    let start = std::thread::spawn(|| Command::new(link).status());
    wait_until("the start to need a page", || {
        start.is_finished() || node.counter("/fuse/calls/read") > reads
    });
    node.clear_failpoints();
    assert!(start.join().unwrap().unwrap().success());
    farm.finish();
}

#[test]
fn a_flock_that_only_a_mapping_has_kept_ends_with_that() {
    on_a_slow_disk(
        r#"
import ctypes, fcntl
libc = ctypes.CDLL(None)
libc.mmap.restype, length = ctypes.c_void_p, ctypes.c_size_t(8 << 20)
for index, node in enumerate("01"):
    prober, fd = os.open(f"../{node}/tool", os.O_RDONLY), os.open("tool", os.O_RDONLY)
    fcntl.flock(fd, fcntl.LOCK_SH)
    mapping = ctypes.c_void_p(libc.mmap(None, length, 1, 1, fd, ctypes.c_long(index * length.value)))
    os.close(fd)
    assert libc.madvise(mapping, length, 3) == 0 and libc.munmap(mapping, length) == 0  # MADV_WILLNEED
    fcntl.flock(prober, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(prober)"#,
    );
}

#[test]
fn so_it_does_however_long_its_read_ahead_takes() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "file"), [1; 1 << 16]).unwrap();
    let [holder, prober] = [0, 1].map(|node| fs::File::open(farm.path(node, "file")).unwrap());
    holder.lock_shared().unwrap();
    let mapping = Mapping::new(&holder, 1 << 16, false);
    drop(holder);
    farm.node(0).set_failpoints("fuse.fill.begin sleep:7000");
    // SAFETY: exactly the mapping, and the advice changes no byte.
    #[allow(unsafe_code)]
    let advised = unsafe { libc::madvise(mapping.address().cast(), 1 << 16, libc::MADV_WILLNEED) };
    assert_eq!(advised, 0);
    farm.node(0).wait_for_failpoint("fuse.fill.begin");
    drop(mapping);
    prober.try_lock().unwrap();
    drop(prober);
    farm.finish();
}
