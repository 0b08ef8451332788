//! Every later version must read the volumes in this directory. **Never change or remove one.**
//!
//! Each is an image of a whole disk, and beside it is a listing of all that a program saw there. It was taken just
//! after its nodes were killed, so it has journals to replay and an orphan to free. When the format gains a
//! feature, teach `POPULATE` to use it, and add a volume:
//!
//! ```text
//! ALLMEND_FREEZE=NAME cargo test -p allmend --test frozen -- --ignored
//! ```

#[path = "../common/mod.rs"]
mod common;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use common::*;

fn setup() -> Setup {
    Setup { size: "256M", slots: 3, journal_size: "4M", ..Setup::default() }
}

/// Makes something of every kind. Node 1 takes some locks, so that those blocks go home. The rest stay in the journal.
const POPULATE: &str = r#"
    mkdir -p 0/shots/010 0/wide; cd 0
    : >empty; echo 'a few bytes, in the inode' >inline; seq 20000 >blocks
    for piece in $(seq 0 2 500); do echo $piece | dd of=sparse bs=4096 seek=$piece conv=notrunc status=none; done
    fallocate -l 1M unwritten; echo middle | dd of=unwritten bs=4096 seek=100 conv=notrunc status=none
    for name in $(seq 200); do ln inline wide/a-name-long-enough-to-need-several-blocks-$name; done
    ln -s shots/010 symlink; mkfifo fifo; mknod device c 1 3; touch "$(printf 'n%.0s' $(seq 255))"
    setfattr -n user.small -v pixels blocks; setfattr -n user.large -v "$(seq -s. 1500)" blocks
    setfacl -m u:7012:rw,g:7000:r inline; setfacl -dm g:7000:rwx shots
    chown 7012:7000 shots/010; chmod 2775 shots/010; touch -d '2001-02-03 04:05:06.789 UTC' empty
    cd ..; cat 1/blocks 1/inline >/dev/null
    seq 3000 >1/shots/010/frame.part; mv 1/shots/010/frame.part 1/shots/010/frame; echo more >>0/blocks
"#;

/// Lists all that a program can see, but for inode numbers and the sizes of directories.
const LIST: &str = r#"
    export LC_ALL=C TZ=UTC; cd 0
    find . -type d -printf '%p %M %U:%G %T+\n' -o -printf '%p %M %U:%G %T+ %n %s %l\n' | grep -v ^./wide/ | sort
    stat -c '%n %t:%T' device; ls wide | cksum
    find . -type f -not -path './wide/*' | sort | xargs cksum
    find . -not -path './wide/*' | sort | xargs getfattr -hd -m - -e base64 | cut -c1-200
    getfattr --only-values -n user.large blocks | cksum
"#;

fn specimens() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/frozen")
}

fn lun(farm: &Farm) -> String {
    format!("{}/iqn.2026-01.org.allmend:disk/0", farm.url())
}

#[test]
fn the_volumes_of_earlier_versions_are_replayed_read_and_changed() {
    let paths = fs::read_dir(specimens()).unwrap().map(|entry| entry.unwrap().path());
    let images = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == "qcow2")));
    assert!(!images.is_empty());
    for image in images {
        let farm = Farm::unformatted(setup());
        fs::create_dir(farm.dir().join("mnt")).unwrap();
        farm.shell(&format!(
            "qemu-img convert -n --target-is-zero -O raw {} {}",
            image.display(),
            lun(&farm)
        ));
        // The new disk has no reservation, so it takes an `fsck` before anything can mount.
        let report = farm.must(["fsck", &farm.url()]);
        assert!(report.contains("replay"), "{report}");
        farm.mount(0);
        assert_eq!(farm.shell(LIST), fs::read_to_string(image.with_extension("txt")).unwrap(), "{image:?}");
        farm.shell("cd 0; seq 9000 >>blocks; mv sparse shots/010; rm -r wide; seq 9000 >new");
        farm.finish();
    }
}

#[test]
#[ignore = "it adds a volume to the repository"]
fn freeze_a_volume() {
    let image = specimens().join(std::env::var("ALLMEND_FREEZE").unwrap() + ".qcow2");
    assert!(!image.exists(), "a frozen volume is never replaced");
    let farm = Farm::with(2, setup());
    farm.shell(POPULATE);
    fs::write(farm.path(0, "orphan"), contents(0, 5000)).unwrap();
    let orphan = File::open(farm.path(0, "orphan")).unwrap();
    fs::remove_file(farm.path(0, "orphan")).unwrap();
    fs::write(image.with_extension("txt"), farm.shell(LIST)).unwrap();
    farm.shell("sync 0 1");
    (0..2).for_each(|node| farm.node(node).signal(Signal::KILL));
    farm.shell(&format!(
        "qemu-img convert -c -O qcow2 -o cluster_size=4096 {} {}",
        lun(&farm),
        image.display()
    ));
    drop(orphan);
}
