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
