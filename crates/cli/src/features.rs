//! `allmend features`: shows the additions to the format that a volume has, and turns on those that it lacks.

use std::process::ExitCode;

use allmend_format::{Feature, Features};
use allmend_fs::read_superblock;
use anyhow::{Context, Result};

use crate::connect::DiskArgs;
use crate::grow::as_only_node;
use crate::process::say;
use crate::unfinished;

/// Show a volume's features, or turn on those that it was made without
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend features list iscsi://127.0.0.1:3260
  allmend features enable iscsi://127.0.0.1:3260 all")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show each feature that this release knows, and whether the volume has it
    #[command(alias = "show", after_help = "Examples:\n  allmend features list iscsi://127.0.0.1:3260")]
    List {
        #[command(flatten)]
        disk: DiskArgs,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Turn features on, for good
    ///
    /// The volume may be mounted and in use, but only by nodes that know them. Afterwards, releases that do not know
    /// them refuse the volume. A crash does no harm, and running this again finishes the work.
    #[command(after_help = "Examples:\n  allmend features enable iscsi://127.0.0.1:3260 drain-marks")]
    Enable {
        #[command(flatten)]
        disk: DiskArgs,
        /// Their names, or `all`.
        #[arg(value_name = "NAME", required = true, value_parser = parse)]
        chosen: Vec<Choice>,
    },
}

/// The features that one word of the command line stands for.
type Choice = Vec<Feature>;

fn parse(text: &str) -> Result<Choice, String> {
    let one = |name: &str| match name.trim().eq_ignore_ascii_case("all") {
        true => Ok(Feature::ALL.to_vec()),
        false => match name.parse()? {
            Feature::Snapshots if let Err(refusal) = unfinished::expect_test_build(unfinished::SNAPSHOTS) => {
                Err(refusal.to_string())
            }
            feature => Ok(feature.prerequisite().into_iter().chain([feature]).collect()),
        },
    };
    // In `a, b` the shell leaves the comma at the end of a word.
    let choices: Result<Vec<Choice>, String> = text.trim_matches([',', ' ']).split(',').map(one).collect();
    Ok(choices?.concat())
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.command {
        Command::List { disk, json } => allmend_env::block_on(list(&disk, json))
            .with_context(|| format!("cannot read the features of {}", disk.url))?,
        Command::Enable { disk, chosen } => allmend_env::block_on(enable(&disk, &chosen.concat()))
            .with_context(|| format!("cannot turn features on for {}", disk.url))?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn list(disk: &DiskArgs, json: bool) -> Result<()> {
    let features = read_superblock(&disk.connect().await?).await?.features;
    let rows = Feature::ALL.iter().map(|feature| (feature.about(), state(features, *feature)));
    if json {
        let rows =
            rows.map(|(it, state)| serde_json::json!({"name": it.name, "state": state, "gain": it.gain}));
        say!("{:#}", serde_json::Value::from_iter(rows));
    } else {
        rows.for_each(|(it, state)| say!("{:18}{state:12}{}", it.name, it.gain));
    }
    Ok(())
}

fn state(features: Features, feature: Feature) -> &'static str {
    match (features.is_announced(feature), features.is_active(feature)) {
        (_, true) => "on",
        (true, false) => "unfinished",
        (false, false) => "off",
    }
}

async fn enable(disk: &DiskArgs, chosen: &[Feature]) -> Result<()> {
    let disk = disk.connect().await?;
    let before = read_superblock(&disk).await?.features;
    // Even if they are on: the last attempt may have ended before every member had heard so.
    if !allmend_fs::order_features(&disk, chosen).await? {
        as_only_node(disk, async |fs| fs.enable_features(chosen).await).await?;
    }
    for feature in Feature::ALL.iter().chain(Feature::ON_REQUEST).filter(|feature| chosen.contains(feature)) {
        say!("{feature} {}.", if before.is_active(*feature) { "was on already" } else { "is now on" });
    }
    Ok(())
}
