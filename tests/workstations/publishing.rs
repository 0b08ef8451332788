//! Clients of a gateway, beside jobs that publish, move and rewrite their files. `publishing.py` has what the clients do.

use super::gateways::{Gateway, rig, script_command};
use crate::common::Process;
use crate::rejoining::rig::{Fault, Rig};

fn start(rig: &Rig, gateway: &Gateway, name: &str) -> Process {
    rig.start(script_command(rig, gateway, "publishing.py", name))
}

#[track_caller]
fn expect(serve: fn(&Rig, usize) -> Gateway, name: &str) {
    let rig = rig();
    let gateway = serve(&rig, 0);
    rig.run_command(script_command(&rig, &gateway, "publishing.py", name)).expect_success();
}

fn samba_for_macs(rig: &Rig, node: usize) -> Gateway {
    Gateway::samba_with(rig, node, &[("[farm]\n", "[farm]\nvfs objects = catia fruit streams_xattr\n")])
}

#[test]
fn an_nfs_client_empties_no_file_that_a_colleague_has_just_published() {
    expect(Gateway::ganesha, "empties_nothing_new");
}

#[test]
fn an_nfs_client_empties_no_file_that_he_may_only_read() {
    expect(Gateway::ganesha, "empties_nothing_readable");
}

#[test]
fn an_exclusive_create_over_nfs_empties_no_file() {
    expect(Gateway::ganesha, "empties_nothing_exclusively");
}

#[test]
fn an_smb_client_that_has_both_versions_open_takes_no_name_from_the_new_one() {
    expect(Gateway::samba, "takes_no_successor");
}

#[test]
fn an_smb_client_takes_no_name_from_a_new_directory() {
    expect(Gateway::samba, "takes_no_new_directory");
}

#[test]
fn an_smb_client_removes_no_stream_of_the_new_version() {
    expect(samba_for_macs, "takes_no_successors_stream");
}

#[test]
fn a_resource_fork_is_renamed_and_deleted_with_its_file() {
    expect(samba_for_macs, "takes_forks_along");
}

#[test]
fn a_folder_is_deleted_with_all_that_is_vetoed_in_it() {
    let vetoes = "[farm]\nveto files = /.DS_Store/.AppleDouble/\ndelete veto files = yes\n";
    let rig = rig();
    let gateway = Gateway::samba_with(&rig, 0, &[("[farm]\n", vetoes)]);
    rig.run_command(script_command(&rig, &gateway, "publishing.py", "takes_vetoed_folders_along"))
        .expect_success();
}

/// Holds the client's `call`, `remove` or `rename`, in the node. Returns what the client is told, and what `shot` has then.
fn race(call: &str, meanwhile: impl FnOnce(&Rig)) -> String {
    let (rig, failpoint) = (rig(), format!("fuse.{call}.begin"));
    let gateway = Gateway::samba(&rig, 0);
    rig.set_failpoints(&format!("{failpoint} hold"));
    let client = start(&rig, &gateway, if call == "remove" { "deletes_held" } else { "renames_held" });
    rig.node(0).wait_for_failpoint(&failpoint);
    meanwhile(&rig);
    rig.set_failpoints("");
    assert!(client.wait().success(), "{}", client.log());
    client.log().lines().find_map(|it| it.strip_prefix("told ")).unwrap().into()
}

fn publish_as(name: &str) -> impl FnOnce(&Rig) {
    move |rig| std::fs::rename(rig.path(1, "part"), rig.path(1, "shot").join(name)).unwrap()
}

#[test]
fn an_smb_delete_that_a_publish_overtakes_spares_the_new_file() {
    assert_eq!(race("remove", publish_as("scene")), "done [('scene', 'new')]");
}

#[test]
fn an_smb_rename_that_a_publish_overtakes_leaves_the_new_file_its_name() {
    assert_eq!(race("rename", publish_as("scene")), "no [('scene', 'new')]");
}

#[test]
fn an_smb_rename_that_may_not_replace_spares_a_file_that_has_just_taken_the_name() {
    assert_eq!(race("rename", publish_as("final")), "taken [('final', 'new'), ('scene', 'old')]");
}

#[test]
fn an_smb_delete_goes_on_with_a_node_that_has_not_heard_which_file_it_means() {
    let replace_node = |rig: &Rig| {
        rig.node(0).set_later_failpoints("");
        rig.renew(Fault::Kill);
    };
    assert_eq!(race("remove", replace_node), "done []");
}

#[test]
fn samba_without_its_module_neither_deletes_nor_renames() {
    expect(|rig, node| Gateway::samba_with(rig, node, &[("preload modules", "#")]), "deletes_without_module");
}

#[test]
fn each_smb_reply_has_the_time_that_stat_gives() {
    expect(Gateway::samba, "times");
}

#[test]
fn a_file_has_one_nfs_handle_under_all_its_names() {
    expect(Gateway::ganesha, "one_handle");
}

#[test]
fn a_directory_keeps_its_nfs_handle_if_it_is_looked_up_while_it_moves() {
    expect(Gateway::ganesha, "one_handle_while_moved");
}

#[test]
fn an_nfs_listing_outlives_a_link_that_is_freed_meanwhile() {
    let rig = rig();
    let gateway = Gateway::ganesha(&rig, 0);
    let client = start(&rig, &gateway, "lists_held");
    client.wait_for_log("ready");
    rig.set_failpoints("fuse.lookup.begin hold");
    rig.shell("touch 1/go");
    rig.node(0).wait_for_failpoint("fuse.lookup.begin");
    rig.node(1).set_failpoints("fs.orphan.after_commit sleep:1");
    rig.shell("rm 1/frames/claim");
    rig.node(1).wait_for_failpoint("fs.orphan.after_commit");
    rig.set_failpoints("");
    assert!(client.wait().success(), "{}", client.log());
}

#[test]
fn an_nfs_listing_outlives_a_file_and_the_node_that_has_freed_it() {
    let rig = rig();
    let gateway = Gateway::ganesha(&rig, 0);
    let client = start(&rig, &gateway, "lists_two_held");
    client.wait_for_log("ready");
    rig.set_failpoints("fuse.lookup.begin hold");
    rig.shell("touch 1/go");
    rig.node(0).wait_for_failpoint("fuse.lookup.begin");
    rig.node(2).set_failpoints("fs.orphan.after_commit sleep:1");
    rig.shell("rm 2/frames/claim");
    rig.node(2).wait_for_failpoint("fs.orphan.after_commit");
    rig.shell("sync 2/frames");
    rig.node(2).kill();
    rig.set_failpoints("");
    assert!(client.wait().success(), "{}", client.log());
}

#[test]
fn an_nfs_open_finds_a_file_that_is_being_replaced() {
    expect(Gateway::ganesha, "opens_while_published");
}

#[test]
fn an_smb_open_finds_a_file_that_is_being_replaced() {
    expect(Gateway::samba, "opens_while_published");
}
