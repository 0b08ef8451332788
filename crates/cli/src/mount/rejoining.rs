//! `allmend mount --rejoin`: the same command line as a supervisor, and as each of its nodes after the first.

use std::pin::Pin;
use std::process::ExitCode;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::wait_for_peers;
use allmend_env::net::Listener;
use allmend_env::{block_on, pause_for, sleep};
use allmend_format::{Superblock, VolumeId};
use allmend_fs::{Config, Fs, VolumeError};
use allmend_iscsi::Disk;
use allmend_mount::{Exit, Heir, Link, Session, Supervisor, exit_after, is_shortage};
use anyhow::{Context, Result, anyhow, ensure};

use super::{Args, say_ready, wait_for_ports};
use crate::process::{QuitSignals, complain, quit_signal};

/// The pause between two tries to reach the disk.
const RETRY: Duration = Duration::from_millis(100);

/// How long the last node's ports may take to close. Programs wait meanwhile, and their locks are kept only for so long.
const PORTS_MAX: Duration = Duration::from_secs(2);

impl Args {
    pub(super) fn supervise(&self) -> Result<ExitCode> {
        let dir = self.dir.display();
        if self.reload {
            block_on(Supervisor::order_reload(&self.dir)).with_context(|| format!("cannot reload {dir}"))?;
            return Ok(ExitCode::SUCCESS);
        }
        let code = block_on(Supervisor::run(&self.dir, say_ready));
        code.map(ExitCode::from).with_context(|| format!("cannot serve {dir}"))
    }

    /// Takes over the mount of `volume` that `link` has brought, and serves it.
    pub(super) async fn succeed(&self, link: Rc<Link>, volume: VolumeId) -> Result<()> {
        let (mut quit, signals) = (std::pin::pin!(quit_signal()?), QuitSignals::new()?);
        let dir = self.dir.display();
        let mut joined = None;
        let error = match self.take_over(&link, volume, quit.as_mut(), &mut joined).await {
            Ok(Some((fs, session))) => {
                let metrics = match self.metrics {
                    Some(address) => Listener::bind(address)
                        .await
                        .inspect_err(|error| tracing::warn!("cannot serve metrics at {address}: {error}"))
                        .ok(),
                    None => None,
                };
                let serve = self.serve_session(&fs, session, metrics, (quit, signals), Some(link));
                let alert = async {
                    self.alert_if_unfit(&fs).await;
                    std::future::pending().await
                };
                return tokio::select! {
                    biased;
                    served = serve => served,
                    never = alert => never,
                };
            }
            Ok(None) => {
                tracing::info!("{dir} has been unmounted");
                link.exit(Exit::Left)
            }
            Err(error) => error,
        };
        let stopped = joined.and_then(|fs: Rc<Fs>| fs.cluster().why_stopped());
        match stopped
            .map_or_else(|| exit_for(&error), |reason| exit_after(&reason))
            .filter(|_| !link.is_upgrade())
        {
            Some(exit) => {
                tracing::warn!("{error:#}; trying again");
                link.exit(exit)
            }
            None if link.is_upgrade() => complain(format_args!("allmend: {error:#}")),
            None => complain(format_args!(
                "allmend: {error:#}; every call on {dir} fails until it is mounted again"
            )),
        }
        link.exit(Exit::Failed)
    }

    /// `None` if it is unmounted first. The file system is left in `joined`, whatever follows.
    async fn take_over(
        &self,
        link: &Rc<Link>,
        volume: VolumeId,
        mut quit: Pin<&mut impl Future<Output = ()>>,
        joined: &mut Option<Rc<Fs>>,
    ) -> Result<Option<(Rc<Fs>, Session)>> {
        let (options, mut config) = (self.options(None), self.config());
        config.is_successor = true;
        let mut reached = None;
        if link.is_upgrade() {
            let (disk, superblock) = self.reach_disk().await?;
            self.expect_same(&superblock, volume)?;
            wait_for_peers(&disk, &superblock, &config.cluster).await?;
            link.await_turn(&options).await?;
            reached = Some(disk);
            config.cluster.predecessor = link.last_beat().map(|beat| beat.node);
        }
        let heir = Heir::take(link, &options).await?;
        let join = async {
            allmend_env::failpoint("mount.heir.before_join").await;
            let mut has_said = false;
            loop {
                match self.join(link, reached.take(), volume, &config).await {
                    Err(error) if may_pass(&error, link) => {
                        if !std::mem::replace(&mut has_said, true) {
                            tracing::warn!("calls on {} wait: {error:#}", self.dir.display());
                        }
                    }
                    outcome => return outcome,
                }
                sleep(10 * RETRY).await;
            }
        };
        let interrupted = || anyhow!("interrupted before a node had taken the mount over");
        let fs = tokio::select! {
            biased;
            () = heir.hold_requests() => return Ok(None),
            fs = join => joined.insert(fs?).clone(),
            () = &mut quit => return Err(interrupted()),
        };
        tokio::select! {
            biased;
            session = Session::take_over(fs.clone(), heir, &options, link.clone()) => Ok(Some((fs, session?))),
            () = quit => Err(interrupted()),
        }
    }

    /// One try, through the disk that has been `reached` or else a new session.
    async fn join(
        &self,
        link: &Link,
        reached: Option<Disk>,
        volume: VolumeId,
        config: &Config,
    ) -> Result<Rc<Fs>> {
        let disk = match reached {
            Some(disk) => disk,
            None => {
                let (disk, superblock) = self.await_disk().await;
                self.expect_same(&superblock, volume)?;
                if has_been_put_back(link, &disk, &superblock).await {
                    return Err(allmend_cluster::Stopped::RolledBack.into());
                }
                wait_for_peers(&disk, &superblock, &config.cluster).await.map_err(VolumeError::Cluster)?;
                disk
            }
        };
        pause_for(PORTS_MAX, wait_for_ports(self.listen.into_iter().chain(self.metrics), None)).await;
        Fs::mount(disk, config.clone()).await.with_context(|| format!("cannot join {} again", self.disk.url))
    }

    async fn reach_disk(&self) -> Result<(Disk, Superblock)> {
        // A successor knows its disk.
        let disk = self.disk.connect_for_streams(self.read_sessions, false).await?;
        let superblock = allmend_fs::read_superblock(&disk).await?;
        Ok((disk, superblock))
    }

    /// A node waits for its disk for as long as that is away, and so does a successor.
    async fn await_disk(&self) -> (Disk, Superblock) {
        let mut has_said = false;
        loop {
            match self.reach_disk().await {
                Ok(reached) => return reached,
                Err(error) if !std::mem::replace(&mut has_said, true) => {
                    tracing::warn!(
                        "calls on {} wait until the disk can be used: {error:#}",
                        self.dir.display()
                    );
                }
                Err(_) => {}
            }
            sleep(RETRY).await;
        }
    }

    fn expect_same(&self, superblock: &Superblock, mounted: VolumeId) -> Result<()> {
        let (url, found) = (&self.disk.url, superblock.volume);
        ensure!(found == mounted, "{url} holds volume {found}, but the mount is of volume {mounted}");
        Ok(superblock.features.check_writable()?)
    }
}

/// Whether a join that has failed with this `error` may succeed later. The address of an upgrade may be a new one, and wrong.
fn may_pass(error: &anyhow::Error, link: &Link) -> bool {
    use allmend_cluster::Error::{Exclusive, Listen, NoFreeSlot, Replay, Unreadable};
    match error.downcast_ref() {
        Some(VolumeError::Cluster(Exclusive | NoFreeSlot(_) | Replay { .. } | Unreadable(_))) => true,
        Some(VolumeError::Cluster(Listen { .. })) => !link.is_upgrade(),
        _ => false,
    }
}

/// Whether `disk` lacks the last heartbeat or commit of the mount's earlier nodes. A journal that cannot be read proves nothing.
async fn has_been_put_back(link: &Link, disk: &Disk, superblock: &Superblock) -> bool {
    let lacks_beat = async || Some(link.last_beat()?.is_undone(disk, superblock).await);
    let lacks_commit = async || link.last_commit()?.is_undone(disk, superblock).await.ok();
    lacks_beat().await == Some(true) || lacks_commit().await == Some(true)
}

/// How a successor that has met this `error` asks for another. `None` if that would do no better.
fn exit_for(error: &anyhow::Error) -> Option<Exit> {
    use allmend_cluster::Error::{Disk, Stopped};
    if error.chain().filter_map(|cause| cause.downcast_ref()).any(is_shortage) {
        return Some(Exit::Replaced);
    }
    let of_cluster = |error: &allmend_cluster::Error| match error {
        Disk(_) => Some(Exit::Replaced),
        Stopped(reason) => exit_after(reason),
        _ => None,
    };
    match error.downcast_ref() {
        Some(VolumeError::Cluster(error)) => of_cluster(error),
        Some(VolumeError::Disk(_) | VolumeError::Journal(_) | VolumeError::Fs(_)) => Some(Exit::Broken),
        Some(_) => None,
        None => error.downcast_ref().and_then(of_cluster),
    }
}
