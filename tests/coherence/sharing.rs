//! Many nodes working on one volume, through real mounts.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use crate::common::{Farm, Setup, contents, in_parallel, wait_until};

/// What a volume may keep for itself once it has been used: a few blocks, not a few files.
const OVERHEAD_BYTES: u64 = 256 << 10;

fn wait_for_space(farm: &Farm, node: usize, free_bytes: u64) {
    wait_until("the space to return", || farm.node(node).free_bytes() + OVERHEAD_BYTES >= free_bytes);
}

#[test]
fn a_tree_untarred_on_one_node_is_identical_on_a_second_and_removed_from_a_third() {
    let farm = Farm::new(3);
    let source = farm.dir().join("source");
    fs::create_dir(&source).unwrap();
    for index in 0..400 {
        let dir = source.join(format!("many/{}/{}", index % 3, index % 7));
        fs::create_dir_all(&dir).unwrap();
        fs::write(dir.join(format!("file {index} é")), contents(index, (index * index) as usize)).unwrap();
    }
    farm.shell(&format!(
        "cd ../source
         for sources in {}/../../{{crates,tools}}/*/src; do crate=$(basename $(dirname $sources)); mkdir $crate; cp -a $sources $crate; done
         ln cli/src/main.rs hard; ln -s cli/src soft; mkfifo pipe; truncate -s 50M sparse; echo end >> sparse
         chown 12:34 hard; chmod 2750 many; touch $(printf 'n%.0s' {{1..255}})
         tar --sparse --format=posix -cf ../source.tar .",
        env!("CARGO_MANIFEST_DIR"),
    ));
    let free_bytes = farm.node(0).free_bytes();

    farm.shell(
        "describe() { (cd $1; find . -mindepth 1 -printf '%p %y %m %U:%G %T@ %l ' \\( -type d -printf '\\n' -o -printf '%s %n\\n' \\) | sort); }
         mkdir 0/tree; tar -xf ../source.tar -C 0/tree
         tar --compare -f ../source.tar -C 1/tree
         diff <(describe ../source) <(describe 1/tree)",
    );
    wait_until("the tree to take space", || farm.node(1).free_bytes() + (15 << 20) < free_bytes);

    farm.shell("rm -r 2/tree; [ -z \"$(find 0/ 1/ 2/ -mindepth 1)\" ]");
    wait_for_space(&farm, 0, free_bytes);
    farm.finish();
}

fn directories_under(path: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    children.flat_map(|child| [directories_under(&child), vec![child]].concat()).collect()
}

#[test]
fn opposing_renames_of_directories_neither_deadlock_nor_make_a_loop() {
    const NODES: usize = 6;
    const NAMES: [&str; 4] = ["a", "b", "c", "d"];
    let farm = Farm::new(NODES);
    NAMES.iter().for_each(|name| fs::create_dir(farm.path(0, name)).unwrap());
    let moves = AtomicUsize::new(0);
    in_parallel(NODES, |node| {
        for round in 0.. {
            if moves.load(SeqCst) >= 600 {
                break;
            }
            // Neighbouring nodes try to put each of two directories into the other.
            let pair = [NAMES[round % 4], NAMES[(round + 1 + round / 4 % 3) % 4]];
            let (inner, outer) = (pair[node % 2], pair[1 - node % 2]);
            let nested = farm.path(node, outer).join(inner);
            for (from, to) in [(&farm.path(node, inner), &nested), (&nested, &farm.path(node, inner))] {
                match fs::rename(from, to) {
                    Ok(()) => _ = moves.fetch_add(1, SeqCst),
                    Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidInput) => {}
                    Err(error) => panic!("{} to {}: {error}", from.display(), to.display()),
                }
            }
        }
    });
    for node in 0..NODES {
        let found = directories_under(&farm.path(node, ""));
        let mut names: Vec<_> = found.iter().map(|path| path.file_name().unwrap()).collect();
        names.sort();
        assert_eq!(names, NAMES, "node {node} finds {found:?}");
    }
    farm.finish();
}

#[test]
fn files_moved_both_ways_between_directories_are_never_lost_or_doubled() {
    const NODES: usize = 6;
    let farm = Farm::new(NODES);
    farm.shell("mkdir 0/left 0/right; touch 0/left/{0..9}");
    in_parallel(NODES, |node| {
        let (from, to) = [("left", "right"), ("right", "left")][node % 2];
        for name in (0..300).map(|round| round % 10) {
            let moved = fs::rename(
                farm.path(node, format!("{from}/{name}")),
                farm.path(node, format!("{to}/{name}")),
            );
            assert!(
                moved.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::NotFound),
                "{moved:?}"
            );
        }
    });
    assert_eq!(farm.shell("find 1/ -type f -printf '%f\\n' | sort | tr -d '\\n'"), "0123456789");
    farm.finish();
}

#[test]
fn appends_from_sixteen_nodes_lose_nothing() {
    const NODES: usize = 16;
    const LINES: usize = 100;
    let farm = Farm::with(NODES, Setup { slots: NODES as u16, ..Setup::default() });
    let line = |node: usize, index: usize| format!("{node} {index} {}\n", "x".repeat(index * 37 % 900));
    in_parallel(NODES, |node| {
        // All race to create it, too.
        let mut log = File::options().create(true).append(true).open(farm.path(node, "log")).unwrap();
        (0..LINES).for_each(|index| log.write_all(line(node, index).as_bytes()).unwrap());
    });
    let mut next = [0; NODES];
    for found in fs::read_to_string(farm.path(3, "log")).unwrap().split_inclusive('\n') {
        let node: usize = found.split(' ').next().unwrap().parse().unwrap();
        assert_eq!(found, line(node, next[node]));
        next[node] += 1;
    }
    assert_eq!(next, [LINES; NODES]);
    farm.finish();
}

#[test]
fn an_exclusive_create_has_exactly_one_winner() {
    let farm = Farm::new(4);
    let won = in_parallel(4, |node| {
        let wins = |name: &usize| match File::create_new(farm.path(node, name.to_string())) {
            Ok(_) => true,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
            Err(error) => panic!("{error}"),
        };
        (0..200).filter(wins).collect::<Vec<_>>()
    });
    let mut won = won.concat();
    won.sort();
    assert_eq!(won, Vec::from_iter(0..200));
    farm.finish();
}

#[test]
fn a_file_unlinked_while_open_elsewhere_lives_until_it_is_closed() {
    let farm = Farm::new(3);
    let free_bytes = farm.node(0).free_bytes();
    let mut data = contents(1, 8 << 20);
    fs::write(farm.path(0, "file"), &data).unwrap();
    let mut file = File::options().read(true).write(true).open(farm.path(1, "file")).unwrap();
    fs::remove_file(farm.path(2, "file")).unwrap();
    assert!(!farm.path(1, "file").exists());
    // Whoever freed it too early would now write over it.
    for node in [0, 2] {
        fs::write(farm.path(node, "other"), contents(2, 16 << 20)).unwrap();
        fs::remove_file(farm.path(node, "other")).unwrap();
    }

    file.write_all_at(b"more", data.len() as u64).unwrap();
    data.extend(b"more");
    let mut found = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut found)).unwrap();
    assert!(found == data);
    assert_eq!(file.metadata().unwrap().nlink(), 0);
    drop(file);
    wait_for_space(&farm, 0, free_bytes);
    farm.finish();
}

#[test]
fn a_listing_shows_each_lasting_name_once_while_others_come_and_go() {
    let farm = Farm::new(2);
    let lasting: BTreeSet<_> = (0..3000).map(|index| format!("lasting-{index}")).collect();
    lasting.iter().for_each(|name| drop(File::create(farm.path(0, name)).unwrap()));
    let mut seen = BTreeSet::new();
    for (index, entry) in fs::read_dir(farm.path(1, "")).unwrap().enumerate() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert!(seen.insert(name.clone()), "{name} came twice");
        if index < 2000 {
            File::create(farm.path(0, format!("passing-{index}"))).unwrap();
        }
        if index < 2000 && index % 3 == 2 {
            fs::remove_file(farm.path(0, format!("passing-{}", index - 1))).unwrap();
        }
    }
    assert!(seen.is_superset(&lasting));
    farm.finish();
}

#[test]
fn a_full_volume_fails_the_write_and_can_be_emptied() {
    let farm = Farm::with(2, Setup { size: "256M", slots: 2, journal_size: "4M", ..Setup::default() });
    let free_bytes = farm.node(0).free_bytes();
    fs::write(farm.path(1, "keep"), "precious").unwrap();
    let (mut file, chunk) = (File::create(farm.path(0, "big")).unwrap(), contents(1, 1 << 20));
    let mut written = 0;
    let error = loop {
        match file.write(&chunk) {
            Ok(len) => written += len as u64,
            Err(error) => break error,
        }
    };
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert!(written > free_bytes / 100 * 95, "only {written} of {free_bytes} bytes fitted");
    file.sync_all().expect("what a write accepted has its space");
    drop(file);
    assert_eq!(fs::metadata(farm.path(1, "big")).unwrap().len(), written);

    fs::remove_file(farm.path(1, "big")).unwrap();
    fs::write(farm.path(0, "again"), contents(2, 100 << 20)).unwrap();
    assert_eq!(fs::read(farm.path(0, "keep")).unwrap(), b"precious");
    farm.finish();
}

#[test]
fn a_file_of_terabytes_keeps_its_holes() {
    let farm = Farm::new(2);
    let file = File::create(farm.path(0, "sparse")).unwrap();
    let offsets = [0, 5 << 30, (3 << 40) + 4000];
    offsets.iter().for_each(|&offset| file.write_all_at(&contents(offset, 200), offset).unwrap());
    let file = File::open(farm.path(1, "sparse")).unwrap();
    for offset in offsets {
        let mut found = [1; 200];
        file.read_exact_at(&mut found, offset).unwrap();
        assert_eq!(found[..], contents(offset, 200));
        file.read_exact_at(&mut found, offset / 2 + 1000).unwrap();
        assert_eq!(found, [0; 200]);
    }
    assert!(file.metadata().unwrap().blocks() * 512 < 1 << 20);
    assert_eq!(rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(1 << 20)), Ok(5 << 30));
    drop(file);
    farm.finish();
}

#[test]
fn a_program_does_not_start_while_another_node_has_it_open_for_writing() {
    let farm = Farm::new(3);
    let script =
        "starts() { for node in 0 2; do env $node/$1 2>&1 | grep -c 'Text file busy' || true; done; }
        cp /bin/true 0/old; 0/old; 2/old
        exec 3>>1/old 4<1/old; starts old; exec 3>&-; starts old
        exec 3>>1/old; starts old; exec 3>&- 4<&-
        exec 3>1/new; cat /bin/true >&3; chmod +x 1/new; starts new; exec 3>&-; starts new";
    assert_eq!(farm.shell(&format!("export LC_ALL=C; {script}")).replace('\n', ""), "1100111100");
    farm.finish();
}

#[test]
fn a_file_that_is_being_written_does_not_start_once_another_node_has_made_it_executable() {
    let farm = Farm::new(3);
    let script =
        "starts() { for node in 0 2; do env $node/$1 2>&1 | grep -c 'Text file busy' || true; done; }
        exec 3>1/new; cat /bin/true >&3; chmod +x 0/new; starts new; exec 3>&-; starts new
        chmod -x 0/new; exec 3>>1/new; setfacl -m u::rwx 0/new; starts new; exec 3>&-; starts new";
    assert_eq!(farm.shell(&format!("export LC_ALL=C; {script}")).replace('\n', ""), "11001100");
    farm.finish();
}

#[test]
fn a_running_program_is_kept_from_writers_on_every_node_until_it_ends() {
    let farm = Farm::new(2);
    // In other processes, since a child of this one could keep a copy of a descriptor.
    let script = "cp /bin/cat 0/cat; mkfifo ../in ../out
        0/cat <../in >../out & exec 3>../in 4<../out; echo >&3; read <&4
        for node in 0 1; do
            (: >>$node/cat) 2>&1 | grep -c 'Text file busy' || true
            python3 -c \"import os; os.truncate('$node/cat', 0)\" 2>&1 | grep -c 'Text file busy' || true
        done
        cmp /bin/cat 1/cat; exec 3>&-; wait; cp /bin/true 1/cat; 0/cat";
    assert_eq!(farm.shell(&format!("export LC_ALL=C; {script}")), "1\n".repeat(4));
    farm.finish();
}

#[test]
fn a_running_program_is_kept_from_writers_though_it_has_lost_its_execute_bits() {
    let farm = Farm::new(3);
    let script = "mkfifo ../in ../out
        for clear in 'chmod a-x 0/cat' 'chmod a-x 2/cat' 'setfacl --set u::rw,g::r,o::r 1/cat'; do
            install /bin/cat 0/cat; 0/cat <../in >../out & exec 3>../in 4<../out; echo >&3; read <&4; $clear
            for node in 0 1 2; do
                (: >>$node/cat) 2>&1 | grep -c 'Text file busy' || true
                python3 -c \"import os; os.truncate('$node/cat', 0)\" 2>&1 | grep -c 'Text file busy' || true
            done
            cmp /bin/cat 1/cat; exec 3>&- 4<&-; wait; echo over >1/cat
        done";
    assert_eq!(farm.shell(&format!("export LC_ALL=C; {script}")), "1\n".repeat(18));
    // From then on it is a file like any other, which is opened without a word to its readers.
    let reader = File::open(farm.path(2, "cat")).unwrap();
    fs::metadata(farm.path(1, "cat")).unwrap();
    farm.node(2).pause();
    let began = std::time::Instant::now();
    let writer = File::options().write(true).open(farm.path(1, "cat")).unwrap();
    let took = began.elapsed();
    farm.node(2).resume();
    assert!(took < std::time::Duration::from_secs(2), "the open took {took:?}");
    drop((reader, writer));
    farm.finish();
}
