//! A node that is short of something may be late, but never takes a look that has failed for an answer.

use std::io::Read;
use std::net::TcpStream;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::jobs::{CHILD_WITH_ID, loser};
use super::rig::{Fault, Rig, node_of};
use crate::common::{Farm, wait_until};

/// Runs `work` while `process` can have only descriptors below `limit`.
fn with_descriptors<T>(process: u32, limit: u64, work: impl FnOnce() -> T) -> T {
    let process = Pid::from_raw(process as i32);
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let before = prlimit(process, Resource::Nofile, Rlimit { current: Some(limit), maximum }).unwrap();
    let outcome = work();
    prlimit(process, Resource::Nofile, before).unwrap();
    outcome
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
    for change in lambda: put('lost', b'BAD'), lambda: open('lost', 'w'), lambda: os.unlink('lost'):
        try: change()
        except OSError as error: say(errno.errorcode[error.errno])
child_with_id(first, lambda: (os.setsid(), pause('stranger'), overwrite())); ending(first)"
    ));
    rig.replace_node(Fault::Kill, || {
        agent.go("half");
        agent.wait_for_log("at stranger");
    });
    rig.put("lost", "new");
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
