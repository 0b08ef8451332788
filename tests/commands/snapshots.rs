//! `allmend snapshot` and `.snapshots`, on real mounts.

use serde_json::Value;

use crate::common::{Farm, Outcome, Setup, wait_until};

/// A shot with one of everything.
const SHOT: &str = r#"
    mkdir -p 0/shot/{empty,locked/deep,frames}; cd 0/shot; seq 200000 >scene.usd; seq 9000 >locked/deep/notes
    echo y >$'odd\nname\xff'; ln locked/deep/notes again; ln -s locked/deep symlink; mkfifo fifo
    truncate -s 1G sparse; echo end >>sparse; setfattr -n user.take -v "$(seq -s. 1500)" again locked
    for frame in $(seq 400); do echo $frame >frames/$frame.exr; done
    setfacl -m u:7012:r again; chmod 640 again; chown -R 7013:7000 locked; chmod 2750 locked
"#;

fn farm_with_snapshots(nodes: usize, setup: Setup) -> Farm {
    let farm = Farm::with(nodes, setup);
    farm.must(["features", "enable", &farm.url(), "snapshots"]);
    farm
}

/// All that a snapshot must keep of `dir`.
fn describe(farm: &Farm, dir: &str) -> String {
    farm.shell(&format!(
        r"export LC_ALL=C; cd {dir}; (
        find . -printf '%p %M %U:%G %T+ %C+ %n %s %b %l\n' | sort
        find . -type f -size -9M -print0 | sort -z | xargs -0 cksum
        find . -not -name '*.exr' -print0 | sort -z | xargs -0 getfattr -hd -m - -e base64) | cat -v"
    ))
}

/// Runs `script` in the directory of mounts, with `snapshot` for the command, and `as UID` for running anything as a user.
fn sh(farm: &Farm, script: &str) -> Outcome {
    farm.with_program(&format!(
        r#"snapshot() {{ "$0" snapshot "$@"; }}
        as() {{ setpriv --reuid $1 --regid $1 --clear-groups "${{@:2}}"; }}
        {script}"#
    ))
}

fn list(farm: &Farm, node: usize) -> Value {
    serde_json::from_str(&sh(farm, &format!("snapshot list {node} --json")).expect_success()).unwrap()
}

#[test]
fn an_overwritten_scene_and_a_removed_tree_come_back_on_any_node_and_their_space_when_the_snapshot_goes() {
    let farm = farm_with_snapshots(3, Setup::default());
    farm.shell(SHOT);
    let before = describe(&farm, "1/shot");
    sh(&farm, "snapshot create 2 monday").expect_success();
    farm.shell("seq 5 >new; cp new 1/shot/scene.usd; echo more >>0/shot/again; rm -r 2/shot/frames; chmod 0 1/shot/locked");
    farm.shell("mv 1/shot/fifo 1/shot/empty; setfattr -x user.take 0/shot/again; fallocate -p -o 5 -l 9000 0/shot/again");
    let between = describe(&farm, "2/shot");
    sh(&farm, "snapshot create 0 'tuesday noon'; rm -r 0/shot; sync 0").expect_success();
    farm.node(0).kill();

    for node in [1, 2] {
        assert_eq!(describe(&farm, &format!("{node}/.snapshots/monday/shot")), before);
        assert_eq!(describe(&farm, &format!("'{node}/.snapshots/tuesday noon/shot'")), between);
    }
    assert_eq!(farm.shell("ls -A 1; ls 1/.snapshots"), "monday\ntuesday noon\n");
    farm.shell("cp -a 1/.snapshots/monday/shot 1/; seq 200000 | cmp - 2/shot/scene.usd; cp 1/{.snapshots/monday/,}shot/again");
    assert_eq!(farm.shell("tail -c 4 2/shot/sparse; du -k 2/shot/sparse | cut -f1"), "end\n4\n");

    sh(&farm, "snapshot delete 1 monday/; test ! -e 2/.snapshots/monday").expect_success();
    assert_eq!(describe(&farm, "'2/.snapshots/tuesday noon/shot'"), between);
    assert!(list(&farm, 1)["kept_bytes"].as_u64() > Some(0));
    sh(&farm, "snapshot delete 2 'tuesday noon'").expect_success();
    wait_until("all is freed", || list(&farm, 1)["kept_bytes"] == 0);
    farm.finish();
}

#[test]
fn nothing_in_a_snapshot_can_be_changed_and_nobody_reads_what_he_could_not_have_read_then() {
    let farm = farm_with_snapshots(1, Setup::default());
    farm.shell(SHOT);
    sh(&farm, "cp /bin/true 0/plain; cp /bin/true 0/armed; chmod 4755 0/armed; snapshot create 0 a")
        .expect_success();
    farm.shell("chmod 777 0/shot/locked 0/shot/again");
    let in_snapshot = |script: &str| sh(&farm, &format!("cd 0/.snapshots/a/shot; {script}"));
    for change in [
        "echo x >>again",
        "touch again",
        "touch new",
        "rm again",
        "mkdir new",
        "mkdir ../../new",
        "rmdir empty",
        "chmod 0 again",
        "setfattr -n user.x again",
        "mv again other",
        "mv again ../../../other",
        "mv ../../../plain .",
        "ln ../../../plain .",
    ] {
        in_snapshot(change).expect_refusal("Read-only file system");
    }
    in_snapshot("ln again ../../../other").expect_refusal("cross-device link");
    in_snapshot("as 7012 cat again; as 7013 ls locked; ../plain; flock -s again true").expect_success();
    for reader in ["as 7014 cat again", "as 7012 cat locked/deep/notes", "../armed"] {
        in_snapshot(reader).expect_refusal("Permission denied");
    }
    farm.finish();
}

#[test]
fn the_command_says_why_it_refuses() {
    let farm = Farm::new(2);
    sh(&farm, "snapshot create 0 a").expect_refusal("features enable URL snapshots");
    farm.shell("test ! -e 0/.snapshots; mkdir 1/.snapshots");
    farm.must(["features", "enable", &farm.url(), "snapshots"]);
    sh(&farm, "snapshot create 0 a").expect_refusal("rename it");
    sh(&farm, "mv 1/.snapshots 1/old; snapshot create 0 a; snapshot hold 1 a; ls {0,1}/.snapshots/a/old")
        .expect_success();
    for (command, refusal) in [
        ("snapshot create 1 a", "already"),
        ("snapshot create 1 a/b", "no slash"),
        ("snapshot create 1 ..", "no slash"),
        ("snapshot create 1 $(printf 'n%.0s' $(seq 300))", "1 to 128 bytes"),
        ("snapshot create . b", "not in a mounted"),
        ("snapshot delete 0 b", "none of that name"),
        ("snapshot delete 0 a", "it is held"),
        ("as 7012 /proc/self/fd/9 snapshot release 0 a", "only root"),
    ] {
        sh(&farm, command).expect_refusal(refusal);
    }
    assert_eq!(list(&farm, 0)["snapshots"][0]["held"], true);
    let table = sh(&farm, "as 7012 /proc/self/fd/9 snapshot list 0").expect_success();
    assert!(table.contains("held  a\n"), "{table}");
    sh(&farm, "snapshot release 0 a; snapshot delete 1 a").expect_success();
    farm.finish();
}
