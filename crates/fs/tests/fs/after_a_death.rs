//! What the survivors of a death check, they check only where the dead node can have left something unsaid.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::sim::{self, Fault};
use allmend_env::{now, sleep};
use allmend_fs::{FileId, KernelCache, Recall, WriteAt};
use futures::future::{LocalBoxFuture, join_all};

use crate::rig::*;
use crate::successors::{make, open, rejoining};

/// Longer than any recovery and retention.
const LONG: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Kernel {
    size: Cell<u64>,
    looked_at: RefCell<Vec<FileId>>,
}

impl KernelCache for Kernel {
    fn recall(&self, _: FileId, _: Recall) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn extended(&self, _: FileId, size: u64) -> LocalBoxFuture<'static, ()> {
        self.size.update(|old| old.max(size));
        Box::pin(async {})
    }

    fn knows(&self, _: FileId) -> bool {
        true
    }

    fn catch_up_on(&self, dir: FileId) {
        self.looked_at.borrow_mut().push(dir);
    }
}

fn kernel_of(node: &Node) -> Rc<Kernel> {
    let kernel = Rc::new(Kernel::default());
    node.fs().set_kernel_cache(kernel.clone());
    kernel
}

pub fn on_farm(seed: u64, count: usize, test: impl AsyncFnOnce(&Rig, &[Node])) {
    on_volume_with_slots(seed, 16, 512 * MIB, async |rig| {
        let mut nodes = Vec::new();
        for _ in 0..count {
            nodes.push(rig.mount_with(rejoining(false)).await);
        }
        test(rig, &nodes).await;
    });
}

/// Returns as soon as `witness` has seen them go.
async fn power_off(rig: &Rig, victims: &[&Node], witness: &Node) {
    let dead = Vec::from_iter(victims.iter().map(|it| it.fs().cluster().me()));
    for victim in victims {
        victim.host.power_off();
        rig.kill(victim);
    }
    while dead.iter().any(|it| witness.fs().cluster().view().standing(*it).is_some()) {
        sleep(Duration::from_millis(1)).await;
    }
}

fn keep_from(node: &Node, steps: &'static [&str]) {
    let slow = node.host;
    sim::on_failpoint(move |host, step| {
        (host == slow && steps.contains(&step)).then_some(Fault::Delay(LONG))
    });
}

fn questions(nodes: &[Node], channel: Channel) -> u64 {
    nodes.iter().filter_map(|it| it.fs().cluster().stats().channels.get(&(channel as u8)).copied()).sum()
}

async fn size(node: &Node, file: FileId) -> u64 {
    node.run(async move |fs| fs.getattr(file).await.unwrap().size).await
}

#[test]
fn a_file_that_the_dead_had_only_read_is_shown_without_a_word_to_its_other_readers() {
    on_farm(1, 5, async |rig, nodes| {
        let [victim, reader, looker, _, maker] = nodes else { unreachable!() };
        let file = make(maker, "asset", 5000).await;
        rig.unmount(maker).await;
        sleep(LONG).await;
        join_all([victim, reader].map(|node| size(node, file))).await;
        keep_from(reader, &["fs.catch_up.begin", "fs.growth.heard_again"]);
        power_off(rig, &[&nodes[0]], looker).await;
        let began = now();
        assert_eq!(size(looker, file).await, 5000);
        assert!(began.elapsed() < Duration::from_millis(50), "{:?}", began.elapsed());
        assert_eq!(questions(&nodes[1..4], Channel::Raise), 0);
    });
}

/// The tables that tell of the extender may have moved, been rebuilt, or forgotten it.
#[test]
fn a_dead_nodes_extension_is_shown_only_once_the_kernel_of_a_slow_opener_has_it() {
    let victims = (1..64u64).filter(|set| set.count_ones() <= 3);
    for (set, sequel) in victims.flat_map(|set| (0..3).map(move |sequel| (set, sequel))) {
        on_farm(set, 6, async |rig, nodes| {
            let [dead, live] = [1, 0]
                .map(|bit| Vec::from_iter((0..6).filter(|at| set >> at & 1 == bit).map(|at| &nodes[at])));
            let (extender, opener, looker) = (dead[0], live[0], live[1]);
            let (file, kernel) = (make(&nodes[3], "log", 0).await, kernel_of(opener));
            let handle = open(opener, file).await.unwrap();
            sleep(LONG).await;
            keep_from(opener, &["fs.catch_up.begin", "fs.growth.heard"]);
            drop(extender.run(async move |fs| {
                let (handle, _) = fs.open(file).await.unwrap();
                fs.write(&handle, WriteAt::End, b"pixels").await.unwrap();
            }));
            sleep(Duration::from_millis(100)).await;
            power_off(rig, &dead, looker).await;
            if sequel > 0 {
                let (heir, retained) = (rig.mount_with(rejoining(true)).await, looker.fs().cluster().view());
                if sequel > 1 {
                    heir.run(async move |fs| fs.cluster().release(retained.retained.clone())).await;
                    sleep(Duration::from_secs(2)).await;
                    rig.mount_with(rejoining(false)).await;
                }
            }
            assert_eq!(kernel.size.get(), 0);
            assert_eq!(
                (size(looker, file).await, kernel.size.get()),
                (6, 6),
                "{set:b} died, sequel {sequel}"
            );
            opener.run(async move |_| drop(handle)).await;
        });
    }
}

#[test]
fn the_questions_about_a_death_grow_with_the_members_and_not_with_their_pairs() {
    on_farm(1, 12, async |rig, nodes| {
        sleep(LONG).await;
        let before = questions(&nodes[1..], Channel::CatchUp);
        power_off(rig, &[&nodes[0]], &nodes[1]).await;
        sleep(LONG).await;
        assert_eq!(questions(&nodes[1..], Channel::CatchUp) - before, 2 * 10);
    });
}

#[test]
fn directories_are_looked_at_all_at_once_only_if_the_dead_may_have_been_moving_one() {
    for had_turn in [false, true] {
        on_farm(1, 4, async |rig, nodes| {
            let (victim, node, kernel) = (&nodes[0], &nodes[1], kernel_of(&nodes[1]));
            let mut present = Vec::new();
            for index in 0..40 {
                let dir = nodes[2].run(async move |fs| mkdir(fs, fs.root(), &index.to_string()).await).await;
                present.push(node.run(async move |fs| fs.be_present_in(dir)).await);
            }
            if had_turn {
                victim.run(async |fs| std::mem::forget(fs.turn_to_move().await.unwrap())).await;
            }
            sleep(LONG).await;
            let mut dirs = kernel.looked_at.take();
            power_off(rig, &[&nodes[0]], node).await;
            sleep(Duration::from_millis(100)).await;
            let at_once = kernel.looked_at.borrow().len();
            assert!(if had_turn { at_once == 40 } else { at_once <= 3 }, "{at_once}");
            sleep(LONG).await;
            dirs.sort();
            kernel.looked_at.borrow_mut().sort();
            assert_eq!(kernel.looked_at.take(), dirs);
            node.run(async move |_| drop(present)).await;
        });
    }
}

/// Has `holders` take the lock of `file` in turn, and each keep it for `time` after it is asked back.
async fn queue_for(file: FileId, holders: &[Node], time: Duration) {
    let hosts = Vec::from_iter(holders.iter().map(|node| node.host));
    sim::on_failpoint(move |host, step| {
        (hosts.contains(&host) && step == "fs.handoff.before_write_back").then_some(Fault::Delay(time))
    });
    for node in holders {
        node.run(async move |fs| fs.getattr_locked(file, true).await.unwrap());
        sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn a_node_that_leaves_does_not_wait_to_catch_up_on_a_file() {
    on_farm(1, 4, async |rig, nodes| {
        let [leaver, victim, holders @ ..] = nodes else { unreachable!() };
        let file = make(&holders[0], "log", 5000).await;
        let (_kernel, handle) = (kernel_of(leaver), open(leaver, file).await.unwrap());
        queue_for(file, &holders[1..], 4 * LONG).await;
        power_off(rig, &[victim], leaver).await;
        sleep(LONG / 2).await;
        assert!(!leaver.fs().locks().waits().is_empty(), "it is not catching up");
        leaver.run(async move |_| drop(handle)).await;
        let began = now();
        rig.unmount(leaver).await;
        assert!(began.elapsed() < LONG / 2, "{:?}", began.elapsed());
        sleep(4 * LONG).await;
        sim::on_failpoint(|_, _| None);
    });
}

#[test]
fn nor_does_it_give_up_while_it_is_in_a_queue_that_moves() {
    on_farm(1, 8, async |rig, nodes| {
        let [leaver, holders @ ..] = nodes else { unreachable!() };
        let dir = holders[0].run(async |fs| mkdir(fs, fs.root(), "frames").await).await;
        queue_for(dir, holders, LONG).await;
        leaver.run(async move |fs| drop(fs.try_to_keep_directory(dir).await));
        sleep(Duration::from_secs(1)).await;
        let began = now();
        rig.unmount(leaver).await;
        assert!(began.elapsed() > 4 * LONG, "it has not had to wait");
        sim::on_failpoint(|_, _| None);
    });
}
