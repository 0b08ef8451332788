//! A mount that is short of something may be late. It neither ends, nor takes a look that has failed for an answer.

use std::io::Read;
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Arc;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::jobs::{CHILD_WITH_ID, loser};
use super::rig::{Fault, Rig, mounts, node_of};
use crate::common::network::{address, disk_path};
use crate::common::{Farm, Node, Signal, wait_until};

/// Runs `work` while `process` can have only descriptors below `limit`.
fn with_descriptors<T>(process: u32, limit: u64, work: impl FnOnce() -> T) -> T {
    let process = Pid::from_raw(process as i32);
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let before = prlimit(process, Resource::Nofile, Rlimit { current: Some(limit), maximum }).unwrap();
    let outcome = work();
    prlimit(process, Resource::Nofile, before).unwrap();
    outcome
}

/// Mounts node 0, whose processes can start no thread while the file at the second result exists.
fn mount_with_few_threads(farm: &Farm) -> (Arc<Node>, PathBuf) {
    let is_short = farm.dir().join("short");
    let source = format!(
        "#define _GNU_SOURCE\n#include <dlfcn.h>\n#include <errno.h>\n#include <unistd.h>
int pthread_create(void *a, void *b, void *c, void *d) {{
    int (*next)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, \"pthread_create\");
    return access({is_short:?}, F_OK) ? next(a, b, c, d) : EAGAIN;
}}"
    );
    let library = crate::coherence::stale_pages::compile_preload(farm, &source);
    let mount = farm.spawn(0, |command| _ = command.env("LD_PRELOAD", &library));
    mount.wait_until_mounted();
    (mount, is_short)
}

/// A process that has been given a loser's id is the simplest one that is barred and not killed.
#[test]
fn a_barred_job_stays_barred_while_its_node_has_no_descriptor_to_spare() {
    let rig = Rig::buffering();
    let _writer = loser(&rig, "lose(); pause()");
    let agent = rig.job(&format!(
        "{CHILD_WITH_ID}first = child(lambda: (os.setsid(), os.stat('lost'), pause()))
ending(first); time.sleep(0.05)
def overwrite():
    os.setuid(1234)
    for change in lambda: put('lost', b'BAD'), lambda: open('lost', 'w'), lambda: os.unlink('lost'):
        try: change()
        except OSError as error: say(errno.errorcode[error.errno])
child_with_id(first, lambda: (os.setsid(), pause('stranger'), overwrite())); ending(first)"
    ));
    rig.replace_node(Fault::Kill, || {
        agent.go("half");
        agent.wait_for_log("at stranger");
    });
    rig.shell("printf new >1/lost; chown 1234 1 1/lost");
    with_descriptors(node_of(&rig.node(0)).as_raw_pid() as u32, 6, || {
        agent.go("stranger");
        agent.expect(&["EIO"; 3]);
    });
    assert_eq!(rig.get("lost"), "new");
    rig.finish();
}

#[test]
fn a_user_keeps_his_groups_meanwhile() {
    let farm = Farm::new(1);
    farm.shell("mkdir -m 770 0/team; chgrp 4321 0/team; mkdir -m 2777 0/team/shots; chgrp 4321 0/team/shots");
    let script = "cd 0/team/shots; setpriv --reuid 1234 --regid 1234 --groups 4321 sh -c 'touch frame; chmod 2750 frame'";
    with_descriptors(farm.node(0).pid(), 6, || farm.shell(script));
    assert_eq!(farm.shell("stat -c %a 0/team/shots/frame"), "2750\n");
    farm.finish();
}

/// Node 1 moves the working directory of a job on node 0, and changes the mode of a file that it knows.
const MOVE_AND_CHMOD: &str = "top=$PWD; cd 0/old; stat ../scene >/dev/null
mv $top/1/old $top/1/new; chmod 640 $top/1/scene
basename \"$(readlink /proc/$$/cwd)\"; cat $top/0/scene; stat -c %a $top/0/scene";

#[test]
fn a_node_follows_a_move_and_takes_a_new_mode_meanwhile() {
    let farm = Farm::new(2);
    farm.shell("mkdir 1/old; echo sound >1/scene");
    let node = farm.node(0).pid();
    // The limit leaves room for those of a thread with an empty table.
    assert_eq!(with_descriptors(node, 8, || farm.shell(MOVE_AND_CHMOD)), "new\nsound\n640\n");
    farm.finish();
}

#[test]
fn so_it_does_while_it_can_start_no_thread() {
    let farm = Farm::new(0);
    let (_, is_short) = mount_with_few_threads(&farm);
    farm.mount(1);
    farm.shell("mkdir 1/old; echo sound >1/scene");
    std::fs::write(&is_short, "").unwrap();
    assert_eq!(farm.shell(MOVE_AND_CHMOD), "new\nsound\n640\n");
    std::fs::remove_file(&is_short).unwrap();
    farm.finish();
}

#[test]
fn callers_that_say_nothing_get_only_a_share_of_the_descriptors() {
    let farm = Farm::new(0);
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let node = farm.spawn(0, |mount| _ = mount.args(["--listen", &address]));
    node.wait_until_mounted();
    let descriptors = || std::fs::read_dir(format!("/proc/{}/fd", node.pid())).unwrap().count();
    let before = descriptors();
    with_descriptors(node.pid(), 400, || {
        let callers = Vec::from_iter((0..300).map(|_| TcpStream::connect(&address).unwrap()));
        callers.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        let is_dismissed = |mut it: &TcpStream| {
            !it.read(&mut [0]).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock)
        };
        let mut most = 0;
        wait_until("the oldest to be sent away", || {
            most = most.max(descriptors());
            callers[..200].iter().all(is_dismissed)
        });
        assert!(most < before + 280, "it had {most} descriptors");
    });
    farm.finish();
}

#[test]
fn a_mount_waits_until_its_supervisor_can_start_a_successor() {
    let rig = Rig::new(&[]);
    let (mount, job) = (rig.node(0), rig.job("put('scene'); pause(); say(get('scene'))"));
    with_descriptors(mount.pid(), 6, || {
        rustix::process::kill_process(node_of(&mount), Signal::KILL).unwrap();
        wait_until("its try", || mount.log().contains("Too many open files"));
    });
    job.expect(&["job"]);
    rig.finish();
}

#[test]
fn or_until_that_can_start_its_threads() {
    let rig =
        Rig(Farm::with(0, crate::common::Setup { mount_options: vec!["--rejoin"], ..Default::default() }));
    let (mount, is_short) = mount_with_few_threads(&rig);
    let job = rig.job("put('scene'); pause(); say(get('scene'))");
    std::fs::write(&is_short, "").unwrap();
    rustix::process::kill_process(node_of(&mount), Signal::KILL).unwrap();
    wait_until("six tries", || {
        assert_eq!(mount.exit_status(), None, "the mount has ended: {}", mount.log());
        mount.log().matches("cannot start a thread").count() > 5
    });
    std::fs::remove_file(&is_short).unwrap();
    job.expect(&["job"]);
    wait_until("the successor's word", || mounts(&mount) > 1);
    rig.finish();
}

#[test]
fn a_log_that_nobody_reads_holds_up_no_call_and_loses_no_line() {
    let farm = Farm::new(0);
    let fifo = farm.dir().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo, rustix::fs::Mode::RWXU).unwrap();
    let how = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::NONBLOCK | rustix::fs::OFlags::CLOEXEC;
    let mut pipe = std::fs::File::from(rustix::fs::open(&fifo, how, rustix::fs::Mode::empty()).unwrap());
    while std::io::Write::write(&mut pipe, b"\n").is_ok() {}
    // The tests' build would write of its failpoints by itself.
    let script = format!("unset ALLMEND_FAILPOINTS; exec \"$@\" 2>{}", fifo.display());
    let node = farm.spawn(0, |command| in_shell(command, &script));
    wait_until("the mount", || allmend_rig::is_mounted(node.root()));
    assert_eq!(farm.shell("echo frame >0/file; cat 0/file"), "frame\n");
    let mut log = Vec::new();
    wait_until("its lines", || {
        _ = pipe.read_to_end(&mut log);
        String::from_utf8_lossy(&log).contains(allmend_rig::MOUNTED)
    });
    farm.finish();
}

#[test]
fn a_successor_that_waits_for_the_network_follows_its_machine_to_another_address() {
    let rig = Rig::new(&[]);
    let move_to = |own: &str| {
        let route = format!("local {} dev lo table local src {own}", disk_path(0));
        rig.shell(&format!("ip address add {own} dev lo; ip route replace {route}"))
    };
    rig.node(0).leave();
    move_to("10.9.0.1");
    let script = format!("exec bash -c 'exec \"${{@/#{}:0/0.0.0.0:0}}\"' bash \"$@\"", address(0));
    let mount = rig.spawn(0, |command| in_shell(command, &script));
    mount.wait_until_mounted();
    let (own, others) = (["10.9.0.1".to_owned()], [address(1), address(2)]);
    rig.cut(&[(&own, &others), (&others, &own)]);
    mount.wait_for_log("waiting for the network");
    move_to("10.9.0.2");
    rig.shell("ip address del 10.9.0.1/32 dev lo");
    wait_until("the successor", || mounts(&mount) > 1);
    assert_eq!(rig.shell("echo frame >0/file; cat 1/file"), "frame\n");
    rig.finish();
}

#[test]
fn an_upgrade_that_logs_to_the_mount_is_refused_before_the_old_node_lets_go() {
    let rig = Rig::new(&[]);
    let (mount, log) = (rig.node(0), rig.path(0, "upgrade.log"));
    let node = node_of(&mount);
    let mut command =
        crate::common::allmend(["mount", &rig.url(), mount.root().to_str().unwrap(), "--rejoin"]);
    in_shell(&mut command, &format!("exec \"$@\" 2>{}", log.display()));
    assert!(!rig.start(command).wait().success());
    assert!(rig.get("upgrade.log").contains("would wait for itself"), "{}", rig.get("upgrade.log"));
    assert_eq!(node_of(&mount), node);
    rig.finish();
}

/// Has a `script` run `command`, as its arguments.
fn in_shell(command: &mut std::process::Command, script: &str) {
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", script, "sh"]).arg(command.get_program()).args(command.get_args());
    shell.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    *command = shell;
}
