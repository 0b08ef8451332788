//! Hand-made histories: for each promise one that breaks it, and beside it the nearest that does not.

use super::*;
use crate::figure::Figure;
use crate::history::Answer::{self, Done, Exists, Failed, Missing, Pieces, Value, Wrong};
use crate::history::Call::{self, *};
use crate::history::{Chore, MIXED, Object, Onto, Via};
use crate::promise::Promise::{self, *};
use crate::timeline::{Condition, Life, LifeId, Remark, Seat, Spell};

const MILLI: Micros = 1000;
const WORD: Object = Object::Head(0);
const FILE: Object = Object::Grown(0);
const NAMES: Object = Object::Names(0);
const GET: Call = Get(Via::Open);
const READ: Call = Read(Via::Open);
const MOVE: Call = Rename { from: 0, to: 2, onto: Onto::Replace };

/// Three nodes and their calls on one object. Times are in milliseconds.
#[derive(Clone)]
struct Story {
    object: Object,
    ops: Vec<Op>,
    timeline: Timeline,
}

fn on(object: Object) -> Story {
    let seated =
        |node| Life { node, seat: Some(Seat { slot: node as u64, generation: 0 }), ..Life::default() };
    Story {
        object,
        ops: vec![],
        timeline: Timeline { lives: (0..3).map(seated).collect(), ..Timeline::default() },
    }
}

impl Story {
    fn during(&self, node: u32, start: u64, end: u64, call: Call, answer: Answer) -> Self {
        let (mut story, start, end) = (self.clone(), start * MILLI, end * MILLI);
        story.ops.push(Op {
            object: self.object,
            life: LifeId(node),
            start,
            end,
            call,
            answer,
            confirmed: false,
        });
        story
    }

    fn at(&self, node: u32, start: u64, call: Call, answer: Answer) -> Self {
        self.during(node, start, start + 1, call, answer)
    }

    fn closed(mut self) -> Self {
        self.ops.last_mut().unwrap().confirmed = true;
        self
    }

    fn crash(&self, node: usize, at: u64, recovered: u64) -> Self {
        let mut story = self.clone();
        let life = &mut story.timeline.lives[node];
        (life.crashed, life.troubled, life.recovered) = (true, Some(at * MILLI), Some(recovered * MILLI));
        story
    }

    fn spell(mut self, condition: Condition, from: u64, to: u64) -> Self {
        self.timeline.spells.push(Spell { condition, from: from * MILLI, to: to * MILLI });
        self
    }

    fn report(mut self) -> Report {
        let mut report = Report::of(&self.timeline);
        self.ops.sort_by_key(|op| op.start);
        check_ops(&self.ops, &self.timeline, &mut report);
        recovery::check(&self.timeline, &mut report);
        assert!(report.undecided.is_empty());
        report
    }

    #[track_caller]
    fn breaks(self, promise: Promise) {
        let report = self.report();
        assert_eq!(report.violated(), [promise], "{report}");
    }

    #[track_caller]
    fn misses_only(self, figures: &[Figure]) {
        let report = self.report();
        assert!(report.violated().is_empty() && report.missed_figures() == figures, "{report}");
    }

    #[track_caller]
    fn keeps(self, promise: Promise) {
        let report = self.report();
        assert!(report.violated().is_empty() && report.observations(promise) > 0, "{report}");
    }
}

#[test]
fn a_stale_read_is_caught_however_it_was_made() {
    let story = on(WORD).at(0, 0, Set(5), Done).at(0, 10, Set(6), Done);
    for (via, promise) in [(Via::Open, FreshOpen), (Via::Descriptor, FreshDescriptor), (Via::Stat, FreshStat)]
    {
        story.at(1, 20, Get(via), Value(5)).breaks(promise);
        story.at(1, 20, Get(via), Value(6)).keeps(promise);
        story.at(1, 10, Get(via), Value(5)).keeps(promise);
    }
}

#[test]
fn a_read_may_mix_writes_but_show_none_that_was_replaced() {
    let story =
        on(WORD).at(0, 0, Set(4), Done).at(0, 10, Set(5), Done).closed().during(0, 20, 40, Set(6), Done);
    let mixes =
        |story: &Story, at, stamps: [u32; 2]| story.at(1, at, Mixed(Via::Open), Pieces(stamps.into()));
    mixes(&story, 30, [5, 6]).keeps(FreshOpen);
    for (at, stamps) in [(30, [4, 6]), (30, [0, 6]), (15, [5, 6]), (50, [5, 6])] {
        mixes(&story, at, stamps).breaks(FreshOpen);
    }
    // A crash may tear what was not closed.
    mixes(&story.crash(0, 45, 48), 50, [5, 6]).keeps(FreshOpen);
    mixes(&story.closed().crash(0, 45, 48), 50, [5, 6]).breaks(FreshOpen);
}

#[test]
fn a_write_in_flight_may_not_be_seen_and_then_unseen() {
    let story = on(WORD).at(0, 0, Set(5), Done).during(0, 10, 90, Set(6), Done);
    story.at(1, 20, GET, Value(6)).at(2, 30, GET, Value(5)).breaks(FreshOpen);
    story.at(0, 20, GET, Value(6)).at(2, 30, GET, Value(5)).keeps(FreshOpen);
}

#[test]
fn a_name_that_was_created_is_not_absent() {
    let story = on(NAMES).at(0, 0, Create { name: 0, stamp: 5 }, Done);
    story.at(1, 10, Lookup { name: 0 }, Missing).breaks(FreshName);
    story.at(1, 10, Listed { name: 0 }, Missing).breaks(FreshListing);
    story.at(1, 10, Listed { name: 0 }, Exists).keeps(FreshListing);
    story
        .during(0, 5, 20, Publish { name: 0, stamp: 6 }, Done)
        .at(1, 10, Lookup { name: 0 }, Missing)
        .breaks(FreshName);
}

#[test]
fn a_race_has_one_winner() {
    let story = on(NAMES).during(0, 0, 9, Create { name: 0, stamp: 5 }, Done);
    story.during(1, 0, 10, Create { name: 0, stamp: 6 }, Done).breaks(OneOrder);
    let story = story.during(1, 0, 10, Create { name: 0, stamp: 6 }, Exists).during(0, 20, 30, MOVE, Done);
    story.during(1, 20, 31, MOVE, Done).breaks(OneOrder);
    story.during(1, 20, 31, MOVE, Missing).keeps(OneOrder);
}

#[test]
fn a_rename_that_must_not_replace_may_say_exists_without_a_source_only_if_another_node_took_that_meanwhile() {
    const CLAIM: Call = Rename { from: 0, to: 2, onto: Onto::Refuse };
    let story = on(NAMES).at(0, 0, Create { name: 0, stamp: 5 }, Done);
    let overtaken = story.during(0, 20, 30, MOVE, Done).during(1, 20, 31, CLAIM, Exists).report();
    assert_eq!((overtaken.violated(), overtaken.split_histories), (vec![], 1));
    story.during(0, 20, 30, MOVE, Done).during(1, 40, 41, CLAIM, Exists).breaks(OneOrder);
    story.during(1, 20, 30, MOVE, Done).during(1, 20, 31, CLAIM, Exists).breaks(OneOrder);
    let without_target = story.during(0, 20, 30, Remove { name: 0 }, Done).during(1, 20, 31, CLAIM, Exists);
    without_target.breaks(FreshListing);
}

#[test]
fn a_walk_may_find_no_leaf_only_if_its_tree_was_exchanged_and_felled_while_it_ran() {
    const EXCHANGE: Call = Rename { from: 1, to: 0, onto: Onto::Exchange };
    let exchanged = |object| {
        let plant = |story: Story, name| story.at(0, 0, Create { name, stamp: 5 + u32::from(name) }, Done);
        (0..3).fold(on(object), plant).during(0, 20, 30, EXCHANGE, Done)
    };
    let fell = |story: Story, name| story.during(1, 40, 50, Remove { name }, Done).closed();
    let walk = |story: Story, start, end| story.during(2, start, end, Lookup { name: 0 }, Missing);
    let trees = || exchanged(Object::Directories(0));
    let moved_on = trees().at(0, 35, Rename { from: 1, to: 3, onto: Onto::Refuse }, Done);
    for felled in [fell(trees(), 1), fell(moved_on, 3)] {
        let report = walk(felled, 25, 60).report();
        assert_eq!((report.violated(), report.walks_into_felled_trees), (vec![], 1));
    }
    walk(fell(trees(), 1), 31, 60).breaks(FreshPath);
    walk(fell(trees(), 1), 25, 45).breaks(FreshPath);
    walk(fell(trees(), 2), 25, 60).breaks(FreshPath);
    walk(trees().during(1, 40, 50, Remove { name: 1 }, Done), 25, 60).breaks(FreshPath);
    walk(fell(exchanged(NAMES), 1), 25, 60).breaks(FreshName);
}

#[test]
fn a_lock_passes_on_only_when_it_is_released_or_its_holder_dies() {
    let held = on(Object::Lock(0)).at(0, 0, Create { name: 0, stamp: 5 }, Done);
    let taken = |story: Story| story.at(1, 700, Create { name: 0, stamp: 6 }, Done);
    taken(held.at(0, 800, Remove { name: 0 }, Done)).breaks(OneHolder);
    taken(held.at(0, 600, Remove { name: 0 }, Done)).keeps(OneHolder);
    taken(held.during(0, 0, 110, Remove { name: 0 }, Failed(libc::ENOTCONN)).crash(0, 100, 600))
        .keeps(OneHolder);
}

#[test]
fn racing_appends_may_land_in_any_order_but_all_land() {
    let story = on(FILE).during(0, 0, 9, Append(5), Done).during(1, 0, 9, Append(6), Done);
    story.at(2, 20, READ, Pieces(vec![6, 5])).keeps(FreshOpen);
    story.at(2, 20, READ, Pieces(vec![6])).breaks(FreshOpen);
}

#[test]
fn the_part_of_a_read_that_a_dying_mount_returned_must_be_fresh() {
    let story = on(FILE).at(0, 0, Append(5), Done).at(0, 10, Truncate { pieces: 0 }, Done);
    let story = story.at(0, 20, Append(6), Done).at(0, 30, Append(7), Done).crash(1, 45, 500);
    let first = ReadFirst { via: Via::Open, pieces: 1 };
    story.during(1, 40, 50, first, Pieces(vec![6])).keeps(FreshOpen);
    story.during(1, 40, 50, first, Pieces(vec![5])).breaks(FreshOpen);
}

#[test]
fn a_gate_lets_pass_by_its_old_setting_or_its_new_and_by_no_older() {
    let story = on(Object::Gate(0)).at(0, 0, Set(0o711), Done).at(0, 10, Set(0o600), Done);
    story.at(1, 20, Pass, Answer::Denied).keeps(FreshPermission);
    story.during(0, 20, 40, Set(0o711), Done).at(1, 30, Pass, Done).keeps(FreshPermission);
    story.during(0, 20, 40, Set(0o660), Done).at(1, 30, Pass, Done).breaks(FreshPermission);
}

#[test]
fn only_a_recent_unclosed_unseen_write_may_die_with_its_node() {
    let written = on(WORD).at(1, 0, Set(5), Done).at(0, 10, Set(6), Done);
    let lost = |story: Story, at| story.crash(0, at, at + 500).at(1, at + 600, GET, Value(5));
    lost(written.clone(), 100).keeps(Atomic);
    lost(written.at(0, 20, GET, Value(6)), 100).keeps(Atomic);
    lost(written.clone().closed(), 100).breaks(Durable);
    lost(written.at(2, 20, GET, Value(6)), 100).breaks(SeenSurvives);
    lost(written.clone(), 9000).breaks(SeenSurvives);
    lost(written.spell(Condition::DiskDown, 20, 8000), 9000).keeps(Atomic);
}

#[test]
fn a_later_crash_does_not_excuse_a_stale_read() {
    on(WORD).at(0, 10, Set(6), Done).at(1, 20, GET, Value(0)).crash(0, 100, 600).breaks(FreshOpen);
}

#[test]
fn a_lost_write_does_not_come_back() {
    let story = on(WORD).at(0, 10, Set(6), Done).crash(0, 100, 600).at(1, 700, GET, Value(0));
    story.at(1, 800, GET, Value(6)).breaks(FreshOpen);
}

#[test]
fn a_rename_cut_short_leaves_exactly_one_name() {
    let story = on(NAMES).at(1, 0, Create { name: 0, stamp: 5 }, Done);
    let story = story.during(0, 90, 110, MOVE, Failed(libc::ENOTCONN)).crash(0, 100, 600);
    let found =
        |old, new| story.during(1, 700, 710, Lookup { name: 0 }, old).at(1, 701, Lookup { name: 2 }, new);
    found(Value(5), Missing).keeps(Atomic);
    found(Missing, Value(5)).keeps(Atomic);
    found(Missing, Missing).breaks(Atomic);
    found(Value(5), Value(5)).breaks(Atomic);
}

#[test]
fn a_size_over_unwritten_bytes_is_caught() {
    let story = on(FILE).at(0, 0, Append(5), Done).closed().at(0, 10, Append(6), Done).crash(0, 100, 600);
    story.at(1, 700, READ, Pieces(vec![5])).keeps(NoUnwritten);
    story.at(1, 700, READ, Pieces(vec![5, 0])).breaks(NoUnwritten);
    story.at(1, 700, READ, Pieces(vec![5, MIXED])).breaks(NoUnwritten);
    story.at(1, 700, READ, Wrong("foreign bytes".into())).breaks(NoUnwritten);
}

#[test]
fn bytes_past_a_shortened_end_do_not_return() {
    let story = on(FILE).at(0, 0, Append(5), Done).at(0, 10, Truncate { pieces: 0 }, Done);
    let story = story.at(1, 20, Put { piece: 1, stamp: 6 }, Done);
    story.at(2, 30, READ, Pieces(vec![0, 6])).keeps(NoUnwritten);
    story.at(2, 30, READ, Pieces(vec![5, 6])).breaks(NoUnwritten);
}

#[test]
fn a_stopped_node_may_fail_but_not_answer_from_its_cache() {
    let story = on(WORD).at(1, 0, Set(5), Done).crash(0, 100, 4000).at(1, 1000, Set(6), Done);
    story.at(0, 2000, GET, Value(5)).breaks(FreshWhenCutOff);
    story.at(0, 2000, GET, Failed(libc::EIO)).keeps(FreshWhenCutOff);
    story.at(0, 5000, GET, Value(6)).breaks(FencedStops);
    story.at(0, 5000, GET, Failed(libc::EIO)).keeps(FencedStops);
}

#[test]
fn a_survivor_neither_fails_nor_hangs() {
    on(WORD).at(0, 0, GET, Failed(libc::EIO)).breaks(NoError);
    let slow = on(WORD).during(0, 0, 40_000, GET, Value(0));
    slow.clone().breaks(NoHang);
    slow.spell(Condition::DiskDown, 1000, 20_000).keeps(NoHang);
}

#[test]
fn a_bystander_does_not_wait_for_a_recovery() {
    let story = on(Object::Private(0)).crash(1, 100, 4000);
    story.during(0, 200, 4000, Chore(Chore::Create), Done).breaks(Bystanders);
    story.during(0, 200, 400, Chore(Chore::Create), Done).keeps(Bystanders);
}

#[test]
fn enospc_needs_a_full_volume_and_a_call_other_than_close() {
    let refused = |chore| on(Object::Chores(0)).at(0, 10, Chore(chore), Failed(libc::ENOSPC));
    refused(Chore::Write).breaks(HonestEnospc);
    refused(Chore::Write).spell(Condition::Full, 0, 20).keeps(HonestEnospc);
    refused(Chore::Close).spell(Condition::Full, 0, 20).breaks(HonestEnospc);
}

#[test]
fn a_full_volume_does_not_excuse_a_refusal_to_delete_or_to_read() {
    let on_full = |call, answer| on(NAMES).at(0, 10, call, answer).spell(Condition::Full, 0, 20);
    on_full(Remove { name: 0 }, Missing).keeps(DeletingWorks);
    for call in [Remove { name: 0 }, Chore(Chore::Remove), Lookup { name: 0 }] {
        on_full(call, Failed(libc::ENOSPC)).breaks(DeletingWorks);
    }
}

#[test]
fn a_crash_excuses_only_the_errors_of_a_dead_mount() {
    let fails = |errno| on(WORD).crash(0, 10, 1000).at(0, 20, GET, Failed(errno));
    fails(libc::ENOTCONN).keeps(DeadMountErrno);
    fails(libc::ESTALE).breaks(DeadMountErrno);
    fails(libc::EPERM).keeps(DeadMountErrno);
    for call in [Get(Via::Stat), Chore(Chore::Write), Chore(Chore::Open)] {
        on(WORD).crash(0, 10, 1000).at(0, 20, call, Failed(libc::EPERM)).breaks(DeadMountErrno);
    }
}

#[test]
fn a_dead_mapper_fails_one_sync_of_a_descriptor_that_was_open_and_that_is_reported() {
    let sync = |opened| Chore(Chore::SyncBeside { mapper: LifeId(0), opened: opened * MILLI });
    let (calm, eio) = (on(Object::Chores(0)), || Failed(libc::EIO));
    let death = calm.crash(0, 10, 100);
    let once = death.at(1, 200, sync(5), eio());
    let report = once.at(1, 210, sync(6), eio()).report();
    assert!(report.violated().is_empty() && report.observations(NoError) == 0, "{report}");
    assert!(report.to_string().contains("KNOWN ISSUE: 2 syncs"), "{report}");

    once.at(1, 210, sync(5), eio()).breaks(NoError);
    death.at(1, 200, sync(150), eio()).breaks(NoError);
    death.at(1, 7, sync(5), eio()).breaks(NoError);
    death.at(1, 200, sync(5), Failed(libc::ESTALE)).breaks(NoError);
    calm.crash(2, 10, 100).at(1, 200, sync(5), eio()).breaks(NoError);
}

#[test]
fn a_recovery_is_prompt_and_happens_once() {
    on(WORD).crash(0, 0, 31_000).breaks(Recovered);
    let remounted = |generation| {
        let mut story = on(WORD).crash(0, 0, 1000);
        story.timeline.lives.push(Life { seat: Some(Seat { slot: 0, generation }), ..Life::default() });
        story
    };
    remounted(0).breaks(RecoveredOnce);
    remounted(1).keeps(RecoveredOnce);
    remounted(2).breaks(RecoveredOnce);
}

#[test]
fn what_clients_and_the_rig_saw_for_themselves_reaches_the_verdict() {
    for promise in [UnlinkedOpen, NoLoop] {
        on(Object::Chores(0)).at(0, 0, Verify(promise), Wrong("gone".into())).breaks(promise);
    }
    for promise in [FencedCannotWrite, NoNeedlessDeath, LargestSide, Rejoins, SpaceReturns, FsckClean] {
        let mut story = on(WORD);
        story.timeline.remarks.push(Remark { promise, at: 0, wrong: Some("seen".into()) });
        story.breaks(promise);
    }
}

#[test]
fn times_are_held_to_the_promised_figures() {
    let story = on(Object::Private(0)).crash(1, 100, 4000);
    story.during(0, 200, 290, Chore(Chore::Create), Done).misses_only(&[]);
    story.during(0, 200, 310, Chore(Chore::Create), Done).misses_only(&[Figure::BystanderTime]);
    let note = on(Object::Note(5)).at(0, 0, Set(5), Done).at(1, 5000, GET, Value(0));
    let name =
        on(NAMES).at(0, 0, Create { name: 0, stamp: 5 }, Done).at(1, 5000, Lookup { name: 0 }, Missing);
    for lost in [note, name] {
        lost.crash(0, 900, 4000).misses_only(&[]);
        lost.crash(0, 1100, 4000).misses_only(&[Figure::CommitTime]);
    }
}

#[test]
fn a_run_that_misses_a_figure_has_not_passed_and_fails_if_it_was_to_show_a_rate() {
    let verdict = |due_rate, wait: u64| {
        let mut story =
            on(Object::Private(0)).crash(1, 0, 900).during(0, 0, wait, Chore(Chore::Create), Done);
        let timeline = &mut story.timeline;
        (timeline.load, timeline.answered.all, timeline.due_rate) = ((0, SECOND), 500, due_rate);
        timeline.out_of_reach = Promise::ALL.into();
        let report = story.report();
        let text = report.to_string();
        (report.passed(), text.lines().last().unwrap().split(" with seed").next().unwrap().to_owned())
    };
    assert_eq!(verdict(Some(500), 50), (true, "PASSED".into()));
    assert_eq!(verdict(Some(501), 50), (false, "FAILED".into()));
    assert_eq!(verdict(Some(500), 200), (false, "FAILED".into()));
    assert_eq!(verdict(None, 200), (true, "FELL SHORT".into()));
}

#[test]
fn a_scripts_wrong_answer_counts_though_a_node_dies_just_after_it() {
    let story = on(Object::Chores(0)).at(0, 100, VerifyWith(SameTimes, LifeId(1)), Wrong("old".into()));
    for node in [0, 1] {
        story.crash(node, 110, 4000).breaks(SameTimes);
        story.crash(node, 90, 4000).keeps(Recovered);
    }
}

#[test]
fn a_promise_with_no_observation_has_not_passed() {
    assert!(!on(WORD).report().passed());
}

#[test]
fn a_contradiction_in_a_long_history_is_told_in_a_few_lines() {
    let mut story = on(WORD);
    for stamp in 2..50_000 {
        let at = u64::from(stamp) * 10;
        story.ops.extend(on(WORD).at(0, at, Set(stamp), Done).at(1, at + 5, GET, Value(stamp)).ops);
    }
    let text = story.at(2, 300_008, GET, Value(77)).report().to_string();
    let explanation = text.split("\n\n").next().unwrap();
    assert!(explanation.lines().count() <= 12, "{text}");
    assert!(explanation.contains("Set(77)") && explanation.contains("Set(30000)"), "{text}");
}

#[test]
fn an_unclosed_write_may_be_lost_only_while_it_is_young() {
    let story = on(Object::Note(5)).at(0, 10_000, Set(5), Done);
    story.crash(0, 10_500, 13_000).at(1, 14_000, GET, Value(0)).keeps(Atomic);
    let late = story.crash(0, 11_600, 13_000);
    late.at(1, 14_000, GET, Value(5)).keeps(DurableInTime);
    late.at(1, 14_000, GET, Value(0)).breaks(DurableInTime);
    late.at(1, 14_000, GET, Value(0)).spell(Condition::DiskDown, 8000, 9900).keeps(Atomic);
}

#[test]
fn another_nodes_fsync_covers_a_write_if_the_writer_outlived_it() {
    let story = on(Object::Note(5)).at(0, 0, Set(5), Done).during(1, 10, 20, Call::Chore(Chore::Sync), Done);
    story.crash(0, 30, 900).at(2, 1000, GET, Value(5)).keeps(SyncCoversOthers);
    story.crash(0, 30, 900).at(2, 1000, GET, Value(0)).breaks(SyncCoversOthers);
    story.crash(0, 15, 900).at(2, 1000, GET, Value(0)).keeps(Atomic);
}

#[test]
fn a_clean_unmount_may_lose_nothing() {
    let mut story = on(Object::Note(5)).at(0, 10, Set(5), Done);
    story.timeline.lives[0].troubled = Some(5 * MILLI);
    story.at(1, 1000, GET, Value(5)).keeps(LeavesNothingBehind);
    story.at(1, 1000, GET, Value(0)).breaks(LeavesNothingBehind);
}

const CACHED: Via = Via::CachedDescriptor;

#[test]
fn only_a_cached_read_may_show_the_old_bytes_of_a_write_under_way_that_has_been_seen() {
    let story = on(WORD).at(0, 0, Set(4), Done).at(0, 5, Set(5), Done).during(0, 10, 50, Set(6), Done);
    let story = story.at(1, 20, GET, Value(6)).at(0, 70, Set(7), Done);
    story.at(2, 30, Get(Via::Descriptor), Value(5)).breaks(FreshDescriptor);
    story.at(2, 30, Get(CACHED), Value(5)).keeps(FreshDescriptor);
    story.at(2, 30, Mixed(CACHED), Pieces(vec![5, 6])).keeps(FreshDescriptor);
    for wrong in [0, 4, 7, 9] {
        story.at(2, 30, Get(CACHED), Value(wrong)).breaks(FreshDescriptor);
        story.at(2, 30, Mixed(CACHED), Pieces(vec![wrong, 6])).breaks(FreshDescriptor);
    }
    story.at(2, 60, Get(CACHED), Value(5)).breaks(FreshDescriptor);
}

#[test]
fn a_cached_read_beside_an_append_has_every_earlier_one() {
    let story =
        on(FILE).at(0, 0, Append(4), Done).at(0, 5, Append(5), Done).during(0, 10, 50, Append(6), Done);
    let read = |pieces: &[u32]| {
        story.at(1, 20, READ, Pieces(vec![4, 5, 6])).at(2, 30, Read(CACHED), Pieces(pieces.into()))
    };
    read(&[4, 5]).keeps(FreshDescriptor);
    read(&[4, 5, 6]).keeps(FreshDescriptor);
    read(&[4]).breaks(FreshDescriptor);
    read(&[4, 5, 0]).breaks(NoUnwritten);
    read(&[4, 6]).breaks(NoUnwritten);
}

#[test]
fn the_part_that_a_dying_mount_returned_beside_an_append_need_not_be_all() {
    let story = on(FILE).at(0, 0, Append(3), Done).at(0, 5, Truncate { pieces: 0 }, Done);
    let story = story.at(0, 10, Append(4), Done).at(0, 15, Append(5), Done);
    let story = story.at(2, 20, READ, Pieces(vec![4, 5])).during(0, 30, 600, Append(6), Done);
    let read = |call, piece| story.during(1, 40, 50, call, Pieces(vec![piece])).crash(1, 45, 500);
    let first = ReadFirst { via: Via::CachedOpen, pieces: 1 };
    read(first, 4).keeps(FreshOpen);
    read(first, 3).breaks(FreshOpen);
    read(first, 0).breaks(NoUnwritten);
    read(Read(Via::CachedOpen), 4).breaks(FreshOpen);
}

#[test]
fn a_cached_read_beside_a_save_may_mix_both_versions_and_no_other() {
    let emptied = Truncate { pieces: 0 };
    let story = on(FILE).at(0, 0, Append(3), Done).at(0, 5, emptied, Done);
    let story = story.at(0, 10, Append(4), Done).at(0, 15, Append(5), Done);
    let story = story.at(0, 30, emptied, Done).at(0, 35, Append(6), Done).at(0, 40, Append(7), Done);
    let read = |pieces: &[u32]| {
        story.during(1, 20, 50, Read(CACHED), Pieces(pieces.into())).at(0, 60, Append(8), Done)
    };
    read(&[4, 7]).keeps(FreshDescriptor);
    read(&[]).keeps(FreshDescriptor);
    read(&[3, 7]).breaks(FreshDescriptor);
    read(&[4, 0]).breaks(NoUnwritten);
    read(&[6, 7, 8]).breaks(NoUnwritten);
    story.at(1, 50, Read(CACHED), Pieces(vec![4, 7])).breaks(FreshDescriptor);
}
