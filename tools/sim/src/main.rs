//! Runs a campaign of simulations, or tells the story of one seed.

use std::process::ExitCode;
use std::time::Instant;

use allmend_env::Bug;
use allmend_sim::{Campaign, Options};
use clap::Parser;

/// Simulates Allmend clusters under faults, and checks every answer against a model.
#[derive(Parser)]
#[command(after_help = "Examples:
  cargo run --profile sim -p allmend-sim -- --seeds 100000
  cargo run --profile sim -p allmend-sim -- --replay 4711 --log debug")]
struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after this many failures
    #[arg(long, default_value_t = 20)]
    failures_max: usize,
    /// Have the nodes make this mistake, to see it caught
    // It shows that the checks can fail: most planted bugs are caught within 10 seeds. Off, since it breaks the
    // nodes. Turn it on after a change of the checks. See `journal/decisions/simulation-model.md`.
    #[arg(long, value_name = "BUG")]
    plant: Option<Bug>,
    /// Have programs make system calls, through a model of the kernel and the real FUSE adapter
    // It reaches `crates/fuse`, where at first 6% of seeds failed. Off, since a few seeds still fail, for known
    // bugs. Turn it on after a change of that crate. See `journal/decisions/kernel-model.md`.
    #[arg(long)]
    syscalls: bool,
    /// Add and remove quotas amid the calls
    #[arg(long)]
    quotas: bool,
    /// Scrub the volume amid the calls
    #[arg(long)]
    scrubs: bool,
    /// Keep what is removed in a trash, and remove and restore one tree amid the calls
    #[arg(long)]
    trash: bool,
    /// Take, read and delete snapshots amid the calls
    #[arg(long, conflicts_with = "syscalls")]
    snapshots: bool,
    /// Have the volume on up to three LUNs, and add one of them amid the calls
    #[arg(long)]
    luns: bool,
    /// With --syscalls: kill the programs in these calls, and start others in their place
    // It finds what a killed call leaves behind: `all` showed
    // `journal/bugs/a-killed-rename-made-lookups-say-estale.md` in 7 of 5,000 seeds. Off, since it leaves more seeds
    // undecided, 3 of 5,000 in `journal/bugs/the-search-gives-up-on-a-right-history.md`. Turn it on after a change
    // of how calls are interrupted.
    #[arg(long, requires = "syscalls")]
    kills: Option<allmend_sim::Kills>,
    /// Run only this seed, and tell its story
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    /// What the story includes, as a `tracing` filter: `info` has faults and recoveries, `debug` every call
    #[arg(long, default_value = "info", requires = "replay")]
    log: String,
}

fn main() -> ExitCode {
    let mut args = Args::parse();
    args.syscalls |= args.plant.is_some_and(Bug::is_in_adapter);
    args.snapshots |= args.plant.is_some_and(Bug::needs_snapshots);
    if let Some(seed) = args.replay {
        let run = allmend_sim::run(
            seed,
            &Options {
                plant: args.plant,
                syscalls: args.syscalls,
                kills: args.kills,
                quotas: args.quotas,
                scrubs: args.scrubs,
                trash: args.trash,
                snapshots: args.snapshots,
                luns: args.luns,
                log: Some(args.log),
            },
        );
        run.known_issues.iter().for_each(|issue| println!("known issue: {issue}"));
        println!("seed {seed}, trace {:016x}: {}", run.trace, run.failure.as_deref().unwrap_or("passed"));
        return ExitCode::from(u8::from(run.failure.is_some()));
    }

    // Each failure gets one line here, and its replay says the rest.
    std::panic::set_hook(Box::new(|_| {}));
    let threads = args.threads.or(std::thread::available_parallelism().ok().map(usize::from)).unwrap_or(1);
    let (start, options) = (
        Instant::now(),
        Options {
            plant: args.plant,
            syscalls: args.syscalls,
            kills: args.kills,
            quotas: args.quotas,
            scrubs: args.scrubs,
            trash: args.trash,
            snapshots: args.snapshots,
            luns: args.luns,
            log: None,
        },
    );
    let campaign =
        Campaign::run(args.from..args.from + args.seeds, threads, &options, |seed, run, so_far| {
            if let Some(failure) = &run.failure {
                println!("seed {seed} ({} nodes): {}", run.nodes, failure.lines().next().unwrap_or_default());
                failure
                    .lines()
                    .filter(|line| line.starts_with(['>', '*']))
                    .for_each(|line| println!("    {line}"));
            }
            if so_far.seeds % 10_000 == 0 {
                eprintln!("{} seeds in {:.0?}", so_far.seeds, start.elapsed());
            }
            so_far.failures.len() < args.failures_max
        });
    println!("{campaign}, in {:.1?} on {threads} threads", start.elapsed());
    if let Some(seed) = campaign.failures.keys().next() {
        println!("for the story of a seed, run again with --replay {seed}");
    }
    ExitCode::from(u8::from(!campaign.failures.is_empty() || !campaign.missed().is_empty()))
}
