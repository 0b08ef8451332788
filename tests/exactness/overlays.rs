//! The volume as the upper layer of an overlay, which is where a container's changes go.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::common::Farm;
use crate::rejoining::rig::{Fault, Rig};

#[test]
fn a_rename_leaves_its_whiteout_in_a_directory_that_another_node_owns() {
    let farm = Farm::new(3);
    farm.shell("mkdir 0/d; for n in {1..20}; do for node in 0 1 2; do echo $n >$node/d/$node.$n; done; done");
    for node in 0..3 {
        let path = |on: usize, number| farm.path(on % 3, format!("d/{node}.{number}"));
        let rename =
            |flags| renameat_with(CWD, path(node, 1), CWD, path(node, 2), RenameFlags::WHITEOUT | flags);
        assert_eq!(rename(RenameFlags::NOREPLACE), Err(Errno::EXIST));
        assert_eq!(rename(RenameFlags::empty()), Ok(()));
        for on in [node, node + 1] {
            let left = fs::metadata(path(on, 1)).unwrap();
            assert!(left.file_type().is_char_device() && left.rdev() == 0);
            assert_eq!(fs::read(path(on, 2)).unwrap(), b"1\n");
        }
    }
    farm.finish();
}

#[test]
fn an_overlay_behaves_as_on_a_local_upper_layer_and_another_node_can_take_it_up() {
    let (farm, local) = (Farm::new(2), tempfile::tempdir_in("/dev/shm").unwrap());
    farm.shell(&format!(
        r#"mnt=$PWD; cd {}; mkdir -p lower/{{gone,kept,again}}/sub merged local; mount -t tmpfs none local
        for dir in lower lower/*/ lower/*/sub; do for name in a b c; do echo $dir >$dir/$name; done; done
        lay() {{ mkdir -p $1/{{upper,work}}; mount -t overlay none -o lowerdir=lower,upperdir=$1/upper,workdir=$1/work,redirect_dir=on merged; }}
        change() (
            cd merged; mv a moved; echo more >>b; ln b link; chmod 600 c; rm -r gone again; mkdir again
            mv kept/a kept/b; mv kept/sub renamed; echo new >kept/a; ln -s b kept/sub; mv kept/c again/; mv moved a
            exec 3<renamed/a; rm renamed/a; cat <&3 >renamed/copy; rm link; ln b link; ln b kept/link; rm b; touch new; mv new c
        )
        show() (cd merged; find . -printf '%p %y %m\n' | sort; grep -r . | sort)
        lay local; change; show >expected; umount merged local
        lay $mnt/0; change; show | diff expected - >&2; umount merged
        lay $mnt/1; show | diff expected - >&2; rm -r merged/*; [[ -z $(ls merged) ]]; umount merged"#,
        local.path().display()
    ));
    farm.finish();
}

#[test]
fn a_walk_that_meets_a_change_of_its_name_in_an_overlay_succeeds_and_leaves_nothing_stale() {
    let (farm, local) = (Farm::new(1), tempfile::tempdir_in("/dev/shm").unwrap());
    let (node, merged) = (farm.node(0), local.path().display());
    farm.shell(&format!(
        "mkdir 0/{{upper,work}}; mount -t overlay none -o lowerdir={merged},upperdir=0/upper,workdir=0/work {merged}
        cd {merged}; echo new >draft; echo old >frame"
    ));
    let [draft, frame, kept] = ["draft", "frame", "kept"].map(|name| local.path().join(name));
    node.set_failpoints("fuse.rename.made hold");
    let seen = std::thread::scope(|scope| {
        scope.spawn(|| fs::rename(&draft, &frame).unwrap());
        node.wait_for_failpoint("fuse.rename.made");
        let seen = [&draft, &frame].map(|path| rustix::fs::stat(path).map(drop));
        node.set_failpoints("");
        seen
    });
    assert_eq!(seen, [Ok(()); 2]);
    fs::rename(&frame, &kept).unwrap();
    assert_eq!(fs::read(&kept).unwrap(), b"new\n");
    farm.shell(&format!("rm {merged}/kept; umount {merged}"));
    farm.finish();
}

#[test]
fn a_user_without_capabilities_saves_in_an_overlay_and_gains_no_right() {
    let farm = Farm::new(1);
    farm.shell(
        r#"cd ..; mkdir -p lower/{home/build,roots} merged mnt/0/{root,user}/{upper,work}; touch lower/home/{scene,link,build/old}
        install -m444 /dev/null lower/home/fixed; chown -R 1000:1000 lower/home mnt/0/user
        install -dm2777 -g55 lower/team; touch lower/team/cut; user='setpriv --reuid 1000 --regid 1000 --clear-groups'
        lay() { echo mount -t overlay none merged -o lowerdir=lower,upperdir=mnt/0/$1/upper,workdir=mnt/0/$1/work,index=off; }
        export job='cd merged/home; echo more >>scene; mv scene scene~; echo new >scene; rm -r build; mkdir build
            rm link; ln -s scene link; chmod 600 fixed; ! touch ../roots/mine'
        $user unshare -Urm sh -ec "$(lay user),userxattr"'; exec setpriv --bounding-set=-all sh -ec "$job"'
        $(lay root); $user sh -ec "$job"; $user sh -ec 'rm merged/team/cut; touch merged/team/cut'
        $user sh -c '! touch mnt/0/root/work/work/mine'; umount merged"#,
    );
    farm.finish();
}

#[test]
fn a_read_into_a_mapping_in_an_overlay_is_kept() {
    let farm = Farm::with_writable_mappings(2);
    farm.shell(
        r#"mkdir ../{lower,merged} 0/{upper,work}; touch ../lower/{in,out}
        mount -t overlay none ../merged -o lowerdir=../lower,upperdir=0/upper,workdir=0/work,index=off
        python3 - <<'END'
import mmap, os, threading
SIZE, HEAD = 256 << 10, 64
source, out = (os.open(f"../merged/{name}", os.O_RDWR) for name in ["in", "out"])
os.write(source, b"A" * SIZE + b"B" * SIZE), os.write(out, bytes(HEAD + SIZE))
mapping = mmap.mmap(out, 0)
def drop_pages():
    for _ in range(300):
        os.pwrite(out, b"counter", 0), os.close(os.open("1/upper/out", os.O_RDONLY))
(thread := threading.Thread(target=drop_pages, daemon=True)).start()
while thread.is_alive():
    for offset, byte in [(0, b"A"), (SIZE, b"B")]:
        assert os.preadv(source, [memoryview(mapping)[HEAD:]], offset) == SIZE
        mapping.flush()
        assert os.pread(out, SIZE, HEAD) == byte * SIZE
END
        umount ../merged"#,
    );
    farm.finish();
}

#[test]
fn no_link_in_an_overlay_that_copies_only_metadata_leaves_a_stale_name() {
    let farm = Farm::new(1);
    let said = farm.shell(
        "mkdir ../{lower,merged} 0/{upper,work}; echo pixels >../lower/plate
        mount -t overlay none ../merged -o lowerdir=../lower,upperdir=0/upper,workdir=0/work,index=off,metacopy=on
        (cd ../merged; ln plate early || cp plate early; cat plate early; echo more >>plate; ln plate late; cat late; rm *)
        umount ../merged",
    );
    assert!(said.ends_with("pixels\npixels\npixels\nmore\n"), "{said}");
    farm.finish();
}

#[test]
fn a_user_goes_on_saving_in_an_overlay_after_an_upgrade() {
    let rig = Rig::new(&[]);
    rig.shell(
        "mkdir -p ../{lower/home,merged} 0/{upper,work}; touch ../lower/home/scene; chown -R 1000 ../lower/home
        mount -t overlay none ../merged -o lowerdir=../lower,upperdir=0/upper,workdir=0/work,index=off; rm ../merged/home/scene",
    );
    rig.upgrade();
    rig.shell(
        "setpriv --reuid 1000 --regid 1000 --clear-groups touch ../merged/home/scene; umount ../merged",
    );
    rig.finish();
}

#[test]
fn an_acl_that_is_set_in_an_overlay_binds_at_once() {
    let farm = Farm::new(1);
    let said = farm.shell(
        "mkdir ../{lower,merged} 0/{upper,work}
        mount -t overlay none ../merged -o lowerdir=../lower,upperdir=0/upper,workdir=0/work,index=off
        (cd ../merged; mkdir dir; echo secret | tee dir/file >file; chmod 705 file dir; setfacl -m u:1001:r,o::- file dir
        setpriv --reuid 1000 --regid 1000 --clear-groups cat file dir/file || true); umount ../merged",
    );
    assert!(!said.contains("secret"), "{said}");
    farm.finish();
}

#[test]
fn so_does_one_that_was_set_just_before_the_overlay_was_mounted() {
    let farm = Farm::new(1);
    let said = farm.shell(
        "mkdir -p ../{lower,merged} 0/{upper/dir,work}
        (cd 0/upper; echo secret | tee dir/file >file; chmod 705 file dir; stat file dir file dir; setfacl -m u:1001:r,o::- file dir)
        mount -t overlay none ../merged -o lowerdir=../lower,upperdir=0/upper,workdir=0/work,index=off
        (cd ../merged; setpriv --reuid 1000 --regid 1000 --clear-groups cat file dir/file || true); umount ../merged",
    );
    assert!(!said.contains("secret"), "{said}");
    farm.finish();
}

#[test]
fn an_overlay_with_an_index_calls_no_name_stale_and_can_be_mounted_again() {
    let farm = Farm::new(1);
    let said = farm.shell(
        "mkdir ../{lower,merged} 0/{upper,work}; echo pixels | tee ../lower/single >../lower/one; ln ../lower/{one,two}
        lay() { mount -t overlay none ../merged -o lowerdir=../lower,upperdir=0/upper,workdir=0/work,index=on,metacopy=off; }
        lay; (cd ../merged; echo more >>single; ln single link; touch one || true; mv one three || true) 2>&1; umount ../merged
        lay; (cd ../merged; cat two link single); umount ../merged",
    );
    assert!(!said.contains("Stale") && said.ends_with("pixels\npixels\nmore\npixels\nmore\n"), "{said}");
    farm.finish();
}

const LAY: &str = "mkdir -p ../{lower,merged} 0/{upper,work}
    mount -t overlay none ../merged -o lowerdir=../lower,upperdir=0/upper,workdir=0/work,index=off";

#[test]
fn an_overlay_that_copies_only_metadata_can_change_a_lower_file() {
    let farm = Farm::new(1);
    let said = farm.shell(&format!(
        "mkdir ../lower; echo pixels >../lower/plate; {LAY},metacopy=on
        (cd ../merged; chmod 600 plate; stat -c %a plate; cat plate); umount ../merged"
    ));
    assert!(said.ends_with("600\npixels\n"), "{said}");
    farm.finish();
}

#[test]
fn a_file_that_has_grown_under_its_other_name_in_an_overlay_is_copied_whole() {
    let farm = Farm::new(1);
    farm.shell(&format!(
        "{LAY}; (cd ../merged; echo head >a; ln a b; cat b; head -c 100000 /dev/urandom >>a; cp b c; cmp a c
        rm a; cp b d; cmp c d); umount ../merged"
    ));
    farm.finish();
}

#[test]
fn so_it_is_if_it_was_linked_before_an_upgrade() {
    let rig = Rig::new(&[]);
    rig.shell(&format!("{LAY}; cd ../merged; echo head >a; ln a b; cat b"));
    rig.upgrade();
    rig.shell("(cd ../merged; head -c 100000 /dev/urandom >>a; cp b c; cmp a c); umount ../merged");
    rig.finish();
}

#[test]
fn a_new_overlay_goes_by_what_another_node_has_just_changed() {
    let farm = Farm::new(2);
    let said = farm.shell(
        "mkdir ../merged 1/{lower,upper,work}; echo head >1/lower/plate; echo secret >1/lower/notes; cat 0/lower/* >/dev/null
        head -c 100000 /dev/urandom >>1/lower/plate; chmod 600 1/lower/notes
        mount -t overlay none ../merged -o lowerdir=0/lower,upperdir=0/upper,workdir=0/work,index=off
        (cd ../merged; cp plate copy; cmp plate copy; setpriv --reuid 1000 --regid 1000 --clear-groups cat notes || true)
        umount ../merged",
    );
    assert!(!said.contains("secret"), "{said}");
    farm.finish();
}

#[test]
fn a_right_that_is_taken_under_one_name_in_an_overlay_is_gone_under_the_other() {
    let farm = Farm::new(1);
    let said = farm.shell(&format!(
        "{LAY}; user='setpriv --reuid 1000 --regid 1000 --clear-groups'
        (cd ../merged; chmod 777 .; $user sh -ec 'echo mine >a; chmod 644 a; ln a b; echo more >>a; chmod 644 b; echo last >>b'
        chown 0:0 a; for call in 'chmod 4755 b' 'chgrp 1000 b' 'setfacl -m u:1000:rwx b' 'echo spoilt >>b'; do
            $user sh -c \"$call\" 2>/dev/null || true; done
        stat -c '%a %u %g' a; $user cat b); umount ../merged"
    ));
    assert!(said.ends_with("644 0 0\nmine\nmore\nlast\n"), "{said}");
    farm.finish();
}

#[test]
fn a_copy_up_costs_a_file_neither_its_open_descriptors_nor_copies_of_its_parts() {
    let rig = Rig(Farm::new(1));
    rig.shell(&format!("mkdir ../lower; printf pixels >../lower/plate; chmod 644 ../lower/plate; {LAY}"));
    let reader = rig.job(
        "os.chdir('../../merged'); os.setuid(1000); fd = os.open('plate', 0); pause(); attempt('read', lambda: os.read(fd, 9))",
    );
    let copier = "os.chdir('../../merged'); os.chmod('plate', 0o640); os.chmod('plate', 0o600)
attempt('copied', lambda: os.copy_file_range(os.open('plate', 0), os.open('part', os.O_WRONLY | os.O_CREAT), 3))";
    rig.start_job(0, copier).expect(&["copied: 3"]);
    reader.expect(&["read: b'pixels'"]);
    rig.shell("umount ../merged");
    rig.finish();
}

#[test]
fn a_former_owner_cannot_truncate_a_file_under_its_other_name_in_an_overlay() {
    allmend_env::known_bug("an-overlay-went-by-old-attributes", "he has emptied it", || {
        let farm = Farm::new(1);
        let said = farm.shell(&format!(
            "{LAY}; (cd ../merged; echo mine >a; chmod 644 a; chown 1000 a; ln a b; exec 3<b; chown 0 a
            setpriv --reuid 1000 --regid 1000 --clear-groups perl -e 'truncate q(b), 0'; cat a); umount ../merged"
        ));
        farm.finish();
        assert!(said.ends_with("mine\n"), "he has emptied it");
    });
}

#[test]
fn a_remapped_root_makes_a_removed_name_again() {
    allmend_env::known_bug("a-rootless-containers-user-was-refused", "Permission denied", || {
        let farm = Farm::new(1);
        let said = farm.shell(&format!(
            "mkdir -p ../lower/home/build; chown -R 1000:1000 ../lower/home; {LAY}
            (cd ../merged/home; setpriv --reuid 1000 --regid 1000 --clear-groups unshare -Ur sh -c 'rmdir build; mkdir build; true') 2>&1
            umount ../merged"
        ));
        farm.finish();
        assert_eq!(said, "");
    });
}

#[test]
fn a_file_that_was_mapped_in_an_overlay_at_a_kill_can_be_opened_again() {
    allmend_env::known_bug("a-rootless-containers-user-was-refused", "get: ESTALE", || {
        let rig = Rig::with_writable_mappings(&[]);
        rig.shell(&format!("{LAY}; printf old >../merged/frame"));
        let _mapper =
            rig.job("pages = mmap.mmap(os.open('../../merged/frame', os.O_RDWR), 0); pages[0]; pause()");
        rig.replace_node(Fault::Kill, || {});
        rig.start_job(0, "attempt('get', lambda: get('../../merged/frame'))").expect(&["get: old"]);
    });
}

/// Goes on as user 1 of a container without root on the host, in an overlay that the container's own root has mounted.
const ROOTLESS: &str = "import ctypes; libc, (hear, tell), me = ctypes.CDLL(None), os.pipe(), os.getpid()
for name in 'lower', 'upper', 'work', 'merged': os.mkdir(name); os.chmod(name, 0o777); os.chown(name, 100000, 100000)
mapper = child(lambda: (os.read(hear, 1), [put(f'/proc/{me}/{it}_map', b'0 100000 9') for it in ('uid', 'gid')]))
assert libc.unshare(0x10020000) == 0; os.write(tell, b'.'); ending(mapper); os.setgroups([]); os.setgid(0); os.setuid(0)
assert libc.mount(b'none', b'merged', b'overlay', 0, b'lowerdir=lower,upperdir=upper,workdir=work,userxattr') == 0
os.chdir('merged'); os.setgid(1); os.setuid(1)";

#[test]
fn a_user_of_a_rootless_container_can_use_his_private_directory() {
    let rig = Rig::new(&[]);
    let job = rig.job(&format!(
        "{ROOTLESS}; os.mkdir('own', 0o700); pause(); attempt('put', lambda: put('own/frame'))"
    ));
    job.expect(&["put: done"]);
    rig.finish();
}

#[test]
fn and_can_still_change_his_file_after_an_upgrade() {
    let rig = Rig::new(&[]);
    let job = rig
        .job(&format!("{ROOTLESS}; put('log'); pause(); attempt('chmod', lambda: os.chmod('log', 0o640))"));
    rig.upgrade();
    job.expect(&["chmod: None"]);
    rig.finish();
}
