//! A file loses its capabilities, set-ID bits and trusted attributes just when it would on a local file system.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, fchown};

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};

use super::foreign::build;
use super::rig::Kind::{Local, Ordinary};
use super::rig::{PAGE, as_user, judge_mapped_on, judge_on, read_write, set_mode};
use crate::common::{Farm, Mapping};

const CAPABILITIES: &str = "security.capability";
const STRANGER: u32 = 7002;

fn give_capabilities(file: &File) {
    let raw_sockets = [0x0200_0001_u32, 1 << 13, 0, 0, 0].map(u32::to_le_bytes).concat();
    fsetxattr(file, CAPABILITIES, &raw_sockets, XattrFlags::empty()).unwrap();
}

fn has_capabilities(file: &File) -> bool {
    fgetxattr(file, CAPABILITIES, &mut [0; 32][..]).is_ok()
}

#[test]
fn capabilities_outlast_the_write_back_of_an_earlier_store_but_not_a_write() {
    judge_mapped_on(&[Ordinary, Local], 1, |rig| {
        fs::write(rig.path(0, "tool"), [0; PAGE]).unwrap();
        let file = read_write(&rig.path(0, "tool"));
        let mapping = Mapping::new(&file, PAGE, true);
        mapping.set(0, 1);
        give_capabilities(&file);
        mapping.sync();
        rig.check_eq(has_capabilities(&file), true, "after the write-back");
        file.write_all_at(b"more", 0).unwrap();
        rig.check_eq(has_capabilities(&file), false, "after a write");
    });
}

#[test]
fn capabilities_outlast_a_strangers_refused_chown_but_not_his_truncate() {
    judge_on(&[Ordinary, Local], 1, |rig| {
        let path = rig.path(0, "tool");
        fs::write(&path, "code").unwrap();
        for (mode, is_being_written) in [(0o4755, false), (0o4777, false), (0o2755, false), (0o4755, true)] {
            let file = File::options().read(true).write(is_being_written).open(&path).unwrap();
            set_mode(&path, mode);
            give_capabilities(&file);
            let is_refused = as_user(STRANGER, &[], || fchown(&file, None, None).is_err());
            rig.check_eq((is_refused, has_capabilities(&file)), (true, true), format!("chown of {mode:o}"));
            if is_being_written {
                let is_done = as_user(STRANGER, &[], || file.set_len(1).is_ok());
                rig.check_eq((is_done, has_capabilities(&file)), (true, false), "truncate");
            }
        }
    });
}

#[test]
fn a_32_bit_programs_chown_that_names_nobody_is_refused_to_a_stranger() {
    let farm = Farm::new(2);
    if build(&farm, 32, "FCHOWN") {
        let file = File::create(farm.path(0, "tool")).unwrap();
        set_mode(&farm.path(0, "tool"), 0o4755);
        give_capabilities(&file);
        let chown = "setpriv --reuid 7002 --regid 7002 --clear-groups 1/job <0/tool || echo refused $?";
        assert_eq!((farm.shell(chown).as_str(), has_capabilities(&file)), ("refused 1\n", true));
    }
    farm.finish();
}

#[test]
fn root_of_a_user_namespace_keeps_set_group_id_on_a_plain_file_whose_group_is_mapped() {
    let farm = Farm::new(1);
    if farm.shell("unshare -U true && awk '{ print $3 }' /proc/self/uid_map || true") != "4294967295\n" {
        return allmend_env::skipped("no user namespace with a range of ids can be made here");
    }
    let script = "cd 0; touch mapped unmapped program; chown 101000:101000 *; chgrp 500 unmapped
        arm() { chmod 2766 mapped unmapped; chmod 2776 program; }
        (cd /; exec unshare -U sleep 1000) & container=$!; trap 'kill $container' EXIT
        until grep -qx sleep /proc/$container/comm; do sleep 0.01; done
        for map in uid_map gid_map; do echo 0 100000 65536 > /proc/$container/$map; done
        arm; echo more | nsenter -U -t $container tee -a * >/dev/null; stat -c %a mapped unmapped program
        arm; nsenter -U -t $container truncate -s 1 *; stat -c %a mapped unmapped program";
    assert_eq!(farm.shell(script), "2766\n766\n776\n".repeat(2));
    farm.finish();
}

/// An overlay copies with the rights of whoever mounted it, while `/proc` shows those of the container's program.
#[test]
fn a_copy_up_for_a_container_keeps_the_trusted_attributes_that_the_container_cannot_list() {
    let farm = Farm::new(1);
    let script = r#"mkdir 0/layer ../local; echo data >0/layer/settings; setfattr -n trusted.note -v kept 0/layer/settings
        unshare --mount bash -ec 'mount -t tmpfs none ../local; cd ../local; mkdir upper work merged
        mount -t overlay none merged -o lowerdir=../mnt/0/layer,upperdir=upper,workdir=work
        contained() { setpriv --bounding-set -sys_admin --inh-caps -all "$@"; }
        contained python3 -c "import os, sys; print(os.listxattr(sys.argv[1]))" ../mnt/0/layer/settings
        contained sh -c "echo more >>merged/settings"
        getfattr --only-values -n trusted.note upper/settings'"#;
    assert_eq!(farm.shell(script), "[]\nkept");
    farm.finish();
}
