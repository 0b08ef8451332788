//! The arguments that say which disk to use and how to log in to it.

use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::Duration;

use allmend_env::{Part, uses};
use allmend_format::Superblock;
use allmend_iscsi::{Chap, Disk, Options, Url};
use anyhow::Context;

const READ_SESSIONS_MAX: usize = 4;

/// A disk, as the commands that use a volume are told of it.
#[derive(clap::Args)]
pub struct DiskArgs {
    /// The disk: iscsi://HOST:PORT[/TARGET/LUN]. Give several portals as HOST:PORT,HOST:PORT. Where the
    /// volume is mounted, its directory will do.
    #[arg(value_parser = crate::mounts::url_or_mount_point)]
    pub url: Url,
    /// A file with the disk's CHAP secret, as USER:SECRET.
    // It keeps users who can reach the disk from reading it or fencing nodes; its cost was not measured. Off, since
    // the secret must be set on the array too. Turn it on for every SAN. See `journal/who-may-log-in.md`.
    #[arg(long, value_name = "FILE", env = "ALLMEND_CHAP_FILE")]
    chap_file: Option<PathBuf>,
    /// The name that the disk's access list knows this machine by. By default each session makes up its
    /// own, which Linux's LIO needs if it is to fence.
    // It gets through an array's access list; there is nothing to measure. Off, since a name that two sessions
    // share defeats the fence on LIO. Turn it on only if the array admits no other names. See
    // `journal/disk-fence.md`.
    #[arg(long, value_name = "IQN", env = "ALLMEND_INITIATOR_NAME")]
    initiator_name: Option<String>,
    /// Do not have the connections to the disk checked by CRC32C.
    // It would save the 5% of a mount's thread that a profile found in digests; the gain in throughput was not
    // measured. Off, since file data has no other checksum than TCP's. Turn it on only if that thread is the limit,
    // and the link has a strong check of its own. See `journal/multipath.md`.
    #[arg(long, env = "ALLMEND_NO_DIGESTS")]
    no_digests: bool,
    /// The longest that the disk takes to finish or abort a command, even in a failover. It is needed only if
    /// the disk refuses a LOGICAL UNIT RESET, and too short is then unsafe. [default: 3m]
    #[arg(long, value_name = "TIME", env = "ALLMEND_DISK_COMMAND_TIMEOUT", value_parser = humantime::parse_duration)]
    disk_command_timeout: Option<Duration>,
}

impl DiskArgs {
    /// How to log in.
    pub fn options(&self) -> anyhow::Result<Options> {
        let chap = read_chap(self.chap_file.as_deref())?;
        let usual = Options::default();
        let initiator_name = self.initiator_name.clone().unwrap_or(usual.initiator_name);
        let command_timeout = self.disk_command_timeout.unwrap_or(usual.command_timeout);
        Ok(Options {
            initiator_name,
            chap,
            source: None,
            digests: !self.no_digests,
            command_timeout,
            ..usual
        })
    }

    /// Opens a new session.
    pub async fn connect(&self) -> anyhow::Result<Disk> {
        Ok(allmend_iscsi::connect(&self.url, self.options()?).await?)
    }

    /// Like [`Self::connect`], but says so if the disk is open to every user who can reach it.
    pub async fn connect_and_warn(&self) -> anyhow::Result<Disk> {
        let cores = std::thread::available_parallelism().map_or(0, usize::from);
        let read_sessions = if uses(Part::Readers) { (cores / 3).min(READ_SESSIONS_MAX) } else { 0 };
        let options = Options { on_open_disk: Some(warn_of_open_disk), read_sessions, ..self.options()? };
        Ok(allmend_iscsi::connect(&self.url, options).await?)
    }

    /// Opens a new session, and reads the superblock of the volume on the disk.
    pub async fn open_volume(&self) -> anyhow::Result<(Disk, Superblock)> {
        let disk = self.connect().await?;
        let superblock = allmend_fs::read_either_place(&disk).await?;
        Ok((disk, superblock))
    }
}

fn warn_of_open_disk() {
    static WARNED: Once = Once::new();
    WARNED.call_once(|| {
        tracing::warn!(
            "the disk lets anyone log in without a secret, so every user of this machine can read and change \
             every file, and fence every node; have the disk demand CHAP, and give --chap-file"
        );
    });
}

/// The secret in the file that `--chap-file` names, if it names one.
pub fn read_chap(file: Option<&Path>) -> anyhow::Result<Option<Chap>> {
    let advice = |file: &Path| format!("cannot use {}; check --chap-file", file.display());
    file.map(|file| Chap::from_file(file).with_context(|| advice(file))).transpose()
}

/// Whether `argument` is a URL with a login in it, as other initiators take.
pub fn has_login(argument: &str) -> bool {
    argument.strip_prefix("iscsi://").is_some_and(|rest| rest.contains('@'))
}
