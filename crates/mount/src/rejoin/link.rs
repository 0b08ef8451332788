//! A node's side of its supervisor.

use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use allmend_cluster::LastBeat;
use allmend_format::slot::ReservationKey;
use allmend_format::{NodeId, Slot, VolumeId};
use allmend_fs::{Fs, Ticket};
use allmend_fuse::tables::{Field, Header, Tables};
use allmend_fuse::{Adapter, Precautions};

use super::channel::{Channel, Message, Mounted};
use super::jobs::{Barred, files_held};
use super::memory;
use crate::Options;
use crate::device::Device;
use crate::mountpoint::{Mountpoint, hold_namespace};
use crate::watchdog::Relief;

/// It is set for a process whose standard input leads to its supervisor.
pub const SUPERVISED: &str = "ALLMEND_SUPERVISED";

/// How a node ends, as its exit code tells its supervisor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The mount has been unmounted.
    Left = 0,
    /// It cannot go on.
    Failed = 1,
    /// The node has broken down, and another may do better.
    Broken = 70,
    /// It has been fenced or has handed over, and another is to take its place.
    Replaced = 75,
}

/// How hard a node tries to leave its jobs nothing to lose.
#[derive(Clone, Copy, Debug)]
pub struct Care {
    /// See [`Precautions::confirm_within`].
    pub confirm_within: Duration,
    /// Whether a file server uses the mount. A process that may have lost something is then killed, and the rest of its job
    /// left alone. See also [`Precautions::is_exported`].
    pub is_exported: bool,
}

/// The way to the supervisor, and what it has given this node.
pub struct Link {
    channel: Channel,
    care: Care,
    pub(super) memory: &'static [AtomicU64],
    pub(super) header: Header,
    line: OwnedFd,
    /// What an earlier node has mounted.
    pub(super) mounted: Option<Mounted>,
    /// Its device, and then its gate if it has one.
    pub(super) descriptors: RefCell<std::vec::IntoIter<OwnedFd>>,
    is_upgrade: bool,
}

impl Link {
    /// Whether a supervisor has started this process.
    pub fn is_expected() -> bool {
        std::env::var_os(SUPERVISED).is_some()
    }

    /// Hears from the supervisor what this node is to do.
    #[allmend_env::boxed]
    pub async fn open(care: Care) -> io::Result<Self> {
        _ = rustix::thread::set_name(c"allmend-node");
        hold_namespace();
        let channel = Channel::new(io::stdin().as_fd().try_clone_to_owned()?)?;
        let unheard = || io::Error::other(format!("{SUPERVISED} is set, but no supervisor speaks; unset it"));
        let Some((Message::Start { mounted, is_upgrade }, descriptors)) = channel.receive().await else {
            return Err(unheard());
        };
        let mut descriptors = descriptors.into_iter();
        let (file, line) = descriptors.next().zip(descriptors.next()).ok_or_else(unheard)?;
        let memory = memory::map(&file)?;
        let header = Tables::header_of(memory).ok_or_else(memory::other_layout)?;
        Ok(Self { channel, care, memory, header, line, mounted, descriptors: descriptors.into(), is_upgrade })
    }

    /// The volume that an earlier node has mounted, if this one is a successor.
    pub fn volume(&self) -> Option<VolumeId> {
        self.mounted.as_ref().map(|mounted| VolumeId(mounted.volume))
    }

    /// Whether its predecessor is still serving, and goes on if this node fails.
    pub fn is_upgrade(&self) -> bool {
        self.is_upgrade
    }

    /// Has the predecessor hand over, and returns when that has ended. It fails if these `options` do not fit the mount.
    #[allmend_env::boxed]
    pub async fn await_turn(&self, options: &Options) -> io::Result<()> {
        if let Some(mounted) = self.mounted.as_ref().filter(|it| it.options != options.fixed()) {
            return Err(io::Error::other(format!(
                "the running mount has [{}] and this one [{}]; those options change only with an unmount",
                mounted.options.join(" "),
                options.fixed().join(" ")
            )));
        }
        if self.mounted.as_ref().is_some_and(|it| pid_namespace().ok() != Some(it.pid_namespace)) {
            return Err(io::Error::other(
                "the running mount is of another PID namespace; run this in that one",
            ));
        }
        let uses = |it: &Mounted| !files_held(std::process::id(), it.attachment.connection()).is_empty();
        if self.mounted.as_ref().is_some_and(uses) {
            return Err(io::Error::other(
                "this command has its log, its program or another file on the mount, and would wait for itself; keep those on a local disk",
            ));
        }
        // An earlier release sets neither. Its watchdog hides the ends of files once its node is lost, which only it can undo.
        let hides_ends = self.header.word(Field::EndsStay).swap(1, SeqCst) == 0;
        self.header.set(Field::EntrustedAt, allmend_env::now().as_nanos());
        self.channel.send(&Message::Fit, &[]);
        match self.channel.receive().await {
            Some((Message::Go, _)) if hides_ends && self.header.get(Field::IsOrderly) == 0 => {
                Err(io::Error::other("the old node has not handed over in order; try again"))
            }
            Some((Message::Go, _)) => Ok(()),
            _ => Err(io::Error::other("the upgrade has been called off")),
        }
    }

    /// Ends this process at once, and leaves the tables as they are.
    pub fn exit(&self, how: Exit) -> ! {
        self.channel.send(&Message::Exiting(how as u8), &[]);
        std::process::exit(how as i32)
    }

    pub(crate) fn relief(&self) -> Relief<'_> {
        Relief { header: self.header, line: self.line.as_fd() }
    }

    /// Has `adapter` keep the `tables`, or new ones, for the connection that began with `first_request`.
    pub(crate) async fn keep_tables(
        &self,
        (adapter, device): (&Adapter, &Device),
        mountpoint: &Mountpoint,
        tables: Option<Rc<Tables>>,
        options: &Options,
    ) -> io::Result<()> {
        let tables =
            tables.or_else(|| Tables::open(self.memory).map(Rc::new)).ok_or_else(memory::other_layout)?;
        let Care { confirm_within, is_exported } = self.care;
        let kernel_resends = kernel_resends(options);
        if !kernel_resends {
            device.keep_copies(&tables);
        }
        self.note_heartbeats(adapter.fs());
        self.note_commits(adapter.fs());
        let jobs = Box::new(Barred::from_tables(tables.clone(), mountpoint.connection(), is_exported)?);
        adapter.keep_tables(tables, jobs, Precautions { confirm_within, is_exported, kernel_resends }).await;
        Ok(())
    }

    fn note_heartbeats(&self, fs: &Rc<Fs>) {
        let (header, beating) = (self.header, Rc::downgrade(fs));
        fs.cluster().on_lease_end(move |_, _| {
            let Some(LastBeat { node, key, count }) =
                beating.upgrade().and_then(|fs| fs.cluster().last_beat())
            else {
                return;
            };
            if header.get(Field::BeatKey) != key.0 {
                header.set(Field::BeatKey, 0);
            }
            header.set(Field::BeatNode, u64::from(node.generation) << 32 | u64::from(node.slot.0));
            header.set(Field::BeatCount, count);
            header.set(Field::BeatKey, key.0);
        });
    }

    /// That of the mount's earlier nodes.
    pub fn last_beat(&self) -> Option<LastBeat> {
        let [key, node, count] =
            [Field::BeatKey, Field::BeatNode, Field::BeatCount].map(|it| self.header.get(it));
        let node = NodeId { slot: Slot(node as u16), generation: (node >> 32) as u32 };
        (key != 0).then_some(LastBeat { node, key: ReservationKey(key), count })
    }

    fn note_commits(&self, fs: &Fs) {
        let header = self.header;
        fs.on_commit(move |ticket| {
            let [nonce, node, position] = ticket.to_words();
            if header.get(Field::CommitNonce) != nonce {
                header.set(Field::CommitNonce, 0);
            }
            header.set(Field::CommitNode, node);
            header.set(Field::CommitPosition, position);
            header.set(Field::CommitNonce, nonce);
        });
    }

    /// That of the mount's earlier nodes. An earlier release notes none.
    pub fn last_commit(&self) -> Option<Ticket> {
        let words @ [nonce, ..] =
            [Field::CommitNonce, Field::CommitNode, Field::CommitPosition].map(|it| self.header.get(it));
        (nonce != 0).then(|| Ticket::from_words(words))
    }

    /// Gives the supervisor the mount that this node has made: its `device`, and then any gate. Returns once that
    /// listens for reloads.
    pub(crate) async fn has_mounted(
        &self,
        adapter: &Adapter,
        mountpoint: &Mountpoint,
        first_request: &[u8],
        options: &Options,
        descriptors: &[BorrowedFd<'_>],
    ) -> io::Result<()> {
        let mounted = Mounted {
            attachment: mountpoint.attachment(),
            first_request: allmend_fuse::as_agreed(first_request, options.terms())?,
            volume: adapter.fs().cluster().superblock().volume.0,
            root: zerocopy::transmute!(options.root.unwrap_or(adapter.fs().root())),
            pid_namespace: pid_namespace()?,
            options: options.fixed(),
        };
        self.header.set(Field::Reader, std::process::id().into());
        self.channel.send(&Message::Mounted(mounted), descriptors);
        match self.channel.receive().await {
            Some((Message::Kept, _)) => Ok(()),
            _ => Err(io::Error::other("the supervisor has not taken the mount")),
        }
    }

    /// Lets programs in. From now on this node's watchdog is in charge, and its predecessor's ends.
    pub(crate) fn begin_serving(&self, adapter: &Adapter) {
        // In this order, or a crash between the two would pair the evidence of one node with the pages of the next.
        self.header.set(Field::Server, std::process::id().into());
        self.header.set(Field::EndsStay, 1);
        adapter.begin_serving();
        self.channel.send(&Message::Serving, &[]);
    }

    /// Returns when the supervisor asks for a hand-over. It may be cancelled.
    pub(crate) async fn asked_to_hand_over(&self) {
        while !matches!(self.channel.receive().await, Some((Message::HandOver, _))) {
            // The supervisor has ended, and this process is about to be killed.
            std::future::pending().await
        }
    }

    pub(crate) fn refuse(&self, reason: String) {
        self.channel.send(&Message::Refused(reason), &[]);
    }
}

pub(super) fn kernel_resends(options: &Options) -> bool {
    !options.oldest_kernel && crate::device::habits::seen().resends_requests
}

fn pid_namespace() -> io::Result<u64> {
    Ok(rustix::fs::stat("/proc/self/ns/pid")?.st_ino)
}
