//! The arguments that say which disk to use and how to log in to it.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Once;
use std::time::Duration;

use allmend_format::{Superblock, SuperblockError, VolumeId};
use allmend_fs::VolumeError;
use allmend_iscsi::{Chap, Disk, Options, PATHS_MAX, Url};
use allmend_luns::{Connect, Luns};
use anyhow::{Context, ensure};

/// How long a command that may write waits for a silent portal to show its LUN, unless the volume is named.
const WRITERS_PORTAL_PATIENCE: Duration = Duration::from_secs(3);

/// How long a mount waits for a disk that is too busy to answer its login. It is within systemd's usual 90 s.
const MOUNTS_LOGIN_PATIENCE: Duration = Duration::from_secs(60);

/// One session reads 2 to 4 GiB/s, if the link and the array allow.
const READ_SESSIONS_USUALLY: usize = 4;

/// A disk, as the commands that use a volume are told of it.
#[derive(clap::Args, Clone)]
pub struct DiskArgs {
    /// The disk: iscsi://HOST:PORT[/TARGET/LUN]. Give several portals as HOST:PORT,HOST:PORT. Where the
    /// volume is mounted, its directory will do.
    #[arg(value_parser = crate::mounts::url_or_mount_point)]
    pub url: Url,
    /// Refuse the disk unless it holds this volume. `allmend mkfs` and `allmend status` print the ID.
    // It stops a wrong portal from passing for the disk while the right ones are down, for one more read. Off, since
    // only the administrator knows the ID. Turn it on for every lasting mount. See `journal/bugs/two-luns-in-one-url.md`.
    #[arg(long, value_name = "ID", env = "ALLMEND_VOLUME", value_parser = parse_volume)]
    pub volume: Option<VolumeId>,
    /// A file with the CHAP secret, as USER:SECRET. If it has a second such line, the disk must prove itself
    /// with that one (mutual CHAP).
    // It keeps users who can reach the disk from reading it or fencing nodes; its cost was not measured. Off, since
    // the secret must be set on the array too. Turn it on for every SAN. See `journal/decisions/who-may-log-in.md`.
    #[arg(long, value_name = "FILE", env = "ALLMEND_CHAP_FILE")]
    chap_file: Option<PathBuf>,
    /// Take a disk that another user of this machine serves, and mount one for all users though it asks for no secret.
    /// Each of them can then log in to it, and read and change every file.
    // It lets a farm mount whose array cannot demand CHAP; there is nothing to measure. Off, since no permission then
    // binds a job. Turn it on only where every user is trusted like root. See `journal/bugs/any-job-could-log-in-to-the-disk.md`.
    #[arg(long, env = allmend_rig::TRUST_LOCAL_USERS, value_parser = clap::builder::BoolishValueParser::new())]
    pub trust_local_users: bool,
    /// The name that the disk's access list knows this machine by. By default each session makes up its
    /// own, which Linux's LIO needs if it is to fence.
    // It gets through an array's access list; there is nothing to measure. Off, since a name that two sessions
    // share defeats the fence on LIO. Turn it on only if the array admits no other names. See
    // `journal/decisions/disk-fence.md`.
    #[arg(long, value_name = "IQN", env = "ALLMEND_INITIATOR_NAME")]
    initiator_name: Option<String>,
    /// Do not have the connections to the disk checked by CRC32C.
    // It would save the 5% of a mount's thread that a profile found in digests; the gain in throughput was not
    // measured. Off, since file data has no other checksum than TCP's. Turn it on only if that thread is the limit,
    // and the link has a strong check of its own. See `journal/decisions/multipath.md`.
    #[arg(long, env = "ALLMEND_NO_DIGESTS", value_parser = clap::builder::BoolishValueParser::new())]
    no_digests: bool,
    /// The longest that the disk takes to finish or abort a command, even in a failover. It is needed only if
    /// the disk refuses a LOGICAL UNIT RESET or is Linux's LIO. No fence goes by less than the default. Too short is
    /// unsafe if LIO has several portal groups. [default: 3m]
    #[arg(long, value_name = "TIME", env = "ALLMEND_DISK_COMMAND_TIMEOUT", value_parser = humantime::parse_duration)]
    disk_command_timeout: Option<Duration>,
    /// The most paths to the disk to use at a time. Each takes one of the array's registrations. [default: 2]
    #[arg(long, value_name = "N", env = "ALLMEND_DISK_PATHS", value_parser = clap::value_parser!(u8).range(1..=PATHS_MAX.into()))]
    disk_paths: Option<u8>,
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
            paths: self.disk_paths.unwrap_or(usual.paths),
            ..usual
        })
    }

    /// Opens a new session with each LUN of the volume.
    pub async fn connect(&self) -> anyhow::Result<Disk> {
        reach_all(self.connect_to_first().await?).await
    }

    /// The same, but the further LUNs are reached only when it registers.
    pub async fn connect_to_first(&self) -> anyhow::Result<Disk> {
        self.as_volume(self.connect_with(self.writers_options()?).await?).await
    }

    /// The same, for a caller that can do without the first block, and so checks `--volume` itself.
    pub async fn connect_to_any_volume(&self) -> anyhow::Result<Disk> {
        self.as_volume(self.log_in(self.writers_options()?).await?).await
    }

    /// Checks `--volume`, unless the disk is a LUN that has been moved.
    pub async fn check_unless_retired(&self) -> anyhow::Result<()> {
        let disk = self.log_in(self.writers_options()?).await?;
        match allmend_luns::read_label(&disk).await? {
            Some(label) if self.volume.is_none_or(|expected| expected == label.volume) => Ok(()),
            _ => self.expect_volume(disk).await.map(drop),
        }
    }

    /// The volume whose first LUN is `first`.
    pub async fn as_volume(&self, first: Disk) -> anyhow::Result<Disk> {
        Ok(Luns::open(first, self.connector()?).await?.disk())
    }

    /// How a tool reaches any LUN of the volume.
    pub fn connector(&self) -> anyhow::Result<Connect> {
        self.connector_with(None)
    }

    /// The same, but with the secret in `chap_file` if there is one.
    pub fn connector_with(&self, chap_file: Option<&Path>) -> anyhow::Result<Connect> {
        read_chap(chap_file)?;
        let chap_file = chap_file.map(Path::to_owned);
        Ok(self.connecting_by(async move |mut lun: Self| {
            lun.chap_file = chap_file.clone().or(lun.chap_file);
            lun.log_in(lun.writers_options()?).await
        }))
    }

    /// Has `log_in` reach each LUN, by these arguments with that LUN's URL and secret.
    fn connecting_by(&self, log_in: impl AsyncFn(Self) -> anyhow::Result<Disk> + 'static) -> Connect {
        let (args, log_in) = (self.clone(), Rc::new(log_in));
        Rc::new(move |index, url| {
            let (args, log_in) = (args.clone(), log_in.clone());
            Box::pin(async move {
                let own = args.chap_file.as_ref().map(|file| file.with_added_extension(index.to_string()));
                let chap_file = own.filter(|own| index > 0 && own.exists()).or(args.chap_file);
                let lun = Self { url: url.parse()?, chap_file, ..args };
                log_in(lun).await.map_err(|error| allmend_iscsi::Error::Lun(format!("{error:#}")))
            })
        })
    }

    /// Opens a session with the one LUN at the URL, and says so if that is open to every user who can reach it.
    pub async fn connect_and_warn(&self) -> anyhow::Result<Disk> {
        self.connect_with(self.warners_options()?).await
    }

    /// Like [`Self::connect`] for a mount, which has threads for file data. If it `is_wary`, it refuses a LUN that another
    /// user of this machine serves, or could log in to.
    pub async fn connect_for_streams(
        &self,
        read_sessions: Option<u8>,
        is_wary: bool,
    ) -> anyhow::Result<Disk> {
        let log_in = async move |lun: Self| lun.log_in_for_streams(read_sessions, is_wary).await;
        let first = self.expect_volume(log_in(self.clone()).await?).await?;
        reach_all(Luns::open(first, self.connecting_by(log_in)).await?.disk()).await
    }

    async fn log_in_for_streams(&self, read_sessions: Option<u8>, is_wary: bool) -> anyhow::Result<Disk> {
        let usual = allmend_env::threads::worth_having(READ_SESSIONS_USUALLY);
        let read_sessions = read_sessions.map_or(usual, usize::from);
        let login_patience = MOUNTS_LOGIN_PATIENCE;
        let options =
            Options { read_sessions, pumps_writes: true, login_patience, ..self.warners_options()? };
        if !is_wary {
            return Ok(allmend_iscsi::connect(&self.url, options).await?);
        }
        self.expect_no_stranger()?;
        let disk = allmend_iscsi::connect(&self.url, options).await?;
        // He may have come while the login was being tried.
        self.expect_no_stranger()?;
        ensure!(
            !self.admits_anyone().await?,
            "{} asks for no secret, so any user of this machine could take over the volume; have the disk \
             demand CHAP and give --chap-file, or give --trust-local-users",
            self.url
        );
        Ok(disk)
    }

    /// Whether the disk, to which a mount has just connected, lets a user log in who has no secret.
    async fn admits_anyone(&self) -> anyhow::Result<bool> {
        let options = self.warners_options()?;
        // A login with two secrets asks for CHAP itself, and so does not show whether the disk insists on it. And it may be
        // another LUN that was found open. A disk that lets only its owner in without a secret does not count as open.
        let is_mutual = options.chap.as_ref().is_some_and(|chap| chap.target.is_some());
        Ok((is_mutual || FOUND_OPEN.is_completed())
            && allmend_iscsi::connect(&self.url, Options { chap: None, ..options }).await.is_ok()
            && FOUND_OPEN.is_completed())
    }

    /// Fails if another user of this machine answers for the disk, and need not prove that he is it.
    pub fn expect_no_stranger(&self) -> anyhow::Result<()> {
        let is_proved = self.options()?.chap.is_some_and(|chap| chap.target.is_some());
        match crate::listeners::stranger_at(&self.url).filter(|_| !is_proved) {
            Some(uid) => anyhow::bail!(
                "user {uid} listens at {}, and may only pass for the disk; add the disk's own secret to --chap-file \
                 as a second line, or give --trust-local-users",
                self.url
            ),
            None => Ok(()),
        }
    }

    fn warners_options(&self) -> anyhow::Result<Options> {
        Ok(Options { on_open_disk: Some(warn_of_open_disk), ..self.writers_options()? })
    }

    /// Opens a new session without waiting long for any portal, and reads the superblock of the volume on the disk.
    pub async fn open_volume(&self) -> anyhow::Result<(Disk, Superblock)> {
        let disk = self.as_volume(self.connect_with(self.options()?).await?).await?;
        let superblock = allmend_fs::read_either_place(&disk).await?;
        Ok((disk, superblock))
    }

    fn writers_options(&self) -> anyhow::Result<Options> {
        let mut options = self.options()?;
        if self.volume.is_none() {
            options.portal_patience = WRITERS_PORTAL_PATIENCE;
        }
        Ok(options)
    }

    async fn connect_with(&self, options: Options) -> anyhow::Result<Disk> {
        self.expect_volume(self.log_in(options).await?).await
    }

    /// Root's secret shows that the disk is meant to be closed to other users. Without one, root may mean a user's own disk.
    async fn log_in(&self, options: Options) -> anyhow::Result<Disk> {
        let is_wary =
            !self.trust_local_users && options.chap.is_some() && rustix::process::geteuid().is_root();
        let look = || if is_wary { self.expect_no_stranger() } else { Ok(()) };
        look()?;
        let disk = allmend_iscsi::connect(&self.url, options).await?;
        // He may have come while the login was being tried.
        look().map(|()| disk)
    }

    async fn expect_volume(&self, disk: Disk) -> anyhow::Result<Disk> {
        let url = &self.url;
        if let Some(expected) = self.volume {
            let found = match allmend_fs::read_either_place(&disk).await {
                // The usual message would advise `mkfs`.
                Err(VolumeError::Superblock(SuperblockError::NotAllmend)) => None,
                read => Some(read.with_context(|| format!("cannot tell which volume {url} holds"))?.volume),
            };
            ensure!(
                found == Some(expected),
                "{url} holds {}, but --volume names {expected}; check the URL",
                found.map_or("no volume".to_owned(), |found| format!("volume {found}"))
            );
        }
        Ok(disk)
    }
}

/// Has `disk` log in to each of its volume's LUNs.
pub async fn reach_all(disk: Disk) -> anyhow::Result<Disk> {
    if let Some(luns) = Luns::several(&disk) {
        luns.reach_all().await?;
    }
    Ok(disk)
}

/// Reads a volume's ID, also with the hyphens of a UUID, or with the colon that `mkfs` and `status` print after it.
pub fn parse_volume(text: &str) -> Result<VolumeId, &'static str> {
    let digits = text.trim().trim_end_matches(':').replace('-', "");
    let is_whole = digits.len() == 32 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    match u128::from_str_radix(&digits, 16) {
        Ok(id) if is_whole => Ok(VolumeId(id.to_be_bytes())),
        _ => Err("write the 32 hexadecimal digits that `allmend status URL` prints after \"volume\""),
    }
}

/// Completed by the first login that the disk would have granted to anyone.
static FOUND_OPEN: Once = Once::new();

fn warn_of_open_disk() {
    FOUND_OPEN.call_once(|| {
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
