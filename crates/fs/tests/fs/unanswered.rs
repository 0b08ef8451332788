//! A node that gives no answer is not taken to have said "no", and no call waits for it on that account.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::sim::{self, Fault};
use allmend_env::{sleep, timeout};
use allmend_fs::{Error, FileId, Fs, KernelCache, Recall, SetAttr};
use futures::future::{LocalBoxFuture, join_all};

use crate::quotas::{bytes, set};
use crate::rig::{MIB, Node, Rig, Trap, mkdir, on_volume, on_volume_with_slots, put};

/// The longest pause that a node is promised to survive.
const PAUSE: Duration = Duration::from_millis(2500);

/// Longer than any sweep takes to come round.
const SWEEPS: Duration = Duration::from_secs(15);

/// A kernel whose programs hold every file without having opened it.
struct Holding;

impl KernelCache for Holding {
    fn recall(&self, _: FileId, _: Recall) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn held_among(&self, files: Vec<FileId>) -> LocalBoxFuture<'static, Vec<FileId>> {
        Box::pin(async { files })
    }
}

/// From now on `node` refuses the questions on `channel`, though it is a healthy member.
async fn refuse(node: &Node, channel: Channel) {
    node.run(async move |fs| fs.cluster().stop_serving(channel)).await;
}

async fn is_freed(node: &Node, file: FileId) -> bool {
    matches!(node.run(async move |fs| fs.getattr(file).await).await, Err(Error::Stale))
}

/// Has `reader` look at `files`, and `remover` take their locks back. Only the reader's kernel could still know them.
async fn show(remover: &Node, reader: &Node, files: &[FileId]) {
    let (seen, changed) = (files.to_vec(), files.to_vec());
    reader.run(async move |fs| _ = join_all(seen.iter().map(|file| fs.getattr(*file))).await).await;
    let change = SetAttr { permissions: Some(0o700), ..Default::default() };
    let change_all = async move |fs: &Fs| {
        for file in changed {
            fs.setattr(file, change).await.unwrap();
        }
    };
    remover.run(change_all).await;
}

/// A remover, another node, and a directory `top/work` that the other has seen.
async fn seen_directory(rig: &Rig) -> (Node, Node, FileId, FileId) {
    let (remover, other, _third) = (rig.mount().await, rig.mount().await, rig.mount().await);
    let top = remover.run(async |fs| mkdir(fs, fs.root(), "top").await).await;
    let dir = remover.run(async move |fs| mkdir(fs, top, "work").await).await;
    show(&remover, &other, &[dir]).await;
    (remover, other, top, dir)
}

async fn remove_work(remover: &Node, top: FileId) {
    let remove = remover.run(async move |fs| fs.rmdir(top, b"work").await.unwrap());
    timeout(Duration::from_millis(900), remove).await.expect("a removal waits for no answer");
}

#[test]
fn a_working_directory_that_is_removed_while_its_node_is_paused_is_there_when_that_wakes() {
    on_volume(256 * MIB, async |rig| {
        let (remover, holder, top, dir) = seen_directory(rig).await;
        holder.run(async |fs| fs.set_kernel_cache(Rc::new(Holding))).await;
        holder.host.pause();
        let resume = async {
            sleep(PAUSE).await;
            holder.host.resume();
        };
        futures::join!(remove_work(&remover, top), resume);
        sleep(SWEEPS).await;
        assert!(!is_freed(&holder, dir).await);
        rig.unmount(&holder).await;
        sleep(SWEEPS).await;
        assert!(is_freed(&remover, dir).await);
    });
}

#[test]
fn it_is_freed_once_a_node_that_stays_silent_has_been_fenced() {
    on_volume(256 * MIB, async |rig| {
        let (remover, holder, top, dir) = seen_directory(rig).await;
        holder.host.pause();
        remove_work(&remover, top).await;
        sleep(2 * SWEEPS).await;
        assert!(is_freed(&remover, dir).await);
        rig.kill(&holder);
    });
}

#[test]
fn a_node_that_refuses_the_question_is_not_taken_to_hold_nothing() {
    on_volume(256 * MIB, async |rig| {
        let (remover, other, top, dir) = seen_directory(rig).await;
        refuse(&other, Channel::Held).await;
        remove_work(&remover, top).await;
        sleep(SWEEPS).await;
        assert!(!is_freed(&remover, dir).await);
    });
}

/// Enough members for a gatherer, which is the first, and for a relay, which is the 33rd.
const CROWD: u16 = 44;
const RELAY: usize = 32;
const REMOVER: usize = 5;

/// A directory that the last of a crowd has seen is removed. That node's answer must decide, whatever `befalls` the others.
fn remove_in_a_crowd(befalls: impl AsyncFnOnce(&Rig, &[Node]), then: impl AsyncFnOnce(&Rig, &[Node])) {
    on_volume_with_slots(1, CROWD, 2048 * MIB, async |rig| {
        let mut nodes = join_all((0..CROWD).map(|_| rig.mount())).await;
        nodes.sort_by_key(|node| node.fs().cluster().me());
        let (remover, holder) = (&nodes[REMOVER], nodes.last().unwrap());
        let top = remover.run(async |fs| mkdir(fs, fs.root(), "top").await).await;
        let dir = remover.run(async move |fs| mkdir(fs, top, "work").await).await;
        show(remover, holder, &[dir]).await;
        holder.run(async |fs| fs.set_kernel_cache(Rc::new(Holding))).await;
        remove_work(remover, top).await;
        befalls(rig, &nodes).await;
        sleep(SWEEPS).await;
        assert!(!is_freed(remover, dir).await);
        then(rig, &nodes).await;
        rig.unmount(holder).await;
        sleep(SWEEPS).await;
        assert!(is_freed(remover, dir).await);
    });
}

#[test]
fn a_holders_answer_reaches_a_sweep_through_the_gatherer_and_a_relay() {
    let have_relayed = async |_: &Rig, nodes: &[Node]| {
        let sent =
            |node: usize, on: Channel| nodes[node].fs().cluster().stats().channels.contains_key(&(on as u8));
        assert!(sent(0, Channel::RelayHeld) && sent(RELAY, Channel::Held) && !sent(REMOVER, Channel::Held));
    };
    remove_in_a_crowd(async |_, _| {}, have_relayed);
}

#[test]
fn so_does_its_refusal_to_answer() {
    remove_in_a_crowd(async |_, nodes| refuse(nodes.last().unwrap(), Channel::Held).await, async |_, _| {});
}

#[test]
fn a_gatherer_or_a_relay_that_dies_in_a_round_speaks_for_nobody() {
    for (victim, outcome) in [(0, "a sweep did without its gatherer"), (RELAY, "a round did without a relay")]
    {
        let dies = async |rig: &Rig, nodes: &[Node]| {
            Trap::set_for(nodes.last().unwrap(), "fs.held.asked", Fault::Delay(PAUSE)).sprung().await;
            rig.kill(&nodes[victim]);
        };
        remove_in_a_crowd(dies, async |_, _| assert!(sim::reached_counts().contains_key(outcome)));
    }
}

#[test]
fn a_sweep_asks_for_itself_if_nobody_will_gather_or_relay() {
    let all_refuse = async |_: &Rig, nodes: &[Node]| {
        for channel in [Channel::GatherHeld, Channel::RelayHeld] {
            join_all(nodes.iter().map(|node| refuse(node, channel))).await;
        }
    };
    remove_in_a_crowd(all_refuse, async |_, _| {});
}

#[test]
fn more_removals_than_a_ledger_can_list_wait_for_no_answer_and_cost_no_directory() {
    on_volume(256 * MIB, async |rig| {
        let (remover, other, top, dir) = seen_directory(rig).await;
        let names = || (0..9000).map(|number| number.to_string());
        let make = async move |fs: &Fs| {
            let mut files = Vec::new();
            for name in names() {
                files.push(put(fs, top, &name, b"").await.unwrap());
            }
            files
        };
        show(&remover, &other, &remover.run(make).await).await;
        refuse(&other, Channel::Held).await;
        remove_work(&remover, top).await;
        let remove = remover.run(async move |fs| {
            for name in names() {
                let unlink = fs.unlink(top, name.as_bytes());
                timeout(Duration::from_secs(1), unlink).await.expect("the call waits").unwrap();
            }
        });
        remove.await;
        assert!(sim::reached_counts()["a shortage took a file that a silent node may hold"] > 5000);
        sleep(SWEEPS).await;
        assert!(!is_freed(&remover, dir).await);
    });
}

/// Replaces a file of so many `bytes` in `top`, for two of which there is no room, while the `other` node is paused.
async fn replace_beside_a_paused_node(rig: &Rig, bytes: u64, prepare: impl AsyncFnOnce(&Node, FileId)) {
    let (remover, other, top, _) = seen_directory(rig).await;
    prepare(&remover, top).await;
    let write = async move |fs: &Fs| put(fs, top, "cache", &vec![1; bytes as usize]).await.unwrap();
    show(&remover, &other, &[remover.run(write).await]).await;
    other.host.pause();
    let replace = remover.run(async move |fs| {
        fs.unlink(top, b"cache").await.unwrap();
        sleep(Duration::from_millis(1500)).await;
        write(fs).await;
        fs.cluster().view().members.len()
    });
    assert_eq!(replace.await, 3, "the write has waited for the fence");
    rig.kill(&other);
}

#[test]
fn nor_does_a_write_that_needs_the_space_of_such_a_file() {
    on_volume(256 * MIB, async |rig| replace_beside_a_paused_node(rig, 140 * MIB, async |_, _| {}).await);
}

#[test]
fn nor_one_that_needs_its_part_of_a_quota() {
    on_volume(256 * MIB, async |rig| {
        let limit =
            async |node: &Node, top| node.run(async move |fs| set(fs, top, bytes(20 * MIB)).await).await;
        replace_beside_a_paused_node(rig, 15 * MIB, limit).await;
    });
}

#[test]
fn a_refusal_to_say_how_a_file_ended_is_not_remembered_as_an_answer() {
    on_volume(256 * MIB, async |rig| {
        let (remover, asker, top, dir) = seen_directory(rig).await;
        remove_work(&remover, top).await;
        sleep(SWEEPS).await;
        let last_mode =
            async |node: &Node| node.run(async move |fs| Some(fs.last_attr(dir).await?.permissions)).await;
        let (known, node) = (last_mode(&remover).await, remover.fs().cluster().me());
        assert!(known.is_some());
        let question = postcard::to_stdvec(&dir).unwrap().into();
        let answer =
            asker.run(async move |fs| fs.cluster().call(node, Channel::Freed, question).await.unwrap());
        let answer = answer.await;

        refuse(&remover, Channel::Freed).await;
        assert_eq!(last_mode(&asker).await, None);
        let serve = move |_, _| Box::pin(std::future::ready(answer.clone())) as LocalBoxFuture<_>;
        remover.run(async move |fs| fs.cluster().serve(Channel::Freed, serve)).await;
        assert_eq!(last_mode(&asker).await, known);
    });
}
