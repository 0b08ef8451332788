//! `allmend quota`, on real mounts.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::common::{Farm, Outcome, allmend, contents, in_parallel, wait_until};
use serde_json::{Value, json};

const MIB: u64 = 1 << 20;

fn quota(farm: &Farm, action: &str, dir: &Path, options: &[&str]) -> Outcome {
    farm.run([&["quota", action, dir.to_str().unwrap()], options].concat())
}

fn shown(farm: &Farm, dir: &Path) -> Value {
    serde_json::from_str(&quota(farm, "show", dir, &["--json"]).expect_success()).unwrap()
}

/// Appends to `path` until the quota or a dead node stops it.
fn write_until_stopped(path: &Path) -> ErrorKind {
    let (frame, mut file) = (contents(1, 256 << 10), File::create(path).unwrap());
    std::iter::repeat_with(|| file.write_all(&frame)).find_map(Result::err).unwrap().kind()
}

#[test]
fn a_tree_is_limited_shown_and_set_free_again() {
    let farm = Farm::new(2);
    let (show, there) = (farm.path(0, "shows/fjord"), farm.path(1, "shows/fjord"));
    fs::create_dir_all(show.join("shot")).unwrap();
    fs::write(show.join("shot/old"), contents(2, MIB as usize)).unwrap();
    assert!(quota(&farm, "show", &show, &[]).expect_success().contains("No quota"));
    let table = quota(&farm, "set", &show, &["--bytes", "10M", "--files", "5"]).expect_success();
    assert_eq!(
        table,
        "USED   LIMIT   FILES  LIMIT  FULL  DIRECTORY\n1 MiB  10 MiB  2      5      40%   /shows/fjord\n"
    );
    let expected = json!([{
        "number": 1, "path": "/shows/fjord", "state": "active",
        "bytes": MIB + 8192, "bytes_limit": 10 * MIB, "files": 2, "files_limit": 5, "estimated": false,
    }]);
    assert_eq!(
        [farm.node(1).root(), &there.join("shot")].map(|dir| shown(&farm, dir)),
        [expected.clone(), expected]
    );
    let df = farm.shell("df -B4096 --output=size,used,itotal,iused 1/shows/fjord/shot/old | tail -1 | xargs");
    assert_eq!(df, "2560 258 5 2\n");
    assert!(farm.node(1).free_bytes() > 1 << 30);

    assert_eq!(write_until_stopped(&there.join("runaway")), ErrorKind::QuotaExceeded);
    assert!((9 * MIB - (256 << 10)..9 * MIB).contains(&fs::metadata(show.join("runaway")).unwrap().len()));
    assert_eq!(
        fs::hard_link(show.join("runaway"), farm.path(0, "link")).unwrap_err().kind(),
        ErrorKind::CrossesDevices
    );
    assert_eq!(
        fs::rename(show.join("runaway"), farm.path(0, "moved")).unwrap_err().kind(),
        ErrorKind::CrossesDevices
    );
    farm.shell("mv 0/shows/fjord/runaway 0/moved; head -c 8M /dev/zero >1/shows/fjord/next; touch 0/shows/fjord/{a,b}");
    assert_eq!(fs::create_dir(there.join("sixth")).unwrap_err().kind(), ErrorKind::QuotaExceeded);

    quota(&farm, "set", &there, &["--files", "none"]).expect_success();
    fs::create_dir(show.join("sixth")).unwrap();
    assert_eq!(shown(&farm, &show)[0]["bytes_limit"], 10 * MIB);
    quota(&farm, "remove", &show, &[]).expect_success();
    fs::rename(farm.path(1, "moved"), there.join("back")).unwrap();
    assert_eq!(fs::read(there.join("shot/old")).unwrap(), contents(2, MIB as usize));
    assert_eq!(shown(&farm, farm.node(1).root()), json!([]));
    farm.finish();
}

#[test]
fn bad_input_gets_a_clear_error_and_changes_nothing() {
    let farm = Farm::new(1);
    let (dir, file) = (farm.path(0, "show"), farm.path(0, "show/frame"));
    fs::create_dir(&dir).unwrap();
    fs::write(&file, "pixels").unwrap();
    quota(&farm, "set", &dir, &["--files", "9"]).expect_success();
    let before = shown(&farm, &dir);
    for (options, advice) in [
        (&[][..], "--bytes <SIZE>|--files <N>"),
        (&["--bytes", "lots"], "such as 256M, or `none`"),
        (&["--bytes", "99999999P"], "such as 256M"),
        (&["--bytes", "0"], "write `none` to lift"),
        (&["--files", "-1"], "write a whole number"),
        (&["--files", "18446744073709551615"], "write a whole number"),
    ] {
        quota(&farm, "set", &dir, options).expect_refusal(advice);
    }
    for (place, advice) in [
        (&*file, "not a directory"),
        (&dir.join("missing"), "No such file"),
        (farm.dir(), "not in an Allmend volume"),
        (Path::new(&farm.url()), "not the disk's URL"),
    ] {
        quota(&farm, "set", place, &["--files", "1"]).expect_refusal(advice);
        quota(&farm, "show", place, &[]).expect_refusal(advice);
    }
    quota(&farm, "remove", farm.node(0).root(), &[]).expect_refusal("has none of its own");
    let garbage =
        rustix::fs::setxattr(&dir, allmend_fuse::QUOTA_ATTRIBUTE, b"{", rustix::fs::XattrFlags::empty());
    assert_eq!(garbage, Err(rustix::io::Errno::INVAL));

    // The owner of the directory is no administrator, and neither is a root without its capabilities.
    for action in [&["set", "--files", "99"][..], &["remove"], &["show"]] {
        let mut command = std::process::Command::new("setpriv");
        command
            .args(["--bounding-set=-sys_admin", env!("CARGO_BIN_EXE_allmend"), "quota"])
            .args(action)
            .arg(&dir);
        farm.run_command(command).expect_refusal("only root may");
    }
    let reader = farm.spawn(1, |mount| _ = mount.arg("--read-only"));
    reader.wait_until_mounted();
    quota(&farm, "set", &reader.path("show"), &["--files", "1"]).expect_refusal("read-only");
    assert_eq!(shown(&farm, reader.root()), before);
    farm.finish();
}

#[test]
fn the_counting_of_a_busy_tree_outlives_the_node_that_began_it() {
    let farm = Farm::new(3);
    farm.shell("mkdir -p 0/show/{a,b}/{1..5}; touch 0/show/{a,b}/{1..5}/{1..20} 0/show/a/token");
    let goes_on = AtomicBool::new(true);
    in_parallel(2, |role| {
        if role == 0 {
            while goes_on.load(Relaxed) {
                fs::rename(farm.path(1, "show/a/token"), farm.path(1, "show/b/3/token")).unwrap();
                fs::rename(farm.path(0, "show/b/3/token"), farm.path(0, "show/a/token")).unwrap();
            }
            return;
        }
        farm.node(2).set_failpoints("fs.quota.between_steps kill 8");
        let set =
            farm.start(allmend(["quota", "set", farm.path(2, "show").to_str().unwrap(), "--files", "1000"]));
        assert!(!set.wait().success());
        wait_until("the counting to end", || {
            let quota = &shown(&farm, &farm.path(1, "show"))[0];
            quota["state"] == "active" && quota["estimated"] == false
        });
        goes_on.store(false, Relaxed);
    });
    assert_eq!(shown(&farm, &farm.path(0, "show"))[0]["files"], 213);
    farm.finish();
}

#[test]
fn writers_stop_at_the_limit_although_one_is_killed() {
    const LIMIT: u64 = 128 * MIB;
    let farm = Farm::new(4);
    fs::create_dir(farm.path(0, "show")).unwrap();
    quota(&farm, "set", &farm.path(0, "show"), &["--bytes", &LIMIT.to_string()]).expect_success();
    farm.node(3).set_failpoints("fs.write_back.before_map kill 2");
    farm.shell("mkdir 0/show/0 1/show/1 2/show/2 3/show/3");
    // A stream is mapped only when it is synced or has aged. The node dies with its second 4 MiB unmapped.
    let (frame, mut file) = (contents(1, 4 << 20), File::create(farm.path(3, "show/3/frames")).unwrap());
    let end = std::iter::repeat_with(|| file.write_all(&frame).and_then(|()| file.sync_data()))
        .find_map(Result::err);
    assert_ne!(end.unwrap().kind(), ErrorKind::QuotaExceeded);
    drop(file);
    let ends = in_parallel(3, |node| write_until_stopped(&farm.path(node, format!("show/{node}/frames"))));
    assert_eq!(ends, [ErrorKind::QuotaExceeded; 3]);

    // What the dead node had buffered is free again once it has been recovered.
    farm.mount(3);
    let last = farm.path(3, "show/last");
    let refusal = File::create(&last).err().map(|error| error.kind());
    assert_eq!(refusal.unwrap_or_else(|| write_until_stopped(&last)), ErrorKind::QuotaExceeded);
    let used = shown(&farm, &farm.path(0, "show"))[0]["bytes"].as_u64().unwrap();
    // The others may have spent its allowance again while it was silent. Only then may even an empty file be refused.
    assert!(refusal.is_none() || used >= LIMIT, "a create was refused with {used} bytes in use");
    assert!((LIMIT - MIB / 4..LIMIT + LIMIT / 8).contains(&used), "{used} bytes");
    farm.finish();
}

#[test]
fn a_mapping_of_a_sparse_file_is_stopped_near_the_limit_and_loses_no_store() {
    let farm = Farm::with_writable_mappings(2);
    let job = "
import mmap, os, signal, sys
fd = os.open('0/show/grid', os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 256 << 20)
grid, stored = mmap.mmap(fd, 0), memoryview(mmap.mmap(-1, 8)).cast('Q')
assert not any(grid[at] for at in range(192 << 20, 256 << 20, 4096)), 'loads cost nothing'
if not os.fork():
    for at in range(0, 192 << 20, 4096): grid[at] = 1; stored[0] += 1
    os._exit(0)
assert os.wait()[1] & 127 == signal.SIGBUS
grid.flush()
assert 9 << 8 < stored[0] < 14 << 8, stored[0]
assert open('1/show/grid', 'rb').read(16 << 20).count(1) == stored[0]
grid[0] = 2
grid.flush()
assert os.spawnv(os.P_WAIT, sys.argv[1], ['allmend', 'quota', 'set', '1/show', '--bytes', '1G']) == 0
grid[100 << 20] = 3
";
    farm.shell("mkdir 0/show");
    quota(&farm, "set", &farm.path(0, "show"), &["--bytes", "10M"]).expect_success();
    farm.shell(&format!("ulimit -c 0; python3 -c \"{job}\" {}", env!("CARGO_BIN_EXE_allmend")));
    farm.finish();
}

#[test]
fn a_full_quota_frees_no_removed_file_that_is_held_by_its_path() {
    let farm = Farm::new(1);
    farm.shell("mkdir 0/show");
    quota(&farm, "set", &farm.path(0, "show"), &["--bytes", "1M"]).expect_success();
    let job = "
import os, time
os.chdir('0/show')
fill = lambda name: os.system(f'head -c 768K /dev/zero >{name}')
for remove in os.unlink, lambda name: os.rename('output', name):
    assert not fill('input')
    held, output = os.open('input', os.O_PATH), os.open('output', os.O_WRONLY | os.O_CREAT)
    remove('input')
    try: os.posix_fallocate(output, 0, 768 << 10)
    except OSError: os.ftruncate(output, 0)
    time.sleep(1.5)
    with open(f'/proc/self/fd/{held}', 'rb') as file: assert len(file.read()) == 768 << 10
    os.close(held), os.close(output)
    while os.statvfs('.').f_bfree < 200: time.sleep(0.1)
for turn in range(20):
    assert not fill('unheld')
    os.unlink('unheld')
";
    farm.shell(&format!("python3 -c \"{job}\""));
    farm.finish();
}

#[test]
fn a_mapping_that_loads_all_its_holes_first_is_stopped_too() {
    let farm = Farm::with_writable_mappings(1);
    let job = "
import mmap, os, signal
fd = os.open('0/show/grid', os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 256 << 20)
if not os.fork():
    grid, pages = mmap.mmap(fd, 0), range(0, 256 << 20, 4096)
    assert not any(grid[at] for at in pages)
    for at in reversed(pages): grid[at] = 1
    os._exit(0)
assert os.wait()[1] & 127 == signal.SIGBUS
";
    farm.shell("mkdir 0/show");
    quota(&farm, "set", &farm.path(0, "show"), &["--bytes", "10M"]).expect_success();
    farm.shell(&format!("ulimit -c 0; python3 -c \"{job}\""));
    farm.finish();
}

/// Runs `rest` once stores through `grid` have overdrawn a tree. `reader` is a read-only descriptor of the same sparse file.
fn beside_an_overdrawn_mapping(rest: &str) {
    let farm = Farm::with_writable_mappings(1);
    let job = "
import mmap, os
fd = os.open('0/show/grid', os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 64 << 20)
os.ftruncate(os.open('0/show/other', os.O_RDWR | os.O_CREAT), 4 << 20)
grid, reader = mmap.mmap(fd, 0), os.open('0/show/grid', os.O_RDONLY)
view = mmap.mmap(reader, 0, prot=mmap.PROT_READ)
if not os.fork():
    for at in range(0, 32 << 20, 4096): grid[at] = 1
    os._exit(0)
assert os.wait()[1]
";
    farm.shell("mkdir 0/show");
    quota(&farm, "set", &farm.path(0, "show"), &["--bytes", "1M"]).expect_success();
    farm.shell(&format!("ulimit -c 0; python3 -c \"{job}{rest}\""));
    farm.finish();
}

#[test]
fn a_reader_gets_the_holes_of_a_file_whose_writer_has_overdrawn_the_tree() {
    beside_an_overdrawn_mapping(
        "assert view[40 << 20] == 0 and os.sendfile(os.open('/dev/null', os.O_WRONLY), reader, 60 << 20, 9000) == 9000",
    );
}

#[test]
fn holes_that_are_loaded_through_another_descriptor_are_limited_too() {
    beside_an_overdrawn_mapping(
        "if not os.fork():
    for at in range(48 << 20, 52 << 20, 4096): grid[at] = view[at] + 1
    os._exit(0)
assert os.wait()[1], 'it has passed' + ' the limit'
assert not any(mmap.mmap(os.open('0/show/other', os.O_RDONLY), 0, prot=mmap.PROT_READ)[::4096])",
    );
}

#[test]
fn a_removed_mapping_makes_room_beside_a_job_that_keeps_storing() {
    let farm = Farm::with_writable_mappings(2);
    let job = "
import mmap, os, time
def mapped(path, mib):
    with open(path, 'w+b') as file: file.truncate(mib << 20); return mmap.mmap(file.fileno(), 0)
stop = mmap.mmap(-1, 1)
if not (busy := os.fork()):
    pages = mapped('0/busy', 64)
    while not stop[0]: pages[::4096] = b'x' * 16384; time.sleep(0.01)
    os._exit(0)
try:
    time.sleep(1)
    with mapped('0/show/grid', 28) as grid: grid[::4096] = b'x' * 7168; grid.flush()
    os.unlink('0/show/grid')
    with open('1/show/next', 'wb') as file: file.write(bytes(10 << 20))
finally:
    stop[0] = 1
    os.waitpid(busy, 0)
";
    farm.shell("mkdir 0/show");
    quota(&farm, "set", &farm.path(0, "show"), &["--bytes", "32M"]).expect_success();
    farm.shell(&format!("python3 -c \"{job}\""));
    farm.finish();
}
