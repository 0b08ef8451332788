//! `allmend top`: a live view of every node.

use std::io::{IsTerminal, stdout};
use std::process::ExitCode;
use std::time::Duration;

use allmend_env::{sleep, timeout};
use allmend_monitor::{Observer, Screen};
use anyhow::{Result, anyhow, ensure};

use crate::connect::DiskArgs;
use crate::mounts;
use crate::process::{print, quit_signal, raise_file_limit};

const INTERVAL_MIN: Duration = Duration::from_millis(500);
const DISK_PATIENCE: Duration = Duration::from_secs(5);

/// Watch the nodes, the busiest users and jobs, the hottest locks and who waits
///
/// It finds the nodes from the disk and asks each at its ordinary port, so it works from any machine that
/// reaches both. It takes no slot and no lock. The arrow keys scroll, and q quits.
///
/// CALLS counts what the kernel could not answer from its caches, and 99% of those took no longer than P99.
/// The line `waiting` gives the mean number of calls in progress, and what they wait for: the disk, another node's answer
/// (peer), a lock that another node must hand over, or their node's thread (processor).
/// JRNL is how full the journal is. A node that has died is listed for an hour, or until it is back.
///
/// A job is a process, with its node, its command and the files that it asks most of. Children that have ended count
/// for it, and a call that names a file counts for the directory.
///
/// A hot lock either moves between nodes
/// (HANDOFFS), or is a directory's and stays with one node, to which the others turn (ASKS). A path is the
/// one by which a node last reached the file, and a rename elsewhere may have changed it since.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend top /mnt/farm
  allmend top iscsi://127.0.0.1:3260 --json | jq '.waits[] | select(.waited_seconds > 1)'")]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    /// How long to measure rates over.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "1s")]
    interval: Duration,
    /// Print one picture as text, and exit. This is the default unless the output is a terminal.
    #[arg(long)]
    once: bool,
    /// Print one picture as JSON, with volume, trouble, capacity, nodes, gone, users, jobs, hot and waits, and exit.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.interval >= INTERVAL_MIN, "give an --interval of at least {INTERVAL_MIN:?}");
    // It keeps a connection to every node.
    raise_file_limit();
    allmend_env::block_on(args.watch())?;
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// Only the disk says where the nodes are. Without it, those of this machine can still be read through their mounts.
    fn show_local_nodes(&self) {
        for (dir, _) in mounts::all().into_iter().filter(|(_, url)| *url == self.disk.url) {
            let mut buffer = vec![0; 64 << 10];
            let state = match rustix::fs::getxattr(&dir, allmend_fuse::STATS_ATTRIBUTE, &mut buffer[..]) {
                Ok(length) => {
                    let stats: serde_json::Value =
                        serde_json::from_slice(&buffer[..length]).unwrap_or_default();
                    let (calls, lapses) = (&stats["fuse"]["unanswered"], &stats["cluster"]["lease_lapses"]);
                    format!("running, with {calls} calls waiting; its lease has lapsed {lapses} times before")
                }
                Err(error) => error.to_string(),
            };
            _ = print(format_args!("The node on {}: {state}", dir.display()));
        }
    }

    async fn watch(&self) -> Result<()> {
        let opened = timeout(DISK_PATIENCE, self.disk.open_volume()).await;
        let (disk, superblock) = opened
            .unwrap_or_else(|_| Err(anyhow!("the disk does not answer")))
            .inspect_err(|_| self.show_local_nodes())?;
        let mut observer = Observer::start(disk, superblock).await?;
        let mut next = async || {
            sleep(self.interval).await;
            observer.look().await
        };
        let mut picture = next().await;
        if self.once || self.json || !stdout().is_terminal() {
            let text = match self.json {
                true => serde_json::to_string_pretty(&picture)?,
                false => allmend_monitor::as_text(&picture),
            };
            return Ok(print(text)?);
        }
        let mut quit = std::pin::pin!(quit_signal()?);
        let mut screen = Screen::open()?;
        // A log line would be drawn over the tables.
        let _quiet = tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
        loop {
            picture = tokio::select! {
                shown = screen.show(&picture) => return Ok(shown?),
                () = &mut quit => return Ok(()),
                picture = next() => picture,
            };
        }
    }
}
