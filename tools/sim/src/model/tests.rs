//! That the search passes the histories that the documents allow, and no others.

use allmend_fs::Rename;

use super::contents::{Noise, Seen};
use super::file::{self, File};
use super::names::{self, Alias, Name, Names};
use super::search::{Call, Tick, check};
use super::{Ident, Kind, Outcome, State};

/// The mount that dies, and when it is known to be recovered.
const DYING: usize = 0;
const BURIAL: Tick = 100;
const LIVING: usize = 1;
/// A mount that dies with the first.
const ALSO_DYING: usize = 4;

const FILE: Ident = Ident { serial: 1, kind: Kind::Regular };
const A: Name = Name { dir: Ident { serial: 0, kind: Kind::Common }, number: 0 };
const B: Name = Name { number: 1, ..A };

const OLD: Noise = Noise { from: 1000, length: 1024 };
const NEW: Noise = Noise { from: 5000, length: 1024 };

/// Each call is its mount, when it began, when it ended unless that is zero, and what it was.
fn is_allowed<S: State>(history: &[(usize, Tick, Tick, S::Op)]) -> bool {
    is_allowed_with_burial::<S>(history, BURIAL)
}

fn is_allowed_with_burial<S: State>(history: &[(usize, Tick, Tick, S::Op)], burial: Tick) -> bool {
    let calls = history.iter().map(|(mount, began, ended, op)| Call {
        op,
        outcome: if *ended == 0 { &Outcome::Unanswered } else { &Outcome::Done },
        mount: *mount,
        began: *began,
        ended: Some(*ended).filter(|ended| *ended != 0),
        buried: matches!(*mount, DYING | ALSO_DYING).then_some(burial),
        follows: &[],
        is_losable: true,
    });
    check::<S>(&calls.collect::<Vec<_>>(), |_| String::new()).is_ok()
}

fn sees(mount: usize, at: Tick, name: Name, exists: bool) -> (usize, Tick, Tick, names::Op) {
    (mount, at, at + 1, names::Op::Sees(name, exists.then(Alias::default)))
}

fn stat(size: u64) -> file::Op {
    file::Op::SeesAttr { size: Some(size), permissions: file::PERMISSIONS, gid: 0, modified: None }
}

/// Whether `history`, which may be long, can end in a file of `size` after the recovery.
fn may_leave(size: u64, mut history: Vec<(usize, Tick, Tick, file::Op)>) -> bool {
    history.push((LIVING, 1010, 1011, stat(size)));
    is_allowed_with_burial::<File>(&history, 1000)
}

/// One write after another by `mount`, each to a place of its own.
fn burst(mount: usize, from: Tick, writes: u64) -> impl Iterator<Item = (usize, Tick, Tick, file::Op)> {
    (0..writes).map(move |n| (mount, from + 2 * n, from + 2 * n + 1, file::Op::Write(8192 * n, NEW)))
}

/// Two bursts, one by each of `mounts`, to the same places, each write at the same time as its counterpart.
fn two_streams(
    mounts: [usize; 2],
    from: Tick,
    pairs: u64,
) -> impl Iterator<Item = (usize, Tick, Tick, file::Op)> {
    let write = move |number: u64, stream: u64| {
        let (at, noise) = (from + 4 * number + stream, Noise { from: 2000 * stream, ..NEW });
        (mounts[stream as usize], at, at + 2, file::Op::Write(8192 * number, noise))
    };
    (0..pairs).flat_map(move |number| [write(number, 0), write(number, 1)])
}

fn made(mount: usize, ended: Tick) -> (usize, Tick, Tick, names::Op) {
    (mount, 1, ended, names::Op::Make(A, FILE))
}

fn reads(at: Tick, sectors: [Noise; 2]) -> (usize, Tick, Tick, file::Op) {
    let seen = Seen([&sectors[0].bytes()[..512], &sectors[1].bytes()[512..]].concat().into());
    (LIVING, at, at + 1, file::Op::SeesBytes { offset: 0, asked: 4096, seen })
}

#[test]
fn a_call_that_overlaps_a_change_sees_either_state_but_never_goes_back() {
    let history = |first, second| [made(LIVING, 20), sees(2, 5, A, first), sees(3, 10, A, second)];
    assert!(is_allowed::<Names>(&history(false, true)));
    assert!(!is_allowed::<Names>(&history(true, false)));
}

#[test]
fn a_change_may_vanish_with_its_node_and_not_before() {
    assert!(is_allowed::<Names>(&[made(DYING, 2), sees(DYING, 5, A, true), sees(LIVING, 110, A, false)]));
    assert!(!is_allowed::<Names>(&[made(DYING, 2), sees(LIVING, 10, A, false)]));
    assert!(!is_allowed::<Names>(&[made(2, 2), sees(LIVING, 110, A, false)]));
}

#[test]
fn a_change_that_was_seen_elsewhere_or_confirmed_may_not_vanish() {
    assert!(!is_allowed::<Names>(&[made(DYING, 2), sees(LIVING, 5, A, true), sees(LIVING, 110, A, false)]));
    let closes =
        |file| [made(DYING, 2), (DYING, 5, 6, names::Op::Confirm(file)), sees(LIVING, 110, A, false)];
    assert!(!is_allowed::<Names>(&closes(Some(FILE))));
    assert!(!is_allowed::<Names>(&closes(None)));
    assert!(is_allowed::<Names>(&closes(Some(Ident { serial: 2, ..FILE }))));
}

#[test]
fn an_unanswered_rename_is_whole_or_absent_by_the_time_of_the_recovery() {
    let history = |(a, b), later_b| {
        let rename = (DYING, 5, 0, names::Op::Rename(A, B, Rename::Replace));
        [
            made(LIVING, 2),
            rename,
            sees(LIVING, 110, A, a),
            sees(LIVING, 120, B, b),
            sees(LIVING, 130, B, later_b),
        ]
    };
    assert!(is_allowed::<Names>(&history((true, false), false)));
    assert!(is_allowed::<Names>(&history((false, true), true)));
    assert!(!is_allowed::<Names>(&history((false, false), false)));
    assert!(!is_allowed::<Names>(&history((true, false), true)));
}

#[test]
fn an_fsync_covers_another_nodes_change_and_a_close_does_not() {
    let history = |op| [made(DYING, 2), (LIVING, 5, 6, op), sees(LIVING, 110, A, false)];
    assert!(is_allowed::<Names>(&history(names::Op::Confirm(None))));
    assert!(!is_allowed::<Names>(&history(names::Op::Fsync(A.dir))));
}

#[test]
fn a_recovered_node_gives_no_answer() {
    assert!(!is_allowed::<Names>(&[sees(DYING, 110, A, false)]));
}

#[test]
fn a_lost_overwrite_may_be_torn_but_stays_as_it_was_first_read() {
    let history = |first, second| {
        let writes = [(LIVING, 1, 2, file::Op::Write(0, OLD)), (DYING, 5, 6, file::Op::Write(0, NEW))];
        [&writes[..], &[reads(110, first), reads(120, second)]].concat()
    };
    assert!(is_allowed::<File>(&history([NEW, OLD], [NEW, OLD])));
    assert!(!is_allowed::<File>(&history([NEW, OLD], [OLD, OLD])));
    assert!(!is_allowed::<File>(&history([NEW, Noise { from: 9000, ..OLD }], [NEW, OLD])));
}

#[test]
fn a_lost_append_is_never_torn() {
    let append = (DYING, 5, 6, file::Op::Append(Some(0), NEW));
    let read = |bytes: Vec<u8>| {
        (LIVING, 110, 111, file::Op::SeesBytes { offset: 0, asked: 4096, seen: Seen(bytes.into()) })
    };
    assert!(is_allowed::<File>(&[append.clone(), read(Vec::new())]));
    assert!(is_allowed::<File>(&[append.clone(), read(NEW.bytes().into())]));
    assert!(!is_allowed::<File>(&[append.clone(), read(NEW.bytes()[..512].into())]));
    assert!(!is_allowed::<File>(&[append, read(vec![0; 1024])]));
}

#[test]
fn a_burst_of_writes_may_be_lost_from_any_point_but_leaves_no_other_size() {
    let leaves = |writes, size| {
        let mut history = vec![(2, 1, 0, file::Op::Truncate(0)), (DYING, 2, 3, file::Op::Truncate(500))];
        history.extend(burst(DYING, 10, writes));
        may_leave(size, history)
    };
    assert!(leaves(300, 500));
    assert!(leaves(11, 8192 * 9 + NEW.length));
    assert!(!leaves(11, 501));
}

#[test]
fn two_streams_of_writes_over_each_other_may_be_lost_from_an_early_point() {
    let mut history = vec![(2, 1, 2, file::Op::Truncate(0))];
    history.extend(two_streams([DYING; 2], 10, 100));
    assert!(may_leave(8192 * 9 + NEW.length, history));
}

/// The dying node's truncation was lost, and with it the write before. Another truncation is under way.
#[test]
fn changes_may_be_lost_from_before_a_crowd_of_unanswered_ones() {
    let leaves = |crowd: u64, size| {
        let mut history = vec![
            (LIVING, 1, 2, file::Op::Write(0, OLD)),
            (DYING, 5, 6, file::Op::Write(2048, NEW)),
            (DYING, 7, 30, file::Op::Truncate(5000)),
            (DYING, 7, 30, stat(5000)),
            (2, 10, 120, file::Op::Truncate(0)),
            (2, 10, 120, stat(0)),
            (LIVING, 20, 110, stat(size)),
        ];
        let append = |number| file::Op::Append(None, Noise { from: 10_000 * number, ..NEW });
        history.extend((0..crowd).map(|number| (DYING, 40 + number, 0, append(number))));
        history.push((LIVING, 130, 131, stat(0)));
        is_allowed::<File>(&history)
    };
    assert!(leaves(10, OLD.length));
    assert!(!leaves(3, OLD.length + 1));
}

#[test]
fn any_number_of_unanswered_changes_may_have_happened() {
    let leaves = |appends: u64| {
        let append = |number: u64| (DYING, 5 + number, 0, file::Op::Append(None, NEW));
        let last = (LIVING, 110, 111, stat(appends * NEW.length));
        is_allowed::<File>(&Vec::from_iter((0..5).map(append).chain([last])))
    };
    assert!((0..=5).all(leaves));
    assert!(!leaves(6));
}

#[test]
fn a_burst_may_be_cut_short_while_another_nodes_unanswered_truncations_never_happen() {
    let mut history = Vec::from_iter(burst(DYING, 10, 300));
    history.extend([1, 2].map(|began| (ALSO_DYING, began, 0, file::Op::Truncate(0))));
    assert!(may_leave(8192 * 60 + NEW.length, history));
}

/// Depth first, all 2^30 orders of the streams come before the change of group is doubted.
#[test]
fn a_loss_may_come_to_light_only_after_hundreds_of_later_writes() {
    let mut history = vec![
        (LIVING, 1, 2, file::Op::Write(0, OLD)),
        (DYING, 3, 4, file::Op::SetGroup(7)),
        (ALSO_DYING, 5, 0, file::Op::Truncate(0)),
        (ALSO_DYING, 6, 0, file::Op::Truncate(0)),
        (LIVING, 110, 111, file::Op::SeesBytes { offset: 0, asked: 4096, seen: Seen(OLD.bytes().into()) }),
    ];
    history.extend(burst(3, 200, 300).chain(two_streams([2, 3], 850, 30)));
    history.push((LIVING, 1010, 1011, stat(8192 * 299 + NEW.length)));
    assert!(is_allowed::<File>(&history));
}

#[test]
fn a_late_read_may_show_either_write_of_each_of_many_pairs_but_no_third() {
    let history = |last: u64| {
        let read = move |number: u64| {
            let from = if number == 39 { last } else { 2000 * u64::from(number.is_multiple_of(3)) };
            let seen = Seen(Noise { from, ..NEW }.bytes().into());
            (
                LIVING,
                500 + 2 * number,
                501 + 2 * number,
                file::Op::SeesBytes { offset: 8192 * number, asked: 1024, seen },
            )
        };
        Vec::from_iter(two_streams([LIVING, LIVING], 1, 40).chain((0..40).map(read)))
    };
    assert!(is_allowed::<File>(&history(0)) && is_allowed::<File>(&history(2000)));
    let wrong = history(7000);
    assert!(!is_allowed::<File>(&[wrong[78].clone(), wrong[79].clone(), wrong[119].clone()]));
}
