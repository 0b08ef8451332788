//! `allmend trash`, on real mounts.

use std::fs;

use serde_json::{Value, json};

use crate::common::{Farm, Outcome, contents, in_parallel};

/// What an artist's shot may hold, besides its frames.
const ODDITIES: &str = r#"
    cd 0/show/shot; mkdir -p empty locked/deep; seq 9000 >locked/deep/notes; echo x >"$(printf 'n%.0s' $(seq 255))"
    echo y >$'odd\nname\xff'; ln locked/deep/notes again; ln ../master linked; ln -s locked/deep symlink; mkfifo fifo
    truncate -s 1G sparse; setfattr -n user.take -v "$(seq -s. 1500)" again locked
    setfacl -m u:7012:rw,g:7000:r again; setfacl -dm g:7000:rwx empty; chown -R 7012:7000 locked; chmod 2550 locked
    touch -d '2001-02-03 04:05:06.789 UTC' again locked/deep
"#;

/// All that must come back, as `node` sees it.
fn describe(farm: &Farm, node: usize) -> String {
    farm.shell(&format!(
        r"export LC_ALL=C; cd {node}/show; (
        find . -mindepth 1 -type d -printf '%p %i %M %U:%G %T+ %n\n' -o -printf '%p %i %M %U:%G %T+ %A+ %n %s %l\n' | sort
        find . -type f -size -9M -print0 | sort -z | xargs -0 cksum
        find . -not -name '*.exr' -print0 | sort -z | xargs -0 getfattr -hd -m - -e base64) | cat -v"
    ))
}

/// Runs `script` in the directory of mounts, with `trash` for the command, and `as UID` for running it as a user.
fn sh(farm: &Farm, script: &str) -> Outcome {
    let prelude = r#"trash() { "$0" trash "$@"; }
        as() { setpriv --reuid $1 --regid $1 --clear-groups /proc/self/fd/9 "${@:2}"; }"#;
    farm.with_program(&format!("{prelude}\n{script}"))
}

fn remove_kill_and_restore(frames: u64) {
    let farm = Farm::new(4);
    sh(&farm, "mkdir -p 0/show/shot; echo m >0/show/master").expect_success();
    in_parallel(4, |node| {
        for frame in (node as u64..frames).step_by(4) {
            let dir = farm.path(node, format!("show/shot/{node}/{}", frame / 400));
            fs::create_dir_all(&dir).unwrap();
            fs::write(dir.join(format!("{frame}.exr")), contents(frame, frame as usize * 37 % 6000)).unwrap();
        }
    });
    farm.shell(ODDITIES);
    let table = sh(&farm, "trash enable 0/show --min-age 0; sync 0 1 2 3").expect_success();
    let slow_count = "allmend: counting the files; that goes on if this command is interrupted\n";
    let table = table.replacen(slow_count, "", 1);
    assert_eq!(table, "KEEP  MIN-AGE  DIRECTORY\n7d    0s       /show\n");
    let before = describe(&farm, 3);

    farm.shell("rm -rf 1/show/shot/[01] & rm -rf 2/show/shot/[12] & wait; rm -r 0/show/shot; sync 0");
    farm.node(0).kill();
    sh(&farm, "trash restore 3/show/shot/").expect_success();
    for node in [3, 1] {
        let after = describe(&farm, node);
        assert_eq!(after.lines().zip(before.lines()).find(|(is, was)| is != was), None);
        assert_eq!(after.len(), before.len());
    }
    assert_eq!(sh(&farm, "trash list 2/show --json").expect_success(), "[]\n");
    farm.finish();
}

#[test]
fn a_tree_comes_back_the_same_after_several_nodes_removed_it_and_the_last_was_killed() {
    remove_kill_and_restore(1200);
}

#[test]
#[ignore = "it takes a minute"]
fn so_does_a_tree_of_fifty_thousand_files() {
    remove_kill_and_restore(50_000);
}

#[test]
fn paths_work_as_people_type_them_and_nothing_is_overwritten() {
    let farm = Farm::new(2);
    let script = r#"
        mkdir 0/show; trash enable 0/show/ --min-age 0 >/dev/null; ln -s show 0/link; top=$PWD; cd 0/show
        mkdir -p a/b; echo one >a/b/f
        for path in a a/ ./a/. a/b/../b/f "$PWD//a" ../link/a . ..; do
            rm -r a; test ! -e a; test ! -e $top/1/show/a
            trash restore $path >/dev/null; cmp a/b/f $top/1/show/a/b/f
        done
        cd a/b; rm -r ../../a; trash restore .; cd $PWD; touch new
        echo two >part; mv part f; echo three >part; mv part f
        trash restore f --to ../f.old; cat f ../f.old
    "#;
    let said =
        "restored .: 1 file and 1 directory\nrestored ../f.old: 1 file and 0 directories\nthree\ntwo\n";
    assert_eq!(sh(&farm, script).expect_success(), said);
    sh(&farm, "trash restore 1/show/a/b/f").expect_refusal("a restore replaces nothing");
    sh(&farm, "trash restore 1/show/a/b/f --to 1/show/a/f.old").expect_refusal("a path that does not");
    let list = |options| -> Value {
        serde_json::from_str(&sh(&farm, &format!("trash list 1/show --json {options}")).expect_success())
            .unwrap()
    };
    let items = list("--since 1h");
    assert_eq!(
        [&items[0]["path"], &items[0]["size"], &items[1]],
        [&json!("1/show/a/b/f"), &json!(4), &Value::Null]
    );
    assert_eq!(list(&format!("--before {}", items[0]["removed"])), json!([]));
    farm.must(["scrub".as_ref(), farm.node(1).root(), "--state-dir".as_ref(), farm.dir()]);
    farm.finish();
}

#[test]
fn a_slash_after_the_new_path_means_a_directory() {
    let farm = Farm::new(1);
    let script = "
        mkdir 0/show; cd 0/show; trash enable . --min-age 0
        mkdir shot; touch shot/frame a b c; rm -r *
    ";
    sh(&farm, script).expect_success();
    sh(&farm, "trash restore 0/show/a --to 0/show/new/").expect_refusal("new/ is not a directory");
    let script = "
        cd 0/show; mkdir new
        (trash restore a b --to new/; trash restore shot/ --to take/; cd new; trash restore ../c --to .) >/dev/null
        find . -type f | sort; touch a; rm a
    ";
    assert_eq!(sh(&farm, script).expect_success(), "./new/a\n./new/b\n./new/c\n./take/frame\n");
    sh(&farm, "trash restore 0/show/a --to 0/show/new/").expect_refusal("new/a exists");
    farm.finish();
}

#[test]
fn a_user_gets_back_only_what_he_could_have_read() {
    let farm = Farm::new(1);
    let script = "
        mkdir -m 777 0/show; cd 0/show; trash enable . --min-age 0 >/dev/null; mkdir -m 700 private
        touch private/plain plain secret shared; chmod 600 secret shared; setfacl -m u:7012:r shared; rm -r *
        as 7012 trash list | awk '{print $NF}'; as 7012 trash restore . >/dev/null 2>&1 || ls
    ";
    assert_eq!(sh(&farm, script).expect_success(), "PATH\n./plain\n./shared\nplain\nshared\n");
    sh(&farm, "as 7012 trash restore 0/show/secret").expect_refusal("no permission to read it");
    sh(&farm, "as 7012 trash restore 0/show/private/plain --to 0/show/mine")
        .expect_refusal("has nothing there");
    for action in ["enable --keep 1s", "disable"] {
        sh(&farm, &format!("as 7012 trash {action} 0/show")).expect_refusal("only root may");
    }
    farm.finish();
}

#[test]
fn bad_input_says_what_to_do_and_changes_nothing() {
    let farm = Farm::new(1);
    sh(&farm, "mkdir -p 0/show/shot 0/other; touch 0/show/frame; trash enable 0/show --keep 36h")
        .expect_success();
    for (arguments, advice) in [
        ("enable 0/show --keep 7", "such as 30s, 10m, 12h or 7d"),
        ("enable 0/show --keep 0", "allmend trash disable"),
        ("enable 0/show --keep 1M", "m for minutes"),
        ("enable 0/show --min-age -5m", "such as 30s"),
        ("enable 0/show/frame", "not a directory"),
        ("enable 0/missing", "No such file"),
        ("enable .", "not in an Allmend volume"),
        ("disable 0/show/shot", "allmend trash show"),
        ("list 0/other", "allmend trash enable DIR"),
        ("list 0/show/missing", "list a directory above it"),
        ("list 0/show --since 12:30", "such as 30m or 2d"),
        ("list iscsi://127.0.0.1", "not the disk's URL"),
        ("restore missing/file", "not in an Allmend volume"),
        ("restore 0/show/missing", "allmend trash list DIR"),
        ("restore 0/show/frame/below", "allmend trash list DIR"),
        ("restore 0/show/a 0/show/b --to 0/show/c", "one path at a time"),
    ] {
        sh(&farm, &format!("trash {arguments}")).expect_refusal(advice);
    }
    let shown =
        sh(&farm, "trash enable 0/show --min-age 1m >/dev/null; trash show 0 --json").expect_success();
    let due = json!([{"path": "/show", "keep_seconds": 36 * 3600, "min_age_seconds": 60}]);
    assert_eq!(serde_json::from_str::<Value>(&shown).unwrap(), due);
    farm.finish();
}

#[test]
fn a_restore_does_not_wait_for_a_call_in_the_mounts_root() {
    let farm = Farm::new(1);
    sh(&farm, "mkdir -p 0/show/shot; trash enable 0/show --min-age 0; rmdir 0/show/shot").expect_success();
    farm.node(0).set_failpoints("fuse.make.begin hold");
    std::thread::scope(|scope| {
        scope.spawn(|| fs::create_dir(farm.path(0, "other")).unwrap());
        farm.node(0).wait_for_failpoint("fuse.make.begin");
        let restore =
            scope.spawn(|| sh(&farm, "trash list 0/show; trash restore 0/show/shot").expect_success());
        let waited = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            crate::common::wait_until("the restore", || restore.is_finished())
        }));
        farm.node(0).set_failpoints("");
        waited.unwrap();
    });
    assert!(farm.path(0, "show/shot").is_dir());
    farm.finish();
}
