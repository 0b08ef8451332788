//! Samba with the shipped configuration, and Samba's own client library.

use crate::common::*;
use crate::gateway;

/// Runs `smb_client.py` against a Samba on node 0, and returns the oplock that it was granted.
fn oplock_granted(farm: &Farm, changes: &[(&str, &str)]) -> String {
    let state = farm.dir().join("samba");
    let places = ["private dir", "lock directory", "state directory", "cache directory", "pid directory"];
    let places = places.map(|place| format!("{place} = {}\n", state.display())).concat();
    let global = format!("[global]\n{places}map to guest = bad user\nguest ok = yes\nlog level = 2\n");
    let changes = [&[("[global]\n", &*global)], changes].concat();
    let configuration = gateway::configuration(farm, "smb.conf", 0, &changes);
    let script = format!(
        "rm -rf {0}; mkdir -p {0} /var/log/samba /run/samba; exec smbd --foreground --no-process-group --debug-stdout -s {1}",
        state.display(),
        configuration.display()
    );
    let server = gateway::serve(farm, &script);
    server.wait_for_log("waiting for connections");
    let mut client = gateway::client("smb_client.py");
    client.arg(configuration).arg(farm.node(1).root());
    let outcome = farm.run_command(client);
    server.kill();
    assert!(outcome.status.success(), "{}\n{}", outcome.output, server.log());
    outcome.output.lines().last().unwrap().to_owned()
}

#[test]
fn an_smb_client_may_cache_nothing_and_sees_at_once_what_another_node_changes() {
    let farm = gateway::farm(2);
    assert_eq!(oplock_granted(&farm, &[]), "NONE");
    assert_eq!(oplock_granted(&farm, &[("oplocks = no", "oplocks = yes")]), "BATCH", "with Samba's default");
    farm.finish();
}
