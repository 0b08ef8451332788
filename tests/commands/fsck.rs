//! `allmend fsck` and `allmend inspect` as an administrator meets them.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::scrub::flip;
use crate::common::{Farm, allmend};
use allmend_format::{BLOCK_BYTES, BlockAddr};
use rustix::fs::AtFlags;
use rustix::io::Errno;

fn exit_code(farm: &Farm, flags: &[&str]) -> Option<i32> {
    farm.run(["fsck", &farm.url()].iter().chain(flags)).status.code()
}

/// Writes zeros over a block, as a stray program with a key of its own might.
fn wipe(farm: &Farm, addr: BlockAddr) {
    allmend_env::block_on(async {
        let disk = allmend_iscsi::connect(&farm.url().parse().unwrap(), Default::default()).await.unwrap();
        disk.register(7).await.unwrap();
        disk.write(addr.offset(), vec![0; BLOCK_BYTES].into()).await.unwrap();
        disk.unregister().await.unwrap();
    });
}

#[test]
fn a_lost_directory_is_reported_and_its_files_come_back_in_lost_found() {
    let farm = Farm::new(1);
    fs::create_dir(farm.path(0, "shot")).unwrap();
    fs::write(farm.path(0, "shot/frame"), "pixels").unwrap();
    let [shot, frame] = ["shot", "shot/frame"].map(|path| fs::metadata(farm.path(0, path)).unwrap().ino());
    assert_eq!(exit_code(&farm, &[]), Some(8));
    assert_eq!(exit_code(&farm, &["--no-such-flag"]), Some(16));
    farm.unmount_all();
    assert!(farm.must(["inspect", &farm.url(), "inode", "/shot/frame"]).contains("\"pixels\""));

    wipe(&farm, BlockAddr(shot));
    let damaged = farm.run(["fsck", &farm.url(), "--json"]);
    let report: serde_json::Value = serde_json::from_str(&damaged.output).unwrap();
    assert_eq!((damaged.status.code(), &report["clean"]), (Some(4), &false.into()));
    assert_eq!(report["found"]["counts"]["unreachable"], 1);
    assert!(damaged.output.contains("\"/shot\""));

    assert_eq!(exit_code(&farm, &["--repair"]), Some(1));
    assert_eq!(exit_code(&farm, &[]), Some(0));
    farm.mount(0);
    assert_eq!(fs::read(farm.path(0, format!("lost+found/#{frame}"))).unwrap(), b"pixels");
    farm.finish();
}

#[test]
fn the_exit_code_is_the_verdict_even_if_nobody_reads_the_report() {
    let farm = Farm::new(1);
    farm.unmount_all();
    let (_, unread) = std::io::pipe().unwrap();
    assert_eq!(allmend(["fsck", &farm.url()]).stdout(unread).status().unwrap().code(), Some(0));
}

#[test]
fn a_volume_whose_nodes_all_died_is_clean() {
    let farm = Farm::new(2);
    for index in 0..2 {
        fs::write(farm.path(index, format!("from-{index}")), "pixels").unwrap();
    }
    [farm.node(0), farm.node(1)].iter().for_each(|node| node.kill());
    let report = farm.must(["fsck", &farm.url()]);
    assert!(report.contains("replayed its journal") && report.contains("2 files"), "{report}");
}

#[test]
fn root_can_remove_or_replace_a_damaged_file_while_the_volume_is_mounted() {
    let farm = Farm::new(1);
    let inodes = farm.shell(
        "cd 0; mkdir -m 777 shot; cd shot; mkdir dir; echo kept >dir/child; mkfifo fifo; ln -s file link
        head -c 1M /dev/urandom | tee file >replaced; ln file twin; stat -c %i dir fifo link file replaced",
    );
    farm.unmount_all();
    inodes.lines().for_each(|inode| wipe(&farm, BlockAddr(inode.parse().unwrap())));
    let _nodes = [0, 1].map(|index| farm.mount(index));
    farm.shell(
        r#"fails() { ! "$@" 2>../said && grep -q 'Input/output error' ../said; }
        user() { setpriv --reuid 7000 --regid 7000 --clear-groups "$@"; }
        for name in dir fifo link file; do fails stat 0/shot/$name; fails cat 1/shot/$name; done
        fails user unlink 0/shot/file
        rm -f 0/shot/{fifo,link,file} 1/shot/twin; rmdir 1/shot/dir
        echo new >0/shot/draft; perl -e 'rename "0/shot/draft", "0/shot/replaced" or die $!'
        user sh -c 'echo again >1/shot/file'
        [ "$(cat 0/shot/* 1/shot/* | xargs)" = 'again new again new' ]"#,
    );
    farm.unmount_all();
    assert_eq!(exit_code(&farm, &["--repair"]), Some(1));
    farm.mount(0);
    assert_eq!(farm.shell("cat 0/lost+found/* 0/shot/*"), "kept\nagain\nnew\n");
    farm.finish();
}

/// The kernel takes most errors of a lookup for the end of the name.
#[test]
fn a_lookup_that_meets_damage_detaches_no_mount() {
    let farm = Farm::new(2);
    let inodes = farm.shell(
        "echo mounted >source; mkdir 0/{bad,good}; touch 0/bad/file 0/good/{file,bare}; stat -c %i 0/bad 0/good/*",
    );
    let bad = fs::File::open(farm.path(1, "bad")).unwrap();
    farm.shell("for dir in bad good; do mount --bind source 1/$dir/file; done; stat 1/good/bare");
    farm.node(1).set_failpoints("fuse.lookup.begin hold");
    let outcome = std::thread::scope(|scope| {
        let walk = scope.spawn(|| rustix::fs::statat(&bad, "file", AtFlags::empty()).map(drop));
        farm.node(1).wait_for_failpoint("fuse.lookup.begin");
        // Node 1 forgets what it has cached of them.
        farm.shell("touch 0/bad 0/bad/file 0/good/*");
        farm.node(0).leave();
        inodes.lines().for_each(|inode| flip(&farm, inode.parse().unwrap()));
        farm.node(1).set_failpoints("");
        walk.join().unwrap()
    });
    let said = farm.shell(
        "for name in file bare; do setpriv --reuid 7000 cat 1/good/$name 2>&1 | sed 's/.*: //'; done || true",
    );
    let mounts = fs::read_to_string("/proc/thread-self/mountinfo").unwrap();
    let is_mounted = |dir| mounts.contains(farm.path(1, format!("{dir}/file")).to_str().unwrap());
    assert_eq!(["bad", "good"].map(is_mounted), [true; 2]);
    assert_eq!((outcome, &said[..]), (Err(Errno::NOMEM), "mounted\nInput/output error\n"));
}

#[test]
fn a_repair_restores_the_superblock_of_the_volume_that_is_named_and_of_no_other() {
    let farm = Farm::new(0);
    let status = farm.must(["status", &farm.url()]);
    let volume = &status.split_once("volume ").unwrap().1[..32];
    wipe(&farm, BlockAddr(0));
    farm.run(["fsck", &farm.url(), "--repair", "--volume", &"1".repeat(32)]).expect_refusal("--volume names");
    assert_eq!(exit_code(&farm, &["--repair", "--volume", volume]), Some(1));
    assert_eq!(exit_code(&farm, &["--volume", volume]), Some(0));
}

#[test]
fn a_repair_gives_every_name_that_it_removes() {
    let (farm, paths) = (Farm::new(1), ["drafts/hero", "drafts/twin", "final"]);
    farm.shell(&format!(
        "cd {} && mkdir drafts && echo scene > final && ln final drafts/hero && ln final drafts/twin",
        farm.path(0, "").display()
    ));
    let inode = fs::metadata(farm.path(0, "final")).unwrap().ino();
    farm.unmount_all();
    wipe(&farm, BlockAddr(inode));
    for flags in [&[][..], &["--repair"]] {
        let output = farm.run(["fsck", &farm.url()].iter().chain(flags)).output;
        assert!(paths.iter().all(|path| output.contains(&format!("(/{path})"))), "{output}");
    }
}

#[test]
fn the_data_of_a_deleted_file_is_not_called_damaged() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "scratch"), [7; 20_000]).unwrap();
    farm.unmount_all();
    let block = crate::common::first_block_of(&farm, "/scratch");
    let node = farm.mount(0);
    let _open = fs::File::open(node.path("scratch")).unwrap();
    fs::remove_file(node.path("scratch")).unwrap();
    fs::File::open(node.root()).unwrap().sync_all().unwrap();
    node.kill();
    wipe(&farm, block);
    assert!(farm.must(["fsck", &farm.url(), "--data"]).contains("1 orphans"));
}

#[test]
fn a_machine_whose_last_slot_has_a_damaged_ledger_mounts_in_another() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "frame"), "pixels").unwrap();
    farm.unmount_all();
    let superblock = allmend_env::block_on(async {
        let disk = allmend_iscsi::connect(&farm.url().parse().unwrap(), Default::default()).await.unwrap();
        allmend_fs::read_superblock(&disk).await.unwrap()
    });
    wipe(&farm, superblock.ledger_page(allmend_format::Slot(0), 0));
    assert_eq!(fs::read(farm.mount(0).path("frame")).unwrap(), b"pixels");
    farm.unmount_all();
    assert_eq!(exit_code(&farm, &["--repair"]), Some(1));
}

#[test]
fn status_does_not_say_that_a_dead_check_has_the_volume() {
    let farm = Farm::new(0);
    let failpoints = farm.dir().join("failpoints");
    fs::write(&failpoints, "cluster.exclusive.after_mark kill").unwrap();
    let mut doomed = allmend(["fsck", &farm.url()]);
    doomed.env("ALLMEND_FAILPOINTS", failpoints);
    farm.run_command(doomed).expect_refusal("failpoint");
    assert!(farm.must(["status", &farm.url()]).contains("has gone silent"));
}

#[test]
fn the_tools_finish_though_nobody_reads_their_output() {
    let farm = Farm::unformatted(Default::default());
    for words in [&["mkfs"][..], &["check-disk"], &["features", "list"], &["grow"]] {
        let mut command = allmend(words);
        command.arg(farm.url()).env("ALLMEND_NO_DIGESTS", "1").stdout(std::io::pipe().unwrap().1);
        assert!(command.status().unwrap().success(), "{words:?}");
    }
}
