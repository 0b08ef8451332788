//! Mounts that outlive their nodes. `ALLMEND_SEEDS=A..B` runs other seeds.

#[test]
fn no_job_goes_on_that_has_lost_something_and_most_jobs_go_on() {
    run_seeds(&[5, 300]);
}

#[test]
fn nor_if_every_change_is_confirmed_at_once() {
    run_seeds(&[0]);
}

fn run_seeds(confirm_within_ms: &[u64]) {
    let asked = std::env::var("ALLMEND_SEEDS").unwrap_or("0..12".into());
    let (first, end) = asked.split_once("..").expect("write A..B");
    let (mut outcomes, mut failed) = ([0; 2], Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        match std::panic::catch_unwind(|| allmend_sim::run_rejoining(seed, confirm_within_ms)) {
            Ok([good, bad]) => outcomes = [outcomes[0] + good, outcomes[1] + bad],
            Err(_) => failed.push(seed),
        }
    }
    println!("{} jobs have succeeded, and {} have failed", outcomes[0], outcomes[1]);
    assert_eq!(failed, [0; 0], "these seeds fail");
    assert!(outcomes[0] > 4 * outcomes[1]);
}
