//! Permission checks go by the current mode, however fast it changes and whoever holds the directory.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};

use crate::common::{Farm, in_parallel, wait_until};
use rustix::process::Uid;

const VERSIONS: u32 = 1500;

/// Three different modes in a row let a stranger in, and then three keep him out.
fn mode(version: u32) -> u32 {
    0o700 | ((version % 3) << 1) | if admits(version) { 0o011 } else { 0 }
}

fn admits(version: u32) -> bool {
    version % 6 < 3
}

/// Has node 0 go through the modes of `dir`, while a stranger on node 1 walks through it to `path` and
/// `bystanders` more nodes make files there. Returns how often the answer was certain, and how often wrong.
fn race_with_modes(path: &str, bystanders: usize) -> (usize, usize) {
    let farm = Farm::new(2 + bystanders);
    farm.shell("mkdir -m 711 0/dir 0/dir/inner");
    let root = File::open(farm.path(1, "")).unwrap();
    let [begun, done, entered] = [0; 3].map(AtomicU32::new);
    let change = |version| {
        while entered.load(SeqCst) != version - 1 {
            std::thread::yield_now();
        }
        begun.store(version, SeqCst);
        fs::set_permissions(farm.path(0, "dir"), Permissions::from_mode(mode(version))).unwrap();
        done.store(version, SeqCst);
    };
    let enter = || {
        let oldest = done.load(SeqCst);
        entered.store(oldest, SeqCst);
        let is_in = rustix::fs::openat(&root, path, rustix::fs::OFlags::PATH, 0.into()).is_ok();
        (oldest / 3 == begun.load(SeqCst) / 3).then_some(is_in == admits(oldest))
    };
    let verdicts = in_parallel(2 + bystanders, |node| {
        let rounds = (0..).take_while(|_| done.load(SeqCst) < VERSIONS);
        match node {
            0 => (1..=VERSIONS).for_each(change),
            1 => {
                rustix::thread::set_thread_uid(Uid::from_raw(7000)).unwrap();
                return rounds.filter_map(|_| enter()).collect();
            }
            _ => rounds
                .for_each(|round| _ = File::create(farm.path(node, format!("dir/{node}.{round}"))).unwrap()),
        }
        Vec::new()
    });
    drop(root);
    farm.finish();
    (verdicts[1].len(), verdicts[1].iter().filter(|is_right| !**is_right).count())
}

fn expect_no_change_of_mode_missed(path: &str) {
    for bystanders in [0, 2] {
        let (certain, wrong) = race_with_modes(path, bystanders);
        assert!(certain > 0 && wrong == 0, "{wrong} of {certain} were wrong, with {bystanders} bystanders");
    }
}

#[test]
fn a_check_that_overlaps_one_change_of_mode_does_not_miss_the_one_before() {
    expect_no_change_of_mode_missed("dir/inner");
}

#[test]
fn nor_does_a_check_on_the_way_to_a_dot() {
    expect_no_change_of_mode_missed("dir/.");
}

#[test]
fn a_hot_directory_shows_every_change_of_its_times_and_mode() {
    let farm = Farm::new(3);
    let counter = |name: &str| (0..3).map(|node| farm.node(node).counter(name)).sum::<u64>();
    let mut dirs = 0..;
    wait_until("owners to have made many changes", || {
        let dir = dirs.next().unwrap().to_string();
        fs::create_dir(farm.path(0, &dir)).unwrap();
        let modified = |node| fs::metadata(farm.path(node, &dir)).unwrap().modified().unwrap();
        for round in 0..30 {
            let (maker, watcher) = (round % 3, (round + 1) % 3);
            let before = modified(watcher);
            File::create(farm.path(maker, format!("{dir}/{round}"))).unwrap();
            assert!(modified(watcher) > before && modified(watcher) == modified(maker));
        }
        farm.shell(&format!(
            "guest() {{ setpriv --reuid 7000 --regid 7000 --clear-groups \"$@\"; }}
             for n in 0 1 2; do guest cat $n/{dir}/0; touch $n/{dir}/more$n; done
             chmod 700 0/{dir}
             for n in 1 2 0 1 2; do touch $n/{dir}/still$n$RANDOM; if guest cat $n/{dir}/0; then exit 1; fi; done"
        ));
        counter("/fs/changes_served") >= 100
    });
    farm.finish();
}

#[test]
fn a_file_that_is_being_written_on_one_node_obeys_a_change_of_mode_on_another() {
    const ROUNDS: u32 = 60;
    let farm = Farm::new(2);
    farm.shell("touch 0/log");
    let root = File::open(farm.path(1, "")).unwrap();
    let log = File::options().append(true).open(farm.path(1, "log")).unwrap();
    let [changed, checked] = [0; 2].map(AtomicU32::new);
    let is_readable = |round: u32| round.is_multiple_of(2);
    let wait = |turn: &AtomicU32, round| wait_until("the other's turn", || turn.load(SeqCst) == round);
    let change = |round| {
        wait(&checked, round - 1);
        let mode = if is_readable(round) { 0o644 } else { 0o600 };
        fs::set_permissions(farm.path(0, "log"), Permissions::from_mode(mode)).unwrap();
        changed.store(round, SeqCst);
    };
    let is_misjudged = |round: &u32| {
        wait(&changed, *round);
        let error = rustix::fs::openat(&root, "log", rustix::fs::OFlags::RDONLY, 0.into()).err();
        checked.store(*round, SeqCst);
        error != (!is_readable(*round)).then_some(rustix::io::Errno::ACCESS)
    };
    let misjudged = in_parallel(4, |role| {
        match role {
            0 => {
                rustix::thread::set_thread_uid(Uid::from_raw(7000)).unwrap();
                return (1..=ROUNDS).filter(is_misjudged).count();
            }
            1 => (1..=ROUNDS).for_each(change),
            _ => {
                while checked.load(SeqCst) < ROUNDS {
                    log.write_all_at(b"line\n", 0).unwrap();
                }
            }
        }
        0
    });
    assert_eq!(misjudged[0], 0, "of {ROUNDS}");
    drop((root, log));
    farm.finish();
}

#[test]
fn a_former_owner_cannot_use_his_rights_where_the_kernel_has_not_heard_of_the_new_one() {
    use rustix::fs::{Timespec, Timestamps, XattrFlags, fchmod, fremovexattr, fsetxattr, futimens};
    type Change<'a> = dyn Fn(&File) -> rustix::io::Result<()> + Sync + 'a;
    const ACL: &str = "system.posix_acl_access";
    // Version 2, and then everything for the owner, the group and all others.
    let acl =
        [[2, 0, 0, 0], [1, 0, 7, 0], [255; 4], [4, 0, 7, 0], [255; 4], [32, 0, 7, 0], [255; 4]].concat();
    let epoch = Timespec::default();
    let changes: [&Change; 4] = [
        &|file| fchmod(file, 0o777.into()),
        &|file| futimens(file, &Timestamps { last_access: epoch, last_modification: epoch }),
        &|file| fsetxattr(file, ACL, &acl, XattrFlags::empty()),
        &|file| fremovexattr(file, ACL),
    ];
    let farm = Farm::new(2);
    for (number, change) in changes.iter().enumerate() {
        farm.shell(&format!("touch 0/{number}; chown 7000 0/{number}"));
        let file = File::open(farm.path(1, number.to_string())).unwrap();
        let as_owner = || {
            in_parallel(1, |_| {
                rustix::thread::set_thread_uid(Uid::from_raw(7000)).and_then(|()| change(&file))
            })[0]
        };
        assert_eq!(as_owner(), Ok(()), "change {number}");
        farm.shell(&format!("chown 7001 0/{number}"));
        assert_eq!(as_owner(), Err(rustix::io::Errno::PERM), "change {number}");
    }
    let caps = "--inh-caps +fowner --ambient-caps +fowner";
    farm.shell(&format!("setpriv --reuid 7000 {caps} chmod 600 1/0"));

    // In a user namespace of his own he has every capability, but only over his own files.
    farm.shell(
        "touch 0/given; chown 7000:7000 0/given; exec 3< 1/given; chown 7001 0/given
         as_root() { setpriv --reuid 7000 --regid 7000 --clear-groups unshare -Ur \"$@\"; }
         if as_root true && as_root perl -e 'exit !chmod 0777, *STDIN' <&3; then exit 1; fi",
    );
    farm.finish();
}

#[test]
fn a_directorys_new_owner_is_obeyed_through_an_old_descriptor() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/dir");
    let dir = File::open(farm.path(1, "dir")).unwrap();
    farm.shell("chown 7000 0/dir");
    let outcome = in_parallel(1, |_| {
        rustix::thread::set_thread_uid(Uid::from_raw(7000))
            .and_then(|()| rustix::fs::fchmod(&dir, 0o700.into()))
    })[0];
    assert_eq!(outcome, Ok(()));
    drop(dir);
    farm.finish();
}

/// What user 7000 is told when he gives the file of an `O_PATH` descriptor to himself.
fn chown_as_new_owner(place: &rustix::fd::OwnedFd) -> rustix::io::Result<()> {
    let user = Uid::from_raw(7000);
    in_parallel(1, |_| {
        rustix::thread::set_thread_uid(user)?;
        rustix::fs::chownat(place, "", Some(user), None, rustix::fs::AtFlags::EMPTY_PATH)
    })[0]
}

#[test]
fn a_new_owner_is_obeyed_through_a_path_descriptor_once_its_node_has_heard_of_him() {
    let farm = Farm::new(2);
    farm.shell("touch 0/file; stat 1/file");
    let place = rustix::fs::open(farm.path(1, "file"), rustix::fs::OFlags::PATH, 0.into()).unwrap();
    farm.node(1).set_failpoints("fs.given_away.begin hold");
    farm.shell("chown 7000 0/file");
    let early = chown_as_new_owner(&place);
    farm.node(1).set_failpoints("");
    wait_until("the new owner to be obeyed", || chown_as_new_owner(&place).is_ok());
    drop(place);
    farm.finish();
    allmend_env::known_bug("new-owner-cannot-set-an-acl", "not permitted", move || assert_eq!(early, Ok(())));
}

/// What user 7000 is told when he changes the mode of `file`.
fn fchmod_as_new_owner(file: &File) -> rustix::io::Result<()> {
    in_parallel(1, |_| {
        rustix::thread::set_thread_uid(Uid::from_raw(7000))
            .and_then(|()| rustix::fs::fchmod(file, 0o600.into()))
    })[0]
}

#[test]
fn a_file_that_is_given_away_while_it_is_being_opened_obeys_its_new_owner() {
    let farm = Farm::new(2);
    farm.shell("touch 0/file; chown 7001 0/file");
    // The kernel has read the owner when it asks for the ACL.
    farm.node(1).set_failpoints("fuse.acl.begin hold");
    let file = std::thread::scope(|scope| {
        let opener = scope.spawn(|| File::open(farm.path(1, "file")).unwrap());
        farm.node(1).wait_for_failpoint("fuse.acl.begin");
        farm.shell("chown 7000 0/file");
        farm.node(1).set_failpoints("");
        opener.join().unwrap()
    });
    assert_eq!(fchmod_as_new_owner(&file), Ok(()));
    drop(file);
    farm.finish();
}

#[test]
fn such_an_open_waits_until_the_kernel_has_the_new_owner() {
    let farm = Farm::new(2);
    farm.shell("echo pixels >0/file; chown 7001 0/file");
    let (node, earlier) = (farm.node(1), File::open(farm.path(1, "file")).unwrap());
    node.set_failpoints("fuse.open.begin hold\nfs.given_away.begin hold");
    let (outcome, chown) = std::thread::scope(|scope| {
        let opener = scope.spawn(|| File::open(farm.path(1, "file")).unwrap());
        node.wait_for_failpoint("fuse.open.begin");
        let chown = start_chown(&farm, 0);
        node.wait_for_failpoint("fs.given_away.begin");
        node.set_failpoints(
            "fs.given_away.begin hold\nfuse.own_stat.arrived hold\nfuse.rights.before_store sleep:1",
        );
        let tries = || node.log().matches("failpoint fuse.rights.before_store\n").count();
        wait_until("the node to try again and again", || opener.is_finished() || tries() > 2);
        let was_early = opener.is_finished();
        node.clear_failpoints();
        ((was_early, fchmod_as_new_owner(&opener.join().unwrap())), chown)
    });
    assert_eq!(outcome, (false, Ok(())));
    assert!(chown.wait().success());
    drop(earlier);
    farm.finish();
}

/// Opens a file on node 1, and has node 0 give it to user 7000. Node 1 is kept from acting on the news.
fn with_news_held(farm: &Farm) -> (File, crate::common::Process) {
    farm.shell("touch 0/file");
    let file = File::open(farm.path(1, "file")).unwrap();
    farm.node(1).set_failpoints("fs.given_away.begin hold");
    let chown = start_chown(farm, 0);
    farm.node(1).wait_for_failpoint("fs.given_away.begin");
    (file, chown)
}

fn start_chown(farm: &Farm, node: usize) -> crate::common::Process {
    let mut chown = std::process::Command::new("chown");
    chown.arg("7000").arg(farm.path(node, "file"));
    farm.start(chown)
}

#[test]
fn a_chown_waits_for_a_node_that_is_slow_to_hear_of_it_and_so_does_one_that_repeats_it() {
    let farm = Farm::new(3);
    let (file, first) = with_news_held(&farm);
    let chowns = [first, start_chown(&farm, 2)];
    wait_until("the second chown", || farm.node(2).counter("/fuse/calls/setattr") > 0);
    std::thread::sleep(Duration::from_secs(2));
    let early = chowns.each_ref().map(|chown| chown.exit_status());
    farm.node(1).set_failpoints("");
    assert_eq!(early, [None; 2]);
    assert!(chowns.iter().all(|chown| chown.wait().success()));
    assert_eq!(fchmod_as_new_owner(&file), Ok(()));
    drop(file);
    farm.finish();
}

#[test]
fn a_chown_waits_neither_for_a_dead_node_nor_once_it_is_killed() {
    let farm = Farm::new(2);
    let began = Instant::now();
    let (file, killed) = with_news_held(&farm);
    killed.kill();
    let changes = || farm.node(0).counter("/fuse/calls/setattr");
    let (before, chown) = (changes(), start_chown(&farm, 0));
    wait_until("the second chown", || changes() > before);
    farm.node(1).kill();
    assert!(chown.wait().success());
    assert!(
        began.elapsed() < Duration::from_secs(30),
        "a chown has waited for longer than a recovery may take"
    );
    drop(file);
    farm.mount(1);
    farm.finish();
}

#[test]
fn a_new_owner_who_is_obeyed_on_one_node_is_obeyed_on_all() {
    let farm = Farm::new(3);
    let (file, chown) = with_news_held(&farm);
    assert_eq!(fchmod_as_new_owner(&File::open(farm.path(2, "file")).unwrap()), Ok(()));
    let outcome = fchmod_as_new_owner(&file);
    farm.node(1).set_failpoints("");
    assert!(chown.wait().success());
    drop(file);
    farm.finish();
    allmend_env::known_bug("new-owner-cannot-set-an-acl", "not permitted", move || {
        assert_eq!(outcome, Ok(()))
    });
}

#[test]
fn a_node_that_was_fenced_does_not_say_that_a_new_owner_lacks_the_right() {
    let farm = Farm::new(2);
    farm.shell("touch 0/file");
    let file = File::open(farm.path(1, "file")).unwrap();
    farm.node(1).kill();
    farm.shell("chown 7000 0/file");
    let outcome = fchmod_as_new_owner(&file);
    drop(file);
    farm.mount(1);
    farm.finish();
    allmend_env::known_bug("new-owner-cannot-set-an-acl", "not permitted", move || {
        assert_eq!(outcome, Err(rustix::io::Errno::NOTCONN))
    });
}

#[test]
fn the_owner_of_a_withheld_file_is_obeyed_though_another_user_has_looked_it_up() {
    let farm = Farm::new(2);
    farm.shell("touch 0/file; chown 7000 0/file; ls 1/; sync 0/");
    let (path, node) = (farm.path(1, "file"), farm.node(1));
    node.set_failpoints("fuse.lookup.before_owner sleep:1");
    let become_user = |uid| rustix::thread::set_thread_uid(Uid::from_raw(uid)).unwrap();
    farm.node(0).set_failpoints("fs.commit.before hold");
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| rustix::fs::chmod(farm.path(0, "file"), 0o640.into()).unwrap());
        farm.node(0).wait_for_failpoint("fs.commit.before");
        let look_up = || {
            become_user(7001);
            rustix::fs::open(&path, rustix::fs::OFlags::PATH, 0.into()).unwrap()
        };
        let _place = scope.spawn(look_up).join().unwrap();
        let owner = scope.spawn(|| {
            become_user(7000);
            rustix::fs::chmod(&path, 0o600.into())
        });
        wait_until("the owner's call", || {
            owner.is_finished() || node.log().contains("failpoint fuse.lookup.before_owner\n")
        });
        farm.node(0).set_failpoints("");
        owner.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    farm.finish();
}

#[test]
fn the_owner_of_a_withheld_file_is_obeyed_while_the_kernel_is_being_told_of_him() {
    let farm = Farm::new(2);
    farm.shell("touch 0/file; stat 1/file; sync 0/");
    let (path, node) = (farm.path(1, "file"), farm.node(1));
    let _place = rustix::fs::open(&path, rustix::fs::OFlags::PATH, 0.into()).unwrap();
    node.set_failpoints("fuse.rights.before_store hold");
    farm.shell("chown 7000 0/file");
    node.wait_for_failpoint("fuse.rights.before_store");
    farm.shell("sync 0/");
    farm.node(0).set_failpoints("fs.commit.before hold");
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| rustix::fs::chmod(farm.path(0, "file"), 0o640.into()).unwrap());
        farm.node(0).wait_for_failpoint("fs.commit.before");
        let stores = || node.log().matches("failpoint fuse.rights.before_store\n").count();
        let (before, path) = (stores(), &path);
        let owner = scope.spawn(move || {
            rustix::thread::set_thread_uid(Uid::from_raw(7000)).unwrap();
            rustix::fs::chmod(path, 0o600.into())
        });
        wait_until("the owner's lookup", || owner.is_finished() || stores() > before);
        node.clear_failpoints();
        farm.node(0).clear_failpoints();
        owner.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
}

#[test]
fn the_owner_of_a_withheld_directory_is_obeyed_though_another_user_has_looked_it_up() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/dir; chown 7000 0/dir; sync 0/");
    let (path, node) = (farm.path(1, "dir"), farm.node(1));
    let become_user = |uid| rustix::thread::set_thread_uid(Uid::from_raw(uid)).unwrap();
    farm.node(0).set_failpoints("fs.commit.before hold");
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| rustix::fs::chmod(farm.path(0, "dir"), 0o750.into()).unwrap());
        farm.node(0).wait_for_failpoint("fs.commit.before");
        let look_up = || {
            become_user(7001);
            rustix::fs::open(&path, rustix::fs::OFlags::PATH, 0.into()).unwrap()
        };
        let _place = scope.spawn(look_up).join().unwrap();
        let lookups = node.counter("/fuse/calls/lookup");
        let owner = scope.spawn(|| {
            become_user(7000);
            rustix::fs::chmod(&path, 0o700.into())
        });
        wait_until("the owner's lookup", || node.counter("/fuse/calls/lookup") > lookups);
        // Longer than a lookup waits for any other call.
        std::thread::sleep(Duration::from_secs(2));
        farm.node(0).set_failpoints("");
        owner.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    farm.finish();
}

#[test]
fn the_new_owner_of_a_withheld_file_may_take_it_out_of_a_sticky_directory() {
    type Removal = fn(&Path) -> std::io::Result<()>;
    let removals: [Removal; 2] =
        [|path| fs::remove_file(path), |path| fs::rename(path, path.with_extension("old"))];
    for removal in removals {
        let farm = Farm::new(2);
        farm.shell("mkdir -m 1777 0/tmp; touch 0/tmp/file; stat 1/tmp/file; chown 7000 0/tmp/file");
        let (path, node) = (farm.path(1, "tmp/file"), farm.node(1));
        farm.node(0).set_failpoints("fs.commit.before hold");
        let outcome = std::thread::scope(|scope| {
            scope.spawn(|| rustix::fs::chmod(farm.path(0, "tmp/file"), 0o640.into()).unwrap());
            farm.node(0).wait_for_failpoint("fs.commit.before");
            let lookups = node.counter("/fuse/calls/lookup");
            let owner = scope.spawn(|| {
                rustix::thread::set_thread_uid(Uid::from_raw(7000)).unwrap();
                removal(&path).map_err(|error| error.kind())
            });
            wait_until("the owner's lookup", || node.counter("/fuse/calls/lookup") > lookups);
            // Longer than a lookup waits for any other call.
            std::thread::sleep(Duration::from_secs(2));
            farm.node(0).set_failpoints("");
            owner.join().unwrap()
        });
        assert_eq!(outcome, Ok(()));
        farm.finish();
    }
}

#[test]
fn a_sticky_directory_protects_a_file_that_took_a_name_after_the_kernel_had_looked() {
    type Attack = fn(&Path) -> std::io::Result<()>;
    let attacks: [(&str, &str, Attack); 5] = [
        ("remove", "touch name; chown 7000 name", |dir| fs::remove_file(dir.join("name"))),
        ("remove", "mkdir name; chown 7000 name", |dir| fs::remove_dir(dir.join("name"))),
        ("rename", "touch name; chown 7000 name", |dir| fs::rename(dir.join("name"), dir.join("taken"))),
        ("rename", "touch mine; chown 7000 mine", |dir| fs::rename(dir.join("mine"), dir.join("name"))),
        ("rename", "touch mine name; chown 7000 *", |dir| fs::rename(dir.join("mine"), dir.join("name"))),
    ];
    for (step, before, attack) in attacks {
        let farm = Farm::new(2);
        farm.shell(&format!("mkdir -m 1777 0/tmp; cd 0/tmp; {before}"));
        let (step, dir) = (format!("fuse.{step}.begin"), farm.path(1, "tmp"));
        farm.node(1).set_failpoints(&format!("{step} hold"));
        let outcome = std::thread::scope(|scope| {
            let attacker = scope.spawn(|| {
                rustix::thread::set_thread_uid(Uid::from_raw(7000)).unwrap();
                attack(&dir).map_err(|error| error.raw_os_error())
            });
            farm.node(1).wait_for_failpoint(&step);
            let make = if before.starts_with("mkdir") { "mkdir" } else { "touch" };
            farm.shell(&format!("cd 0/tmp; {make} hers; chown 7001 hers; mv -T hers name"));
            farm.node(1).set_failpoints("");
            attacker.join().unwrap()
        });
        assert_eq!(outcome, Err(Some(rustix::io::Errno::PERM.raw_os_error())), "{before}");
        assert_eq!(farm.shell("stat -c %u 0/tmp/name").trim(), "7001");
        farm.finish();
    }
}

#[test]
fn an_owner_is_judged_by_the_group_that_his_file_has_now() {
    let farm = Farm::new(2);
    let seen = farm.shell(
        "owner() { setpriv --reuid 7000 --regid 7000 --groups 7100 perl -e \"$1 or print 'refused '\" <&3; }
         give() { touch 0/$1; chown 7000:$2 0/$1; exec 3< 1/$1; chgrp $3 0/$1; }
         give left 7000 7200; owner 'chmod 02755, *STDIN'
         give joined 7000 7100; owner 'chmod 02755, *STDIN'
         give taken 7300 7200; owner 'chown -1, 7300, *STDIN'
         stat --printf '%a:%g ' 0/left 0/joined 0/taken",
    );
    assert_eq!(seen.trim(), "refused 755:7200 2755:7100 644:7200");
    farm.finish();
}

/// The kernel lets other threads find a new inode, and marks its attributes valid, before it has stored them.
#[test]
fn the_first_lookup_of_an_inode_lets_no_stat_go_by_the_mode_that_the_kernel_has() {
    const NAMES: u64 = 20;
    let farm = Farm::new(1);
    let getattrs = || farm.node(0).counter("/fuse/calls/getattr");
    for name in (0..NAMES).map(|name| farm.path(0, name.to_string())) {
        fs::create_dir(&name).unwrap();
        let before = getattrs();
        fs::metadata(&name).unwrap();
        assert!(getattrs() > before, "the kernel has answered by itself");
    }
    farm.finish();
}

/// To act as an owner takes only the file's user to be mapped, and to keep set-ID bits takes a root of the host.
#[test]
fn root_of_a_user_namespace_has_the_rights_that_a_local_file_system_gives_him() {
    let farm = Farm::new(1);
    let script = "
        mkdir -m 1777 0/sticky; chown 100002:100000 0/sticky
        touch 0/project 0/sticky/project; echo long > 0/tool
        chown 100001:500 0/project 0/sticky/project; chown 100001:100001 0/tool; chmod 4755 0/tool
        unshare -U sleep 1000 & container=$!; trap 'kill $container' EXIT
        until grep -qx sleep /proc/$container/comm; do sleep 0.01; done
        for map in uid_map gid_map; do echo 0 100000 65536 > /proc/$container/$map; done
        inside() { nsenter -U -t $container \"$@\"; }
        inside chmod 640 0/project
        inside truncate -s 1 0/tool
        if inside rm -f 0/sticky/project 2> /dev/null; then exit 1; fi
        stat -c %a 0/project 0/tool";
    if farm.shell("unshare -U true && awk '{ print $3 }' /proc/self/uid_map || true") != "4294967295\n" {
        return allmend_env::skipped("no user namespace with a range of ids can be made here");
    }
    assert_eq!(farm.shell(script), "640\n755\n");
    farm.finish();
}
