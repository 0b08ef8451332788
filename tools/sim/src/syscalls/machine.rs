//! A node's machine: the model of its kernel, joined to the real adapter through the adapter's own seam.

mod callers;
mod serving;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::sim::Host;
use allmend_env::{self as env, Task, sleep};
use allmend_fs::{FileId, Fs};
use allmend_fuse::{
    Adapter, Features, Generations, Holding, Mappings, NodeId, Notification, Posted, Reply, Rights, Terms,
    Walk, Walker,
};
use allmend_kernel_model::wire::{EntryOut, InvalInodeOut, OutHeader, ROOT, notify};
use allmend_kernel_model::{Device, Kernel, Process, Release};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

pub use self::serving::Speed;
use super::Program;
use crate::dice::{self, one_in, pick};
use crate::farm::Farm;
use crate::mount::Mount;

pub struct Machine {
    pub(super) mount: Rc<Mount>,
    pub(super) kernel: Rc<Kernel>,
    mappings: Mappings,
    pub(super) has_writable_mappings: Cell<bool>,
    /// Where the kernel and the programs run. It has the node's clock, and none of its faults.
    pub(super) host: Host,
    device: Device,
    farm: Weak<Farm>,
    adapter: OnceCell<Weak<Adapter>>,
    /// Of every inode that the kernel was ever told of.
    files: RefCell<BTreeMap<u64, FileId>>,
    /// The threads that have made the node's own calls.
    own_threads: RefCell<BTreeSet<u32>>,
    own_stats: RefCell<BTreeSet<u32>>,
    /// The inodes whose attributes the watchdog is to expire.
    gates: RefCell<Vec<Weak<NodeId>>>,
    awaits_quiet: bool,
    pub speed: Cell<Speed>,
}

impl Machine {
    /// Mounts `fs`, and serves the kernel's requests for as long as this process lives.
    pub fn boot(farm: &Rc<Farm>, mount: &Rc<Mount>, fs: &Rc<Fs>) -> Rc<Self> {
        let host = Host::new(
            format!("kernel{}", mount.number),
            Ipv4Addr::from_bits(0x0a03_0000 + mount.number as u32).into(),
        );
        host.copy_clock(mount.host);
        let workload = farm.scenario.workload.as_ref().expect("there are programs");
        let (settings, mappings) = (workload.draw_kernel(), workload.draw_mappings());
        tracing::info!("mount {} has a kernel with {settings:?}, and mappings {mappings:?}", mount.number);
        let kernel = Kernel::mount(host, settings);
        let machine = Self::new(Rc::downgrade(farm), mount, fs, (host, kernel, mappings));
        let device = machine.device.clone();
        env::at_process_exit(move || device.abort());
        machine.serve(machine.adapt(fs, None).0);
        machine
    }

    /// For a kernel that runs on `host`, and may have had other nodes.
    pub fn new(
        farm: Weak<Farm>,
        mount: &Rc<Mount>,
        fs: &Fs,
        (host, kernel, mappings): (Host, Rc<Kernel>, Mappings),
    ) -> Rc<Self> {
        Rc::new(Self {
            mount: mount.clone(),
            device: kernel.device(),
            kernel,
            mappings,
            has_writable_mappings: Cell::new(false),
            host,
            farm,
            adapter: OnceCell::new(),
            files: RefCell::new(BTreeMap::from([(ROOT, fs.root())])),
            own_threads: RefCell::default(),
            own_stats: RefCell::default(),
            gates: RefCell::default(),
            awaits_quiet: one_in(3),
            speed: pick(&[Speed::Instant, Speed::Instant, Speed::Behind]).into(),
        })
    }

    /// Makes the adapter, after the handshake unless an `earlier` node has had that.
    pub fn adapt(self: &Rc<Self>, fs: &Rc<Fs>, earlier: Option<Features>) -> (Rc<Adapter>, Features) {
        let features = earlier.unwrap_or_else(|| {
            let init = self.device.try_read().expect("the kernel starts the connection");
            let terms = Terms { oldest_kernel: false, mappings: self.mappings };
            let agreed = allmend_fuse::handshake(&**self, &init, terms).expect("the kernel is new enough");
            allmend_fuse::Features { tells_of_syncs: true, ..agreed }
        });
        self.has_writable_mappings.set(features.maps_direct_files);
        let adapter = Adapter::new(fs.clone(), self.clone(), features);
        adapter.buffer_changes();
        self.adapter.get_or_init(|| Rc::downgrade(&adapter));
        (adapter, features)
    }

    pub fn serve(self: &Rc<Self>, adapter: Rc<Adapter>) {
        let cluster = adapter.fs().cluster().clone();
        env::spawn(serving::serve(self.device.clone(), adapter, self.speed.get()));
        self.host.spawn(self.clone().keep_house());
        let (lease, lease_end) = tokio::sync::watch::channel(cluster.lease_end());
        cluster.on_lease_end(move |end, _| _ = lease.send(end));
        self.host.spawn(self.clone().close_gates(lease_end));
    }

    pub fn start_program(self: &Rc<Self>, farm: &Rc<Farm>) -> Task<()> {
        self.host.spawn(Program::new(farm, self).run())
    }

    /// See [`Program::read_everything`].
    pub fn read_everything(self: &Rc<Self>, farm: &Rc<Farm>) -> Task<Option<u64>> {
        self.host.spawn(Program::new(farm, self).read_everything())
    }

    /// What a session does before its node leaves, once no program has a file open.
    pub async fn unmount(&self) {
        while !self.device.is_idle() {
            sleep(Duration::from_millis(1)).await;
        }
        self.device.abort();
        let adapter = self.adapter();
        adapter.unmounted();
        adapter.close(&|| {}).await;
    }

    pub(super) fn file_of(&self, nodeid: u64) -> FileId {
        self.files.borrow()[&nodeid]
    }

    pub(super) fn has_stopped(&self) -> bool {
        self.mount.fs().is_none_or(|fs| fs.cluster().why_stopped().is_some())
    }

    /// Whether any node is still finishing a change of `file` whose caller it has let go.
    pub(super) fn is_being_undone(farm: &Farm, file: FileId) -> bool {
        let adapter_of = |mount: &Rc<Mount>| mount.machine.borrow().as_ref()?.adapter.get()?.upgrade();
        farm.mounts.borrow().iter().filter_map(adapter_of).any(|it| it.files_being_undone().contains(&file))
    }

    fn adapter(&self) -> Rc<Adapter> {
        self.adapter.get().and_then(Weak::upgrade).expect("it lives as long as its process")
    }

    /// Makes a call of the node's own. The result is its thread, and its outcome unless it has failed.
    fn own_call<T: 'static>(
        &self,
        call: impl AsyncFnOnce(&Process) -> Result<T, Errno> + 'static,
    ) -> Task<(u32, Option<T>)> {
        let process = self.kernel.process(allmend_kernel_model::Credentials::default());
        self.own_threads.borrow_mut().insert(process.pid());
        self.host.spawn(async move { (process.pid(), process.run(call(&process)).await.ok()) })
    }

    /// The flusher thread, and reclaim.
    async fn keep_house(self: Rc<Self>) {
        let pause_ms = pick(&[5, 50, 3000]);
        while !self.mount.has_ended() {
            // Only while there is work, so that an idle machine costs nothing.
            let is_busy = !self.mount.calls_under_way.borrow().is_empty();
            sleep(dice::up_to_ms(&[if is_busy { pause_ms } else { 1000 }])).await;
            match one_in(2) {
                true => self.kernel.reclaim(pick(&[1, 3])),
                false => self.kernel.write_back().await,
            }
        }
    }

    /// What the watchdog does to attributes, whenever the lease ends.
    async fn close_gates(self: Rc<Self>, mut lease_end: tokio::sync::watch::Receiver<env::Instant>) {
        loop {
            let end = *lease_end.borrow_and_update();
            env::sleep_until(end).await;
            if *lease_end.borrow() == end {
                let gates =
                    Vec::from_iter(self.gates.borrow().iter().filter_map(|it| it.upgrade().map(|it| *it)));
                gates.into_iter().for_each(|dir| _ = allmend_fuse::Kernel::expire_attributes(&*self, dir));
                if lease_end.changed().await.is_err() {
                    return;
                }
            }
        }
    }

    /// Panics if the kernel is told to trust attributes beyond the end of the lease. Another node may change them then.
    fn check_timeout(&self, reply: &Reply, payload: &[u8]) {
        // Where the seconds and the nanoseconds are, in `fuse_attr_out` and in `fuse_entry_out`.
        let (seconds, nanoseconds) = match reply {
            Reply::Attributes(..) | Reply::Statx(..) => (0, 8),
            Reply::Entry(_) | Reply::Created(..) => (24, 36),
            _ => return,
        };
        let seconds = u64::read_from_prefix(&payload[seconds..]).expect("it has a timeout").0;
        let nanoseconds = u32::read_from_prefix(&payload[nanoseconds..]).expect("it has a timeout").0;
        // A lease can be ended early, and then says nothing of what was promised under it.
        if let Some(fs) = self.mount.fs().filter(|_| self.mount.has_lease()) {
            let end = self.mount.host.now() + Duration::new(seconds, nanoseconds);
            assert!(end <= fs.cluster().lease_end(), "a timeout in the kernel outlasts the lease");
        }
    }

    /// Notes which file an entry stands for, and which file of the model that is.
    fn overhear(&self, reply: &Reply, payload: &[u8]) {
        let (Reply::Entry(_) | Reply::Created(..), Some(farm)) = (reply, self.farm.upgrade()) else { return };
        let (EntryOut { nodeid, attr, .. }, _) = EntryOut::read_from_prefix(payload).expect("it is an entry");
        if let Some(file) = self.adapter().file_of(NodeId(nodeid)) {
            self.files.borrow_mut().insert(nodeid, file);
            // A placeholder has no block size, and its caller's group.
            if attr.blksize != 0 {
                farm.syscalls.recognise(file, attr.gid);
            }
        }
    }
}

impl allmend_fuse::Kernel for Machine {
    fn reply(&self, unique: u64, reply: Result<Reply, Errno>) {
        // The answer may show a dead node's loss, and this node may die before the call ends.
        self.farm.upgrade().zip(self.mount.fs()).inspect(|(farm, fs)| farm.note_burials(fs));
        let message = Reply::to_bytes(unique, &reply);
        if let Ok(reply) = &reply {
            let payload = &message[size_of::<OutHeader>()..];
            self.check_timeout(reply, payload);
            self.overhear(reply, payload);
        }
        let written = self.device.write(&message);
        assert!(written.is_ok() || self.device.is_aborted(), "the kernel refused a reply: {written:?}");
    }

    fn expire_attributes(&self, inode: NodeId) -> bool {
        let body = InvalInodeOut { ino: inode.0, off: -1, len: 0 };
        let len = (size_of::<OutHeader>() + size_of_val(&body)) as u32;
        let header = OutHeader { len, error: notify::INVAL_INODE, unique: 0 };
        self.device.write(&[header.as_bytes(), body.as_bytes()].concat()).is_ok()
    }

    fn notify(&self, notification: Notification) -> LocalBoxFuture<'static, bool> {
        let ((message, unreadable), device) = (notification.to_bytes(), self.device.clone());
        let outcome = device.notify(message, unreadable).map(move |outcome| match (outcome, notification) {
            (Ok(()), _) | (Err(Errno::FAULT), Notification::RaiseSize(..)) => true,
            (Err(Errno::NOTDIR), Notification::AwaitLock(_)) => true,
            (Err(Errno::NOENT), _) | (Err(_), Notification::Prune(_)) => false,
            (Err(_), _) if device.is_aborted() => false,
            (Err(errno), notification) => panic!("the kernel refused {notification:?}: {errno}"),
        });
        outcome.boxed_local()
    }

    // The model shows no program's path.
    fn repeater(&self, _: [Vec<Bytes>; 2], _: bool) -> LocalBoxFuture<'static, Option<Walker>> {
        Box::pin(async { None })
    }

    fn walker(&self, names: Vec<Bytes>) -> LocalBoxFuture<'static, Option<Walker>> {
        let (process, host) = (self.kernel.process(allmend_kernel_model::Credentials::default()), self.host);
        let (thread, path) = (process.pid(), String::from_utf8_lossy(&names.join(&b'/')).into_owned());
        let walk = async move {
            match process.run(process.stat(path.as_str().into())).await {
                Ok(_) => Walk::Arrived,
                Err(Errno::STALE | Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::INTR) => {
                    Walk::Thwarted
                }
                Err(_) => Walk::Impossible,
            }
        };
        Box::pin(async move { Some((thread, async move { host.spawn(walk).await }.boxed_local())) })
    }

    fn can_expire_names(&self) -> bool {
        true
    }

    fn awaits_quiet(&self) -> bool {
        self.awaits_quiet
    }

    fn expire_names(&self, inodes: Vec<NodeId>) -> LocalBoxFuture<'static, bool> {
        let nodeids = Vec::from_iter(inodes.iter().map(|inode| inode.0));
        let call = self.own_call(async move |own| own.touch_handles(&nodeids).await);
        call.map(|(_, outcome)| outcome.is_some()).boxed_local()
    }

    fn has_request(&self) -> bool {
        self.device.has_request()
    }

    fn size_of(&self, inode: NodeId) -> LocalBoxFuture<'static, Option<u64>> {
        self.own_call(async move |own| own.stat_by_handle(inode.0, false).await)
            .map(|(_, attr)| Some(attr?.size))
            .boxed_local()
    }

    fn rights_of(&self, inode: NodeId) -> LocalBoxFuture<'static, Option<Rights>> {
        self.own_call(async move |own| own.stat_by_handle(inode.0, false).await)
            .map(|(_, attr)| attr.map(|it| Rights { mode: it.mode, uid: it.uid, gid: it.gid }))
            .boxed_local()
    }

    fn stat(&self, inode: NodeId) -> LocalBoxFuture<'static, u32> {
        let call = self.own_call(async move |own| own.stat_by_handle(inode.0, true).await);
        self.own_stats.borrow_mut().extend(self.own_threads.borrow().last());
        call.map(|(thread, _)| thread).boxed_local()
    }

    fn outlast_write_backs(&self, inode: NodeId, bytes: Range<u64>) -> LocalBoxFuture<'static, bool> {
        let call = self.own_call(async move |own| match own.read_by_handle(inode.0, bytes).await? {
            // The node refuses its own read, which has waited by then.
            Err(Errno::ACCESS) => Ok(()),
            read => read.map(drop),
        });
        call.map(|(_, outcome)| outcome.is_some()).boxed_local()
    }

    fn send_dirty_pages_of(
        &self,
        inode: NodeId,
        bytes: Range<u64>,
        waits: bool,
    ) -> LocalBoxFuture<'static, bool> {
        let call = self.own_call(async move |own| own.write_back_by_handle(inode.0, bytes, waits).await);
        call.map(|(_, outcome)| outcome.is_some()).boxed_local()
    }

    fn outlast_lock_holder(&self, inode: NodeId) -> LocalBoxFuture<'static, bool> {
        let call = self.own_call(async move |own| own.lock_by_handle(inode.0).await);
        call.map(|(_, outcome)| outcome.is_some()).boxed_local()
    }

    fn is_ours(&self, thread: u32) -> bool {
        self.own_threads.borrow().contains(&thread)
    }

    fn is_own_stat(&self, thread: u32) -> bool {
        self.own_stats.borrow().contains(&thread)
    }

    // The model leaves out the rest.

    fn expire_dentries(&self, dir: NodeId, names: Vec<Bytes>) -> LocalBoxFuture<'static, ()> {
        let sent =
            Vec::from_iter(names.into_iter().map(|name| self.notify(Notification::ExpireDentry(dir, name))));
        Box::pin(async { drop(futures::future::join_all(sent).await) })
    }

    fn timeout_rounding(&self) -> std::time::Duration {
        std::time::Duration::from_millis(20)
    }

    fn review(&self, _inodes: Vec<NodeId>) -> LocalBoxFuture<'static, Option<allmend_fuse::Review>> {
        Box::pin(async { None })
    }

    fn has_yet_to_raise(&self, _inode: NodeId) -> bool {
        false
    }

    fn is_cut_off(&self) -> bool {
        false
    }

    fn times_requests_out(&self) -> bool {
        false
    }

    fn has_security_labels(&self) -> bool {
        false
    }

    fn habits(&self) -> allmend_fuse::Habits {
        allmend_fuse::Habits {
            copies_raise_size: self.kernel.since(Release(6, 6)),
            drops_after_write_back: self.kernel.since(Release(6, 16)),
            splices_hold_pages: true,
            notifications_await_lock: true,
            resends_requests: true,
            rings_move_position: true,
            direct_rings_move_position: true,
        }
    }

    fn learn_generations(&self, _of: Generations) {}

    fn expect_dirty_pages(&self) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn expect_no_dirty_pages(&self) {}

    fn send_dirty_pages(&self) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn hold_pages(
        &self,
        _inode: NodeId,
        _parts: Vec<Range<u64>>,
        _only_user: Option<u32>,
    ) -> LocalBoxFuture<'static, Option<Holding>> {
        Box::pin(async { None })
    }

    fn has_futexes(&self) -> bool {
        false
    }

    fn wake_futexes(&self, _inode: NodeId, _offsets: Vec<u64>) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    fn background_max(&self) -> u64 {
        u16::MAX.into()
    }

    fn note_waiter(&self, _thread: u32) {}

    fn request_pages_limit(&self) -> Option<u16> {
        None
    }

    fn page_bytes(&self) -> u64 {
        4096
    }
}

impl allmend_fuse::Watchdog for Machine {
    fn post_grant(&self, inode: NodeId) -> Option<Posted> {
        self.post_gate(inode)
    }

    fn post_gate(&self, dir: NodeId) -> Option<Posted> {
        let place = Rc::new(dir);
        let mut gates = self.gates.borrow_mut();
        gates.retain(|place| place.strong_count() > 0);
        gates.push(Rc::downgrade(&place));
        Some(Box::new(place))
    }

    // The model leaves out the rest.

    fn keep_callers(&self, _until: allmend_env::Instant) -> bool {
        true
    }

    fn post_pages(&self, _inode: NodeId, _kind: allmend_fuse::PageKind) -> Option<Posted> {
        None
    }

    fn post(&self, _inode: NodeId) -> Option<Posted> {
        None
    }

    fn post_seek(&self, _inode: NodeId, _thread: u32) -> Option<Posted> {
        None
    }
}
