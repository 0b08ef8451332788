//! A successor serves the files of snapshots that its kernel has, though no table lists them.

use super::rig::{Fault, Rig};

const READER: &str = "
os.chdir('.snapshots/a/dir'); fd = os.open('first', os.O_RDONLY); pause()
say(os.read(fd, 99).decode()); say(get('second')); say(sorted(os.listdir('.')))";

#[test]
fn a_job_reads_on_in_a_snapshot_after_a_takeover_and_after_an_upgrade() {
    for fault in [Fault::Kill, Fault::Upgrade] {
        let rig = Rig::new(&[]);
        rig.must(["features", "enable", &rig.url(), "snapshots"]);
        let prepare =
            r#"mkdir 1/dir; printf old >1/dir/first; printf older >1/dir/second; "$0" snapshot create 1 a"#;
        rig.with_program(prepare).expect_success();
        let job = rig.job(READER);
        rig.shell("rm -r 1/dir");
        rig.renew(fault);

        job.expect(&["old", "older", "['first', 'second']"]);
        rig.finish();
    }
}
