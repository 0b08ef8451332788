//! A simulated disk with a volume on it, and nodes that mount it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::simulated::SimDisk;
use allmend_disk::{BadRange, Faults};
use allmend_env::sim::{self, Fault, Host, Sim};
use allmend_format::{BlockAddr, Superblock};
use allmend_fs::{Config, FileId, FileKind, Fs, Handle, IfExists, Lookup, NewFile, Plan, Result, WriteAt};
use allmend_iscsi::{Disk, Options};
use futures::future::LocalBoxFuture;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

pub const MIB: u64 = 1 << 20;

pub struct Rig {
    pub disk: SimDisk,
    nodes: RefCell<Vec<Node>>,
    host_numbers: RefCell<BTreeSet<u16>>,
}

/// A mounted node.
#[derive(Clone)]
pub struct Node {
    pub host: Host,
    fs: Rc<Fs>,
}

/// Runs `test` on a fresh volume of `volume_bytes`, unmounts what is still mounted, and checks the volume.
pub fn on_volume(volume_bytes: u64, test: impl AsyncFnOnce(&Rig)) -> allmend_fsck::Report {
    on_seeded_volume(1, volume_bytes, test)
}

pub fn on_seeded_volume(seed: u64, volume_bytes: u64, test: impl AsyncFnOnce(&Rig)) -> allmend_fsck::Report {
    on_volume_with_slots(seed, 4, volume_bytes, test)
}

pub fn on_volume_with_slots(
    seed: u64,
    slots: u16,
    volume_bytes: u64,
    test: impl AsyncFnOnce(&Rig),
) -> allmend_fsck::Report {
    on_planned_volume(seed, Plan { slots: Some(slots), journal_bytes: Some(4 * MIB) }, volume_bytes, test)
}

pub fn on_planned_volume(
    seed: u64,
    plan: Plan,
    volume_bytes: u64,
    test: impl AsyncFnOnce(&Rig),
) -> allmend_fsck::Report {
    on_array(1, seed, plan, volume_bytes, test)
}

pub fn on_array(
    controllers: u16,
    seed: u64,
    plan: Plan,
    volume_bytes: u64,
    test: impl AsyncFnOnce(&Rig),
) -> allmend_fsck::Report {
    play(controllers, seed, plan, volume_bytes, Box::new(|rig, _| Box::pin(async move { test(rig).await })))
}

/// Its type is hidden, so that what surrounds it is compiled once for all tests. The empty array says that it outlives the rig.
type Test<'a> = Box<dyn for<'r> FnOnce(&'r Rig, [&'r &'a (); 0]) -> LocalBoxFuture<'r, ()> + 'a>;

fn play(controllers: u16, seed: u64, plan: Plan, volume_bytes: u64, test: Test) -> allmend_fsck::Report {
    Sim::new(seed).block_on(async {
        let host = Host::new("disk", Ipv4Addr::new(10, 0, 1, 1).into());
        let disk = SimDisk::with_controllers(host, volume_bytes, controllers);
        let rig = Rig { disk, nodes: RefCell::default(), host_numbers: RefCell::default() };
        allmend_fs::mkfs(&connect(&rig.disk).await, plan, false).await.unwrap();
        test(&rig, []).await;
        for node in rig.nodes.take() {
            node.run(async |fs| fs.unmount().await.unwrap()).await;
        }
        let report = allmend_fsck::check(&connect(&rig.disk).await, Default::default()).await.unwrap();
        assert!(report.is_clean(), "{report}");
        report
    })
}

pub async fn connect(disk: &SimDisk) -> Disk {
    allmend_iscsi::connect(&disk.url(), Options::default()).await.unwrap()
}

impl Rig {
    pub async fn mount(&self) -> Node {
        self.mount_with(Config::default()).await
    }

    pub async fn mount_with(&self, config: Config) -> Node {
        let mut numbers = std::iter::repeat_with(|| allmend_env::random() as u16);
        let number = numbers.find(|it| self.host_numbers.borrow_mut().insert(*it)).unwrap();
        let host =
            Host::new(format!("node{number}"), Ipv4Addr::from_bits(0x0a01_0000 | u32::from(number)).into());
        let disk = self.disk.clone();
        let fs = host.spawn(async move { Fs::mount(connect(&disk).await, config).await.unwrap() }).await;
        self.nodes.borrow_mut().push(Node { host, fs: fs.clone() });
        Node { host, fs }
    }

    pub async fn unmount(&self, node: &Node) {
        self.nodes.borrow_mut().retain(|other| !Rc::ptr_eq(&other.fs, &node.fs));
        node.run(async |fs| fs.unmount().await.unwrap()).await;
    }

    /// Has the disk fail every write to the `bytes` at `offset`.
    pub fn refuse_writes(&self, offset: u64, bytes: u64) {
        let mut faults = self.disk.faults();
        faults.bad_ranges.push(BadRange { offset, bytes, reads: false, writes: true });
        self.disk.set_faults(faults);
    }

    /// Has the disk fail every read of the blocks at `addrs`, and of no others.
    pub fn refuse_reads(&self, addrs: impl IntoIterator<Item = BlockAddr>) {
        let bad =
            |addr: BlockAddr| BadRange { offset: addr.offset(), bytes: 512, reads: true, writes: false };
        self.disk
            .set_faults(Faults { bad_ranges: addrs.into_iter().map(bad).collect(), ..self.disk.faults() });
    }

    /// Flips one bit of the block at `addr`.
    pub fn flip_bit(&self, addr: BlockAddr) {
        let offset = addr.offset() + 2000;
        self.disk.poke(offset, &[self.disk.peek(offset, 1)[0] ^ 1]);
    }

    pub async fn superblock(&self) -> Superblock {
        allmend_fs::read_superblock(&connect(&self.disk).await).await.unwrap()
    }

    /// Makes the spares bad too, so that a write to a bad sector is lost.
    pub async fn spoil_spares(&self) {
        let spares = self.superblock().await.spare_area();
        self.refuse_writes(spares.start, spares.end - spares.start);
    }

    pub fn kill(&self, node: &Node) {
        self.nodes.borrow_mut().retain(|other| !Rc::ptr_eq(&other.fs, &node.fs));
        node.host.kill();
    }
}

impl Node {
    pub fn new(host: Host, fs: Rc<Fs>) -> Self {
        Self { host, fs }
    }

    /// For a stand-in for its kernel, which makes calls of its own.
    pub fn fs(&self) -> Rc<Fs> {
        self.fs.clone()
    }

    /// Starts `work` on this node.
    pub fn run<T: 'static>(&self, work: impl AsyncFnOnce(&Fs) -> T + 'static) -> allmend_env::Task<T> {
        let fs = self.fs.clone();
        self.host.spawn(async move { work(&fs).await })
    }
}

/// A fault for whoever first reaches one failpoint. Setting a trap removes any other.
pub struct Trap(Rc<Cell<bool>>);

impl Trap {
    pub fn set(step: &'static str, fault: Fault) -> Self {
        Self::set_where(|_| true, step, fault)
    }

    pub fn set_for(node: &Node, step: &'static str, fault: Fault) -> Self {
        let victim = node.host;
        Self::set_where(move |host| host == victim, step, fault)
    }

    fn set_where(is_victim: impl Fn(Host) -> bool + 'static, step: &'static str, fault: Fault) -> Self {
        let is_sprung = Rc::new(Cell::new(false));
        let trap = Self(is_sprung.clone());
        sim::on_failpoint(move |host, name| {
            (name == step && is_victim(host) && !is_sprung.replace(true)).then_some(fault)
        });
        trap
    }

    pub fn is_sprung(&self) -> bool {
        self.0.get()
    }

    /// Returns within a millisecond of the fault.
    pub async fn sprung(&self) {
        while !self.is_sprung() {
            allmend_env::sleep(Duration::from_millis(1)).await;
        }
    }
}

pub fn noise(seed: u64, bytes: u64) -> Vec<u8> {
    let mut noise = vec![0; bytes as usize];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut noise);
    noise
}

pub async fn mkdir(fs: &Fs, dir: FileId, name: &str) -> FileId {
    fs.make(dir, name.as_bytes(), NewFile::of(FileKind::Directory, 0o755)).await.unwrap().file
}

pub async fn create(fs: &Fs, dir: FileId, name: &str) -> Result<Handle> {
    Ok(fs.create(dir, name.as_bytes(), NewFile::of(FileKind::Regular, 0o644), IfExists::Fail).await?.1)
}

/// Creates, writes and closes.
pub async fn put(fs: &Fs, dir: FileId, name: &str, data: &[u8]) -> Result<FileId> {
    let handle = create(fs, dir, name).await?;
    for piece in data.chunks(MIB as usize) {
        fs.write(&handle, WriteAt::End, piece).await?;
    }
    fs.flush(&handle).await.expect("only a write finds the volume full");
    Ok(handle.file())
}

pub async fn find(fs: &Fs, dir: FileId, name: &str) -> Option<FileId> {
    match fs.lookup(dir, name.as_bytes()).await.unwrap() {
        Lookup::Found(entry) => Some(entry.file),
        Lookup::Absent { .. } => None,
    }
}

pub async fn contents(fs: &Fs, file: FileId) -> Vec<u8> {
    let (handle, attr) = fs.open(file).await.unwrap();
    fs.read(&handle, 0, attr.size as usize + 1).await.unwrap().into()
}
