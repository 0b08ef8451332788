//! Learning which LUNs the volume has, and taking each up.
//!
//! A LUN is used only if it has the name that the table gives, the right label, and a count in step with the others.
//!
//! **A handle writes to a further LUN only after it has registered there, and has then found its key still standing on the
//! first.** A fencer goes the other way (see `fencing`), so one of the two sees the other.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::{Disk, Error, Result, Witness};
use allmend_env::{Bug, failpoint, planted, reached, sleep, spawn};
use allmend_format::Superblock;
use futures::future::join_all;

use crate::table::{Found, find_superblock, read_label, read_table};
use crate::{Layout, Shared, all};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// One LUN that has been reached.
pub(crate) struct Member {
    pub index: usize,
    pub disk: Disk,
    pub urgent: Disk,
    /// Whether the handle's key has been registered here.
    pub is_registered: Cell<bool>,
    /// And has been found on the first LUN since.
    pub may_write: Cell<bool>,
    /// For a further LUN, its count. `durable` is the least that it can have.
    pub tick: Option<Rc<Witness>>,
}

impl Member {
    pub fn first(disk: Disk) -> Rc<Self> {
        let urgent = disk.urgent();
        Rc::new(Self {
            index: 0,
            disk,
            urgent,
            is_registered: true.into(),
            may_write: true.into(),
            tick: None,
        })
    }
}

impl Layout {
    /// The refusal of the LUN with this `index`.
    pub fn refuse(&self, index: usize, why: impl std::fmt::Display) -> Error {
        Error::Lun(format!("LUN {index} ({}) {why}", self.table.luns[index].url))
    }

    /// Fails unless `disk` is that LUN, as far as its label, its name and its size tell.
    pub async fn identify(&self, index: usize, disk: &Disk) -> Result<()> {
        let (volume, name) = (self.superblock.volume, &self.table.luns[index].name);
        if index > 0 {
            let why = match read_label(disk).await? {
                Some(label) if label == self.label(index) => None,
                Some(label) => Some(format!("is really {label}")),
                None => Some(match find_superblock(disk).await? {
                    Found::Superblock(other) => format!("is really the first LUN of volume {}", other.volume),
                    _ => format!("has no label of volume {volume}"),
                }),
            };
            if let Some(why) = why {
                return Err(self.refuse(index, format_args!("{why}; check what the array shows at that URL")));
            }
        }
        if !name.is_empty() && !disk.names().contains(name) {
            let found = disk.names().into_iter().next().unwrap_or("nameless".to_owned());
            return Err(Error::Lun(format!(
                "LUN {index} of the volume is {name}, but the one at {} is {found}, a copy; \
                 to use copies, give all their URLs to `allmend lun locate`",
                disk.url()
            )));
        }
        let needed = self.table.bytes_needed_of(index);
        if disk.capacity_bytes() < needed {
            disk.refresh_capacity().await?;
        }
        match disk.capacity_bytes() {
            bytes if bytes < needed => {
                Err(self
                    .refuse(index, format_args!("has {bytes} bytes of its {needed}; give it its size back")))
            }
            _ => Ok(()),
        }
    }
}

impl Shared {
    pub fn key(&self) -> Option<u64> {
        self.first.disk.registered_key()
    }

    /// Whether nothing is left to learn from `superblock`.
    pub fn is_up_with(&self, superblock: &Superblock) -> bool {
        let members = self.members();
        let has_all = members.len() == superblock.luns()
            && (self.key().is_none() || members.iter().all(|member| member.may_write.get()));
        superblock.lun_stamp() == self.layout().and_then(|it| it.superblock.lun_stamp())
            && (has_all || !self.wants_all.get())
            && !self.is_behind.get()
    }

    /// Takes up the LUNs that the superblock has at some moment during the call.
    pub async fn learn(self: &Rc<Self>) -> Result<()> {
        if let Found::Superblock(superblock) = find_superblock(&self.first.urgent).await?
            && self.is_up_with(&superblock)
        {
            return Ok(());
        }
        // A registration must not be dropped half way.
        let shared = self.clone();
        spawn(async move {
            let _alone = shared.learning.lock().await;
            shared.learn_table().await?;
            let outcome = shared.take_up().await;
            shared.is_behind.set(outcome.is_err());
            outcome
        })
        .await
    }

    /// The same, but a handle with a key waits for a LUN that it lacks, as it would for one that has gone away.
    pub async fn learn_patiently(self: &Rc<Self>) -> Result<()> {
        let mut has_said = false;
        loop {
            match self.learn().await {
                Err(error @ Error::Lun(_)) if self.is_behind.get() && self.is_established.get() => {
                    if !std::mem::replace(&mut has_said, true) {
                        tracing::error!("this node waits, since {error}");
                    }
                }
                outcome => return outcome,
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn learn_table(&self) -> Result<()> {
        let (first, known) = (&self.first.urgent, self.layout());
        let mut last_stamp = None;
        loop {
            let session = first.session();
            let (superblock, is_copy) = match find_superblock(first).await? {
                Found::Superblock(superblock) => (superblock, false),
                Found::Copy(copy) => (copy, true),
                Found::Label(label) if self.key().is_some() => {
                    return Err(Error::Lun(format!("the disk is {label}; {}", label.advice())));
                }
                // No LUN can be opened without a superblock that every member has read.
                Found::Label(_) | Found::Nothing => return Ok(()),
            };
            let stamp = superblock.lun_stamp();
            if stamp == known.as_ref().and_then(|it| it.superblock.lun_stamp()) {
                return Ok(());
            }
            let changed =
                || Error::Lun("the volume's LUNs have just been changed; run this again".to_owned());
            if stamp.is_none() || (is_copy && self.key().is_some()) {
                return Err(changed());
            }
            let [one, other] = superblock.lun_table_offsets();
            let table = match read_table(first, &superblock, one).await? {
                None => read_table(first, &superblock, other).await?,
                table => table,
            };
            let Some(table) = table else {
                // Unless a later change has overwritten both.
                if last_stamp.replace(stamp) == Some(stamp) {
                    return Err(Error::Lun(
                        "both copies of the volume's table of LUNs are damaged; restore the volume from a snapshot"
                            .to_owned(),
                    ));
                }
                continue;
            };
            if known.as_ref().is_some_and(|known| !known.table.leads_to(&table)) {
                return Err(changed());
            }
            if self.key().is_some() {
                self.prove_key().await?;
                if first.session() != session {
                    continue;
                }
            }
            self.layout.replace(Some(Rc::new(Layout { superblock, table })));
            return Ok(());
        }
    }

    /// Fails if the first LUN would refuse a write. It also makes durable what has been read there.
    pub async fn prove_key(&self) -> Result<()> {
        match self.first.urgent.flush().await {
            Err(Error::NoSpace) => Ok(()),
            flushed => flushed,
        }
    }

    /// Reaches the LUNs of the layout that are not members yet, and registers at all.
    async fn take_up(self: &Rc<Self>) -> Result<()> {
        let Some(layout) = self.layout().filter(|_| self.wants_all.get()) else { return Ok(()) };
        let members = self.members();
        for member in members.iter() {
            // It may have been enlarged.
            if member.index == 0 || member.disk.capacity_bytes() < layout.table.bytes_needed_of(member.index)
            {
                layout.identify(member.index, &member.urgent).await?;
            }
        }
        let newcomers = (members.len()..layout.table.luns.len()).map(|index| self.reach(&layout, index));
        for disk in all(newcomers).await? {
            self.enrol(&layout, disk);
        }
        let Some(key) = self.key() else { return Ok(()) };
        let members = self.members();
        let waiting = Vec::from_iter(members.iter().map(Rc::as_ref).filter(|member| !member.may_write.get()));
        if waiting.is_empty() {
            return Ok(());
        }
        // A handle that was in use before these LUNs came has seen them being added to its own disk.
        if !self.is_established.get() {
            self.prove_origin(&layout).await?;
        }
        failpoint("luns.before_register").await;
        let register = async |member: &&Member| {
            if !member.is_registered.get() {
                member.urgent.register(key).await?;
                member.is_registered.set(true);
            }
            Ok(())
        };
        for (member, outcome) in waiting.iter().zip(join_all(waiting.iter().map(register)).await) {
            match outcome {
                // Only a newcomer can make room, or give up.
                Err(error @ Error::TooManyRegistrations) if !self.is_established.get() => return Err(error),
                Err(error @ (Error::Fenced | Error::Closed)) => return Err(error),
                Err(error) => return Err(layout.refuse(member.index, format_args!("takes no key: {error}"))),
                Ok(()) => {}
            }
        }
        self.keep_copies_apart(&waiting).await?;
        failpoint("luns.before_proof").await;
        if !planted(Bug::NoFencing)
            && let Err(error) = self.prove_key().await
        {
            reached("a node found its fence after it had registered on a further LUN");
            return Err(error);
        }
        waiting.iter().for_each(|member| member.may_write.set(true));
        Ok(())
    }

    /// A session with the further LUN that has this `index`, which has passed every check.
    async fn reach(&self, layout: &Layout, index: usize) -> Result<Disk> {
        let disk = self.find(layout, index).await?;
        self.check_age(layout, index, &disk).await?;
        Ok(disk)
    }

    /// The same, whatever its age.
    pub async fn find(&self, layout: &Layout, index: usize) -> Result<Disk> {
        let disk = (self.connect)(index, layout.table.luns[index].url.clone()).await;
        let disk = disk.map_err(|error| layout.refuse(index, format_args!("is missing: {error}")))?;
        layout.identify(index, &disk).await?;
        Ok(disk)
    }

    /// Makes `disk` the next member, and tells it all that the others have been told.
    pub fn enrol(self: &Rc<Self>, layout: &Layout, disk: Disk) -> Rc<Member> {
        let members = self.members();
        let (index, urgent) = (members.len(), disk.urgent());
        let tick = self.witness_of_tick(layout, index);
        disk.heed(&tick);
        let (is_registered, may_write) = Default::default();
        let member = Rc::new(Member { index, disk, urgent, is_registered, may_write, tick: Some(tick) });
        self.instruct(&member);
        self.members.replace(members.iter().chain([&member]).cloned().collect());
        self.gained.notify_waiters();
        member
    }
}
