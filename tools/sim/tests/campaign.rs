//! A short campaign, and the proof that the simulation is repeatable and can fail.

use allmend_env::Bug;
use allmend_sim::{Campaign, Kills, Options, run};

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn every_promise_holds_in_a_short_campaign() {
    let threads = cores().min(8);
    expect_no_failure(
        Campaign::run(0..250 * threads as u64, threads, &Options::default(), |_, _, _| true),
        "",
    );
}

#[test]
fn every_promise_holds_for_system_calls_in_a_short_campaign() {
    let options = Options { syscalls: true, ..Options::default() };
    expect_no_failure(Campaign::run(0..300, cores().min(8), &options, |_, _, _| true), "--syscalls ");
}

#[test]
fn every_promise_holds_for_programs_that_are_killed_in_their_calls() {
    let options = Options { syscalls: true, kills: Some(Kills::Names), ..Options::default() };
    expect_no_failure(
        Campaign::run(0..120, cores().min(8), &options, |_, _, _| true),
        "--syscalls --kills names ",
    );
}

#[test]
fn every_promise_holds_while_quotas_come_and_go_and_scrubs_run() {
    let options = Options { quotas: true, scrubs: true, ..Options::default() };
    expect_no_failure(Campaign::run(0..300, cores().min(8), &options, |_, _, _| true), "--quotas --scrubs ");
}

#[test]
fn every_promise_holds_with_a_trash_and_a_tree_comes_back_from_it() {
    let options = Options { trash: true, quotas: true, scrubs: true, ..Options::default() };
    expect_no_failure(
        Campaign::run(0..200, cores().min(8), &options, |_, _, _| true),
        "--trash --quotas --scrubs ",
    );
}

#[test]
fn every_snapshot_has_what_the_model_had_and_leaves_nothing_behind() {
    let options = Options { snapshots: true, trash: true, quotas: true, scrubs: true, ..Options::default() };
    expect_no_failure(
        Campaign::run(0..200, cores().min(8), &options, |_, _, _| true),
        "--snapshots --trash --quotas --scrubs ",
    );
}

#[test]
fn every_promise_holds_on_several_luns_and_while_one_is_added() {
    let options = Options { luns: true, scrubs: true, ..Options::default() };
    expect_no_failure(Campaign::run(0..200, cores().min(8), &options, |_, _, _| true), "--luns --scrubs ");
}

fn expect_no_failure(campaign: Campaign, flags: &str) {
    println!("{campaign}");
    if let Some((seed, failure)) = campaign.failures.first_key_value() {
        panic!("{failure}\nfor its story: cargo run --profile sim -p allmend-sim -- {flags}--replay {seed}");
    }
    assert_eq!(campaign.missed(), [""; 0]);
}

#[test]
fn one_seed_gives_one_trace() {
    let runs = || {
        (0..18)
            .map(|seed| run(seed, &Options { syscalls: seed >= 12, ..Options::default() }))
            .collect::<Vec<_>>()
    };
    // On another thread, so that nothing can depend on addresses or on what ran there before.
    let (first, second) = (runs(), std::thread::spawn(runs).join().unwrap());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].trace != pair[1].trace));
}

/// `scripts/planted-bugs` plants those of the adapter, some of which take thousands of seeds.
#[test]
fn every_planted_bug_is_caught() {
    for bug in Bug::ALL.iter().copied().filter(|bug| !bug.is_in_adapter()) {
        let sound = Options { snapshots: bug.needs_snapshots(), ..Options::default() };
        let options = Options { plant: Some(bug), ..sound.clone() };
        let campaign = Campaign::run(0..3000, cores().min(4), &options, |_, run, _| run.failure.is_none());
        let (seed, failure) =
            campaign.failures.first_key_value().unwrap_or_else(|| panic!("{bug} went unseen"));
        assert_eq!(run(*seed, &sound).failure, None, "seed {seed} fails without {bug} too");
        println!("{bug}, seed {seed}: {}", failure.lines().next().unwrap());
    }
}

#[test]
fn every_promise_holds_when_threads_are_kept_off_the_processor_for_seconds() {
    allmend_env::known_race("a-thread-that-runs-late-undoes-news", "wrong answer", || {
        let mut sim = std::process::Command::new(env!("CARGO_BIN_EXE_allmend-sim"));
        sim.env("ALLMEND_SIM", "stalls,hot,new").args(["--syscalls", "--failures-max=1"]);
        let threads = cores().min(8);
        let output = sim
            .arg(format!("--threads={threads}"))
            .arg(format!("--seeds={}", 100 * threads))
            .output()
            .unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    });
}

#[test]
fn a_node_leaves_without_an_error_while_a_thin_disk_is_full() {
    assert_eq!(run(2_002_175, &Options::default()).failure, None);
}

/// In the first seed the node cannot read its caller's paths, and in the second they end alike.
#[test]
fn a_rename_whose_source_may_be_taken_for_its_target_does_not_say_estale() {
    for seed in [7_005_836, 7_007_078] {
        assert_eq!(run(seed, &Options { syscalls: true, ..Options::default() }).failure, None, "{seed}");
    }
}
