//! Mounts that the node has not made: a container's copy, and single files that are bound.

use rustix::mount::{UnmountFlags, unmount};

use crate::common::{Farm, wait_until};
use crate::rejoining::rig::Rig;

const UNSHARE: &str = "import ctypes; assert ctypes.CDLL(None).unshare(0x20000) == 0
subprocess.run(['mount', '--make-rprivate', '/'], check=True)";

#[test]
fn getcwd_follows_a_move_in_a_container_though_the_host_has_unmounted() {
    let rig = Rig(Farm::new(2));
    rig.shell("mkdir -p 1/draft/work");
    let job = rig.job(&format!(
        "{UNSHARE}; os.chdir(ROOT + 'draft/work'); pause()
while not os.readlink('/proc/self/cwd').endswith('final/work'): time.sleep(0.005)
say(os.getcwd().removeprefix(ROOT))"
    ));
    wait_until("the unmount", || unmount(rig.node(0).root(), UnmountFlags::empty()).is_ok());
    rig.shell("mv 1/draft 1/final");
    job.expect(&["final/work"]);
}

#[test]
fn a_file_that_is_bound_in_a_container_outlives_its_replacement_by_another_node() {
    let rig = Rig(Farm::new(2));
    rig.shell("printf old >1/settings; touch ../bound");
    let job = rig.job(&format!(
        "{UNSHARE}; subprocess.run(['mount', '--bind', ROOT + 'settings', ROOT + '../../bound'], check=True); pause()
attempt('bound', lambda: get(ROOT + '../../bound'))"
    ));
    rig.shell("printf new >1/new; mv 1/new 1/settings");
    // Files that are removed later are freed no sooner.
    for round in 0..2 {
        let free = rig.node(1).free_bytes();
        rig.shell(&format!("fallocate -l 64M 1/{round}; stat 0/{round}; rm 1/{round}"));
        wait_until("its space", || rig.node(1).free_bytes() + (32 << 20) > free);
    }
    job.expect(&["bound: old"]);
    rig.finish();
}
