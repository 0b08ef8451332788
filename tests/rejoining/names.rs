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
