//! What the whole-cluster simulation found, each cut down to the few steps that it takes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::{Stopped, fence_by_order};
use allmend_env::sim::{self, Fault};
use allmend_env::{self as env, sleep};
use allmend_fs::{
    Allocate, Error, FileId, FileKind, Fs, Handle, IfExists, KernelCache, NewFile, Result, SetAttr, WriteAt,
};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use crate::rig::*;

const BLOCK: u64 = 4096;

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

async fn reserve(fs: &Fs, name: &str, blocks: u64) -> Result<Handle> {
    let handle = create(fs, fs.root(), name).await?;
    fs.allocate(&handle, Allocate::Reserve { keep_size: false }, 0, blocks * BLOCK).await?;
    Ok(handle)
}

/// Writes every other block, so that each is an extent.
async fn scatter(fs: &Fs, handle: &Handle, blocks: u64) {
    for block in 0..blocks {
        fs.write(handle, WriteAt::Offset(2 * block * BLOCK), b"x").await.unwrap();
    }
}

/// Makes the file `f`, lets that become durable, and leaves a write to it in the buffer.
async fn buffer_a_write(fs: &Fs) -> Handle {
    let handle = create(fs, fs.root(), "f").await.unwrap();
    sleep(ms(1000)).await;
    fs.write(&handle, WriteAt::End, &noise(0, 9000)).await.unwrap();
    handle
}

#[derive(Default)]
struct Recalled(Cell<Option<FileId>>);

impl KernelCache for Recalled {
    fn recall(&self, file: FileId, _: allmend_fs::Recall) -> LocalBoxFuture<'static, ()> {
        self.0.set(Some(file));
        async {}.boxed_local()
    }
}

#[test]
fn a_holder_tells_its_own_kernel_of_a_change_for_another_node() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker) = (rig.mount().await, rig.mount().await);
        let dir = asker.run(async |fs| mkdir(fs, fs.root(), "hot").await).await;
        let recalled = Rc::new(Recalled::default());
        let kernel = recalled.clone();
        let look = holder.run(async move |fs| {
            fs.set_kernel_cache(kernel);
            put(fs, find(fs, fs.root(), "hot").await.unwrap(), "a", b"").await.unwrap();
            assert!(fs.resolve(dir, b"b").await.unwrap().1 > env::now());
        });
        look.await;
        asker.run(async move |fs| put(fs, dir, "b", b"").await.unwrap()).await;
        assert_eq!(recalled.0.get(), Some(dir));
    });
}

#[test]
fn a_close_on_a_fenced_node_does_not_confirm_a_buffered_write() {
    on_volume(256 * MIB, async |rig| {
        let (writer, survivor) = (rig.mount().await, rig.mount().await);
        let handle = writer.run(buffer_a_write).await;
        writer.host.pause();
        let read = survivor.run(async |fs| contents(fs, find(fs, fs.root(), "f").await.unwrap()).await);
        assert_eq!(read.await, b"");
        writer.host.resume();
        let confirm = writer.run(async move |fs| (fs.flush(&handle).await, fs.sync().await));
        assert!(matches!(confirm.await, (Err(_), Err(_))));
        rig.kill(&writer);
    });
}

/// A mount that outlives its node holds back a reply by this, in the very turn in which the commit has failed.
#[test]
fn a_node_counts_as_stopped_as_soon_as_a_commit_has_failed() {
    for seed in 0..20 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let (writer, survivor) = (rig.mount().await, rig.mount().await);
            let dir = writer.run(async |fs| mkdir(fs, fs.root(), "own").await).await;
            writer.run(async move |fs| put(fs, dir, "f", b"").await.unwrap()).await;
            sleep(ms(1000)).await;
            let _slow = Trap::set("journal.commit.before_write", Fault::Delay(ms(10)));
            let unlink = writer.run(async move |fs| {
                fs.unlink(dir, b"f").await.unwrap();
                (fs.commit_all().await, fs.expect_not_stopped(), fs.stopped().await)
            });
            sleep(ms(5)).await;
            writer.host.pause();
            survivor.run(async move |fs| find(fs, dir, "f").await.unwrap()).await;
            writer.host.resume();
            // A supervisor gives up on nodes that keep stopping for any other reason.
            let seen = unlink.await;
            assert!(
                matches!(seen, (Err(_), Err(_), Stopped::Fenced | Stopped::Evicted)),
                "seed {seed}: {seen:?}"
            );
            rig.kill(&writer);
        });
    }
}

#[test]
fn a_read_that_waited_for_a_fenced_write_back_does_not_find_the_file_empty() {
    read_behind_a_doomed_write_back(None);
}

#[test]
fn nor_does_it_if_the_node_stops_before_that_write_back_has_failed() {
    read_behind_a_doomed_write_back(Some(ms(60_000)));
}

fn read_behind_a_doomed_write_back(delay: Option<Duration>) {
    on_volume(256 * MIB, async |rig| {
        let (writer, survivor) = (rig.mount().await, rig.mount().await);
        let handle = writer.run(buffer_a_write).await;
        let _slow = delay.map(|delay| Trap::set("fs.write_back.before_data", Fault::Delay(delay)));
        let file = handle.file();
        sim::cut(writer.host, rig.disk.host());
        // The writer's lock is lowered for this one, which starts a write-back that cannot end.
        let seen = survivor.run(async move |fs| contents(fs, file).await);
        sleep(ms(50)).await;
        let read = writer.run(async move |fs| fs.read(&handle, 0, 9000).await.map(|bytes| bytes.len()));
        assert_eq!(seen.await, b"");
        sim::mend_all();
        let read = read.await;
        assert!(matches!(read, Err(Error::Stopped)), "{read:?}");
        rig.kill(&writer);
    });
}

#[test]
fn a_lock_whose_buffered_write_the_fence_refused_goes_to_nobody_before_the_replay() {
    on_volume(256 * MIB, async |rig| {
        let (writer, survivor) = (rig.mount().await, rig.mount().await);
        // The other node makes the file, so that the writer's journal has nothing of it to release.
        let file = survivor.run(async |fs| put(fs, fs.root(), "f", &noise(0, 9000)).await.unwrap()).await;
        let append = async move |fs: &Fs| {
            let handle = fs.open(file).await.unwrap().0;
            fs.write(&handle, WriteAt::End, &noise(1, 9000)).await.unwrap();
        };
        let id = writer.run(async |fs| fs.cluster().me()).await;
        writer.run(append).await;

        // The fencer is held up, so the writer's write-back is the first to learn of the fence.
        let trap = Trap::set("cluster.fence.before_record", Fault::Delay(ms(1000)));
        let disk = connect(&rig.disk).await;
        let superblock = allmend_fs::read_superblock(&disk).await.unwrap();
        env::spawn(async move { fence_by_order(&disk, &superblock, &id.to_string()).await.unwrap() });
        trap.sprung().await;
        let standing = survivor.run(async move |fs| {
            append(fs).await;
            fs.cluster().view().standing(id)
        });
        assert_eq!(standing.await, None, "two appends got one offset while both nodes were members");
        rig.kill(&writer);
    });
}

#[test]
fn a_sync_does_not_mind_that_a_buffered_file_is_deleted_under_it() {
    on_volume(256 * MIB, async |rig| {
        let (syncer, other) = (rig.mount().await, rig.mount().await);
        let names = || (0..16).map(|number| number.to_string());
        let open_all = async move |fs: &Fs| {
            let mut handles = Vec::new();
            for name in names() {
                let file = match find(fs, fs.root(), &name).await {
                    Some(file) => file,
                    None => put(fs, fs.root(), &name, b"").await.unwrap(),
                };
                handles.push(fs.open(file).await.unwrap().0);
            }
            handles
        };
        let (own, elsewhere) = (syncer.run(open_all).await, other.run(open_all).await);
        let unlink = syncer.run(async move |fs| {
            for name in names() {
                fs.unlink(fs.root(), name.as_bytes()).await.unwrap();
            }
        });
        unlink.await;
        other.run(async move |_| drop(elsewhere)).await;
        // A second on, the sweep holds the files while it asks the other node about pins.
        sleep(ms(900)).await;
        sim::set_link_delay(syncer.host, other.host, ms(150));
        let sync = syncer.run(async move |fs| {
            for handle in own {
                fs.write(&handle, WriteAt::End, b"x").await.unwrap();
            }
            sleep(ms(170)).await;
            fs.sync().await
        });
        sync.await.unwrap();
    });
}

#[test]
fn one_preallocation_can_take_nearly_all_of_a_shared_volume() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await];
        for (round, node) in nodes.iter().cycle().take(12).enumerate() {
            let take_all = node.run(async move |fs| {
                drop(reserve(fs, "all", fs.statfs().await.unwrap().blocks - 64).await.unwrap());
                fs.unlink(fs.root(), b"all").await.unwrap();
                sleep(ms(round as u64 * 300)).await;
            });
            take_all.await;
        }
    });
}

#[test]
fn what_another_nodes_buffer_reserved_for_the_worst_case_is_called_in() {
    on_volume(256 * MIB, async |rig| {
        let (writer, hog) = (rig.mount().await, rig.mount().await);
        writer.run(async |fs| scatter(fs, &create(fs, fs.root(), "f").await.unwrap(), 100).await).await;
        hog.run(async |fs| drop(reserve(fs, "rest", fs.statfs().await.unwrap().blocks - 132).await.unwrap()))
            .await;
    });
}

#[test]
fn a_pin_whose_release_died_with_its_keeper_withholds_no_space() {
    on_volume(256 * MIB, async |rig| {
        let (remover, reader, keeper) = (rig.mount().await, rig.mount().await, rig.mount().await);
        let open = reader.run(async |fs| {
            let mut handles = Vec::new();
            for number in 0..16 {
                handles.push(reserve(fs, &number.to_string(), 3000).await.unwrap());
            }
            handles
        });
        let handles = open.await;
        let unlink = remover.run(async |fs| {
            for number in 0..16 {
                fs.unlink(fs.root(), number.to_string().as_bytes()).await.unwrap();
            }
        });
        unlink.await;
        rig.kill(&keeper);
        reader.run(async move |_| drop(handles)).await;
        remover
            .run(async |fs| drop(reserve(fs, "all", fs.statfs().await.unwrap().blocks - 64).await.unwrap()))
            .await;
    });
}

#[test]
fn a_large_preallocation_gets_through_free_space_in_single_blocks() {
    on_volume(256 * MIB, async |rig| {
        let shred = rig.mount().await.run(async |fs| {
            let files = [reserve(fs, "a", 1).await.unwrap(), reserve(fs, "b", 1).await.unwrap()];
            for (block, file) in (1..40_000).zip(files.iter().cycle()) {
                fs.allocate(file, Allocate::Reserve { keep_size: true }, block * BLOCK, BLOCK).await.unwrap();
            }
            drop(files);
            fs.unlink(fs.root(), b"a").await.unwrap();
            sleep(ms(5000)).await;
            drop(reserve(fs, "all", fs.statfs().await.unwrap().free_blocks - 500).await.unwrap());
        });
        shred.await;
    });
}

#[test]
fn a_file_that_is_held_up_keeps_no_other_from_becoming_durable() {
    on_volume(256 * MIB, async |rig| {
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        Trap::set("fs.write_back.before_data", Fault::Delay(ms(5000)));
        let write = writer.run(async |fs| {
            for name in ["slow", "other"] {
                let handle = create(fs, fs.root(), name).await.unwrap();
                fs.write(&handle, WriteAt::End, &noise(0, 9000)).await.unwrap();
                sleep(ms(1000)).await;
            }
        });
        write.await;
        rig.kill(&writer);
        let read = reader.run(async |fs| contents(fs, find(fs, fs.root(), "other").await.unwrap()).await);
        assert_eq!(read.await, noise(0, 9000));
    });
}

#[test]
fn an_open_on_a_node_that_stops_under_it_says_so() {
    for grants in 1..12 {
        on_volume(256 * MIB, async |rig| {
            let (opener, rival) = (rig.mount().await, rig.mount().await);
            let new = NewFile { uid: 1, ..NewFile::of(FileKind::Regular, 0o666) };
            let file = rival.run(async move |fs| fs.make(fs.root(), b"f", new).await.unwrap().file).await;
            let contend = rival.run(async move |fs| {
                while fs.setattr(file, SetAttr::default()).await.is_ok() {
                    sleep(Duration::from_micros(50)).await;
                }
            });
            let open = opener.run(async move |fs| {
                let (cluster, here, left) = (fs.cluster().clone(), sim::Host::current(), Cell::new(grants));
                sim::on_failpoint(move |host, step| {
                    if host == here
                        && step == "locks.handoff.after_grant"
                        && left.replace(left.get() - 1) == 1
                    {
                        cluster.stop("the test says so");
                    }
                    None
                });
                loop {
                    match fs.create(fs.root(), b"f", new, IfExists::Open { rights: 0, truncate: false }).await
                    {
                        Ok(_) => env::yield_now().await,
                        Err(error) => return error,
                    }
                }
            });
            let error = open.await;
            assert!(matches!(error, Error::Stopped), "{error}");
            contend.abort();
            [opener, rival].iter().for_each(|node| rig.kill(node));
        });
    }
}

/// A kernel that takes two seconds to give up a file, and needs the file's calls answered meanwhile.
struct SlowKernel;

impl KernelCache for SlowKernel {
    fn recall(&self, _: FileId, recall: allmend_fs::Recall) -> LocalBoxFuture<'static, ()> {
        Box::pin(async move { recall.serving(sleep(Duration::from_secs(2))).await })
    }
}

#[test]
fn a_file_that_is_freed_while_its_lock_is_lent_does_not_reach_the_next_holder() {
    on_volume(256 * MIB, async |rig| {
        let (first, second) = (rig.mount().await, rig.mount().await);
        let file = first.run(async |fs| put(fs, fs.root(), "frame", &noise(1, 8192)).await.unwrap()).await;
        first.run(async |fs| fs.set_kernel_cache(Rc::new(SlowKernel))).await;
        let open = second.run(async move |fs| fs.open(file).await.map(drop));
        sleep(Duration::from_millis(100)).await;
        first.run(async |fs| fs.unlink(fs.root(), b"frame").await.unwrap()).await;
        assert_eq!(open.await.map_err(|error| error.errno()), Err(libc::ESTALE));
    });
}
