//! Other people's judges and programs, on real mounts. `scripts/test` installs them.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::common::*;

/// A program that `cargo install` has put in the target directory.
fn tool(name: &str) -> String {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("tools/bin").join(name);
    assert!(path.exists(), "{name} is missing; `scripts/test tests` installs it");
    path.display().to_string()
}

/// Two nodes: the first has all of this kernel's help, and the second only what Linux 5.14 offers.
fn new_and_old_kernel() -> Farm {
    let farm = Farm::with_writable_mappings(1);
    farm.spawn(1, |mount| _ = mount.arg("--oldest-kernel")).wait_until_mounted();
    farm
}

#[test]
fn pjdfstest_passes() {
    const SETTINGS: &str = r#"
        [features]
        posix_fallocate = {}
        rename_ctime = {}
        utime_now = {}
        utimensat = {}
        [settings]
        naptime = 0.002
        allow_remount = REMOUNT
        [dummy_auth]
        entries = [["nobody", "nogroup"], ["daemon", "daemon"]]
    "#;
    let farm = Farm::with(1, Setup { mount_options: vec!["--suid", "--dev"], ..Setup::default() });
    let expect = |remount: &str, filter: &str, summary: &str| {
        fs::write(farm.dir().join("pjdfstest.toml"), SETTINGS.replace("REMOUNT", remount)).unwrap();
        let arguments = format!("-c ../pjdfstest.toml -p $PWD/0 --secondary-fs $PWD/.. {filter}");
        let report = farm.shell(&format!("PATH=$PWD/../bin:$PATH {} {arguments}", tool("pjdfstest")));
        assert!(report.contains(summary), "{report}");
    };
    expect("false", "", "0 failed, 14 skipped, 384 passed");
    // The tests that remount run apart, since others leave files open. Remounting takes no FUSE helper.
    farm.shell(
        r#"mkdir ../bin; printf '#!/bin/sh\nexec /bin/mount -i "$@"' > ../bin/mount; chmod +x ../bin/mount"#,
    );
    expect("true", "erofs", "0 failed, 0 skipped, 13 passed");
    farm.finish();
}

#[test]
fn fsx_finds_nothing_wrong_even_while_another_node_keeps_taking_the_file() {
    const SETTINGS: &str = "
        [weights]
        close_open = 2
        invalidate = 1
        truncate = 4
        fsync = 1
        fdatasync = 1
        posix_fallocate = 2
        punch_hole = 2
        sendfile = 2
        posix_fadvise = 1
        copy_file_range = 2
    ";
    let farm = new_and_old_kernel();
    // Files that fit in their inode, that do not, and that are larger than a request.
    let shapes = [(6000, 1500), (256 << 10, 64 << 10), (6 << 20, 2 << 20)];
    for (shape, (file_bytes, call_bytes)) in shapes.into_iter().enumerate() {
        let settings = format!("flen = {file_bytes}\nopsize.max = {call_bytes}\n{SETTINGS}");
        fs::write(farm.dir().join("fsx0.toml"), &settings).unwrap();
        // The old kernel refuses shared mappings.
        fs::write(
            farm.dir().join("fsx1.toml"),
            settings.replace("invalidate = 1", "mapread = 0\nmapwrite = 0"),
        )
        .unwrap();
        let calls = [3000, 3000, 300][shape];
        in_parallel(4, |run| {
            let (node, name) = (run % 2, format!("fsx-{shape}-{run}"));
            let fsx = format!(
                "{} -f ../fsx{node}.toml -P .. -S {shape}{run} -N {calls} {node}/{name}",
                tool("fsx")
            );
            let reader = format!("while kill -0 $!; do cat {}/{name} || true; done &>/dev/null", 1 - node);
            let meanwhile = if run < 2 { "true" } else { &reader };
            farm.shell(&format!("{fsx} & {meanwhile}; wait $!; cmp 0/{name} 1/{name}"));
        });
    }
    farm.finish();
}

#[test]
fn what_fio_writes_on_one_node_it_verifies_there_and_on_another() {
    const JOBS: &str = "
        [global]
        directory=${MOUNT}
        size=24m
        rw=randwrite
        verify=crc32c
        verify_fatal=1
        verify_state_save=0
        [sequential]
        rw=write
        bs=1m
        fallocate=none
        [unaligned]
        bsrange=700-90k
        bs_unaligned=1
        fallocate=truncate
        [direct]
        ioengine=libaio
        iodepth=16
        direct=1
        bsrange=512-128k
        [mapped]
        ioengine=${MAPPED}
        bs=16k
        end_fsync=1
        [synced]
        size=2m
        bs=4k
        fsync=8
    ";
    let farm = new_and_old_kernel();
    fs::write(farm.dir().join("jobs.fio"), JOBS).unwrap();
    in_parallel(2, |node| {
        // The old kernel refuses shared mappings.
        let fio = |on: usize| format!("MAPPED={} MOUNT={on}/{node} fio", ["mmap", "psync"][on]);
        farm.shell(&format!(
            "mkdir {node}/{node}; {} ../jobs.fio; {} --verify_only ../jobs.fio",
            fio(node),
            fio(1 - node)
        ))
    });
    farm.finish();
}

/// Stands in for libc's `sync`, which visits every file system of the machine, and so waits for any stranger's that is
/// stopped. This one visits the `ROOTS`. It opens them first, since a stressor may use up its descriptors.
const OWN_SYNC: &str = r#"
    #define _GNU_SOURCE
    #include <fcntl.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <unistd.h>

    static const char *roots[] = {ROOTS};
    enum { COUNT = sizeof roots / sizeof *roots };
    static int fds[COUNT];

    __attribute__((constructor)) static void open_roots(void) {
        for (int i = 0; i < COUNT; i++)
            if ((fds[i] = open(roots[i], O_RDONLY | O_CLOEXEC)) < 0) perror("own sync: open failed"), exit(1);
    }

    void sync(void) {
        for (int i = 0; i < COUNT; i++) syncfs(fds[i]);
    }
"#;

#[test]
fn stress_ng_s_file_stressors_leave_a_clean_volume() {
    const STRESSORS: [&str; 2] = [
        "access chdir chmod chown dentry dir dirdeep dirmany filename getdent link mknod rename symlink touch utime",
        "copy-file fallocate fcntl flock fpunch fsize hdd iomix locka lockf lockofd mmap msync open seek sync-file xattr",
    ];
    const SIZES: &str = "--chdir-dirs 256 --dirdeep-inodes 2000 --copy-file-bytes 128m --fallocate-bytes 16m \
        --hdd-bytes 16m --iomix-bytes 16m --mmap-file --mmap-bytes 4m --msync-bytes 4m --sync-file-bytes 16m";
    let farm = Farm::with_writable_mappings(2);
    // All that a `sync` would visit of this farm.
    let roots = (0..2).map(|node| farm.path(node, ""));
    let roots: String = roots.map(|root| format!("{root:?},")).collect();
    fs::write(farm.dir().join("sync.c"), OWN_SYNC.replace("ROOTS", &roots)).unwrap();
    // The farm's own directory may be mounted `noexec`.
    let built = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let library = built.path().join("sync.so").display().to_string();
    farm.shell(&format!("gcc -shared -fPIC -o '{library}' ../sync.c; mkdir -m 777 0/stress"));
    for batch in STRESSORS.iter().flat_map(|line| line.split(' ')).collect::<Vec<_>>().chunks(6) {
        let stressors: String = batch.iter().map(|name| format!(" --{name} 1")).collect();
        in_parallel(2, |node| {
            let report = farm.shell(&format!(
                "LD_PRELOAD='{library}' stress-ng --temp-path {node}/stress \
                    --timeout 2 --verify {SIZES} {stressors}"
            ));
            assert!(!report.contains("fail"), "{report}");
        });
    }
    farm.finish();
}

#[test]
fn git_commits_on_one_node_and_passes_its_own_fsck_on_another() {
    let farm = Farm::new(3);
    let git = "git() { command git -c user.name=test -c user.email=test@example.org -c gc.auto=0 \"$@\"; }";
    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap().display();
    farm.shell(&format!(
        "{git}
        git init -b main 0/work; cp -r '{sources}'/. '{sources}'/../tools/. 0/work
        git -C 0/work add .; git -C 0/work commit -qm first
        git -C 1/work fsck --full --strict; [ -z \"$(git -C 1/work status --porcelain)\" ]
        git clone --bare 1/work 1/hub"
    ));
    // A clone takes as long as the project is large, so it does not share the rounds' time.
    in_parallel(3, |node| farm.shell(&format!("git clone $PWD/{node}/hub {node}/clone{node}")));
    in_parallel(3, |node| {
        farm.shell(&format!(
            "{git}
            cd {node}/clone{node}
            for round in 1 2 3 4 5; do
                echo $round >> log{node}; git add .; git commit -qm \"{node}.$round\"
                for try in {{1..50}}; do git pull --rebase && git push && break; done
            done"
        ))
    });
    farm.shell(&format!(
        "{git}
        git -C 2/hub gc --prune=now; git -C 0/hub fsck --full --strict
        [ $(git -C 1/hub rev-list --count main) = 16 ]"
    ));
    farm.finish();
}

/// Moves money between accounts for ever, and prints the id of each transfer once it is committed.
const TELLER: &str = r#"
    for ((id = $1 * 1000000; ; id++)); do
        sqlite3 -bail -cmd '.timeout 50000' "$1/bank.db" "
            PRAGMA cache_size = 2;
            BEGIN IMMEDIATE;
            UPDATE accounts SET balance = balance - 7, note = randomblob(900) WHERE id % 20 = $((RANDOM % 20));
            UPDATE accounts SET balance = balance + 7, note = randomblob(900) WHERE id % 20 = $((RANDOM % 20));
            INSERT INTO transfers VALUES ($id);
            COMMIT;" || exit
        echo "done $id"
    done"#;

#[test]
fn sqlite_on_four_nodes_keeps_every_commit_when_one_dies_in_the_middle_of_its_own() {
    let farm = Farm::new(4);
    let sql = |node: usize, sql: &str| {
        farm.shell(&format!("sqlite3 -bail -cmd '.timeout 50000' {node}/bank.db '{sql}'"))
    };
    sql(
        0,
        "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, note); CREATE INDEX richest ON accounts (balance);
        CREATE TABLE transfers (id INTEGER PRIMARY KEY);
        INSERT INTO accounts SELECT value, 0, randomblob(900) FROM generate_series(1, 200);",
    );
    let tellers = in_parallel(4, |node| {
        let mut bash = Command::new("bash");
        bash.args(["-c", TELLER, "teller", &node.to_string()]).current_dir(farm.dir().join("mnt"));
        farm.start(bash)
    });
    let committed = |teller: &Process| -> Vec<String> {
        teller.log().lines().filter_map(|line| Some(line.strip_prefix("done ")?.to_owned())).collect()
    };
    let wait_for_more = |tellers: &[Process]| {
        for (teller, before) in tellers.iter().map(|teller| (teller, committed(teller).len())) {
            wait_until("more commits", || {
                assert!(teller.exit_status().is_none(), "{}", teller.log());
                committed(teller).len() >= before + 10
            });
        }
    };
    wait_for_more(&tellers);
    // Only a node that is inside a transaction syncs anything.
    farm.node(3).set_failpoints("fs.flush.before_commit kill 3");
    farm.node(3).wait();
    wait_for_more(&tellers[..3]);
    tellers.iter().for_each(Process::kill);

    farm.mount(3);
    assert_eq!(sql(3, "PRAGMA integrity_check; SELECT sum(balance) FROM accounts"), "ok\n0\n");
    let kept = sql(1, "SELECT id FROM transfers");
    for id in tellers.iter().flat_map(committed) {
        assert!(kept.lines().any(|line| line == id), "transfer {id} was committed, and is gone");
    }
    farm.finish();
}

#[test]
fn the_example_farm_renders_every_frame_right_while_its_nodes_are_killed() {
    let farm = Farm::empty(Setup::default());
    let mut run = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/render-farm/run"));
    run.arg("16").arg(farm.dir()).env("ALLMEND", env!("CARGO_BIN_EXE_allmend"));
    run.env("POVRAY_OPTIONS", "+W96 +H54");
    let report = farm.run_command(run).expect_success();
    assert!(report.contains("is put back") && report.contains("All 16 frames"), "{report}");
}

#[test]
fn the_example_farm_renders_every_frame_right_while_its_nodes_are_upgraded_and_cut_off() {
    let farm = Farm::empty(Setup::default());
    let mut run = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/render-farm/run"));
    run.arg("16").arg(farm.dir()).env("ALLMEND", env!("CARGO_BIN_EXE_allmend"));
    run.env("POVRAY_OPTIONS", "+W96 +H54").env("CUT_SECONDS", "2");
    let report = farm.run_command(run).expect_success();
    let (upgrades, _) = report.split_once("CUTTING").unwrap();
    assert!(!upgrades.contains("is put back") && report.contains("All 16 frames"), "{report}");
}
