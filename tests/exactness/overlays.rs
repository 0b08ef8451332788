//! The volume as the upper layer of an overlay, which is where a container's changes go.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::common::Farm;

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
    let farm = Farm::new(2);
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
    let rig = crate::rejoining::rig::Rig::new(&[]);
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
