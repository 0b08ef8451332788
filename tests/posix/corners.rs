//! The corners of POSIX and Linux that pjdfstest leaves out, each done on one node and seen from another.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::process::Command;

use crate::common::*;
use rustix::fs::{CWD, FallocateFlags, RenameFlags, SeekFrom, XattrFlags, fallocate, renameat_with, seek};
use rustix::fs::{Mode, OFlags, getxattr, listxattr, removexattr, setxattr};
use rustix::io::Errno;

const MIB: u64 = 1 << 20;

/// Runs a script on a fresh farm. It has `as USER[:GROUP] COMMAND`, `refused COMMAND` and `is VALUE COMMAND`.
#[track_caller]
fn check(script: &str) {
    const HELPERS: &str = r#"
        set -x
        umask 022
        as() { setpriv --reuid ${1%:*} --regid ${1#*:} --clear-groups "${@:2}"; }
        refused() { if "$@"; then exit 1; fi; }
        is() { [ "$("${@:2}")" = "$1" ]; }
    "#;
    let farm = Farm::new(2);
    farm.shell(&format!("{HELPERS}{script}"));
    farm.finish();
}

#[test]
fn an_acl_grants_and_masks_and_follows_the_mode() {
    check(
        "echo secret > 0/file; chmod 600 0/file
        refused as 1001 cat 1/file
        setfacl -m u:1001:rw,g:2000:r 0/file
        is 660 stat -c %a 1/file
        as 1001 tee -a 1/file <<< more; as 1002:2000 cat 1/file
        refused as 1002:2000 tee -a 1/file <<< more; refused as 1002 cat 1/file
        refused as 1001 setfacl -m u:1002:r 1/file
        chmod g-w 0/file
        getfacl -n 1/file | grep -x mask::r--
        refused as 1001 tee -a 1/file <<< more; as 1001 cat 1/file
        setfacl -b 0/file
        refused as 1001 cat 1/file
        setfacl -m o::r 1/file
        is 604 stat -c %a 0/file; is '' getfattr -m - 0/file",
    );
}

#[test]
fn a_default_acl_is_inherited_in_place_of_the_umask() {
    check(
        "mkdir 0/show; setfacl -d -m u:1001:rwx,o::- 0/show
        umask 077; mkdir 1/show/shot; touch 1/show/shot/frame; mkfifo 1/show/pipe; ln -s shot 1/show/link
        is '770 660 660 777 ' stat --printf '%a ' 0/show/{shot,shot/frame,pipe,link}
        getfacl -n 0/show/shot | grep -x default:user:1001:rwx
        as 1001 tee 0/show/shot/{frame,new} <<< pixels; refused as 1002 ls 0/show/shot
        setfacl -k 0/show; touch 1/show/plain
        is 600 stat -c %a 0/show/plain
        refused setfacl -d -m u:1001:r 0/show/plain",
    );
}

#[test]
fn sticky_and_set_id_bits_do_their_work() {
    check(
        "mkdir -m 1777 0/tmp; as 1001 touch 0/tmp/mine
        refused as 1002 rm -f 1/tmp/mine; refused as 1002 mv 1/tmp/{mine,yours}; as 1001 rm 1/tmp/mine

        mkdir 0/team; chgrp 2000 0/team; chmod 2777 0/team
        as 1001 mkdir 1/team/dir; as 1001 touch 1/team/file
        is '2755 2000 644 2000 ' stat --printf '%a %g ' 0/team/{dir,file}

        for change in 'tee -a' tee 'truncate -s 1' 'fallocate -l 1M' 'fallocate -p -l 1'; do
            echo program > 0/program; chmod 6777 0/program
            $change 1/program <<< root; is 6777 stat -c %a 0/program
            as 1001 $change 1/program <<< user; is '777 777 ' stat --printf '%a ' {1,0}/program
        done
        chmod 6777 0/program; chown 1001 1/program; is 777 stat -c %a 0/program
        chown 1001:2000 0/program; chmod 2775 0/program
        as 1001 setfacl -m u:1002:r 1/program; is 775 stat -c %a 0/program

        cp /usr/bin/id 0/id; chmod 4755 0/id
        is 1001 as 1001 1/id -u
        setfattr -n security.capability -v 0x0100000200200000000000000000000000000000 0/id
        echo >> 1/id; refused getfattr -n security.capability 0/id",
    );
}

#[test]
fn special_files_keep_their_kind_and_devices_stay_shut() {
    check(
        "mkfifo 0/pipe; mknod 0/null c 1 3; mknod 0/disk b 259 70000; ln -s $(printf %04000d 7) 0/link
        is 'fifo 0:0,character special file 1:3,block special file 103:11170,' stat --printf '%F %t:%T,' 1/{pipe,null,disk}
        is $(printf %04000d 7) readlink 1/link
        refused cat 1/null; refused as 1001 mknod 1/mine c 1 3
        echo through > 1/pipe & is through cat 1/pipe
        ln 1/pipe 1/second; is 2 stat -c %h 0/pipe",
    );
}

#[test]
fn extended_attributes_keep_their_flags_sizes_and_privacy() {
    let farm = Farm::new(2);
    let (here, there) = (farm.path(0, "file"), farm.path(1, "file"));
    fs::write(&here, "").unwrap();
    let get = |name: &str, room: usize| {
        let mut value = vec![0; room];
        getxattr(&there, name, &mut value[..]).map(|len| value[..len].to_vec())
    };
    assert_eq!(setxattr(&here, "user.a", b"", XattrFlags::REPLACE), Err(Errno::NODATA));
    assert_eq!(get("user.a", 1), Err(Errno::NODATA));
    for value in [0, 1, 4000, 65536, 100].map(|len| contents(len as u64, len)) {
        setxattr(&here, "user.a", &value, XattrFlags::empty()).unwrap();
        assert_eq!(get("user.a", 65536).unwrap(), value);
    }
    assert_eq!(get("user.a", 99), Err(Errno::RANGE));
    assert_eq!(farm.shell("getfattr --only-values -n user.a 1/file | wc -c"), "100\n");
    assert_eq!(setxattr(&there, "user.a", b"", XattrFlags::CREATE), Err(Errno::EXIST));
    assert_eq!(setxattr(&there, "unknown.a", b"", XattrFlags::empty()), Err(Errno::OPNOTSUPP));
    assert_eq!(listxattr(&there, &mut [0u8; 3][..]), Err(Errno::RANGE));

    setxattr(&here, "trusted.b", b"root's", XattrFlags::CREATE).unwrap();
    let names =
        |user| farm.shell(&format!("setpriv --reuid {user} getfattr -m - 1/file 2>&1 | tail -n +2 | xargs"));
    assert_eq!([names(0), names(1001)], ["trusted.b user.a\n", "user.a\n"]);
    farm.shell("! setpriv --reuid 1001 setfattr -n user.c -v 1 1/file");
    removexattr(&here, "user.a").unwrap();
    assert_eq!(removexattr(&there, "user.a"), Err(Errno::NODATA));
    farm.finish();
}

#[test]
fn space_is_set_aside_and_punched_and_seeks_find_the_holes() {
    let farm = Farm::new(2);
    let here = File::create(farm.path(0, "file")).unwrap();
    let there = File::open(farm.path(1, "file")).unwrap();
    let size_and_space = || there.metadata().map(|found| (found.len(), found.blocks() * 512 / MIB)).unwrap();
    fallocate(&here, FallocateFlags::KEEP_SIZE, 0, 8 * MIB).unwrap();
    assert_eq!(size_and_space(), (0, 8));
    fallocate(&here, FallocateFlags::empty(), 0, 6 * MIB).unwrap();
    assert_eq!(size_and_space(), (6 * MIB, 8));

    let mut expected = contents(1, 4 * MIB as usize);
    here.write_all_at(&expected, 0).unwrap();
    fallocate(&here, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, MIB - 5, 2 * MIB + 10).unwrap();
    expected[MIB as usize - 5..3 * MIB as usize + 5].fill(0);
    expected.resize(6 * MIB as usize, 0);
    assert!(fs::read(farm.path(1, "file")).unwrap() == expected);
    assert_eq!(size_and_space(), (6 * MIB, 6));

    assert_eq!(seek(&there, SeekFrom::Hole(0)), Ok(MIB));
    assert_eq!(seek(&there, SeekFrom::Data(MIB)), Ok(3 * MIB));
    assert_eq!(seek(&there, SeekFrom::Hole(3 * MIB)), Ok(4 * MIB));
    assert_eq!(seek(&there, SeekFrom::Data(4 * MIB)), Err(Errno::NXIO));
    assert_eq!(seek(&there, SeekFrom::Hole(6 * MIB)), Err(Errno::NXIO));
    here.write_all_at(b"buffered", 5 * MIB).unwrap();
    assert_eq!(seek(&here, SeekFrom::Data(4 * MIB)), Ok(5 * MIB));

    assert_eq!(fallocate(&here, FallocateFlags::empty(), 0, 1 << 40), Err(Errno::NOSPC));
    assert_eq!(there.metadata().unwrap().len(), here.metadata().unwrap().len());
    drop((here, there));
    farm.finish();
}

#[test]
fn what_a_refused_preallocation_has_set_aside_shows_at_once() {
    let farm = Farm::with(1, Setup { size: "512M", ..Setup::default() });
    let [file, ballast] = ["file", "ballast"].map(|name| File::create(farm.path(0, name)).unwrap());
    let usage = rustix::fs::fstatvfs(&file).unwrap();
    fallocate(&ballast, FallocateFlags::empty(), 0, usage.f_bfree * usage.f_frsize - 32 * MIB).unwrap();
    assert_eq!(file.metadata().unwrap().blocks(), 0);
    assert_eq!(fallocate(&file, FallocateFlags::empty(), 0, 64 * MIB), Err(Errno::NOSPC));
    assert!(file.metadata().unwrap().blocks() > 0);
    drop((file, ballast));
    farm.finish();
}

#[test]
fn the_bytes_of_a_refused_write_are_not_left_in_an_old_kernels_pages() {
    let farm = Farm::with(0, Setup { size: "512M", ..Setup::default() });
    farm.spawn(0, |mount| _ = mount.arg("--oldest-kernel")).wait_until_mounted();
    let ballast = File::create(farm.path(0, "ballast")).unwrap();
    let file = File::options().read(true).write(true).create_new(true).open(farm.path(0, "file")).unwrap();
    file.set_len(1024 * MIB).unwrap();
    let usage = rustix::fs::fstatvfs(&file).unwrap();
    fallocate(&ballast, FallocateFlags::empty(), 0, usage.f_bfree * usage.f_frsize - 32 * MIB).unwrap();

    // Part of a page that is cached already.
    let read = |offset| {
        let mut bytes = [1; 4];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes).unwrap()
    };
    let refusal = (0..1024 * MIB).step_by(4096).find_map(|offset| {
        read(offset);
        file.write_all_at(b"full", offset).err().map(|error| (error.kind(), read(offset)))
    });
    assert_eq!(refusal, Some((std::io::ErrorKind::StorageFull, [0; 4])));
    drop((file, ballast));
    farm.finish();
}

#[test]
fn direct_cached_and_mapped_access_agree_on_one_node_and_across_two() {
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "file"), [0; 8192]).unwrap();
    let open = |node, flags| {
        File::options().read(true).write(true).custom_flags(flags).open(farm.path(node, "file")).unwrap()
    };
    let files = [open(0, libc::O_DIRECT), open(0, 0), open(1, libc::O_DIRECT), open(1, 0)];
    let mappings = [Mapping::new(&files[1], 8192, true), Mapping::new(&files[3], 8192, true)];
    let expect = |value: u8| {
        for file in &files {
            let mut page = [0; 4096];
            file.read_exact_at(&mut page, 4096).unwrap();
            assert_eq!(page[9], value);
        }
        assert_eq!(mappings.each_ref().map(|mapping| mapping.get(4096 + 9)), [value; 2]);
    };
    for (value, file) in (1..).zip(&files) {
        file.write_all_at(&[value; 4096], 4096).unwrap();
        expect(value);
        let mapping = &mappings[usize::from(value % 2)];
        mapping.set(4096 + 9, !value);
        mapping.sync();
        expect(!value);
    }
    drop((mappings, files));
    farm.finish();
}

#[test]
fn rename_can_refuse_to_replace_and_can_exchange_a_file_with_a_directory() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/a/dir/inner 0/b; echo file > 0/b/file; ls -lR 1");
    let rename = |flags| renameat_with(CWD, farm.path(0, "a/dir"), CWD, farm.path(0, "b/file"), flags);
    assert_eq!(rename(RenameFlags::NOREPLACE), Err(Errno::EXIST));
    rename(RenameFlags::EXCHANGE).unwrap();
    assert_eq!(farm.shell("cd 1; cat a/dir; ls b/file; stat -c %h a b"), "file\ninner\n2\n3\n");
    farm.finish();
}

#[test]
fn an_open_that_is_refused_for_a_running_program_does_not_empty_it() {
    let farm = Farm::new(1);
    let program = farm.path(0, "sleep");
    farm.shell("cp /bin/sleep 0/");
    let mut command = Command::new(&program);
    command.arg("600");
    let running = farm.start(command);
    let empty = || rustix::fs::open(&program, OFlags::RDONLY | OFlags::TRUNC, Mode::empty()).map(drop);
    assert_eq!(empty(), Err(Errno::TXTBSY));
    farm.shell("cmp 0/sleep /bin/sleep");
    running.kill();
    assert_eq!(empty(), Ok(()));
    farm.finish();
}
