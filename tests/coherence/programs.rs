//! The path of a running program or an open file that another node has renamed.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use crate::common::{Farm, path_of, wait_until};
use rustix::fs::{CWD, RenameFlags, renameat_with};

struct Program(Child);

impl Program {
    fn start(farm: &Farm, node: usize, path: &str) -> Self {
        let program = Self(Command::new(farm.path(node, path)).arg("600").spawn().unwrap());
        wait_until("it to run", || program.path() == farm.path(node, path));
        program
    }

    fn path(&self) -> PathBuf {
        fs::read_link(format!("/proc/{}/exe", self.0.id())).unwrap()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Node 0 has made the programs `bin/one` and `bin/two`.
fn with_programs(nodes: usize) -> Farm {
    let farm = Farm::new(nodes);
    farm.shell("cd 0; mkdir bin old; cp /bin/sleep bin/one; cp /bin/sleep bin/two");
    farm
}

/// Has node `by` rename `program`, which runs on node `on`, to each of `paths` in turn.
fn expect_renames(farm: &Farm, (on, by): (usize, usize), program: &Program, paths: &[&str]) {
    for [from, to] in paths.array_windows() {
        fs::rename(farm.path(by, from), farm.path(by, to)).unwrap();
        assert_eq!(program.path(), farm.path(on, to));
        assert!(!farm.path(on, from).exists() && farm.path(on, to).exists());
        assert_eq!(program.path(), farm.path(on, to), "after a look at both names");
    }
}

#[test]
fn a_program_has_its_new_path_when_another_nodes_rename_returns() {
    let farm = with_programs(3);
    for (on, by, name) in [(1, 0, "one"), (0, 2, "two")] {
        let first = format!("bin/{name}");
        let program = Program::start(&farm, on, &first);
        // Its node has one of the new names cached, and another as absent.
        farm.shell(&format!("touch {by}/old/taken; stat {on}/old/taken; test ! -e {on}/top"));
        expect_renames(&farm, (on, by), &program, &[&first, "bin/new", "old/taken", "top", &first]);
        farm.shell(&format!("chmod -x {by}/{first}"));
        expect_renames(&farm, (on, by), &program, &[&first, "old/plain", &first]);
    }
    farm.finish();
}

#[test]
fn so_has_one_on_a_read_only_mount_or_behind_another_mount() {
    let farm = with_programs(1);
    farm.spawn(1, |command| _ = command.arg("--read-only")).wait_until_mounted();
    let program = Program::start(&farm, 1, "bin/one");
    expect_renames(&farm, (1, 0), &program, &["bin/one", "old/one"]);
    farm.shell("mount --bind 1/bin 1/bin; mv 0/old/one 0/bin/one; umount 1/bin; ! touch 1/bin/three");
    assert_eq!(program.path(), farm.path(1, "bin/one"));
    drop(program);
    farm.finish();
}

#[test]
fn so_have_one_or_both_of_an_exchange() {
    let farm = with_programs(2);
    let [here, there] = [0, 1].map(|node| ["bin/one", "bin/two"].map(|path| farm.path(node, path)));
    let exchange = || renameat_with(CWD, &here[0], CWD, &here[1], RenameFlags::EXCHANGE).unwrap();
    let first = Program::start(&farm, 1, "bin/one");
    for path in there.iter().rev() {
        exchange();
        assert_eq!(first.path(), *path);
    }
    let second = Program::start(&farm, 1, "bin/two");
    exchange();
    assert_eq!([second.path(), first.path()], there);
    drop((first, second));
    farm.finish();
}

#[test]
fn so_have_two_whose_renames_cross() {
    let farm = with_programs(2);
    let names = ["one", "two"];
    let programs = [0, 1].map(|node| Program::start(&farm, 1 - node, &format!("bin/{}", names[node])));
    (0..2).for_each(|node| farm.node(node).set_failpoints("fuse.rename.begin hold"));
    let seen = thread::scope(|scope| {
        let (farm, programs) = (&farm, &programs);
        let movers = [0, 1].map(|node| {
            let [from, to] = ["bin", "old"].map(|dir| farm.path(node, format!("{dir}/{}", names[node])));
            scope.spawn(move || fs::rename(from, to).map(|()| programs[node].path()).unwrap())
        });
        (0..2).for_each(|node| farm.node(node).wait_for_failpoint("fuse.rename.begin"));
        (0..2).for_each(|node| farm.node(node).set_failpoints(""));
        movers.map(|mover| mover.join().unwrap())
    });
    assert_eq!(seen, [farm.path(1, "old/one"), farm.path(0, "old/two")]);
    drop(programs);
    farm.finish();
}

#[test]
fn one_that_has_left_the_mounted_subtree_counts_as_deleted() {
    let farm = with_programs(1);
    farm.spawn(1, |command| _ = command.args(["--subdir", "/bin"])).wait_until_mounted();
    let program = Program::start(&farm, 1, "one");
    farm.shell("mv 0/bin/one 0/old");
    assert_eq!(program.path(), farm.path(1, "one (deleted)"));
    drop(program);
    farm.finish();
}

#[test]
fn a_repeat_leaves_the_file_that_has_the_old_name_by_then() {
    let farm = with_programs(3);
    let (node, program) = (farm.node(1), Program::start(&farm, 1, "bin/one"));
    node.set_failpoints("fuse.repeat.begin hold");
    thread::scope(|scope| {
        scope.spawn(|| farm.shell("mv 0/bin/one 0/old/one"));
        node.wait_for_failpoint("fuse.repeat.begin");
        farm.shell("echo new > 2/bin/one");
        node.set_failpoints("");
    });
    assert_eq!(program.path(), node.path("old/one"));
    assert_eq!(farm.shell("cat 1/bin/one; cmp /bin/sleep 1/old/one").trim(), "new");
    drop(program);
    farm.finish();
}

/// This is what a successor is sent, if its node has died in the repeat of an exchange.
#[test]
fn a_rename_that_only_looks_like_a_repeat_changes_nothing() {
    let farm = with_programs(1);
    let [one, two] = ["bin/one", "bin/two"].map(|path| farm.path(0, path));
    let repeat = || {
        rustix::thread::set_thread_gid(rustix::fs::Gid::from_raw(allmend_fuse::REPEATER_GROUP)).unwrap();
        renameat_with(CWD, &one, CWD, &two, RenameFlags::EXCHANGE)
    };
    assert_eq!(thread::scope(|scope| scope.spawn(repeat).join().unwrap()), Err(rustix::io::Errno::INVAL));
    farm.finish();
}

#[test]
fn an_open_file_has_its_new_path_when_another_nodes_rename_returns() {
    let farm = Farm::new(3);
    farm.shell("cd 0; mkdir logs old; echo one > logs/now; echo two > old/taken");
    let open = [1, 2].map(|node| File::open(farm.path(node, "logs/now")).unwrap());
    for (by, [from, to]) in (0..).zip(["logs/now", "logs/last", "old/taken", "top"].array_windows()) {
        fs::rename(farm.path(by, from), farm.path(by, to)).unwrap();
        assert_eq!(open.each_ref().map(path_of), [1, 2].map(|node| farm.path(node, to)));
    }
    drop(open);
    farm.finish();
}

/// The directories get owners, and each call on a file keeps that locked against a repeat.
/// Returns how long the slowest of each node's `steps` renames has taken.
fn rename_at_once_beside(steps: usize, change: impl Fn(&File) + Sync) -> Duration {
    let (change, slowest) = (&change, &AtomicU64::new(0));
    let farm = Farm::new(3);
    farm.shell("cd 0; mkdir a b; touch a/{0,1,2}");
    let open = |node, name: usize| File::options().append(true).open(farm.path(node, format!("a/{name}")));
    let files = [0, 1, 2].map(|name| [0, 1, 2].map(|node| open(node, name).unwrap()));
    thread::scope(|scope| {
        for (by, files) in files.iter().enumerate() {
            let (farm, other) = (&farm, (by + 1) % 3);
            let mover = scope.spawn(move || {
                let paths = ["a/", "a/x", "b/"].map(|start| format!("{start}{by}"));
                for step in 0..steps {
                    let ([from, to], began) =
                        ([step, step + 1].map(|index| &paths[index % 3]), Instant::now());
                    fs::rename(farm.path(by, from), farm.path(by, to)).unwrap();
                    slowest.fetch_max(began.elapsed().as_millis() as u64, Relaxed);
                    assert_eq!(files.each_ref().map(path_of), [0, 1, 2].map(|node| farm.path(node, to)));
                }
            });
            scope.spawn(move || {
                while !mover.is_finished() {
                    (&files[other]).write_all(b"line").unwrap();
                    change(&files[other]);
                    File::create(farm.path(other, format!("a/busy{by}"))).unwrap();
                    fs::remove_file(farm.path(other, format!("a/busy{by}"))).unwrap();
                }
                mover.join().unwrap();
            });
        }
    });
    drop(files);
    farm.finish();
    Duration::from_millis(slowest.load(Relaxed))
}

#[test]
fn so_have_those_that_all_nodes_rename_at_once_while_they_are_written() {
    rename_at_once_beside(30, |_| {});
}

#[test]
fn and_promptly_while_they_are_truncated() {
    allmend_env::known_race("../decisions/renames-take-turns", "a rename took", || {
        let slowest = rename_at_once_beside(6, |file| file.set_len(1).unwrap());
        assert!(slowest < Duration::from_secs(2), "a rename took {slowest:?}");
    });
}

#[test]
fn a_file_that_no_other_node_has_open_is_renamed_without_the_turn() {
    let farm = Farm::new(3);
    farm.shell("mkdir 0/dir 0/out; touch 2/out/{frame.part,scene,scene.new}; stat 1/out/scene.new");
    let open = ["dir", "out/scene"].map(|path| File::open(farm.path(1, path)).unwrap());
    farm.node(1).set_failpoints("fs.moved.begin hold");
    thread::scope(|scope| {
        scope.spawn(|| fs::rename(farm.path(0, "dir"), farm.path(0, "other")).unwrap());
        farm.node(1).wait_for_failpoint("fs.moved.begin");
        let rename = |from, to| fs::rename(farm.path(2, from), farm.path(2, to)).unwrap();
        let publisher = scope
            .spawn(move || (rename("out/frame.part", "out/frame"), rename("out/scene.new", "out/scene")));
        wait_until("both renames", || publisher.is_finished());
        farm.node(1).set_failpoints("");
    });
    drop(open);
    farm.finish();
}
