//! What changes wait for on a mount that outlives its node. See `src/rejoining/steps/waits.rs`.

use std::time::Duration;

use allmend_kernel_model::Change::{Mode, Size};
use allmend_sim::steps::Call::{self, *};
use allmend_sim::steps::{Case, Scene, after_a_cut, amid_a_long_read, beside_an_onlooker, round_trips};
use libc::{O_EXCL, O_WRONLY};

const OWN: Scene = Scene { shared: &[], is_owner: false, is_maker: true };
const SHARED: Scene = Scene { shared: &["a"], ..OWN };

/// Enough to have a commit under way at most times, and too few to fill the journal's window.
const NEIGHBOURS: usize = 3;

const LARGE: Call = Write("a/f", 0..50_000, 1);

fn case(setup: &[Call], call: Call) -> Case {
    Case {
        setup: setup.to_vec(),
        rival: call.clone(),
        call,
        outage: Default::default(),
        last_step: None,
        may_lose_its_file: false,
    }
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
fn a_slow_disk_that_has_just_answered_is_not_asked_whether_it_is_there() {
    assert_eq!(round_trips(&case(&[LARGE], Set("a/f", Mode(0o600))), OWN, 0), 1);
}

#[test]
fn an_append_and_its_close_wait_for_no_commit_of_their_neighbours() {
    let append = case(&[Write("a/f", 0..8192, 1)], Append("a/f", 20, 2));
    assert_eq!(round_trips(&append, OWN, NEIGHBOURS), 2);
}

#[test]
fn nor_does_a_change_that_an_owner_makes() {
    let calls = [Unlink("a/f"), Rename("a/f", "a/new", 0)];
    assert_eq!(calls.map(|call| round_trips(&case(&[LARGE], call), SHARED, NEIGHBOURS)), [2, 1]);
}

#[test]
fn a_change_that_is_asked_for_after_a_cut_is_left_to_the_successor() {
    for scene in [OWN, SHARED] {
        changes_of_names().iter().for_each(|case| after_a_cut(case, scene));
    }
}

#[test]
fn a_job_that_looks_at_a_shared_directory_outlives_a_neighbours_change_there() {
    for case in changes_of_names() {
        ["a/f", "a/new"].into_iter().for_each(|path| beside_an_onlooker(&case, SHARED, path));
    }
}

#[test]
fn a_job_that_looks_at_a_file_goes_on_though_a_neighbour_was_changing_it() {
    let calls = [
        Set("a/f", Mode(0o600)),
        Set("a/f", Size(100)),
        Set("a/f", Size(90_000)),
        Allocate("a/f", 0, 0..90_000),
        SetXattr("a/f", 1, 0),
        Link("a/f", "b/f"),
    ];
    calls.into_iter().for_each(|call| beside_an_onlooker(&case(&[LARGE], call), OWN, "a/f"));
    let source = || Write("b/source", 0..90_000, 2);
    for call in [Copy("b/source", "a/f", 90_000), Rename("b/source", "a/f", 0)] {
        beside_an_onlooker(&case(&[LARGE, source()], call), OWN, "a/f");
    }
}

const MIB: u64 = 1 << 20;

#[test]
fn no_write_comes_between_the_pieces_of_a_long_read() {
    // As a kernel cuts it that has pages enough, and one that has 256, for a buffer that begins within a page and at its start.
    for (pieces, pause_ms) in [([MIB + 4096, MIB + 4096, 9], 500), ([MIB - 16, MIB, 16], 500), ([MIB; 3], 50)]
    {
        assert_eq!(amid_a_long_read(&pieces, Duration::from_millis(pause_ms)), 3, "{pieces:?}");
    }
    // A last piece can look like a first.
    assert_eq!(amid_a_long_read(&[MIB - 16, MIB - 2000], Duration::from_millis(50)), 2);
}

#[test]
fn one_comes_after_a_short_read_and_is_kept_out_by_no_scan_or_idle_reader() {
    assert_eq!(amid_a_long_read(&[MIB / 2; 3], Duration::from_millis(50)), 1);
    assert_eq!(amid_a_long_read(&[MIB; 3], Duration::from_millis(200)), 1);
    assert_eq!(amid_a_long_read(&[MIB; 40], Duration::from_millis(50)), 32);
    assert_eq!(amid_a_long_read(&[MIB - 576; 40], Duration::from_millis(50)), 32);
}

#[test]
fn nor_between_those_of_a_read_whose_segments_waste_pages() {
    // A header and a body, three planes, and 200 rows of 2,000 bytes that each touch two pages.
    for pieces in [[MIB - 7032, 7032], [MIB - 3 * 4096, 2 * 4096], [256_000, 144_000]] {
        assert_eq!(amid_a_long_read(&pieces, Duration::from_millis(50)), 2, "{pieces:?}");
    }
    assert_eq!(amid_a_long_read(&[9000; 3], Duration::from_millis(50)), 1);
}

#[test]
fn a_slow_scan_whose_calls_pass_for_pieces_keeps_a_write_out_for_three_seconds() {
    let after_a_shorter = [&[MIB - 100][..], &[MIB; 19]].concat();
    assert_eq!(amid_a_long_read(&after_a_shorter, Duration::from_millis(700)), 6);
}
