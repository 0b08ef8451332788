//! What a full volume may not do to a file that is mapped, and to a node that leaves: have them wait for ever.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{sleep, timeout};
use allmend_fs::{
    Allocate, Config, Error, FileId, FileKind, Fs, Handle, KernelCache, NewFile, Recall, Rename, Result,
    SetAttr, Unmapping, WriteAt,
};
use futures::future::LocalBoxFuture;

use crate::rig::*;

const PAGES: u64 = 2048;
const SECOND: Duration = Duration::from_secs(1);

/// A kernel that has one file mapped, all holes, with every page dirty.
struct Mapper {
    fs: Rc<Fs>,
    handle: Handle,
    is_dirty: Cell<bool>,
    outcomes: RefCell<Vec<Result<u64>>>,
}

struct Kernel(Rc<Mapper>);

impl KernelCache for Kernel {
    fn recall(&self, file: FileId, recall: Recall) -> LocalBoxFuture<'static, ()> {
        let mapper = self.0.clone();
        Box::pin(async move {
            let write_back = async {
                for page in 0..PAGES {
                    let outcome =
                        mapper.fs.write(&mapper.handle, WriteAt::Within(page * 4096), &[1; 4096]).await;
                    mapper.outcomes.borrow_mut().push(outcome);
                }
            };
            if file == mapper.handle.file() && mapper.is_dirty.take() {
                recall.serving(write_back).await;
            }
        })
    }

    fn is_mapped(&self, file: FileId) -> bool {
        file == self.0.handle.file() && self.0.is_dirty.get()
    }
}

async fn resize(fs: &Fs, file: FileId, size: u64) {
    fs.setattr(file, SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
}

async fn map(node: &Node) -> Rc<Mapper> {
    let shared = node.fs();
    let map = async move |fs: &Fs| {
        let handle = create(fs, fs.root(), "scratch").await.unwrap();
        resize(fs, handle.file(), PAGES * 4096).await;
        let mapper =
            Rc::new(Mapper { fs: shared, handle, is_dirty: false.into(), outcomes: Vec::new().into() });
        fs.set_kernel_cache(Rc::new(Kernel(mapper.clone())));
        mapper
    };
    node.run(map).await
}

async fn dirty(node: &Node, mapper: &Rc<Mapper>) {
    let mapper = mapper.clone();
    let fault = async move |fs: &Fs| {
        fs.read_for_cache(&mapper.handle, 0, 4096, true, true, async |_| ()).await.unwrap();
        mapper.is_dirty.set(true);
    };
    node.run(fault).await;
}

/// Takes every block, and leaves an empty file to write to.
async fn fill(fs: &Fs) -> FileId {
    let (frame, filler) =
        (put(fs, fs.root(), "frame", b"").await.unwrap(), create(fs, fs.root(), "filler").await);
    let (filler, mut size) = (filler.unwrap(), 0);
    for step in [MIB, 4096] {
        while fs.allocate(&filler, Allocate::Reserve { keep_size: false }, size, step).await.is_ok() {
            size += step;
        }
    }
    frame
}

/// Fills the volume, and cuts more pieces off `file` than the truncation itself frees. Returns what `fill` does.
async fn leave_to_be_trimmed(node: &Node, file: FileId) -> FileId {
    let work = async move |fs: &Fs| {
        let handle = fs.open(file).await.unwrap().0;
        for block in (0..400).map(|number| PAGES + 2 * number) {
            fs.allocate(&handle, Allocate::Reserve { keep_size: false }, block * 4096, 4096).await.unwrap();
        }
        let frame = fill(fs).await;
        resize(fs, file, PAGES * 4096).await;
        frame
    };
    node.run(work).await
}

async fn write_frame(node: &Node, frame: FileId) -> Result<u64> {
    let write = async move |fs: &Fs| fs.write(&fs.open(frame).await?.0, WriteAt::End, &noise(0, MIB)).await;
    timeout(10 * SECOND, node.run(write)).await.expect("the write is answered")
}

#[test]
fn a_round_leaves_the_pages_of_an_unlinked_file_where_they_are() {
    on_volume(256 * MIB, async |rig| {
        let [remover, job, writer] = [rig.mount().await, rig.mount().await, rig.mount().await];
        let (mapper, frame) = (map(&job).await, remover.run(fill).await);
        remover.run(async |fs| fs.unlink(fs.root(), b"scratch").await.unwrap()).await;
        dirty(&job, &mapper).await;
        assert!(matches!(write_frame(&writer, frame).await, Err(Error::NoSpace)));
        assert!(mapper.is_dirty.get(), "the pages were recalled, with no room for them");
        remover.run(async |fs| fs.unlink(fs.root(), b"filler").await.unwrap()).await;
        write_frame(&writer, frame).await.unwrap();
    });
}

/// The file is an orphan because it is to be trimmed, so its lock has to be fetched although it is open.
#[test]
fn a_round_ends_although_an_orphans_lock_waits_for_pages_that_wait_for_the_round() {
    on_volume(256 * MIB, async |rig| {
        let [trimmer, job, writer] = [rig.mount().await, rig.mount().await, rig.mount().await];
        let mapper = map(&job).await;
        let frame = leave_to_be_trimmed(&trimmer, mapper.handle.file()).await;
        dirty(&job, &mapper).await;
        let write =
            async move |fs: &Fs| fs.write(&fs.open(frame).await?.0, WriteAt::End, &noise(0, 4 * MIB)).await;
        let written = timeout(10 * SECOND, writer.run(write)).await.expect("the write is answered");
        assert!(matches!(written, Err(Error::NoSpace)), "{written:?}");
        assert_eq!(mapper.outcomes.borrow().len() as u64, PAGES);
    });
}

#[test]
fn a_recall_does_not_lead_rounds_for_every_page() {
    on_volume(256 * MIB, async |rig| {
        let [reader, job] = [rig.mount().await, rig.mount().await];
        let mapper = map(&job).await;
        reader.run(fill).await;
        dirty(&job, &mapper).await;
        let file = mapper.handle.file();
        timeout(SECOND / 2, reader.run(async move |fs| fs.getattr(file).await.unwrap())).await.unwrap();
        assert!(matches!(mapper.outcomes.borrow().last(), Some(Err(Error::NoSpace))));
    });
}

#[test]
fn space_behind_a_lock_that_is_slow_to_come_is_waited_for() {
    on_volume(256 * MIB, async |rig| {
        let [remover, job, writer] = [rig.mount().await, rig.mount().await, rig.mount().await];
        let old =
            job.run(async |fs| fs.open(put(fs, fs.root(), "old", &noise(0, 4 * MIB)).await.unwrap()).await);
        let (old, frame) = (old.await.unwrap().0, remover.run(fill).await);
        remover.run(async |fs| fs.unlink(fs.root(), b"old").await.unwrap()).await;
        let host = job.host;
        job.run(async move |fs| fs.write(&old, WriteAt::Offset(0), b"x").await.unwrap()).await;
        sim::on_failpoint(move |at, name| {
            (at == host && name == "fs.handoff.before_write_back").then_some(Fault::Delay(3 * SECOND))
        });
        write_frame(&writer, frame).await.unwrap();
        sim::on_failpoint(|_, _| None);
    });
}

/// The wait for that lock is given up while any node is suspected, and no round need be under way to notice.
#[test]
fn space_behind_a_slow_lock_is_waited_for_though_a_node_is_suspected_between_two_rounds() {
    on_volume(256 * MIB, async |rig| {
        let [remover, job, writer] = [rig.mount().await, rig.mount().await, rig.mount().await];
        let bystander = rig.mount().await.host;
        let old =
            job.run(async |fs| fs.open(put(fs, fs.root(), "old", &noise(0, 4 * MIB)).await.unwrap()).await);
        let (old, frame) = (old.await.unwrap().0, remover.run(fill).await);
        remover.run(async |fs| fs.unlink(fs.root(), b"old").await.unwrap()).await;
        let (host, rations) = (job.host, Rc::new(Cell::new(0)));
        job.run(async move |fs| fs.write(&old, WriteAt::Offset(0), b"x").await.unwrap()).await;
        let counted = rations.clone();
        sim::on_failpoint(move |at, name| match name {
            "fs.handoff.before_write_back" if at == host => Some(Fault::Delay(3 * SECOND)),
            "fs.ration.begin" if at == bystander && counted.replace(counted.get() + 1) == 5 => {
                Some(Fault::PauseFor(Duration::from_millis(400)))
            }
            _ => None,
        });
        write_frame(&writer, frame).await.unwrap();
        assert!(rations.get() > 5, "the bystander was never paused");
        sim::on_failpoint(|_, _| None);
    });
}

#[test]
fn an_owner_can_leave_while_a_forwarded_call_waits_for_space() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker) = (rig.mount().await, rig.mount().await);
        let furnish = async |fs: &Fs| {
            let dir = mkdir(fs, fs.root(), "hot").await;
            let file = put(fs, dir, "a", b"").await.unwrap();
            put(fs, dir, "b", b"").await.unwrap();
            fill(fs).await;
            let (fifo, mut number) = (NewFile::of(FileKind::Fifo, 0o644), 0);
            while fs.make(fs.root(), format!("{number}").as_bytes(), fifo).await.is_ok() {
                number += 1;
            }
            for width in [200, 1] {
                while fs.link(file, dir, format!("{number:0width$}").as_bytes()).await.is_ok() {
                    number += 1;
                }
            }
            dir
        };
        let dir = asker.run(furnish).await;
        let exchange = async move |fs: &Fs| fs.rename(dir, b"a", dir, b"b", Rename::Exchange).await.unwrap();
        asker.run(exchange).await;
        owner.run(exchange).await;
        let backed_off = || sim::reached_counts()["a writer backed off for space"];
        let (before, renamed) = (backed_off(), asker.run(exchange));
        while backed_off() == before {
            sleep(Duration::from_micros(10)).await;
        }
        timeout(10 * SECOND, rig.unmount(&owner)).await.expect("the owner leaves");
        timeout(10 * SECOND, renamed).await.expect("the rename returns");
    });
}

/// The leaver's last sweep waits for a lock, whose holder waits for a round, which asks the leaver.
#[test]
fn a_node_can_leave_while_its_last_work_waits_for_mapped_pages() {
    on_volume(256 * MIB, async |rig| {
        let [leaver, job] = [rig.mount().await, rig.mount().await];
        let mapper = map(&job).await;
        leave_to_be_trimmed(&leaver, mapper.handle.file()).await;
        dirty(&job, &mapper).await;
        timeout(10 * SECOND, rig.unmount(&leaver)).await.expect("the node leaves");
        assert_eq!(mapper.outcomes.borrow().len() as u64, PAGES);
    });
}

#[test]
fn a_node_leaves_without_sleeping_off_what_it_has_unmapped() {
    on_volume(256 * MIB, async |rig| {
        let unmapping = Unmapping { period: SECOND, bytes_per_second: 1000 };
        let node = rig.mount_with(Config { unmapping, ..Config::default() }).await;
        node.run(async |fs| put(fs, fs.root(), "scratch", &noise(0, MIB)).await.unwrap()).await;
        node.run(async |fs| fs.unlink(fs.root(), b"scratch").await.unwrap()).await;
        let trap = Trap::set("fs.unmap.after_command", Fault::Delay(Duration::from_millis(1)));
        trap.sprung().await;
        timeout(2 * SECOND, rig.unmount(&node)).await.expect("the node leaves");
    });
}

#[test]
fn a_node_that_cannot_leave_is_recovered_by_the_others() {
    on_volume(256 * MIB, async |rig| {
        let [leaver, writer] = [rig.mount().await, rig.mount().await];
        let frame = writer.run(fill).await;
        let _trap = Trap::set("fs.unmount.before_leave", Fault::Delay(3600 * SECOND));
        let left = timeout(40 * SECOND, leaver.run(async |fs| fs.unmount().await)).await;
        assert!(matches!(left, Ok(Err(Error::Stopped))), "{left:?}");
        assert!(matches!(write_frame(&writer, frame).await, Err(Error::NoSpace)));
        rig.kill(&leaver);
    });
}
