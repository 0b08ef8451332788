//! A quota holds through a takeover, and what is kept for a successor does not use it up.

use super::rig::{FAULTS, Fault, Rig};

fn rig_with_quota() -> Rig {
    let rig = Rig::new(&[]);
    rig.shell("mkdir 1/show");
    rig.run(["quota", "set", rig.path(1, "show").to_str().unwrap(), "--bytes", "10M"]).expect_success();
    rig
}

#[test]
fn a_job_meets_its_limit_at_the_same_place_however_often_its_node_is_replaced() {
    let rig = rig_with_quota();
    let job = rig.job(
        "fd = os.open('show', os.O_TMPFILE | os.O_WRONLY)
def add(): assert os.write(fd, bytes(1 << 19)) == 1 << 19; os.fsync(fd)
add(); add(); add(); pause()
for step in range(4): add(); add(); add(); add(); pause(step)
attempt('twentieth', add)",
    );
    job.go("half");
    for (step, fault) in FAULTS.into_iter().chain([Fault::Upgrade]).enumerate() {
        job.wait_for_log(&format!("at {step}"));
        rig.renew(fault);
        job.go(&step.to_string());
    }
    job.expect(&["twentieth: EDQUOT"]);
    rig.finish();
}

#[test]
fn deleting_makes_room_at_once_though_a_node_has_just_been_fenced() {
    let rig = rig_with_quota();
    rig.shell("head -c 8M /dev/zero > 2/show/old; cat 0/show/old > /dev/null");
    rig.renew(Fault::Kill);
    rig.shell("rm 1/show/old; head -c 8M /dev/zero > 2/show/new");
    rig.finish();
}

#[test]
fn deleting_makes_room_though_the_remover_has_just_been_upgraded() {
    let rig = rig_with_quota();
    rig.shell("head -c 8M /dev/zero > 2/show/old");
    let held = std::fs::File::open(rig.path(2, "show/old")).unwrap();
    rig.shell("rm 0/show/old");
    rig.renew(Fault::Upgrade);
    drop(held);
    // A deleted file counts for up to four seconds after its close.
    rig.shell("for try in $(seq 30); do head -c 8M /dev/zero > 2/show/new && exit; sleep 0.5; done; false");
    rig.finish();
}

#[test]
fn nor_does_a_tree_with_room_go_on_counting_such_a_file() {
    let rig = rig_with_quota();
    rig.shell("head -c 8M /dev/zero > 2/show/old");
    let held = std::fs::File::open(rig.path(2, "show/old")).unwrap();
    rig.shell("rm 0/show/old");
    rig.renew(Fault::Upgrade);
    drop(held);
    rig.shell("for try in $(seq 60); do (( $(stat -fc %f 2/show) > 2000 )) && exit; sleep 0.5; done; false");
    rig.finish();
}
