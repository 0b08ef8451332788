//! One [`Disk`] that is made of all the LUNs of a volume.
//!
//! To the layers above it behaves like a single disk: a fence is proved on every LUN, a flush covers all, and while
//! one is away the heartbeats wait. `crates/luns/README.md` has the argument.
//!
//! ```text
//! transfers   the `Device`: which LUN a command goes to
//! fencing     the `Fencing`: in which order keys come and go
//! trials      the `Trials`, on each LUN
//! members     learning of LUNs, checking their labels, and registering there
//! origin      telling the first LUN from a copy that has kept its name
//! ticks       the count that shows a LUN which was put back
//! table       reading and writing the table, and the labels
//! survey      what `lun list` and `fsck` report
//! ```

mod fencing;
mod members;
mod origin;
mod survey;
mod table;
mod ticks;
mod transfers;
mod trials;

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use allmend_device::{Disk, DrainMark, Result, Witness};
use allmend_format::Superblock;
use allmend_format::luns::{Lun, LunTable};
use futures::future::LocalBoxFuture;
use tokio::sync::{Mutex, Notify};

use crate::members::Member;
pub use crate::survey::LunStatus;
pub use crate::table::{describe, read_label, write_label, write_table};

/// Opens a new session with the LUN that has this index, at this URL.
pub type Connect = Rc<dyn Fn(usize, String) -> LocalBoxFuture<'static, Result<Disk>>>;

/// A handle on a volume's LUNs. Clones share it.
#[derive(Clone)]
pub struct Luns {
    shared: Rc<Shared>,
    is_urgent: bool,
}

struct Shared {
    connect: Connect,
    first: Rc<Member>,
    /// `None` while the volume is known to have only the first.
    layout: RefCell<Option<Rc<Layout>>>,
    /// The one that [`Luns::look_at`] has replaced.
    former: RefCell<Option<Rc<Layout>>>,
    /// The first so many of the layout's LUNs, whose labels have been checked.
    members: RefCell<Rc<[Rc<Member>]>>,
    /// Notified when there is another.
    gained: Notify,
    /// Held while the two above are brought up to date.
    learning: Mutex<()>,
    /// Whether the further LUNs are wanted. A look at the first needs none of them.
    wants_all: Cell<bool>,
    /// Whether the handle has had its key on all LUNs. From then on it waits for one that it lacks.
    is_established: Cell<bool>,
    /// Whether the last attempt to take up a LUN has failed.
    is_behind: Cell<bool>,
    /// See [`Luns::accept_any_age`].
    accepts_any_age: Cell<bool>,
    /// What the handle has been told, for the LUNs to come.
    witnesses: RefCell<Vec<Weak<Witness>>>,
    mark: RefCell<Weak<DrainMark>>,
    relies_on_reservation: Cell<bool>,
    /// The LUN that was found put back to an earlier state. Nothing is written after that.
    put_back: Cell<Option<usize>>,
    /// How often all LUNs have been heard, and each one's own count at the last of those times.
    heard: RefCell<(u64, Vec<u64>)>,
}

/// A table, and a superblock that says it counts.
struct Layout {
    superblock: Superblock,
    table: LunTable,
}

impl Luns {
    /// The volume whose first LUN is `first`, which may also be blank. It reaches the others only when it registers, or
    /// in [`Self::reach_all`].
    #[allmend_env::boxed]
    pub async fn open(first: Disk, connect: Connect) -> Result<Self> {
        let luns = Self { shared: Shared::new(first, connect), is_urgent: false };
        luns.shared.learn().await?;
        Ok(luns)
    }

    /// For `mkfs`, which has registered `disks` and labelled them, and has yet to write `superblock`.
    pub fn assemble(superblock: &Superblock, table: &LunTable, disks: &[Disk]) -> Self {
        let refuse = |_, url| -> LocalBoxFuture<'static, _> {
            Box::pin(std::future::ready(Err(allmend_device::Error::Connect(url))))
        };
        let shared = Shared::new(disks[0].clone(), Rc::new(refuse));
        let layout = Rc::new(Layout { superblock: superblock.clone(), table: table.clone() });
        shared.layout.replace(Some(layout.clone()));
        disks[1..].iter().for_each(|disk| shared.enrol(&layout, disk.clone()).may_write.set(true));
        Self { shared, is_urgent: false }
    }

    /// The LUNs behind `disk`, unless that is a plain one.
    pub fn of(disk: &Disk) -> Option<&Self> {
        (&**disk as &dyn Any).downcast_ref()
    }

    /// The same, but only if there are several.
    pub fn several(disk: &Disk) -> Option<&Self> {
        Self::of(disk).filter(|luns| luns.shared.layout.borrow().is_some())
    }

    /// The handle as the layers above take it.
    pub fn disk(&self) -> Disk {
        Rc::new(self.clone())
    }

    /// Logs in to every LUN. It fails, and names the LUN, if one is missing, not the right one, or an old copy.
    #[allmend_env::boxed]
    pub async fn reach_all(&self) -> Result<()> {
        self.shared.wants_all.set(true);
        self.shared.learn().await
    }

    /// Lets LUNs pass that are from different times, until [`Self::level`]. It is for a repair.
    pub fn accept_any_age(&self) {
        self.shared.accepts_any_age.set(true);
    }

    /// Has the LUNs looked for as `luns` describes them, and not where the table says. None has been reached yet.
    pub fn look_at(&self, luns: Vec<Lun>) {
        let Some(layout) = self.shared.layout() else { return };
        let mut table = layout.table.clone();
        table.luns = luns;
        self.shared.layout.replace(Some(Rc::new(Layout { superblock: layout.superblock.clone(), table })));
        self.shared.former.replace(Some(layout));
    }

    /// Takes up the LUNs of `superblock`, which has just been read, or of a later one.
    #[allmend_env::boxed]
    pub async fn follow(&self, superblock: &Superblock) -> Result<()> {
        match self.shared.is_up_with(superblock) {
            true => Ok(()),
            false => self.shared.learn_patiently().await,
        }
    }

    /// The table, unless the volume has only one LUN.
    pub fn table(&self) -> Option<LunTable> {
        self.shared.layout().map(|layout| layout.table.clone())
    }

    /// The LUNs that have been reached, in order, each with its own addresses.
    pub fn each(&self) -> Vec<Disk> {
        self.members().iter().map(|member| self.handle(member).clone()).collect()
    }

    /// Opens a session with a LUN that has or is to have this `index`.
    pub async fn connect(&self, index: usize, url: &str) -> Result<Disk> {
        (self.shared.connect)(index, url.to_owned()).await
    }

    fn members(&self) -> Rc<[Rc<Member>]> {
        self.shared.members()
    }

    fn handle<'a>(&self, member: &'a Member) -> &'a Disk {
        if self.is_urgent { &member.urgent } else { &member.disk }
    }

    fn first(&self) -> &Disk {
        self.handle(&self.shared.first)
    }
}

impl Shared {
    fn new(first: Disk, connect: Connect) -> Rc<Self> {
        let first = Member::first(first);
        Rc::new(Self {
            connect,
            members: RefCell::new([first.clone()].into()),
            first,
            layout: RefCell::default(),
            former: RefCell::default(),
            gained: Notify::new(),
            learning: Mutex::default(),
            wants_all: Cell::default(),
            is_established: Cell::default(),
            is_behind: Cell::default(),
            accepts_any_age: Cell::default(),
            witnesses: RefCell::default(),
            mark: RefCell::default(),
            relies_on_reservation: Cell::default(),
            put_back: Cell::default(),
            heard: RefCell::default(),
        })
    }

    fn layout(&self) -> Option<Rc<Layout>> {
        self.layout.borrow().clone()
    }

    fn members(&self) -> Rc<[Rc<Member>]> {
        self.members.borrow().clone()
    }
}

/// The first LUN of the volume on `disk`, with its own addresses.
pub fn first_of(disk: &Disk) -> &Disk {
    Luns::of(disk).map_or(disk, Luns::first)
}

/// The results of all `commands`, or the first error. It waits for each even so: none may land after the caller is told.
async fn all<T>(commands: impl IntoIterator<Item = impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    futures::future::join_all(commands).await.into_iter().collect()
}
