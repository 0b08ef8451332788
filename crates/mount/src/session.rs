//! A mount from start to end: the handshake, the request loop, and the ways out.
//!
//! The loop yields often enough that a flood of requests cannot keep heartbeats and peers from their turn.

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsFd;
use std::path::Path;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use allmend_cluster::Stopped;
use allmend_env::{Task, now, pause_for, sleep_until, spawn, timeout};
use allmend_format::SECTOR_BYTES;
use allmend_fs::Fs;
use allmend_fuse::protocol::abi::{InHeader, NodeId};
use allmend_fuse::{Adapter, handshake};
use bytes::Bytes;
use zerocopy::FromBytes;

use crate::Options;
use crate::callers::procfs::Procfs;
use crate::device::Device;
use crate::device::board::List;
use crate::device::held_pages::announce_lost_copies;
use crate::device::probe::probe;
use crate::eviction::evict;
use crate::fanotify::{GateGroup, NEEDS_GATE};
use crate::mountpoint::{Kind, Mountpoint};
use crate::rejoin::heir::Heir;
use crate::rejoin::link::{Exit, Link};
use crate::serving::answer_requests;
use crate::threads::{self, spawn_blocking};
use crate::watchdog::Watchdog;
use crate::watchdog::gate::Gate;

/// How long a leave waits for pages to be dropped after `umount -f`. That looks at other file systems too, which may hang.
const DROPPING_MAX: Duration = Duration::from_secs(30);

/// How long a node that is to be succeeded waits for the last call of its gate. It then ends as in a crash.
const SHUTTING_MAX: Duration = Duration::from_secs(2);

const SYNC_TRIAL_MAX: Duration = Duration::from_secs(2);

const WATCHDOG_POLL: Duration = Duration::from_millis(100);

const READAHEAD_BYTES: usize = 4 << 20;

/// A mounted file system.
pub struct Session {
    adapter: Rc<Adapter>,
    device: Rc<Device>,
    mountpoint: Arc<Mountpoint>,
    /// The task that reads the requests.
    requests: Task<()>,
    watchdog: Option<Watchdog>,
    /// Set if the mount is to outlive this node.
    link: Option<Rc<Link>>,
    is_inherited: bool,
}

/// How a session ended.
#[derive(Debug)]
pub enum Ending {
    /// It is unmounted, and the node has left the cluster with everything durable.
    Left,
    /// As [`Ending::Left`], but for pages that programs had dirtied through mappings.
    LostPages,
    /// The node has stopped, for this reason. Its mount stays in place and fails every call.
    Stopped(String),
    /// The same, or the node has handed over, and the calls wait for a successor. The process must [exit](Link::exit) so at once.
    Succeeded(Exit, String),
}

impl Session {
    /// Mounts `fs` on `path`, in place of a dead mount if there is one. [`Session::serve`] must follow at once.
    ///
    /// With a `link` to a supervisor, the mount outlives this node. Without a `group` it has no read gate.
    #[allmend_env::boxed]
    pub async fn mount(
        fs: Rc<Fs>,
        path: &Path,
        options: &Options,
        group: Option<GateGroup>,
        link: Option<Rc<Link>>,
    ) -> io::Result<Self> {
        // When a whole farm mounts on few machines, a call into the kernel can take seconds.
        let _patience = fs.cluster().ask_for_patience().await;
        let procfs = Procfs::open(path)?;
        threads::reserve()?;
        let terms = options.terms();
        let kind = spawn_blocking(move || probe(terms)).await??;
        let kind = if options.oldest_kernel { Kind::Plain } else { kind };
        // On another thread, since emptying a dead mount's caches can outlast a lease.
        let (path, settings) = (path.to_owned(), options.clone());
        let (mountpoint, fd) = spawn_blocking(move || Mountpoint::attach(&path, &settings, kind)).await??;
        let device = Rc::new(Device::new(fd, procfs, &mountpoint)?);
        let first_request = device.receive().await?.unwrap_or_default();
        let features = handshake(&*device, &first_request, terms)?;
        announce_lost_copies(&features);
        let mut unanswered = Vec::new();
        let gate = match group {
            Some(group) => Gate::put_on(group, mountpoint.path(), &device, &mut unanswered).await.map(Some),
            None => Ok(None),
        };
        let gate = gate.map_err(|error| io::Error::other(format!("{NEEDS_GATE} ({error})")))?;
        let watchdog = Watchdog::start(
            mountpoint.connection(),
            device.as_fd(),
            &device.board,
            gate,
            fs.cluster(),
            options,
            link.as_deref().map(Link::relief),
        )
        .map_err(|error| {
            let advice = "mount fusectl on /sys/fs/fuse/connections";
            io::Error::other(format!("a node needs a watchdog, which cannot start ({error}); {advice}"))
        })?;
        if let Err(error) = mountpoint.set_readahead(READAHEAD_BYTES) {
            tracing::debug!("read-ahead stays at the kernel's default: {error}");
        }
        let adapter = Adapter::showing(
            options.root.unwrap_or(fs.root()),
            options.birth_times,
            fs,
            device.clone(),
            features,
        );
        if options.refuses_changes {
            adapter.refuse_changes();
        }
        if options.buffered {
            adapter.buffer_changes();
        }
        if let Some(link) = &link {
            let gate = watchdog.gate.iter().map(|gate| gate.0.as_fd());
            let descriptors = Vec::from_iter([device.as_fd()].into_iter().chain(gate));
            link.keep_tables((&adapter, &device), &mountpoint, None, options).await?;
            if features.caches_reads {
                link.relief().header.require_cached_reads();
            }
            link.has_mounted(&adapter, &mountpoint, &first_request, options, &descriptors).await?;
            link.begin_serving(&adapter);
        }
        let requests = read_requests(&adapter, &device, unanswered);
        try_sync(&adapter, &mountpoint).await;
        let mountpoint = Arc::new(mountpoint.ready());
        Ok(Self {
            adapter,
            device,
            mountpoint,
            requests,
            watchdog: Some(watchdog),
            link,
            is_inherited: false,
        })
    }

    /// Goes on with the mount of an earlier node. [`Session::serve`] must follow at once.
    ///
    /// If this fails or is cancelled, the mount waits for another successor, and this process must [exit](Link::exit).
    #[allmend_env::boxed]
    pub async fn take_over(fs: Rc<Fs>, heir: Heir, options: &Options, link: Rc<Link>) -> io::Result<Self> {
        let _patience = fs.cluster().ask_for_patience().await;
        let held = heir.held_requests();
        let Heir { device, mountpoint, gate, features, root, tables, began, .. } = heir;
        if features.maps_direct_files != options.writable_mappings {
            let how = if features.maps_direct_files { "with" } else { "without" };
            tracing::warn!(
                "the mount goes on {how} --writable-mappings, as it began; only an unmount changes that"
            );
        }
        announce_lost_copies(&features);
        if gate.is_none() {
            // One that is put on now would not hold up the files that are open already.
            allmend_env::raise_alert("this mount has no read gate, so `sendfile` can find old bytes while its node is away; mount it again".to_owned());
        }
        let (connection, relief) = (mountpoint.connection(), Some(link.relief()));
        let watchdog =
            Watchdog::start(connection, device.as_fd(), &device.board, gate, fs.cluster(), options, relief)?;
        // To drop it would end the connection.
        let watchdog = ManuallyDrop::new(watchdog);
        let adapter = Adapter::showing(root, options.birth_times, fs, device.clone(), features);
        link.keep_tables((&adapter, &device), &mountpoint, Some(tables), options).await?;
        let number = |request: &Bytes| Some(InHeader::read_from_prefix(request).ok()?.0.unique);
        let unanswered = Vec::from_iter(held.iter().filter_map(number));
        let requests = read_requests(&adapter, &device, held);
        tokio::select! {
            biased;
            reason = adapter.fs().stopped() => return Err(io::Error::other(reason)),
            outcome = adapter.take_over(&unanswered, began) => outcome.map_err(io::Error::other)?,
        };
        if let Some(gate) = &watchdog.gate {
            gate.take_over(&device, &adapter).await?;
        }
        link.begin_serving(&adapter);
        spawn(try_sync(&adapter, &mountpoint));
        let (mountpoint, watchdog) = (Arc::new(mountpoint.ready()), Some(ManuallyDrop::into_inner(watchdog)));
        Ok(Self { adapter, device, mountpoint, requests, watchdog, link: Some(link), is_inherited: true })
    }

    /// A way to read the counters of every layer, which asks nothing of the kernel.
    pub fn stats_reader(&self) -> impl Fn() -> serde_json::Value + use<> {
        let adapter = Rc::downgrade(&self.adapter);
        move || adapter.upgrade().map(|adapter| adapter.stats_with_users()).unwrap_or_default()
    }

    /// A way to [`Adapter::calls_in_progress`].
    pub fn calls_reader(&self) -> impl Fn() -> usize + use<> {
        let adapter = Rc::downgrade(&self.adapter);
        move || adapter.upgrade().map_or(0, |adapter| adapter.calls_in_progress())
    }

    /// A way to [`Adapter::take_busiest_jobs`].
    pub fn jobs_reader(
        &self,
    ) -> impl Fn() -> futures::future::LocalBoxFuture<'static, serde_json::Value> + use<> {
        let adapter = Rc::downgrade(&self.adapter);
        move || match adapter.upgrade() {
            Some(adapter) => Box::pin(async move { adapter.take_busiest_jobs().await }),
            None => Box::pin(async { serde_json::Value::Null }),
        }
    }

    /// Answers requests until the file system is unmounted, `quit` is ready, or the node stops.
    pub async fn serve(self, quit: impl Future<Output = ()>) -> Ending {
        let Self { adapter, device, mountpoint, mut requests, watchdog, link, is_inherited } = self;
        // Unless the node leaves, its dead mount stays in place, so that jobs get errors. If it were removed, they
        // would go on writing into the directory beneath.
        let mountpoint = ManuallyDrop::new(mountpoint);
        // It runs on while the node leaves, since a drop of pages must not be cut short.
        let saver = adapter.clone();
        let saver = spawn(async move { saver.keep_saving_stores().await });
        let keep_watchdog = || match watchdog.as_ref().zip(link.as_ref()) {
            Some((it, link)) => {
                it.keep_alive(device.as_fd(), &device.board, adapter.fs().cluster(), link.relief())
            }
            None => Ok(()),
        };
        let watch_watchdog = async {
            while link.is_some() {
                _ = keep_watchdog();
                allmend_env::sleep(WATCHDOG_POLL).await;
            }
            std::future::pending().await
        };
        let mut has_handed_over = false;
        let leave = async {
            let mut quit = pin!(quit);
            loop {
                let link = tokio::select! {
                    biased;
                    () = &mut requests => break,
                    () = &mut quit => break,
                    Some(link) = async { link.as_ref()?.asked_to_hand_over().await; link.as_ref() } => link,
                };
                if let Err(error) = keep_watchdog() {
                    link.refuse(format!("the node's watchdog has ended, and no other can start: {error}"));
                    continue;
                }
                match adapter.hand_over().await {
                    Ok(()) => {
                        has_handed_over = true;
                        return Ok(Ending::Succeeded(Exit::Replaced, "this node has handed over".into()));
                    }
                    Err(reason) => link.refuse(reason),
                }
            }
            // Leaving can keep this thread for long. The heartbeat is not waited for, since the disk may be away.
            let mut patience = pin!(futures::future::maybe_done(adapter.fs().cluster().ask_for_patience()));
            _ = futures::poll!(&mut patience);
            let (was_mounted, may_have_stores) = (!adapter.is_unmounted(), adapter.may_lack_stores());
            let shut_gate = || watchdog.iter().flat_map(|it| &it.gate).for_each(Gate::shut);
            if !was_mounted {
                // After `umount -f` nothing else keeps a `splice` from old pages and old ends.
                shut_gate();
                let place = Arc::clone(&mountpoint);
                if timeout(DROPPING_MAX, spawn_blocking(move || place.drop_root_acl())).await.is_err() {
                    tracing::warn!("the kernel may keep the ACL of the mount's root");
                }
            }
            if !was_mounted && (adapter.has_open_files_with_pages() || adapter.has_open_directories()) {
                let place = Arc::clone(&mountpoint);
                let drop_pages = async {
                    let notices = device.board.notices();
                    let is_due =
                        |it: &NodeId| !notices.has_evicted.load(SeqCst) && adapter.may_keep_pages(*it);
                    let inodes = notices.inodes(List::Open).filter(is_due).map(|it| it.0).collect();
                    let (are_gone, connection) =
                        (device.drop_pages_of_open_files().await, place.connection());
                    if spawn_blocking(move || place.may_be_kept()).await? {
                        evict(connection, are_gone, inodes).await?;
                    }
                    notices.has_evicted.store(true, SeqCst);
                    io::Result::Ok(())
                };
                if !matches!(timeout(DROPPING_MAX, drop_pages).await, Ok(Ok(()))) {
                    adapter
                        .fs()
                        .cluster()
                        .stop("the pages of open files could not be dropped, and may come to show old bytes");
                    return std::future::pending().await;
                }
            }
            let mut is_saved = adapter.close(&shut_gate).await;
            // On other threads, since emptying the kernel's caches can outlast a lease.
            let place = Arc::clone(&mountpoint);
            if may_have_stores && adapter.is_unmounted() {
                let is_cut_off = spawn_blocking(move || place.outlives_connection());
                is_saved &= !is_cut_off.await.unwrap_or(true);
            } else if was_mounted {
                await_disk(adapter.fs()).await;
                let _ = spawn_blocking(move || place.detach()).await;
            }
            let mut ending = if is_saved { Ending::Left } else { Ending::LostPages };
            if let Some(setting) = crate::request_timeout_setting().filter(|_| !was_mounted)
                && let place = Arc::clone(&mountpoint)
                && spawn_blocking(move || place.outlives_connection()).await.unwrap_or(true)
            {
                ending =
                    Ending::Stopped(format!("the kernel has ended the connection, perhaps by {setting}"));
            }
            // Programs may still have files open. Their calls are refused from now on, and the
            // locks stay until what the kernel was told has timed out.
            let timed_out = adapter.fs().cluster().lease_end();
            if !adapter.is_unmounted() {
                pause_for(timed_out.saturating_duration_since(now()), &mut requests).await;
            }
            adapter.fs().unmount().await.map(|()| ending)
        };
        let stopped = async {
            match adapter.fs().stopped().await {
                Stopped::Left => std::future::pending().await,
                reason => reason,
            }
        };
        let ending = tokio::select! {
            biased;
            reason = stopped => match exit_after(&reason).filter(|_| link.is_some() && adapter.is_serving()) {
                Some(exit) => Ending::Succeeded(exit, reason.to_string()),
                None => Ending::Stopped(reason.to_string()),
            },
            never = watch_watchdog => never,
            never = adapter.drop_pages_without_lease() => never,
            never = drop_between_fills(&device, adapter.fs()) => never,
            never = let_reads_through(watchdog.as_ref(), &device, &adapter, is_inherited) => never,
            left = leave => left.unwrap_or_else(|error| Ending::Stopped(error.to_string())),
        };
        saver.abort();
        if let Some(gate) = watchdog.as_ref().and_then(|it| it.gate.as_ref())
            && matches!(ending, Ending::Succeeded(..))
        {
            // A read that is being taken as this process ends would get `EPERM`.
            has_handed_over &= timeout(SHUTTING_MAX, gate.shut_for_good()).await.is_ok();
        }
        if has_handed_over {
            adapter.leave_to_successor().await;
        }
        requests.abort();
        device.end_responders();
        if matches!(ending, Ending::Succeeded(..)) {
            // It takes charge when this process has ended.
            std::mem::forget(watchdog);
        } else if !matches!(ending, Ending::Stopped(_)) {
            device.board.note_leave();
            // In this order, since the watchdog has last work to do on the connection.
            drop(watchdog);
            drop(ManuallyDrop::into_inner(mountpoint));
        }
        ending
    }
}

/// How a node that has stopped for this `reason` asks for a successor. `None` if the volume is no longer what jobs take it for.
pub fn exit_after(reason: &Stopped) -> Option<Exit> {
    match reason {
        Stopped::Fenced | Stopped::Evicted | Stopped::Starved => Some(Exit::Replaced),
        Stopped::Failed(_) => Some(Exit::Broken),
        Stopped::ReservationLost | Stopped::RolledBack | Stopped::Left => None,
    }
}

/// Accepts the requests that have been read already, and starts to read the others.
fn read_requests(adapter: &Rc<Adapter>, device: &Rc<Device>, first: Vec<Bytes>) -> Task<()> {
    first.into_iter().for_each(|request| adapter.accept(request));
    spawn(answer_requests(adapter.clone(), device.clone()))
}

/// Returns once the disk has answered. Until then a node that is to leave may yet be ended as a crash would end it.
async fn await_disk(fs: &Fs) {
    let _ = fs.cluster().disk().urgent().read(0, SECTOR_BYTES).await;
}

/// Whenever the lease is out, drops the pages that unanswered fills keep every other drop from.
async fn drop_between_fills(device: &Device, fs: &Fs) -> ! {
    loop {
        sleep_until(fs.cluster().lease_end()).await;
        device.drop_between_fills(|_| now() < fs.cluster().lease_end()).await;
    }
}

/// Serves the read gate, if there is one.
async fn let_reads_through(
    watchdog: Option<&Watchdog>,
    device: &Device,
    adapter: &Adapter,
    is_inherited: bool,
) -> ! {
    let gate = watchdog.and_then(|watchdog| watchdog.gate.as_ref());
    if let Some(gate) = gate.filter(|_| is_inherited).map(|gate| Gate(gate.0.clone())) {
        _ = spawn_blocking(move || gate.allow_taken_reads()).await;
    }
    if let Some(gate) = gate
        && let Err(error) = gate.let_reads_through(device, adapter).await
    {
        adapter.fs().cluster().stop(format!("cannot serve the read gate: {error}"));
    }
    std::future::pending().await
}

/// Some kernels tell a mount on a block device of `sync`, without a flag that says so.
fn try_sync(adapter: &Rc<Adapter>, mountpoint: &Mountpoint) -> impl Future<Output = ()> + use<> {
    let (adapter, has_block_device) = (adapter.clone(), mountpoint.connection().major != 0);
    async move {
        if has_block_device {
            pause_for(SYNC_TRIAL_MAX, adapter.try_sync()).await;
        }
    }
}
