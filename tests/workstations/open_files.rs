//! The files that clients of a gateway have open or locked. `open_files.py` has what the clients do.

use super::gateways::{Gateway, rig, script_command};
use crate::commands::scrub::flip;
use crate::rejoining::rig::Rig;

#[track_caller]
fn expect(serve: fn(&Rig, usize) -> Gateway, name: &str) {
    let rig = rig();
    let gateway = serve(&rig, 0);
    rig.run_command(script_command(&rig, &gateway, "open_files.py", name)).expect_success();
}

#[test]
fn an_smb_delete_of_an_open_file_spares_what_a_job_renders_afterwards() {
    expect(Gateway::samba, "deletes_at_once");
}

#[test]
fn an_smb_delete_can_be_taken_back_though_a_viewer_has_closed_the_file() {
    expect(Gateway::samba, "takes_a_delete_back");
}

#[test]
fn an_smb_client_saves_onto_a_file_that_it_has_open_unless_that_handle_forbids_it() {
    expect(Gateway::samba, "saves_onto_an_open_file");
}

#[test]
fn after_its_own_save_linuxs_smb_client_is_not_shown_the_old_version() {
    expect(Gateway::samba, "is_not_shown_its_old_version");
}

#[test]
fn after_a_jobs_save_linuxs_smb_client_is_not_shown_the_old_version() {
    expect(Gateway::samba, "is_not_shown_what_a_job_has_replaced");
}

#[test]
fn nor_after_another_clients_save_that_keeps_a_backup() {
    expect(Gateway::samba, "is_not_shown_a_backup");
}

#[test]
fn nor_after_its_own_save_with_a_backup_through_a_link() {
    expect(Gateway::samba, "is_not_shown_a_backup_made_through_a_link");
}

#[test]
fn nor_after_a_job_has_pointed_a_link_on_the_way_elsewhere() {
    expect(Gateway::samba, "is_not_shown_where_a_link_led");
}

#[test]
fn nor_through_a_handle_of_another_name() {
    expect(Gateway::samba, "is_not_shown_it_by_another_name");
}

#[test]
fn an_smb_save_under_a_files_other_name_is_not_failed_half_way() {
    expect(Gateway::samba, "saves_under_another_name");
}

#[test]
fn nor_is_one_under_a_name_whose_old_file_the_client_has_cached() {
    expect(Gateway::samba, "saves_under_a_cached_name");
}

#[test]
fn an_smb_handle_in_one_share_does_not_fail_a_name_in_another() {
    let serve = |rig: &Rig, node| {
        let inner = format!("[shot]\npath = {}/shot\n[farm]", rig.node(node).root().display());
        Gateway::samba_with(rig, node, &[("[farm]", &inner)])
    };
    expect(serve, "uses_two_shares");
}

#[test]
fn linuxs_smb_client_hears_that_a_name_is_gone_while_its_file_is_open_under_another() {
    allmend_env::known_bug("a-save-over-smb-read-back-the-old-version", "the name seems to exist", || {
        expect(Gateway::samba, "is_shown_a_name_that_has_gone")
    });
}

#[test]
fn after_a_jobs_delete_linuxs_smb_client_hears_that_the_name_is_gone() {
    expect(Gateway::samba, "is_not_shown_what_a_job_has_removed");
}

#[test]
fn a_program_reads_what_it_has_unlinked_over_smb_while_it_writes_the_next_version() {
    expect(Gateway::samba, "filters_what_it_has_unlinked");
}

#[test]
fn a_program_reads_what_it_has_unlinked_over_smb_after_the_next_version_is_closed() {
    allmend_env::known_bug(
        "a-save-over-smb-read-back-the-old-version",
        "the old version is out of reach",
        || expect(Gateway::samba, "rewrites_what_it_has_unlinked"),
    );
}

#[test]
fn a_program_that_calls_fstat_reads_what_it_has_unlinked_over_smb() {
    allmend_env::known_bug("a-save-over-smb-read-back-the-old-version", "the input seems stale", || {
        expect(Gateway::samba, "sorts_what_it_has_unlinked")
    });
}

#[test]
fn a_linked_directory_does_not_make_linuxs_smb_client_give_up_file_numbers() {
    expect(Gateway::samba, "shows_a_directory_twice");
}

#[test]
fn a_refused_rename_does_not_make_linuxs_smb_client_delete_the_target() {
    expect(Gateway::samba, "is_refused_a_rename");
}

#[test]
fn after_a_cut_linuxs_smb_client_is_not_led_to_open_its_files_afresh() {
    expect(Gateway::samba, "gets_no_old_handle");
}

#[test]
fn an_smb_close_leaves_a_file_the_time_that_a_job_has_given_it() {
    expect(Gateway::samba, "dates_nothing");
}

#[test]
fn an_nfs_clients_flock_and_a_jobs_exclude_each_other() {
    expect(Gateway::ganesha, "meets_flocks");
}

#[test]
fn an_smb_clients_flock_and_a_jobs_exclude_each_other() {
    expect(Gateway::samba, "meets_flocks");
}

#[test]
fn each_handle_of_an_smb_client_has_its_own_read_lock() {
    expect(Gateway::samba, "shares_a_lock");
}

#[test]
fn an_smb_clients_read_lock_keeps_a_jobs_flock_out_until_its_last_holder_unlocks() {
    expect(Gateway::samba, "shares_a_whole_lock");
}

#[test]
fn an_nfs_client_sees_a_change_of_a_file_whose_time_lies_ahead() {
    expect(Gateway::ganesha, "sees_a_change_under_a_time_ahead");
}

#[test]
fn an_nfs_clients_small_write_spares_what_a_job_has_written() {
    allmend_env::known_bug("an-nfs-client-puts-old-bytes-back", "the old bytes are back", || {
        expect(Gateway::ganesha, "writes_its_old_page")
    });
}

#[test]
fn each_nfs_read_is_answered_while_the_server_tries_to_close_its_file() {
    let rig = rig();
    std::fs::write(rig.dir().join("slow_reaper.c"), include_str!("slow_reaper.c")).unwrap();
    let library = rig.dir().join("slow_reaper").display().to_string();
    rig.shell(&format!("cc -D_GNU_SOURCE -shared -fPIC -o {library}.so {library}.c"));
    let gateway = Gateway::ganesha_with(&rig, 0, &format!("LD_PRELOAD={library}.so"));
    rig.run_command(script_command(&rig, &gateway, "open_files.py", "reads_unopened")).expect_success();
}

#[test]
fn the_lock_of_linuxs_smb_client_lasts_until_it_has_sent_its_cached_writes() {
    expect(Gateway::samba, "is_asked_for_its_writes");
}

#[test]
fn that_clients_own_handles_are_not_kept_out_meanwhile() {
    expect(Gateway::samba, "locks_again_at_once");
}

#[test]
fn an_smb_write_that_its_unlock_has_overtaken_spares_a_jobs_work() {
    allmend_env::known_bug("linuxs-smb-client-unlocks-too-soon", "it has overwritten", || {
        expect(Gateway::samba, "writes_after_its_unlock")
    });
}

#[test]
fn an_smb_clients_flock_outlasts_the_close_of_a_program_that_has_looked_the_file_up() {
    expect(Gateway::samba, "keeps_its_flock");
}

#[test]
fn an_smb_clients_flock_ends_with_an_heir_that_has_looked_at_the_file() {
    allmend_env::known_bug("linuxs-smb-client-unlocks-too-soon", "the lock has stayed", || {
        expect(Gateway::samba, "leaves_its_flock_to_an_heir")
    });
}

#[test]
fn an_smb_clients_flock_outlasts_another_programs_close() {
    allmend_env::known_bug("linuxs-smb-client-unlocks-too-soon", "a job has the lock too", || {
        expect(Gateway::samba, "loses_its_flock")
    });
}

/// Runs the scenario `name` over SMB, after damage to the block that follows `label` in what `inspect` says of `path`.
fn list_with_damage(path: &str, label: &str, name: &str) {
    let rig = rig();
    rig.shell("mkdir 1/shot; cd 1/shot; seq -f a-long-name-of-a-frame-%g 300 | xargs touch frame");
    // They write their blocks home, and forget them.
    (0..3).for_each(|node| rig.node(node).leave());
    let report = rig.must(["inspect", &rig.url().to_string(), "inode", path]);
    let (_, rest) = report.split_once(label).expect(&report);
    flip(&rig, rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap());
    (0..2).for_each(|node| drop(rig.mount(node)));
    let gateway = Gateway::samba(&rig, 0);
    rig.run_command(script_command(&rig, &gateway, "open_files.py", name)).expect_success();
}

#[test]
fn an_smb_listing_of_a_damaged_directory_fails() {
    list_with_damage("/shot", "tree node ", "lists_damage");
}

#[test]
fn linuxs_smb_client_hears_of_that_in_any_reply() {
    list_with_damage("/shot", "tree node ", "lists_damage_for_linux");
}

#[test]
fn an_smb_listing_does_not_leave_a_damaged_file_out_in_silence() {
    list_with_damage("/shot/frame", "inode ", "lists_a_damaged_file");
}

#[test]
fn an_smb_listing_goes_on_after_a_cut() {
    allmend_env::known_bug("an-smb-listing-ended-early", "the listing has ended early", || {
        expect(Gateway::samba, "lists_across_a_cut")
    });
}
