//! What changes wait for on a mount that outlives its node. See `src/rejoining/steps/waits.rs`.

use allmend_kernel_model::Change::{Mode, Size};
use allmend_sim::steps::Call::{self, *};
use allmend_sim::steps::{Case, Scene, after_a_cut, round_trips};
use libc::{O_EXCL, O_WRONLY};

const OWN: Scene = Scene { shared: &[], is_owner: false, is_maker: true };
const SHARED: Scene = Scene { shared: &["a"], ..OWN };

const LARGE: Call = Write("a/f", 0..50_000, 1);

fn case(setup: &[Call], call: Call) -> Case {
    Case { setup: setup.to_vec(), rival: call.clone(), call, outage: Default::default(), last_step: None }
}

fn changes_of_names() -> [Case; 6] {
    [
        case(&[], Create("a/new", O_WRONLY | O_EXCL)),
        case(&[], Mkdir("a/new")),
        case(&[LARGE], Unlink("a/f")),
        case(&[Mkdir("a/d")], Rmdir("a/d")),
        case(&[LARGE, Write("a/new", 0..9, 2)], Rename("a/f", "a/new", 0)),
        case(&[LARGE], Rename("a/f", "a/new", 0)),
    ]
}

#[test]
fn a_change_of_names_waits_for_one_commit() {
    assert_eq!(changes_of_names().map(|it| round_trips(&it, OWN, 0)), [1; 6]);
}

#[test]
fn in_a_shared_directory_it_waits_for_the_owners_too_unless_no_link_changes() {
    assert_eq!(changes_of_names().map(|it| round_trips(&it, SHARED, 0)), [2, 2, 2, 2, 2, 1]);
}

#[test]
fn an_append_and_its_close_wait_for_the_data_and_one_commit() {
    let append = case(&[Write("a/f", 0..8192, 1)], Append("a/f", 20, 2));
    assert_eq!([0, 3].map(|neighbours| round_trips(&append, OWN, neighbours)), [2; 2]);
}

#[test]
fn a_change_that_an_owner_has_made_waits_for_no_commit_of_its_neighbours() {
    let calls = [Unlink("a/f"), Rename("a/f", "a/new", 0)];
    assert_eq!(calls.map(|call| round_trips(&case(&[LARGE], call), SHARED, 2)), [2, 1]);
}

#[test]
fn a_busy_node_does_not_ask_a_slow_disk_whether_it_is_there() {
    assert_eq!(round_trips(&case(&[LARGE], Set("a/f", Mode(0o600))), OWN, 8), 1);
}

#[test]
fn a_change_of_names_that_comes_after_a_cut_costs_no_job() {
    for scene in [OWN, SHARED, Scene { is_maker: false, ..SHARED }, Scene { is_owner: true, ..SHARED }] {
        for case in changes_of_names() {
            for path in ["a/f", "a/new", "a/d", "a"] {
                after_a_cut(&case, scene, path, false);
            }
        }
    }
}

#[test]
fn nor_does_a_move_to_another_directory() {
    let setups = [vec![LARGE], vec![LARGE, Write("b/f", 0..9, 2)]];
    for shared in [&[][..], &["a"], &["b"], &["a", "b"]] {
        for setup in &setups {
            let case = case(setup, Rename("a/f", "b/f", 0));
            for path in ["a/f", "b/f"] {
                after_a_cut(&case, Scene { shared, ..OWN }, path, false);
            }
        }
    }
}

#[test]
fn nor_does_one_of_a_file_that_a_neighbour_can_reach_in_another_way() {
    for (scene, call) in
        [OWN, SHARED].into_iter().flat_map(|it| [(it, Unlink("a/f")), (it, Rename("a/f", "a/new", 0))])
    {
        after_a_cut(&case(&[LARGE], call.clone()), scene, "a/f", true);
        after_a_cut(&case(&[LARGE, Link("a/f", "b/f")], call), scene, "b/f", false);
    }
}

#[test]
fn nor_does_a_change_of_a_file_that_a_neighbour_follows() {
    for call in [Append("a/f", 20, 2), Write("a/f", 0..20, 2), Set("a/f", Size(9)), Set("a/f", Mode(0o600))] {
        for has_it_open in [false, true] {
            after_a_cut(&case(&[LARGE], call.clone()), OWN, "a/f", has_it_open);
        }
    }
}
