//! A path leads through a directory whose owner is silent or dead, and waits only for what that owner has.

use crate::common::{Farm, wait_for, wait_until};

/// Each kind of call that walks through `proj` on node 1, to something that node 0 has never touched.
const WALKS: &str = r#"
    guest() { setpriv --reuid 7000 --regid 7000 --clear-groups "$@"; }
    exec 3<1; old=/proc/self/fd/3/proj/old
    [ "$(cat $old/file)" = input ]; [ "$(guest cat $old/file)" = input ]
    [ "$(stat -c %s $old/file)" = 6 ]; [ "$(stat -c %h $old)" = 2 ]; [ "$(readlink $old/link)" = file ]
    test -r $old/file; $old/true; [ "$(cat $old/../old/link)" = input ]
    env -C $old ls; echo frame >$old/part; mv $old/part $old/frame; rm $old/frame
    if setpriv --reuid 7001 --regid 7001 --clear-groups cat $old/file; then exit 1; fi"#;

/// Defines `stackless COMMAND...`, whose stack its node cannot read, as an ordinary user's can read none. The mount that
/// covers it goes with the process.
const STACKLESS: &str =
    r#"stackless() { sh -ec 'mount --bind /proc/$$/clear_refs /proc/$$/stack; exec "$@"' - "$@"; }"#;

/// Those walks that a node can tell from a `stat` by their system call.
const READING_WALKS: &str = r#"
    old=1/proj/old
    [ "$(stackless cat $old/file)" = input ]; [ "$(stackless readlink $old/link)" = file ]
    stackless $old/true; stackless env -C $old /bin/true; [ "$(stackless cat $old/../old/link)" = input ]"#;

/// A farm in which node 0 owns `proj` and has just been paused. Node 1 has walked through it, but has not heard of its
/// last change. With it comes what `stat` must show.
fn with_a_silent_owner() -> (Farm, String) {
    let farm = Farm::new(2);
    farm.shell(
        "mkdir -p 1/proj/old; chown :7000 1/proj; chmod 750 1/proj
         cd 1/proj/old; echo input >file; ln -s file link; cp /bin/true .",
    );
    farm.node(1).set_failpoints("cluster.recover.before_replay hold");
    let counter = |name| farm.node(0).counter(name);
    wait_until("node 0 to answer for the directory throughout", || {
        let (ownerships, questions) = (counter("/fs/ownerships"), counter("/fs/questions_answered"));
        // The walk itself need not ask the owner anything.
        farm.shell("for n in 1 2 3 4 5; do mktemp -p 0/proj; stat 1/proj; cat 1/proj/old/file; done");
        let has_answered = counter("/fs/questions_answered") >= questions + 5;
        let questions = counter("/fs/questions_answered");
        farm.shell("stat 1/proj");
        has_answered
            && counter("/fs/questions_answered") > questions
            && counter("/fs/ownerships") == ownerships
    });
    let truth = farm.shell("mkdir 0/proj/last; sync 0/proj; stat -c '%a %g %h %y %z' 0/proj");
    farm.node(0).pause();
    (farm, truth)
}

#[test]
fn a_walk_does_not_wait_for_the_silent_owner_of_a_directory_on_its_way_and_a_stat_of_it_does() {
    pass_a_silent_owner(WALKS, "stat");
}

#[test]
fn a_node_that_cannot_read_its_callers_stack_lets_a_read_pass_and_no_stat() {
    pass_a_silent_owner(READING_WALKS, "stackless stat");
}

/// The script `walks` must end before the owner's replay, and the command `stat` must show its last change.
fn pass_a_silent_owner(walks: &str, stat: &str) {
    wait_until("a run in which the walker has kept its lease", || {
        let (farm, truth) = with_a_silent_owner();
        let start = |script: &str| {
            let mut command = std::process::Command::new("bash");
            command.args(["-euc", &format!("{STACKLESS}\n{script}")]).current_dir(farm.dir().join("mnt"));
            farm.start(command)
        };
        // A node that has stalled for longer than its lease has forgotten all that it knew.
        let has_stalled = || farm.node(1).counter("/cluster/leases_voided") > 0;
        let walk = || {
            let walks = start(walks);
            let status =
                wait_for("the walks", || walks.exit_status().map(Some).or(has_stalled().then_some(None)));
            assert!(status.is_none_or(|status| status.success()), "{}", walks.log());
        };
        let stats = ["1/proj", "1/proj/.", "1/proj/old/.."]
            .map(|path| start(&format!("{stat} -c '%a %g %h %y %z' {path}")));
        walk();
        farm.node(1).wait_for_failpoint("cluster.recover.before_replay");
        walk();
        farm.node(1).set_failpoints("");
        for stat in stats {
            assert!(stat.wait().success());
            assert_eq!(stat.log(), truth);
        }
        farm.node(0).kill();
        farm.mount(0);
        let has_counted = !has_stalled();
        farm.finish();
        has_counted
    });
}

#[test]
fn nor_does_it_wait_for_a_node_that_has_only_just_changed_that_directory() {
    // In the second, node 2 has never been there.
    for (nodes, walker) in [(2, 1), (4, 2)] {
        let farm = Farm::new(nodes);
        farm.shell("mkdir -p 1/proj/old; touch 1/proj/old/file; touch 0/proj/new");
        farm.node(0).pause();
        let began = std::time::Instant::now();
        std::fs::read(farm.path(walker, "proj/old/file")).unwrap();
        let waited = began.elapsed();
        farm.node(0).kill();
        farm.mount(0);
        farm.finish();
        assert!(waited.as_secs() < 1, "the read has waited for {waited:?}");
    }
}

#[test]
fn a_walk_through_a_silent_nodes_directory_obeys_that_nodes_last_chmod() {
    let farm = Farm::new(2);
    let read = "setpriv --reuid 7000 --regid 7000 --clear-groups cat /proc/self/fd/3/proj/old/file 3<1";
    farm.shell(&format!("mkdir -p 1/proj/old; touch 1/proj/old/file; {read}; chmod 700 0/proj"));
    farm.node(0).pause();
    farm.shell(&format!("if {read}; then exit 1; fi"));
    farm.node(0).kill();
    farm.mount(0);
    farm.finish();
}
