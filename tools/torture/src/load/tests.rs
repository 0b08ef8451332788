//! The clients and the checker together, on a local file system: right as it is, and wrong once meddled with.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::Duration;

use allmend_rig::until;

use super::*;
use crate::history::{Answer, Call};
use crate::promise::Promise;
use crate::report::Report;
use crate::timeline::{Life, Timeline};
use crate::{check, history};

const NODES: usize = 3;
const ALL: Share = Share { index: 0, clients: 1 };

/// Runs the load on one local directory that poses as every mount, with `meddle` just before the audit.
fn rehearse(meddle: impl FnOnce(PathBuf)) -> Report {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    // Before Linux 6.13, two changes of a local directory may leave it the same mtime.
    let extras = Extras { library: true, deep_paths: true, ..Extras::default() };
    let (load, batches) = Load::new(NODES, 1, Clock::start(), extras);
    let mount =
        |node| Mount { node, life: LifeId(node as u32), dir: dir.path().into(), takes_stores: node != 1 };
    fs::create_dir(mount(0).root()).unwrap();
    (0..NODES).for_each(|node| load.set_mount(node, Some(mount(node))));
    load.errand(&mount(0), Client::populate).receiver.recv().unwrap();
    load.errand(&mount(0), |client| client.populate_extras(ALL)).receiver.recv().unwrap();
    load.start(1_000_000);
    until(Duration::MAX, || load.next_stamp.load(Relaxed) > 50_000);
    load.stop();
    until(Duration::MAX, || load.is_idle());
    meddle(mount(0).root());
    load.errand(&mount(1), Client::audit).receiver.recv().unwrap();
    load.errand(&mount(1), |client| client.audit_extras(ALL)).receiver.recv().unwrap();
    load.close_history();
    // On tmpfs a long write shows a page at a time. Allmend promises more.
    let midway = |op: &Op| {
        matches!((op.call, &op.answer), (Call::Size(_) | Call::Verify(Promise::WholeWrite), Answer::Wrong(_)))
    };
    history::record(dir.path(), batches.into_iter().flatten().filter(|op| !midway(op))).unwrap();
    check::check(dir.path(), &Timeline { lives: vec![Life::default(); NODES], ..Timeline::default() })
        .unwrap()
}

#[test]
fn a_local_file_system_breaks_no_promise() {
    let report = rehearse(drop);
    assert!(report.violated().is_empty() && report.undecided.is_empty(), "{report}");
    for promise in [Promise::FreshDescriptor, Promise::FreshListing, Promise::OneOrder, Promise::UnlinkedOpen]
    {
        assert!(report.observations(promise) > 0, "{report}");
    }
}

#[test]
fn changes_to_deep_paths_behind_the_clients_backs_are_caught() {
    let report = rehearse(|root| {
        let gate = root.join("trails/3/3/a/b");
        let is_open = fs::metadata(&gate).unwrap().uid() % 2 == 1;
        // The owner stays, so only the walk through the gate can tell.
        fs::set_permissions(gate, fs::Permissions::from_mode(if is_open { 0o600 } else { 0o711 })).unwrap();
        fs::hard_link(root.join("trails/2/2/a/file"), root.join("link")).unwrap();
        let stub = root.join("trails/4/4/a/b/name.0");
        fs::remove_dir(&stub).or_else(|_| fs::create_dir(&stub)).unwrap();
        fs::remove_file(root.join("library/0/0/0/publish/v1/asset.0")).unwrap();
    });
    assert_eq!(
        report.violated(),
        [Promise::FreshName, Promise::FreshPermission, Promise::FreshPath, Promise::FreshLinkCount],
        "{report}"
    );
}

#[test]
fn changes_behind_the_clients_backs_are_caught() {
    let report = rehearse(|root| {
        fs::copy(root.join("files/overwritten.7"), root.join("files/overwritten.0")).unwrap();
        fs::remove_file(root.join("hot.0/anchor.9")).unwrap();
        fs::remove_dir_all(root.join("frames/0")).unwrap();
    });
    assert_eq!(
        report.violated(),
        [Promise::NoUnwritten, Promise::FreshOpen, Promise::FreshListing],
        "{report}"
    );
}

#[test]
fn a_lookup_whose_read_fails_is_recorded_as_that_read() {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let (load, batches) = Load::new(1, 1, Clock::start(), Extras::default());
    let mount = Mount { node: 0, life: LifeId(0), dir: dir.path().into(), takes_stores: false };
    fs::create_dir_all(mount.root().join("unreadable")).unwrap();
    fs::write(mount.root().join("file"), "").unwrap();
    load.set_mount(0, Some(mount.clone()));
    let look_up = |client: &mut Client| {
        let (root, call) = (client.root.clone(), Call::Lookup { name: 0 });
        for path in ["unreadable", "file/below"] {
            let find = |excuse: &mut _| stamped::to_answer(stamped::read_stamp(&root, path, excuse));
            assert!(client.call_reading(history::Object::Asset(0), call, find).is_err());
        }
        Ok(())
    };
    _ = load.errand(&mount, look_up).receiver.recv();
    load.close_history();
    let failures = batches.into_iter().flatten().filter(Op::failed).map(|op| (op.call, op.answer));
    let read = (Call::Chore(history::Chore::Read), Answer::Failed(libc::EISDIR));
    assert_eq!(Vec::from_iter(failures), [read, (Call::Lookup { name: 0 }, Answer::Failed(libc::ENOTDIR))]);
}
