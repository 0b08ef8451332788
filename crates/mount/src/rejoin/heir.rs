//! A successor before it has joined the cluster, which may take for as long as a cable is cut.
//!
//! It takes the kernel's requests and holds them, in order. It answers only those that must not wait: write-backs, which
//! keep the watchdog from dropping pages; the last unmount; the calls of killed programs; and its predecessor's own calls,
//! which keep that process from ending.

use std::cell::RefCell;
use std::io;
use std::os::fd::AsFd;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Timing;
use allmend_env::{Instant, now, sleep, sleep_until, spawn};
use allmend_fs::FileId;
use allmend_fuse::protocol::abi::Opcode;
use allmend_fuse::protocol::request::Request;
use allmend_fuse::tables::{Field, Note, Tables};
use allmend_fuse::{
    Features, Kernel, Notification, Reply, handshake, note_dismissal, open_inodes, reply_for_any_inode,
};
use bytes::Bytes;
use rustix::io::Errno;

use super::link::{Link, kernel_resends};
use super::{memory, processes};
use crate::Options;
use crate::callers::procfs::{self, Procfs};
use crate::device::Device;
use crate::device::probe::probe;
use crate::looks::attributes_of;
use crate::mountpoint::Mountpoint;
use crate::threads;
use crate::watchdog::gate::Gate;
use crate::watchdog::messages::Messenger;

/// How long the predecessor's watchdog has to say that it is in charge.
const WATCHDOG_MAX: Duration = Duration::from_secs(30);

const POLL: Duration = Duration::from_millis(1);

/// After how long a held call's sender is watched.
const WATCHED_AFTER: Duration = Duration::from_secs(1);

/// Before Linux 6.9, a request that was read and has no copy is failed by its number. It is this near to the last copy's.
const NUMBERS_NEAR: u64 = 1 << 15;

/// A mount that has lost its node.
pub struct Heir {
    pub(crate) device: Rc<Device>,
    pub(crate) mountpoint: Mountpoint,
    pub(crate) gate: Option<Gate>,
    pub(crate) features: Features,
    pub(crate) root: FileId,
    pub(crate) tables: Rc<Tables>,
    /// No earlier node has sent a reply since.
    pub(crate) began: Instant,
    predecessor: u32,
    kernel_resends: bool,
    /// `None` where one has been answered.
    held: Rc<RefCell<Vec<Option<Bytes>>>>,
}

impl Heir {
    /// Takes the mount that `link` has brought, once its last node can do nothing more.
    #[allmend_env::boxed]
    pub async fn take(link: &Link, options: &Options) -> io::Result<Self> {
        let (mounted, header) = (link.mounted.as_ref().ok_or(io::ErrorKind::NotFound)?, link.header);
        let (predecessor, began) = (header.get(Field::Reader) as u32, now());
        let is_watched = || header.get(Field::Ended) == header.get(Field::Server);
        let has_no_watchdog = || {
            let word = header.get(Field::Watchdog);
            word >> 32 == header.get(Field::Server) && processes::has_ended(word as u32)
        };
        while !(processes::has_ended(predecessor) && (is_watched() || has_no_watchdog())) {
            if began.elapsed() > WATCHDOG_MAX {
                return Err(io::Error::other(
                    "the last node's watchdog has not kept the kernel from old data",
                ));
            }
            sleep(POLL).await;
        }
        header.set(Field::Reader, std::process::id().into());
        threads::reserve()?;
        // Before it joins: a fork stops every thread, and a member keeps locks for others.
        let terms = options.inherited_terms();
        let probed = threads::spawn_blocking(move || probe(terms)).await?;
        match crate::expect_privileges() {
            Ok(()) => _ = probed?,
            // An earlier release has mounted so. This node may not even be able to mount the probe.
            Err(lack) => allmend_env::raise_alert(lack.to_string()),
        }
        let mountpoint = Mountpoint::inherit(&mounted.attachment, options);
        let mut descriptors = link.descriptors.take();
        let file = descriptors.next().ok_or(io::ErrorKind::NotFound)?;
        let device = Rc::new(Device::new(file, Procfs::open_again(), &mountpoint)?);
        let heir = Self {
            // The kernel has had its answer, and takes no notice of this one.
            features: handshake(&*device, &mounted.first_request, terms)?,
            device,
            mountpoint,
            gate: descriptors.next().map(|group| Gate(group.into())),
            root: zerocopy::transmute!(mounted.root),
            tables: Tables::open(link.memory).ok_or_else(memory::other_layout)?.into(),
            began: now(),
            predecessor,
            kernel_resends: kernel_resends(options),
            held: Rc::default(),
        };
        if has_no_watchdog() {
            heir.stand_in_for_watchdog();
        }
        heir.take_requests_back();
        heir.drop_between_fills();
        Ok(heir)
    }

    /// Nobody can say that the pages went in time, so the takeover bars whoever has mapped a file that has changed.
    fn stand_in_for_watchdog(&self) {
        tracing::warn!("the last node's watchdog has ended too");
        // No directory's owner acts on a call for as long as that.
        self.tables.header.set(Field::CallersKeptUntil, (now() + Timing::LEASE).as_nanos());
        self.gate.iter().for_each(Gate::shut);
        for inode in open_inodes(&self.tables) {
            drop(self.device.notify(Notification::DropPages(inode, 0..u64::MAX)));
        }
    }

    /// Gets hold of the requests that earlier nodes had read.
    fn take_requests_back(&self) {
        let kernel = Messenger(self.device.as_fd());
        if self.kernel_resends {
            kernel.resend_requests();
            return;
        }
        self.device.keep_copies(&self.tables);
        let (noted, last) = (self.tables.noted_requests(), self.tables.header.get(Field::LastRequest));
        for unique in last.saturating_sub(NUMBERS_NEAR)..last + NUMBERS_NEAR {
            if noted.binary_search(&unique).is_err() {
                kernel.refuse_read_requests(unique..unique + 1);
            }
        }
        for request in noted.into_iter().map(|unique| self.tables.note(Note::Request(unique))) {
            self.device.fills.note(&request);
            self.hold(request.into());
        }
    }

    /// Drops the pages that the held fills keep the watchdog from, and tells it so, until this process serves.
    fn drop_between_fills(&self) {
        let (device, header) = (self.device.clone(), self.tables.header);
        let server = header.get(Field::Server);
        let is_over = move |are_gone| {
            header.set(Field::FillsPassed, if are_gone { server } else { 0 });
            header.get(Field::Server) != server
        };
        spawn(async move { device.drop_between_fills(is_over).await });
    }

    /// Holds the requests that come. It returns if the file system is unmounted, and may be cancelled.
    #[allmend_env::boxed]
    pub async fn hold_requests(&self) {
        while let Ok(Some(request)) = self.device.receive().await {
            self.hold(request);
        }
    }

    /// Every request that an earlier node had read, and those that have come since.
    pub(crate) fn held_requests(&self) -> Vec<Bytes> {
        while let Some(request) = self.device.try_receive() {
            self.hold(request);
        }
        self.held.take().into_iter().flatten().collect()
    }

    fn hold(&self, bytes: Bytes) {
        let request = Request::from_bytes(bytes.clone()).expect("the kernel sends whole requests");
        let (unique, thread) = (request.header.unique, request.header.thread);
        let is_awaited = match request.opcode() {
            Some(Opcode::Destroy) => return self.device.reply(unique, Ok(Reply::Empty)),
            Some(Opcode::Forget | Opcode::BatchForget | Opcode::Interrupt) => false,
            Some(open @ (Opcode::Open | Opcode::Opendir)) if self.is_of_predecessor(thread) => {
                return self.device.reply(unique, reply_for_any_inode(open).ok_or(Errno::IO));
            }
            _ if request.is_write_back() || self.is_of_predecessor(thread) => {
                return self.device.reply(unique, Err(Errno::IO));
            }
            _ => thread != 0,
        };
        let index = self.held.borrow().len();
        self.held.borrow_mut().push(Some(bytes));
        if is_awaited {
            let kept_until = Instant::from_nanos(self.tables.header.get(Field::CallersKeptUntil));
            let (held, device, tables) =
                (Rc::downgrade(&self.held), self.device.clone(), self.tables.clone());
            // A killed program closes its files one after the other.
            let delay = if request.opcode() == Some(Opcode::Flush) { Duration::ZERO } else { WATCHED_AFTER };
            spawn(async move {
                sleep_until(kept_until.max(now() + delay)).await;
                while held.strong_count() > 0 {
                    if allmend_env::timeout(WATCHED_AFTER, procfs::killed(thread, false)).await.is_ok() {
                        held.upgrade()?.borrow_mut().get_mut(index)?.take()?;
                        note_dismissal(&tables, &request);
                        device.reply(unique, Err(Errno::INTR));
                        break;
                    }
                }
                Some(())
            });
        }
    }

    fn is_of_predecessor(&self, thread: u32) -> bool {
        thread != 0 && attributes_of(format!("/proc/{}/task/{thread}", self.predecessor)).is_some()
    }
}
