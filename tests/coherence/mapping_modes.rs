//! Which shared mappings a mount allows, with and without `--writable-mappings`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use allmend_torture::calls::Way;
use rustix::io::Errno;
use rustix::mm::{MprotectFlags, mprotect};

use super::read_write;
use crate::common::{Farm, Mapping, Outcome, Setup};

/// The first byte of `file`, through a shared mapping.
fn load(file: &File) -> Result<u8, Errno> {
    Way::Mapping.read_page(file, 0, file).map(|page| page[0])
}

#[test]
fn a_kernel_that_cannot_keep_a_writable_mapping_true_refuses_it_and_the_option() {
    let farm = Farm::with(1, Setup { mount_options: vec!["--oldest-kernel"], ..Setup::default() });
    fs::write(farm.path(0, "file"), "old").unwrap();
    assert_eq!(load(&read_write(&farm.path(0, "file"))), Err(Errno::NODEV));
    // A program is mapped privately.
    farm.shell("cp /bin/true 0/true; 0/true");
    let node = farm.spawn(1, |mount| _ = mount.arg("--writable-mappings"));
    Outcome { status: node.wait(), output: node.log() }.expect_refusal("--writable-mappings takes Linux 6.6");
    assert_eq!(fs::read_dir(node.root()).unwrap().count(), 0, "nothing has been mounted");
    farm.finish();
}

#[test]
#[allow(unsafe_code, reason = "mprotect")]
fn by_default_no_page_can_be_made_dirty_and_a_refusal_loses_nothing() {
    let farm = Farm::new(2);
    let writer = File::create_new(farm.path(0, "file")).unwrap();
    writer.write_all_at(b"old", 0).unwrap();
    assert_eq!(load(&writer), Err(Errno::NODEV));
    let mapping = Mapping::new(&File::open(farm.path(0, "file")).unwrap(), 3, false);
    // SAFETY: exactly the mapping, to which there is no reference.
    assert_eq!(unsafe { mprotect(mapping.address().cast(), 3, MprotectFlags::WRITE) }, Err(Errno::ACCESS));
    farm.shell(
        r#"python3 -c 'import errno, mmap, os
fd = os.open("0/file", os.O_RDWR)
try: mmap.mmap(fd, 0); exit("it has been mapped")
except OSError as error: assert error.errno == errno.ENODEV
mmap.mmap(fd, 0, mmap.MAP_PRIVATE)[:] = b"own"'"#,
    );
    assert_eq!(mapping.get(0), b'o');
    writer.write_all_at(b"e", 0).unwrap();
    assert_eq!(mapping.get(0), b'e');
    let other = read_write(&farm.path(1, "file"));
    assert_eq!(mapping.get(1), b'l');
    farm.node(0).kill();
    other.sync_all().expect("no store can have died with that node");
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), b"eld");
    drop((mapping, writer, other));
    farm.finish();
}

#[test]
fn programs_that_can_do_without_a_writable_mapping_work_by_default() {
    let farm = Farm::new(2);
    let said = farm.shell(
        "cd 0; echo 'int main() {}' >a.c; gcc a.c; ../1/a.out
        if command -v ld.gold >/dev/null; then gcc -fuse-ld=gold -o gold a.c; ../1/gold; fi
        sqlite3 -bail db 'create table frames(name); insert into frames values(1)'
        sqlite3 -bail db 'pragma journal_mode=wal; insert into frames values(2)' &>/dev/null && exit 1
        sqlite3 -bail db 'pragma locking_mode=exclusive; pragma journal_mode=wal; insert into frames values(3)' >/dev/null
        sqlite3 -bail ../1/db 'pragma locking_mode=exclusive; pragma integrity_check; select * from frames'
        sqlite3 -bail db 'pragma locking_mode=exclusive; pragma journal_mode=delete' >/dev/null
        sqlite3 -bail db 'select count(*) from frames'",
    );
    assert_eq!(said, "exclusive\nok\n1\n3\n2\n");
    farm.finish();
}

#[test]
fn a_node_without_the_option_shares_a_file_with_one_that_stores_to_it() {
    let farm = Farm::new(1);
    farm.spawn(1, |mount| _ = mount.arg("--writable-mappings")).wait_until_mounted();
    fs::write(farm.path(0, "file"), [0; 2]).unwrap();
    let (reader, writer) = (File::open(farm.path(0, "file")).unwrap(), read_write(&farm.path(0, "file")));
    let (view, stores) =
        (Mapping::new(&reader, 2, false), Mapping::new(&read_write(&farm.path(1, "file")), 2, true));
    for round in 1..=30 {
        stores.set(0, round);
        let seen = [&reader, &writer].get(usize::from(round % 3)).map(|file| super::read_at(file, 0, 1)[0]);
        assert_eq!([seen.unwrap_or(round), view.get(0)], [round; 2]);
        writer.write_all_at(&[round], 1).unwrap();
        assert_eq!([stores.get(1), view.get(1), view.get(0)], [round; 3]);
    }
    drop((view, stores, reader, writer));
    farm.finish();
}

#[test]
fn a_mount_keeps_its_mode_whatever_its_successor_is_told() {
    let farm = Farm::with(0, Setup { mount_options: vec!["--rejoin"], ..Setup::default() });
    for (index, at_first) in [false, true].into_iter().enumerate() {
        let [first, successor] = [at_first, !at_first].map(|is_on| {
            let node = farm.spawn(index, |mount| _ = mount.args(is_on.then_some("--writable-mappings")));
            node.wait_until_mounted();
            node
        });
        assert!(first.wait().success());
        successor.wait_for_log("only an unmount changes that");
        fs::write(successor.path("file"), [7]).unwrap();
        let due = if at_first { Ok(7) } else { Err(Errno::NODEV) };
        assert_eq!(load(&read_write(&successor.path("file"))), due);
        assert_eq!(load(&File::open(successor.path("file")).unwrap()), Ok(7));
    }
    farm.finish();
}
