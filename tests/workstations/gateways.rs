//! NFS-Ganesha and Samba with the configurations that are shipped. They listen on the loopback of the farm's own network.
//!
//! Node 0 is the gateway, and node 1 is where the jobs run. `scenarios.py` has what the clients do.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::common::{Process, contents, wait_until};
use crate::exactness::access::{call_as_user, describe, plant};
use crate::rejoining::rig::{Fault, Rig};

pub(super) struct Gateway {
    server: Process,
    /// How `scenarios.py` reaches it.
    address: String,
    /// The same for a client that outlives it.
    lasting_address: String,
}

pub(super) fn rig() -> Rig {
    rig_with(&["--export"])
}

fn rig_with(options: &[&'static str]) -> Rig {
    let rig = Rig::new(options);
    fs::write(rig.dir().join("clients.py"), include_str!("clients.py")).unwrap();
    fs::write(rig.dir().join("scenarios.py"), include_str!("scenarios.py")).unwrap();
    fs::write(rig.dir().join("guards.py"), include_str!("guards.py")).unwrap();
    fs::write(rig.dir().join("publishing.py"), include_str!("publishing.py")).unwrap();
    fs::write(rig.dir().join("open_files.py"), include_str!("open_files.py")).unwrap();
    fs::write(rig.dir().join("single_requests.py"), include_str!("single_requests.py")).unwrap();
    rig
}

fn shipped(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/gateway").join(name)
}

/// Builds the module of this `server`, and returns its directory.
fn build_module(rig: &Rig, server: &str) -> String {
    let out = rig.dir().join("modules").display().to_string();
    rig.shell(&format!("make -sC '{}' OUT={out} {out}/{server}.so", shipped("modules").display()));
    out
}

/// Writes `start`, which is `start-ganesha` as the package has it, with the `modules` of that directory.
fn write_starter(rig: &Rig, modules: &str) {
    let script = include_str!("../../packaging/gateway/start-ganesha");
    configure(&rig.dir().join("start"), script, &[("/usr/lib/allmend", modules)]);
}

/// Writes the `shipped` configuration to `path`, with some `changes`.
fn configure(path: &Path, shipped: &str, changes: &[(&str, &str)]) {
    let change = |text: String, (old, new): &(&str, &str)| {
        assert!(text.contains(old), "{path:?} does not say `{old}`");
        text.replace(old, new)
    };
    fs::write(path, changes.iter().fold(shipped.into(), change)).unwrap();
}

/// Runs `server` again and again, as its unit would. It has an empty `/run` and `/var`, and all that it starts ends with it.
fn serve(rig: &Rig, prepare: &str, server: &str) -> Process {
    let mut command = Command::new("unshare");
    command.args(["--mount", "--pid", "--kill-child", "--mount-proc", "setsid", "sh", "-ec"]).arg(format!(
        "PATH=$PATH:/usr/sbin:/sbin; mount -t tmpfs none /run; mount -t tmpfs none /var; ln -s /run /var/run
         {prepare}; while :; do {server} || sleep 1; done"
    ));
    rig.start(command)
}

impl Gateway {
    pub(super) fn ganesha(rig: &Rig, node: usize) -> Self {
        Self::ganesha_with(rig, node, "")
    }

    /// With these further `variables` in its environment.
    pub(super) fn ganesha_with(rig: &Rig, node: usize, variables: &str) -> Self {
        let (path, mount) = (rig.dir().join("ganesha.conf"), rig.node(node).root().display().to_string());
        let changes = [("/mnt/farm", &*mount), ("192.0.2.0/24", "127.0.0.1")];
        configure(&path, include_str!("../../packaging/gateway/ganesha.conf"), &changes);
        let prepare = "mkdir -p /var/lib/nfs/ganesha /run/ganesha /run/rpcbind; rpcbind";
        // The checkout may be in `/var`, which the server does not see.
        write_starter(rig, &build_module(rig, "ganesha"));
        let starter = rig.dir().join("start");
        let server = serve(
            rig,
            prepare,
            &format!("{variables} sh '{}' -F -L STDOUT -f {}", starter.display(), path.display()),
        );
        server.wait_for_log("NFS SERVER INITIALIZED");
        Self { server, address: "nfs://127.0.0.1/farm?version=4".into(), lasting_address: "nfs".into() }
    }

    pub(super) fn samba(rig: &Rig, node: usize) -> Self {
        Self::samba_with(rig, node, &[])
    }

    /// With these further `changes` to its configuration.
    pub(super) fn samba_with(rig: &Rig, node: usize, changes: &[(&str, &str)]) -> Self {
        let (path, state) = (rig.dir().join("smb.conf"), rig.dir().join("samba").display().to_string());
        let places = ["private dir", "lock directory", "state directory", "cache directory", "pid directory"];
        let places = places.map(|place| format!("{place} = {state}\n")).concat();
        let global =
            format!("[global]\n{places}map to guest = bad user\nguest ok = yes\nguest account = visitor\n");
        let mount = rig.node(node).root().display().to_string();
        let modules = build_module(rig, "samba");
        let places = [("/mnt/farm", &*mount), ("[global]\n", &*global), ("/usr/lib/allmend", &*modules)];
        let changes = [&places, changes].concat();
        configure(&path, include_str!("../../packaging/gateway/smb.conf"), &changes);
        let smbd =
            format!("setsid smbd --foreground --no-process-group --debug-stdout -d 2 -s {}", path.display());
        let prepare = format!(
            "mkdir -p {state} /var/log/samba /run/samba
             echo visitor:x:7000:7000::/:/bin/false | cat /etc/passwd - >/run/passwd; mount --bind /run/passwd /etc/passwd"
        );
        let server = serve(rig, &prepare, &smbd);
        server.wait_for_log("waiting for connections");
        // Until this helper of Samba's has started, a client that connects to a share is told "no memory".
        wait_until("Samba's notifier", || {
            String::from_utf8_lossy(&fs::read(format!("{state}/names.tdb")).unwrap())
                .contains("notify-daemon")
        });
        let address = path.display().to_string();
        Self { server, lasting_address: address.clone(), address }
    }

    fn finish(self, rig: &Rig) {
        self.server.kill();
        rig.finish();
    }
}

fn start(rig: &Rig, scenario: &str, address: &str) -> Process {
    // Samba's module is built for the system's Python.
    let mut command = Command::new("/usr/bin/python3");
    command.arg("-uB").arg(rig.dir().join("scenarios.py")).args([scenario, address]).arg(rig.node(1).root());
    rig.start(command)
}

fn tell(rig: &Rig, what: &str) {
    rig.shell(&format!("touch 1/{what}"));
}

#[track_caller]
fn expect_success(client: Process) {
    assert!(client.wait().success(), "{}", client.log());
}

fn share_the_volume(rig: &Rig, gateway: &Gateway) {
    for scenario in ["sees_changes", "works_on_a_scene", "lists_while_jobs_publish", "meets_locks"] {
        expect_success(start(rig, scenario, &gateway.address));
    }
}

#[test]
fn nfs_clients_and_other_nodes_see_each_others_changes_and_locks_at_once() {
    let rig = rig();
    let gateway = Gateway::ganesha(&rig, 0);
    share_the_volume(&rig, &gateway);
    gateway.finish(&rig);
}

#[test]
fn smb_clients_and_other_nodes_see_each_others_changes_and_locks_at_once() {
    let rig = rig();
    let gateway = Gateway::samba(&rig, 0);
    share_the_volume(&rig, &gateway);
    let (plate, dir) = (contents(1, 20 << 20), rig.dir().display());
    fs::write(rig.dir().join("plate"), &plate).unwrap();
    rig.shell(&format!(
        "mkdir -m 777 1/in; smbclient -s {dir}/smb.conf -N //127.0.0.1/farm \
         -c 'put {dir}/plate in/plate; scopy in/plate in/copy; get IN/Copy {dir}/back'"
    ));
    assert!([rig.path(1, "in/copy"), rig.dir().join("back")].iter().all(|it| fs::read(it).unwrap() == plate));
    gateway.finish(&rig);
}

fn save_through_faults(serve: fn(&Rig, usize) -> Gateway) {
    let rig = rig();
    let gateway = serve(&rig, 0);
    let client = start(&rig, "saves_until_told", &gateway.lasting_address);
    let await_saves = || {
        let saves = || client.log().matches("saved").count();
        let enough = saves() + 10;
        wait_until("the client to save", || {
            assert_eq!(client.exit_status(), None, "{}", client.log());
            saves() >= enough
        });
    };
    for fault in [Fault::Kill, Fault::Cut, Fault::Kill, Fault::Upgrade] {
        await_saves();
        rig.renew(fault);
    }
    await_saves();
    tell(&rig, "end");
    expect_success(client);
    gateway.finish(&rig);
}

#[test]
fn what_an_nfs_client_has_saved_outlives_the_gateways_node() {
    save_through_faults(Gateway::ganesha);
}

#[test]
fn what_an_smb_client_has_saved_outlives_the_gateways_node() {
    save_through_faults(Gateway::samba);
}

#[test]
fn an_smb_write_that_was_never_flushed_outlives_the_gateways_node() {
    let rig = rig_with(&["--export", "--confirm-within", "10s"]);
    let gateway = Gateway::samba(&rig, 0);
    let client = start(&rig, "keeps_a_write", &gateway.address);
    client.wait_for_log("at written");
    rig.renew(Fault::Kill);
    tell(&rig, "written");
    expect_success(client);
    gateway.finish(&rig);
}

fn lose_an_smb_lock(rig: Rig, fault: impl FnOnce(&Rig, &mut Gateway)) {
    let mut gateway = Gateway::samba(&rig, 0);
    let client = start(&rig, "loses_a_lock", &gateway.address);
    client.wait_for_log("at locked");
    fault(&rig, &mut gateway);
    tell(&rig, "locked");
    expect_success(client);
    gateway.finish(&rig);
}

#[test]
fn an_smb_client_that_has_lost_a_lock_changes_nothing_until_it_closes_that_file() {
    lose_an_smb_lock(rig(), |rig, _| rig.lose_locks_of(&rig.shell("cd 1; printf %s */database")));
}

#[test]
fn nor_does_that_smb_client_if_the_files_pages_are_lost_too_and_more_nodes_follow() {
    lose_an_smb_lock(rig_with(&["--export", "--writable-mappings"]), |rig, _| {
        let mut mapper = Command::new("python3");
        let script = "import glob, mmap, signal, sys
file = open(*glob.glob(sys.argv[1]), 'r+'); pages = mmap.mmap(file.fileno(), 0); print(pages[:]); signal.pause()";
        mapper.args(["-uc", script]).arg(rig.path(0, "*/database"));
        let mapper = rig.start(mapper);
        mapper.wait_for_log("rows");
        for fault in [Fault::Kill, Fault::Cut, Fault::Upgrade] {
            rig.renew(fault);
        }
    });
}

#[test]
fn nor_does_that_smb_client_if_samba_restarts() {
    allmend_env::known_bug("an-smb-client-outlived-its-lock", "AssertionError: it has overwritten", || {
        lose_an_smb_lock(rig(), |rig, gateway| {
            gateway.server.kill();
            wait_until("Samba to end", || {
                rig.shell("ss -Htn state listening state established 'sport = 445'").is_empty()
            });
            *gateway = Gateway::samba(rig, 0);
        })
    });
}

#[test]
fn an_nfs_handle_outlives_its_server_and_its_mount_and_is_good_on_another_gateway() {
    let rig = rig();
    let mut gateway = Gateway::ganesha(&rig, 0);
    let client = start(&rig, "keeps_a_handle", &gateway.lasting_address);
    // This keeps the first mount's device number from being used again.
    let first_mount = File::open(rig.path(0, "")).unwrap();
    let first_device = first_mount.metadata().unwrap().dev();
    for (round, node) in [0, 0, 2].into_iter().enumerate() {
        client.wait_for_log(&format!("at round{round}"));
        gateway.server.kill();
        wait_until("the port to be free", || rig.shell("ss -Htln 'sport = 2049 or sport = 111'").is_empty());
        if round == 1 {
            rig.node(0).kill();
            rig.mount(0);
            assert_ne!(fs::metadata(rig.path(0, "")).unwrap().dev(), first_device);
        }
        gateway = Gateway::ganesha(&rig, node);
        tell(&rig, &format!("round{round}"));
    }
    expect_success(client);
    drop(first_mount);
    gateway.finish(&rig);
}

/// Runs a function of `guards.py`, and returns what it has printed.
#[track_caller]
fn guard(rig: &Rig, gateway: &Gateway, name: &str) -> String {
    rig.run_command(guard_command(rig, gateway, name)).expect_success()
}

fn guard_command(rig: &Rig, gateway: &Gateway, name: &str) -> Command {
    script_command(rig, gateway, "guards.py", name)
}

pub(super) fn script_command(rig: &Rig, gateway: &Gateway, script: &str, name: &str) -> Command {
    let mut command = Command::new("/usr/bin/python3");
    command.arg("-uB").arg(rig.dir().join(script)).arg(name).arg(rig.dir()).arg(rig.url());
    command.arg(&gateway.address).env("ALLMEND", env!("CARGO_BIN_EXE_allmend"));
    command
}

#[track_caller]
fn expect_guarded(serve: fn(&Rig, usize) -> Gateway, name: &str) {
    let rig = rig();
    guard(&rig, &serve(&rig, 0), name);
}

#[test]
fn an_nfs_client_empties_only_a_file_that_he_may_write() {
    expect_guarded(Gateway::ganesha, "empties");
}

#[test]
fn no_nfs_client_is_offered_the_version_in_which_it_would_read_zeros() {
    expect_guarded(Gateway::ganesha, "versions");
}

#[test]
fn an_nfs_client_is_held_to_acls_as_on_a_node() {
    expect_guarded(Gateway::ganesha, "acls");
}

#[test]
fn an_nfs_client_can_neither_change_nor_link_a_set_id_program() {
    expect_guarded(Gateway::ganesha, "set_id");
}

#[test]
fn an_nfs_client_cannot_link_anothers_new_file_into_a_directory_of_his_own() {
    expect_guarded(Gateway::ganesha, "new_links");
}

#[test]
fn nor_can_he_link_it_beside_itself() {
    expect_guarded(Gateway::ganesha, "links_beside");
}

#[test]
fn its_owner_can() {
    expect_guarded(Gateway::ganesha, "links_own");
}

#[test]
fn no_nfs_client_has_a_lost_write_confirmed_because_another_has_had_the_error() {
    expect_guarded(Gateway::ganesha, "commits");
}

#[test]
fn a_program_that_was_saved_over_nfs_can_soon_be_run() {
    expect_guarded(Gateway::ganesha, "runs");
}

#[test]
fn an_smb_client_deletes_no_file_but_the_one_that_it_has_open() {
    expect_guarded(Gateway::samba, "deletes");
}

#[test]
fn he_can_delete_a_file_whose_old_version_he_has_open() {
    expect_guarded(Gateway::samba, "deletes_new");
}

#[test]
fn an_smb_client_renames_and_deletes_a_link_but_not_one_that_has_replaced_its_file() {
    expect_guarded(Gateway::samba, "deletes_links");
}

#[test]
fn two_nfs_servers_that_start_together_have_different_epochs() {
    let rig = rig();
    write_starter(&rig, &build_module(&rig, "ganesha"));
    let said =
        rig.shell("cd ..; ln -s /bin/echo ganesha.nfsd; for _ in 1 2; do PATH=$PWD:$PATH sh start -F; done");
    let (first, second) = said.trim().split_once('\n').unwrap();
    assert!(first.starts_with("-F -E ") && first != second, "{said}");
}

/// So no other gateway's COMMIT has anything to confirm, however the two were started.
#[test]
fn an_nfs_write_that_was_never_committed_outlives_its_gateway() {
    let rig = rig();
    let gateway = Gateway::ganesha(&rig, 0);
    guard(&rig, &gateway, "saves_each_write");
    rig.node(0).kill();
    assert_eq!(rig.shell("cat 1/scene"), "a week of work");
}

#[test]
fn a_ganesha_that_reads_no_acls_is_not_started() {
    let rig = rig();
    write_starter(&rig, &build_module(&rig, "ganesha"));
    let said = rig.shell(
        r#"cd ..; ln -s /bin/echo ganesha.nfsd; PATH=$PWD:$PATH unshare -m sh -c '
        for it in /usr/lib*/ganesha/libfsalvfs.so /usr/lib/*/ganesha/libfsalvfs.so; do
            ! test -e $it || mount --bind /dev/null $it
        done
        sh start -F 2>&1; echo status $?'"#,
    );
    assert!(
        said.contains("ignores POSIX ACLs") && said.contains("status 78") && !said.contains("-E"),
        "{said}"
    );
}

#[test]
fn ganesha_is_not_started_without_its_module() {
    let rig = rig();
    write_starter(&rig, "/nowhere");
    let said =
        rig.shell("cd ..; ln -s /bin/echo ganesha.nfsd; PATH=$PWD:$PATH sh start 2>&1 || echo status $?");
    assert!(
        said.contains("ganesha.so is missing") && said.contains("status 78") && !said.contains("-E"),
        "{said}"
    );
}

#[test]
fn an_nfs_listing_outlives_the_gateways_node() {
    let rig = rig();
    let gateway = Gateway::ganesha(&rig, 0);
    let client = start(&rig, "lists_until_told", &gateway.lasting_address);
    client.wait_for_log("listed");
    for _ in 0..6 {
        rig.renew(Fault::Upgrade);
        rig.renew(Fault::Kill);
    }
    tell(&rig, "end");
    expect_success(client);
    gateway.finish(&rig);
}

#[test]
fn over_nfs_a_directory_that_another_node_has_moved_has_its_new_parent() {
    allmend_env::known_bug("ganesha-keeps-old-parents", "it has its old parent", || {
        expect_guarded(Gateway::ganesha, "parents")
    });
}

#[test]
fn each_nfs_lookup_finds_a_link_that_a_job_keeps_pointing_elsewhere() {
    expect_guarded(Gateway::ganesha, "links");
}

/// The calls of `exactness::access` that both protocols have.
const SHARED_CALLS: [&str; 9] =
    ["O_RDONLY", "O_TRUNC", "create", "write", "mkdir", "unlink", "rmdir", "rename within", "rename across"];

/// Makes each of these `calls` in many drawn trees, on a node and through a gateway.
fn expect_no_more_rights(serve: fn(&Rig, usize) -> Gateway, calls: &[&str]) {
    let rig = rig();
    let gateway = serve(&rig, 0);
    let draw = |case: usize| {
        let (what, [model, real]) =
            (calls[case % calls.len()], ["model", ""].map(|it| rig.path(1, format!("{it}{case}"))));
        plant(&model, case as u64, || {});
        // Clients follow a link by themselves, and open no FIFO on the server.
        fs::symlink_metadata(model.join("a/x")).ok().filter(|it| it.is_file() || it.is_dir())?;
        let before = describe(&model);
        call_as_user(what, &model)
            .err()
            .filter(|it| matches!(*it, rustix::io::Errno::ACCESS | rustix::io::Errno::PERM))?;
        plant(&real, case as u64, || {});
        Some((format!("{case} {what}\n"), real, before))
    };
    let refused = Vec::from_iter((0..calls.len() * 60).filter_map(draw));
    fs::write(rig.dir().join("cases"), String::from_iter(refused.iter().map(|it| it.0.as_str()))).unwrap();
    let said = guard(&rig, &gateway, "table");
    let outcomes = Vec::from_iter(said.lines().filter_map(|line| line.strip_prefix("worked ")));
    assert!(outcomes.len() == refused.len() && refused.len() > calls.len(), "{said}");
    let cases = refused.iter().zip(outcomes);
    let granted = Vec::from_iter(
        cases.filter(|((_, real, before), outcome)| *outcome != "False" || describe(real) != *before),
    );
    assert!(granted.is_empty(), "a node refuses these: {granted:#?}");
}

#[test]
fn an_nfs_client_may_do_nothing_that_a_node_refuses() {
    let own = [
        "stat",
        "truncate",
        "symlink",
        "chmod",
        "chown to oneself",
        "chown to another",
        "chgrp to the team",
        "set times",
    ];
    expect_no_more_rights(Gateway::ganesha, &[&SHARED_CALLS[..], &own].concat());
}

#[test]
fn an_smb_client_may_do_nothing_that_a_node_refuses() {
    expect_no_more_rights(Gateway::samba, &SHARED_CALLS);
}

#[test]
fn an_nfs_client_may_link_no_file_that_a_node_refuses_him() {
    expect_no_more_rights(Gateway::ganesha, &["link"]);
}

#[test]
fn an_smb_client_deletes_the_right_file_after_an_upgrade_and_in_a_replaced_directory() {
    let rig = rig();
    let gateway = Gateway::samba(&rig, 0);
    let client = rig.start(guard_command(&rig, &gateway, "deletes_later"));
    client.wait_for_log("opened");
    rig.renew(Fault::Upgrade);
    tell(&rig, "renewed");
    expect_success(client);
}
