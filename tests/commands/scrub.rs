//! `allmend scrub` as an administrator meets it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use allmend_format::BlockAddr;
use serde_json::Value;

use crate::common::{Farm, Setup, contents, first_block_of};

/// The exit code and the output of a scrub of `path`.
fn scrub(farm: &Farm, path: &Path, flags: &[&str]) -> (i32, String) {
    let state = farm.dir().join("state");
    let command = ["scrub", path.to_str().unwrap(), "--state-dir", state.to_str().unwrap()];
    let outcome = farm.run(command.iter().chain(flags));
    (outcome.status.code().unwrap(), outcome.output)
}

fn report(output: &str) -> Value {
    serde_json::from_str(&output[output.find('{').unwrap()..]).unwrap()
}

fn with_frames(count: u64) -> Farm {
    let farm = Farm::new(2);
    fs::create_dir_all(farm.path(0, "show/shot")).unwrap();
    for frame in 0..count {
        fs::write(farm.path(0, format!("show/shot/{frame}.exr")), contents(frame, 70_000)).unwrap();
    }
    farm
}

pub fn flip(farm: &Farm, inode: u64) {
    let (disk, offset) = (farm.dir().join("disk"), BlockAddr(inode).offset() + 200);
    farm.must(["disk", "flip", "--dir", disk.to_str().unwrap(), &offset.to_string(), "3"]);
}

#[test]
fn a_flipped_bit_is_named_by_its_path_while_the_volume_stays_mounted() {
    let farm = with_frames(100);
    let (code, output) = scrub(&farm, &farm.path(1, ""), &[]);
    assert!(code == 0 && output.contains("checked 102 files"), "{output}");

    let frame = farm.path(1, "show/shot/42.exr");
    let inode = fs::metadata(&frame).unwrap().ino();
    flip(&farm, inode);
    let (code, output) = scrub(&farm, &farm.path(1, "show"), &[]);
    assert!(code == 4 && output.starts_with(&format!("{}: ", frame.display())), "{output}");
    let found = report(&scrub(&farm, &farm.path(1, ""), &["--json"]).1);
    assert_eq!((&found["sound"], &found["damage"][0]["path"]), (&false.into(), &frame.to_str().into()));
    assert_eq!(farm.node(1).counter("/fs/scrub_findings"), 2);
    assert_eq!(scrub(&farm, &farm.path(1, "show/shot/41.exr"), &[]).0, 0);
    flip(&farm, inode);
    farm.finish();
}

#[test]
fn a_flipped_bit_in_a_frame_fails_its_read_and_is_named_by_the_log_the_scrub_and_fsck() {
    let farm = with_frames(3);
    farm.unmount_all();
    let block = first_block_of(&farm, "/show/shot/1.exr").0 + 3;
    flip(&farm, block);
    let checked = farm.run(["fsck", &farm.url(), "--data"]);
    assert!(
        checked.status.code() == Some(4) && checked.output.contains("(/show/shot/1.exr)"),
        "{}",
        checked.output
    );

    let frame = farm.mount(0).path("show/shot/1.exr");
    assert_eq!(fs::read(&frame).unwrap_err().raw_os_error(), Some(libc::EIO));
    assert_eq!(fs::copy(&frame, farm.path(0, "copy")).unwrap_err().raw_os_error(), Some(libc::EIO));
    farm.node(0).wait_for_log("show/shot/1.exr");
    farm.node(0).wait_for_log("is damaged at offset 12288");
    assert!(farm.node(0).counter("/fs/checksum_failures") > 0);
    let (code, output) = scrub(&farm, &farm.path(0, ""), &[]);
    assert!(code == 4 && output.starts_with(&format!("{}: ", frame.display())), "{output}");
    fs::write(&frame, contents(1, 70_000)).unwrap();
    assert_eq!(scrub(&farm, &farm.path(0, ""), &[]).0, 0);
    farm.finish();
}

/// The kernel keeps the error of such a read to itself.
#[test]
fn a_program_that_takes_a_read_up_to_damage_for_the_end_hears_of_it_at_its_close() {
    const DAMAGE: u64 = 601 * 4096;
    let farm = Farm::new(1);
    let all = contents(1, 3 << 20);
    fs::write(farm.path(0, "cache"), &all).unwrap();
    farm.unmount_all();
    flip(&farm, first_block_of(&farm, "/cache").0 + DAMAGE / 4096);
    let path = farm.mount(0).path("cache");
    // What each read gives, and then the close.
    let outcomes = |flags: libc::c_int, reads: &[(u64, usize)]| {
        let script = format!(
            "import errno, mmap, os
def tell(call):
    try: print(call() or 'ok', end=' ')
    except OSError as error: print(errno.errorcode[error.errno], end=' ')
fd = os.open('{}', {flags})
for offset, length in {reads:?}: tell(lambda: os.preadv(fd, [memoryview(mmap.mmap(-1, length + 1))[1:]], offset))
tell(lambda: os.close(fd))",
            path.display()
        );
        let mut command = std::process::Command::new("python3");
        command.args(["-c", &script]);
        farm.run_command(command).output.trim().to_owned()
    };
    assert_eq!(outcomes(libc::O_RDONLY, &[(DAMAGE, 4096)]), "EIO ok");
    assert_eq!(outcomes(libc::O_RDONLY, &[(DAMAGE - 4096, 4096)]), "4096 ok");
    assert_eq!(outcomes(libc::O_RDONLY, &[(0, all.len())]), format!("{DAMAGE} EIO"));
    assert_eq!(outcomes(libc::O_RDONLY, &[(0, all.len()), (DAMAGE, 4096)]), format!("{DAMAGE} EIO ok"));
    for (flags, end) in [(libc::O_DIRECT, " EIO"), (libc::O_RDWR, " ok")] {
        let told = outcomes(flags, &[(0, all.len())]);
        assert!(told.strip_suffix(end).is_some_and(|count| count.parse::<u64>().unwrap() < DAMAGE), "{told}");
    }
    assert_eq!(outcomes(libc::O_DIRECT, &[(DAMAGE, 4096)]), "EIO ok");
    // Its 1 means only that a file has changed meanwhile.
    assert_eq!(farm.shell("tar cf archive 0/cache 2>/dev/null || echo $?"), "2\n");
    fs::remove_file(path).unwrap();
    farm.finish();
}

#[test]
fn a_scrub_keeps_to_its_rate_and_goes_on_where_it_stopped() {
    let farm = with_frames(200);
    let (code, output) = scrub(&farm, &farm.path(1, ""), &["--rate", "1M/s", "--for", "1500ms", "--json"]);
    let first = report(&output)["files"].as_u64().unwrap();
    assert!(code == 32 && first <= 34, "{output}");
    let (code, output) = scrub(&farm, &farm.path(0, ""), &["--json"]);
    assert!(code == 0 && output.contains(&format!("going on after {first} files")), "{output}");
    assert_eq!(report(&output)["files"], 202);
    assert!(!scrub(&farm, &farm.path(0, ""), &[]).1.contains("going on"));
    farm.finish();
}

#[test]
fn a_wrong_directory_or_user_is_told_what_is_wrong() {
    let farm = with_frames(0);
    for (path, text) in
        [(farm.dir().to_owned(), "not on an Allmend volume"), (farm.path(0, "no"), "cannot find")]
    {
        let (code, output) = scrub(&farm, &path, &[]);
        assert!(code == 8 && output.contains(text), "{output}");
    }
    let step = allmend_scrub::Step::Start.attribute();
    let asking = format!(
        "setpriv --reuid 1000 --regid 1000 --clear-groups getfattr -n {step} {} 2>&1 || true",
        farm.path(0, "show").display()
    );
    assert!(farm.shell(&asking).contains("not permitted"));
    farm.finish();
}

#[test]
fn the_scrub_of_a_snapshot_leaves_no_place_for_that_of_its_original() {
    let (farm, snapshot) = (with_frames(100), Farm::unformatted(Setup::default()));
    farm.unmount_all();
    snapshot.disk().terminate();
    farm.disk().terminate();
    let (from, to) = (farm.dir().join("disk"), snapshot.dir());
    farm.shell(&format!("rm -r {1}/disk && cp -a {0} {1}", from.display(), to.display()));
    for farm in [&farm, &snapshot] {
        farm.start_disk();
        farm.mount(0);
    }
    assert_eq!(scrub(&farm, &snapshot.path(0, ""), &["--rate", "64K", "--for", "1s"]).0, 32);
    let (code, output) = scrub(&farm, &farm.path(0, ""), &[]);
    assert!(code == 0 && !output.contains("going on"), "{output}");
    assert!(scrub(&farm, &snapshot.path(0, ""), &[]).1.contains("going on"));
}
