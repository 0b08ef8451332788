//! Overlays. The volume holds their lower layers, and all layers of fuse-overlayfs, but no upper layer of the kernel's.

use super::refusals::alerts;
use crate::common::releases::{OLDEST, release};
use crate::common::{Farm, Setup, has_linux};
use crate::rejoining::rig::Rig;

/// `lay LOWER TOP [,OPTION]` mounts `merged` over `LOWER`, with its upper layer in `TOP`.
const PRELUDE: &str = r#"cd ..; mkdir -p merged local; user='setpriv --reuid 1000 --regid 1000 --clear-groups'
    lay() { mkdir -p $2/{upper,work}; mount -t overlay none merged -o lowerdir=$1,upperdir=$2/upper,workdir=$2/work${3:-}; }
    export -f lay"#;

/// `plant DIR` makes a layer, `change` works in the overlay, and `show` lists that.
const JOB: &str = r#"
    plant() (mkdir -p $1/{gone,kept,again}/sub; cd $1; for dir in . */ */sub; do for name in a b c; do echo $dir >$dir/$name; done; done)
    change() (
        cd merged; mv a moved; echo more >>b; ln b link; chmod 600 c; rm -r gone again; mkdir again
        mv kept/a kept/b; mv kept/sub renamed; echo new >kept/a; ln -s b kept/sub; mv kept/c again/; mv moved a
        exec 3<renamed/a; rm renamed/a; cat <&3 >renamed/copy; rm link; ln b link; ln b kept/link; rm b; touch new; mv new c
    )
    show() (cd merged; find . -printf '%p %y %m\n' | sort; grep -r . | sort)
    plant lower; lay lower model; change; show >expected; umount merged; plant mnt/1/lower"#;

fn shell(farm: &Farm, script: &str) -> String {
    farm.shell(&format!("{PRELUDE}; {script}"))
}

#[test]
fn an_upper_layer_on_the_volume_is_refused_with_advice() {
    let farm = Farm::new(1);
    shell(
        &farm,
        r#"mkdir lower; chmod 777 mnt/0 local
        for options in '' ,index=on ,metacopy=on ,volatile ,userxattr; do
            if lay lower mnt/0/root${options#,} $options; then exit 1; fi
        done
        $user unshare -Urm bash -ec 'if lay lower mnt/0/user ,userxattr; then exit 1; fi; lay lower local ,userxattr'"#,
    );
    farm.node(0).wait_for_log("or use fuse-overlayfs");
    farm.finish();
}

#[test]
fn a_lower_layer_on_the_volume_behaves_as_a_local_one_on_every_node() {
    let farm = Farm::new(2);
    let script = "lay mnt/0/lower local; change; show | diff expected -; umount merged
        lay mnt/1/lower local ,index=off; show | diff expected -; umount merged; diff -r lower mnt/0/lower";
    shell(&farm, &format!("{JOB}; {script}"));
    farm.finish();
}

#[test]
fn a_file_that_was_copied_up_can_be_used_after_the_kernel_has_dropped_its_names() {
    if !has_linux([7, 3]) {
        return allmend_env::skipped("the bug has been traced only on Linux 7.3");
    }
    allmend_env::known_bug("an-overlays-copy-is-stale-without-its-origins-name", "Stale file handle", || {
        let farm = Farm::new(2);
        // Node 1 has never looked that name up. A name is trusted until the kernel's next tick.
        let script = "mkdir mnt/0/lower; echo old >mnt/0/lower/scene
            lay mnt/0/lower local ,index=off,redirect_dir=on; echo new >>merged/scene; umount merged
            lay mnt/1/lower local ,index=off,redirect_dir=on; exec 3<merged/scene; sleep 0.1; cat merged/scene 2>&1 || true
            exec 3<&-; umount merged";
        let said = shell(&farm, script);
        farm.finish();
        assert_eq!(said, "old\nnew\n");
    });
}

#[test]
fn fuse_overlayfs_keeps_all_its_layers_on_the_volume_and_another_node_can_take_them_up() {
    let farm = Farm::new(2);
    let script = "mkdir mnt/0/{upper,work}; lay() { fuse-overlayfs -o lowerdir=$1/lower,upperdir=$1/upper,workdir=$1/work merged; }
        lay mnt/0; change; show | diff expected -; umount merged
        lay mnt/1; show | diff expected -; umount merged";
    shell(&farm, &format!("{JOB}; {script}"));
    farm.finish();
}

#[test]
fn an_upper_layer_that_an_earlier_release_has_allowed_goes_on_with_an_alert() {
    let Some(earlier) = release(OLDEST) else { return };
    let setup = Setup { first_release: Some(earlier), mount_options: vec!["--rejoin"], ..Setup::default() };
    let rig = Rig(Farm::with(2, setup));
    shell(
        &rig,
        "mkdir -p lower/home; echo old | tee lower/home/{scene,notes}; chown -R 1000:1000 lower/home; lay lower mnt/0",
    );
    rig.upgrade();
    let job =
        "$user sh -ec 'cd merged/home; mv scene scene~; echo new >scene; rm notes; mkdir notes; cat scene*'
        umount merged; if lay lower mnt/0/again 2>/dev/null; then exit 1; fi";
    assert_eq!(shell(&rig, job), "new\nold\n");
    assert!(matches!(&alerts(&rig)[..], [only] if only.contains("upper layer")));
    rig.finish();
}

#[test]
fn an_acl_that_was_set_just_before_the_overlay_was_mounted_binds() {
    let farm = Farm::new(1);
    let said = shell(
        &farm,
        "mkdir -p mnt/0/lower/dir
        (cd mnt/0/lower; echo secret | tee dir/file >file; chmod 705 file dir; stat file dir file dir; setfacl -m u:1001:r,o::- file dir)
        lay mnt/0/lower local; $user cat merged/{,dir/}file || true; umount merged",
    );
    assert!(!said.contains("secret"), "{said}");
    farm.finish();
}

#[test]
fn an_overlay_that_copies_only_metadata_can_change_a_lower_file() {
    let farm = Farm::new(1);
    let said = shell(
        &farm,
        "echo pixels >mnt/0/plate; lay mnt/0 local ,metacopy=on
        chmod 600 merged/plate; stat -c %a merged/plate; cat merged/plate; umount merged",
    );
    assert_eq!(said, "600\npixels\n");
    farm.finish();
}

#[test]
fn a_new_overlay_goes_by_what_another_node_has_just_changed() {
    let farm = Farm::new(2);
    let said = shell(
        &farm,
        "echo head >mnt/1/plate; echo secret >mnt/1/notes; cat mnt/0/* >/dev/null
        head -c 100000 /dev/urandom >>mnt/1/plate; chmod 600 mnt/1/notes; lay mnt/0 local
        (cd merged; cp plate copy; cmp plate copy; $user cat notes || true); umount merged",
    );
    assert!(!said.contains("secret"), "{said}");
    farm.finish();
}

/// Goes on as user 1 of a container without root on the host, in an overlay that the container's own root has mounted.
const ROOTLESS: &str = "import ctypes; libc, (hear, tell), me = ctypes.CDLL(None), os.pipe(), os.getpid()
os.makedirs('lower/own', 0o700); put('lower/own/frame'); os.chmod('lower/own/frame', 0o600)
for name in 'own', 'own/frame': os.chown(f'lower/{name}', 100001, 100001)
os.chdir('../..')
for name in 'upper', 'work', 'merged': os.mkdir(name); os.chown(name, 100000, 100000)
mapper = child(lambda: (os.read(hear, 1), [put(f'/proc/{me}/{it}_map', b'0 100000 9') for it in ('uid', 'gid')]))
assert libc.unshare(0x10020000) == 0; os.write(tell, b'.'); ending(mapper); os.setgroups([]); os.setgid(0); os.setuid(0)
assert libc.mount(b'none', b'merged', b'overlay', 0, b'lowerdir=mnt/0/lower,upperdir=upper,workdir=work,userxattr') == 0
os.chdir('merged'); os.setgid(1); os.setuid(1)";

#[test]
fn a_user_of_a_rootless_container_can_use_his_private_lower_files_also_after_an_upgrade() {
    let rig = Rig::new(&[]);
    let job = rig.job(&format!(
        "{ROOTLESS}; assert get('own/frame') == 'job'; pause()
attempt('put', lambda: put('own/frame', b'J')); attempt('get', lambda: get('own/frame'))"
    ));
    rig.upgrade();
    job.expect(&["put: done", "get: Job"]);
    assert_eq!(alerts(&rig), [""; 0]);
    rig.finish();
}
