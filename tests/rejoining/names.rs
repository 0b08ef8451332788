//! A successor takes back the names that its predecessor has let the kernel trust.

use super::rig::{Fault, Rig};
use crate::common::{keeps_absences, wait_until};

#[test]
fn no_trusted_name_or_absence_outlives_its_node() {
    for fault in [Fault::Kill, Fault::Pause, Fault::Upgrade] {
        let rig = Rig::new(&[]);
        rig.shell("mkdir -p 1/top/{dir,kept}; touch 1/top/file");
        let look = || ["dir", "file", "new", "kept"].map(|name| rig.path(0, "top").join(name).exists());
        wait_until("the names to be trusted", || {
            look();
            let before = rig.node(0).counter("/fuse/calls/lookup");
            look() == [true, true, false, true]
                && rig.node(0).counter("/fuse/calls/lookup") == before + u64::from(!keeps_absences())
        });
        rig.renew(fault);
        rig.shell("cd 1/top; mv dir file kept; touch new");
        assert_eq!(look(), [false, false, true, true], "{fault:?}");
        rig.finish();
    }
}

#[test]
fn a_socket_and_a_fifo_can_be_reached_by_all_their_names_after_an_upgrade() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "import socket; server = socket.socket(socket.AF_UNIX); server.bind('socket'); server.listen(9)
os.mkfifo('fifo'); os.open('fifo', os.O_RDONLY | os.O_NONBLOCK); os.link('socket', 'socket2'); os.link('fifo', 'fifo2'); pause()
for end in '', '2': attempt('reach', lambda: socket.socket(socket.AF_UNIX).connect('socket' + end) or os.close(os.open('fifo' + end, os.O_WRONLY | os.O_NONBLOCK)))",
    );
    rig.upgrade();
    job.expect(&["reach: None"; 2]);
    rig.finish();
}
