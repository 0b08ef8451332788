//! What `chattr` has set on one node binds every user of every node at once, root too.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;

use crate::common::Farm;

/// For a script: `refused COMMAND` fails unless that says `EPERM`.
const REFUSED: &str = r#"refused() { ! said=$(bash -c "$1" 2>&1) && [[ $said == *"not permitted"* ]] || { echo "$1: $said" >&2; exit 1; }; }"#;

/// What both flags forbid for the file `$f`.
const CHANGES: &str = r#""rm -f $f" "mv $f $f.old" "ln $f $f.link" "touch $f.new; mv -f $f.new $f" "chmod 600 $f" \
    "chown 7 $f" "truncate -s 1 $f" "echo x >$f" "exec 3<>$f" "touch -d 2001-01-01 $f" "setfattr -n user.a -v 1 $f" \
    "setfattr -n trusted.a -v 1 $f" "setfacl -m u:7:r $f" "fallocate -p -l 1 $f""#;

#[test]
fn a_protected_file_is_safe_from_every_node_and_stays_so_after_a_crash() {
    let farm = Farm::new(2);
    farm.shell(&format!(
        r#"{REFUSED}
        echo asset >0/asset; echo one >0/log; cat 1/asset 1/log >/dev/null
        chattr +i 0/asset; chattr +ad 0/log
        for f in {{0,1}}/{{asset,log}}; do for change in {CHANGES}; do refused "$change"; done; done
        refused "echo x >>1/asset"; refused "touch 1/asset"
        echo two >>1/log; touch 1/log; sync 0/."#
    ));
    farm.node(0).kill();
    farm.mount(0);
    let flags = farm.shell("lsattr 0/asset 1/log | tr -d -");
    assert_eq!(flags.trim(), "i 0/asset\nad 1/log");
    assert_eq!(farm.shell("cat 0/asset 0/log").trim(), "asset\none\ntwo");
    farm.shell("chattr -ia 1/asset 1/log; echo new >0/asset; rm 0/asset 0/log");
    farm.finish();
}

#[test]
fn a_directory_that_many_nodes_have_been_changing_is_protected_at_once() {
    let farm = Farm::new(3);
    farm.shell(&format!(
        r#"{REFUSED}
        mkdir 0/out; for n in {{1..20}}; do for node in 0 1 2; do touch $node/out/$node.$n; done; done
        chattr +a 0/out
        for node in 0 1 2 0 1 2; do
            mktemp -p $node/out
            for change in "rm out/$node.1" "mv out/$node.1 out/x" "mv out/$node.1 ." "mv out in"; do refused "cd $node; $change"; done
        done
        chattr -a +i 1/out
        for node in 0 1 2; do
            echo data >$node/out/$node.1; touch $node/new
            for change in "touch out/x" "mkdir out/x" "ln new out" "mv new out" "rm out/$node.2"; do refused "cd $node; $change"; done
        done
        chattr -i 2/out; rm -r 0/out"#
    ));
    farm.finish();
}

#[test]
fn descriptors_that_were_open_before_are_bound_too_and_lose_nothing_that_they_had_written() {
    let farm = Farm::with_writable_mappings(2);
    for (setter, name) in [(0, "here"), (1, "there")] {
        let mut file = File::create(farm.path(0, name)).unwrap();
        file.write_all(b"before").unwrap();
        farm.shell(&format!("chattr +a {setter}/{name}"));
        assert_eq!(file.write_at(b"x", 0).unwrap_err().raw_os_error(), Some(libc::EPERM));
        assert_eq!(file.set_len(0).unwrap_err().raw_os_error(), Some(libc::EPERM));
        file.write_all(b", more").unwrap();
        farm.shell(&format!("chattr +i {setter}/{name}"));
        assert_eq!(file.write(b"x").unwrap_err().raw_os_error(), Some(libc::EPERM));
        file.sync_all().unwrap();
        assert_eq!(fs::read(farm.path(1, name)).unwrap(), b"before, more");

        let script = format!(
            "import mmap, os, subprocess
open('0/{name}.map', 'w').write('..')
pages = mmap.mmap(os.open('0/{name}.map', os.O_RDWR), 2)
pages[:1] = b'a'
subprocess.run(['chattr', '+i', '{setter}/{name}.map'], check=True)
pages[1:] = b'b'
try: pages.flush()
except OSError: print('refused', open('0/{name}.map').read(), open('1/{name}.map').read())"
        );
        assert_eq!(farm.shell(&format!("python3 -c \"{script}\"")).trim(), "refused a. a.");
    }
    farm.finish();
}

#[test]
fn an_owner_may_set_only_the_flags_that_protect_nothing_and_unknown_ones_are_refused() {
    let farm = Farm::new(2);
    farm.shell(&format!(
        r#"{REFUSED}
        touch 0/mine; chown 7 0/mine; cd 1
        as() {{ echo "setpriv --reuid $1 --regid $1 --clear-groups chattr $2 mine"; }}
        refused "$(as 7 +i)"; refused "$(as 8 +d)"; $(as 7 +d)
        chattr +a ../0/mine; refused "$(as 7 -a)"
        [[ $(chattr +c mine 2>&1) == *"not supported"* && $(lsattr mine | tr -d -) == "ad mine" ]]"#
    ));
    farm.finish();
}

#[test]
fn a_store_that_a_flag_forbids_leaves_the_times_alone() {
    let farm = Farm::with_writable_mappings(2);
    farm.shell("head -c 9000 /dev/zero >0/master; touch -d @1000 0/master");
    let file = std::fs::File::options().read(true).write(true).open(farm.path(0, "master")).unwrap();
    farm.shell("chattr +i 1/master");
    let mapping = crate::common::Mapping::new(&file, 4096, true);
    mapping.set(0, 1);
    assert!(mapping.try_sync().is_err());
    assert_eq!(farm.shell("stat -c %Y {0,1}/master; cmp -n 9000 1/master /dev/zero"), "1000\n1000\n");
}
