//! NFS-Ganesha with the shipped configuration, and libnfs as the client.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use crate::common::*;
use crate::gateway;

fn start_ganesha(farm: &Farm, node: usize) -> Process {
    let changes = [
        ("192.0.2.0/24", "127.0.0.1"),
        // A client reconnects to the port that it knows, and NFS 4 would first wait for clients with locks to reclaim.
        ("NFS_CORE_PARAM {", "NFSv4 { Graceless = true; } NFS_CORE_PARAM { MNT_Port = 20048;"),
    ];
    let configuration = gateway::configuration(farm, "ganesha.conf", node, &changes);
    let script = format!(
        "mkdir -p /var/lib/nfs/ganesha /run/ganesha /run/rpcbind; rpcbind; exec ganesha.nfsd -F -L STDOUT -f {}",
        configuration.display()
    );
    let server = gateway::serve(farm, &script);
    server.wait_for_log("NFS SERVER INITIALIZED");
    server
}

fn client(farm: &Farm, scenario: &str, version: u32, gateway: usize, other: usize) -> Command {
    let export = if version == 3 { farm.node(gateway).root().to_owned() } else { "/studio".into() };
    let mut command = gateway::client("nfs_client.py");
    command.args([scenario, &format!("nfs://127.0.0.1{}?version={version}", export.display())]);
    command.arg(farm.node(other).root());
    command
}

#[test]
fn an_nfs_client_sees_at_once_what_another_node_changes() {
    let farm = gateway::farm(2);
    let server = start_ganesha(&farm, 0);
    for version in [3, 4] {
        farm.run_command(client(&farm, "fresh", version, 0, 1)).expect_success();
    }
    server.kill();
    farm.finish();
}

#[test]
fn an_nfs_client_reads_on_through_a_restart_of_its_gateway_and_a_move_to_another() {
    let farm = gateway::farm(3);
    let mut server = start_ganesha(&farm, 0);
    let reader = farm.start(client(&farm, "read_on", 3, 0, 2));
    let device = |node| fs::metadata(farm.path(node, "")).unwrap().dev();
    let first_device = device(0);
    // This keeps the old mount's device number from being used again.
    let _old_mount = File::open(farm.path(0, "")).unwrap();
    for (round, next_gateway) in [0, 1].into_iter().enumerate() {
        reader.wait_for_log(&format!("reading in round {round}"));
        server.kill();
        farm.node(0).kill();
        farm.mount(0);
        assert_ne!(device(next_gateway), first_device);
        fs::write(farm.path(2, format!("restarted{round}")), "").unwrap();
        server = start_ganesha(&farm, next_gateway);
    }
    assert!(reader.wait().success(), "{}", reader.log());
    server.kill();
    farm.finish();
}
