//! What a backlog costs a node, in virtual time. See `src/rejoining/backlog.rs`.

use allmend_sim::files_per_second;

#[test]
fn a_node_gets_as_much_done_for_thousands_of_threads_as_for_a_few() {
    let [few, many] = [8, 3000].map(files_per_second);
    println!("{few} files a second for a few, and {many} for many");
    assert!(many > 0.8 * few);
}

#[test]
fn a_call_that_keeps_a_leave_waiting_for_over_a_minute_is_no_lost_store() {
    assert!([true, false].into_iter().all(allmend_sim::leaves_without_a_loss));
}
