//! What runs on each simulated machine: a member that uses the cluster as a file system would, and
//! checks its promises all the while.
//!
//! Its journal is one sector, which it keeps rewriting and which a replay zeroes. So a write by a
//! fenced node, a replay that is missed and a replay that comes late all show.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Channel, Cluster, Config, Error, Replay, Standing};
use allmend_env::sim::{self, Host};
use allmend_env::{now, random, sleep, spawn};
use allmend_format::{NodeId, SECTOR_BYTES};
use bytes::{Buf, Bytes};
use futures::FutureExt;

use crate::farm::{Farm, ms, pick, until};

const COUNTED: Channel = Channel::Reclaim;
const ECHO: Channel = Channel::Totals;

/// How late the kernel may start a timeout that ends with the lease.
const LATE_TIMEOUT: Duration = ms(150);

/// One run of the program.
pub struct Mount {
    host: Host,
    outcome: RefCell<Option<Result<Cluster, Error>>>,
    should_leave: Cell<bool>,
    has_ended: Cell<bool>,
    /// Until when, in true time, a kernel may answer for it, even after its death.
    caches_until: Cell<Duration>,
}

impl Mount {
    pub fn cluster(&self) -> Option<Cluster> {
        self.outcome.borrow().clone()?.ok()
    }

    pub fn is_member(&self) -> bool {
        !self.has_ended() && self.cluster().is_some_and(|cluster| cluster.why_stopped().is_none())
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.get()
    }

    pub async fn joined(&self) -> Result<Cluster, Error> {
        until("a mount ends", || self.outcome.borrow().is_some()).await;
        self.outcome.borrow().clone().unwrap()
    }

    pub fn is_told_to_leave(&self) -> bool {
        self.should_leave.get()
    }

    pub fn begin_unmount(&self) {
        self.should_leave.set(true);
    }

    pub async fn unmount(&self) {
        self.begin_unmount();
        until("a node has left", || self.has_ended()).await;
    }
}

struct Ending(Rc<Mount>);

impl Drop for Ending {
    fn drop(&mut self) {
        self.0.has_ended.set(true);
    }
}

pub fn start(farm: &Rc<Farm>, host: Host, name: &str, listen: Option<SocketAddr>) -> Rc<Mount> {
    let mount = Rc::new(Mount {
        host,
        outcome: RefCell::default(),
        should_leave: Cell::default(),
        has_ended: Cell::default(),
        caches_until: Cell::default(),
    });
    let (farm, ending) = (farm.clone(), Ending(mount.clone()));
    let config = Config {
        name: name.to_owned(),
        listen,
        rejoins: farm.rejoins.get(),
        timing: farm.timing.get(),
        ..Config::default()
    };
    host.spawn(async move {
        let (mount, disk) = (&ending.0, farm.connect().await);
        let replay = replayer(Rc::downgrade(&farm), disk.clone());
        let outcome = Cluster::join(disk, farm.superblock.clone(), config, replay).await;
        mount.outcome.replace(Some(outcome.clone()));
        let Ok(cluster) = outcome else { return };
        let earlier = farm.joined.borrow_mut().insert(cluster.me(), mount.clone());
        assert!(earlier.is_none(), "node {} has joined twice", cluster.me());
        let (told, me) = (Rc::downgrade(mount), cluster.me());
        cluster.on_void(move || {
            let its = told.upgrade().and_then(|mount| mount.cluster());
            assert!(its.is_none_or(|its| its.lease_end() <= now()), "node {me} has a lease while it is void");
        });
        tokio::select! {
            biased;
            _ = cluster.stopped() => {}
            () = check_views(&farm, &cluster) => {}
            () = chatter(&farm, &cluster) => {}
            () = work(&farm, mount, &cluster) => {}
        }
    });
    mount
}

pub fn replayer(farm: Weak<Farm>, disk: allmend_iscsi::Disk) -> Replay {
    Rc::new(move |fenced| {
        let (farm, disk) = (farm.upgrade().unwrap(), disk.clone());
        farm.replays.borrow_mut().push((fenced.node(), Host::current()));
        let replay = async move {
            sleep(farm.replay_time.get()).await;
            if farm.replays_fail.get() {
                return Err("it is damaged".to_owned());
            }
            let journal = farm.superblock.journal_area(fenced.node().slot).start;
            disk.write(journal, vec![0; SECTOR_BYTES].into()).await.map_err(|error| error.to_string())
        };
        replay.boxed_local()
    })
}

/// Writes the journal until told to leave. Ends only if the node leaves or the disk fails it.
async fn work(farm: &Farm, mount: &Mount, cluster: &Cluster) {
    let journal = farm.superblock.journal_area(cluster.me().slot).start;
    let mut expected = vec![0; SECTOR_BYTES];
    loop {
        let lease_left = cluster.lease_end() - now();
        if !lease_left.is_zero() {
            mount.caches_until.set(sim::elapsed() + lease_left + LATE_TIMEOUT);
        }
        let is_last = mount.should_leave.get();
        let found = farm.disk.peek(journal, SECTOR_BYTES);
        let next =
            if is_last { vec![0; SECTOR_BYTES] } else { random().to_le_bytes().repeat(SECTOR_BYTES / 8) };
        if let Err(error) = cluster.disk().write(journal, next.clone().into()).await {
            return cluster.stop(error);
        }
        // The write went through, so the node was not yet fenced when it looked.
        assert!(
            found == expected,
            "someone else wrote the journal of node {}, or it was not replayed",
            cluster.me()
        );
        expected = next;
        if is_last {
            cluster.begin_leaving().await;
            mount.caches_until.take();
            return cluster.leave().await;
        }
        sleep(farm.chatter.get().unwrap_or(ms(200))).await;
    }
}

/// All see the same view under one number, and nobody's locks are void while its lease runs.
async fn check_views(farm: &Farm, cluster: &Cluster) {
    let mut views = cluster.views();
    let mut last = views.borrow().clone();
    loop {
        let view = views.borrow_and_update().clone();
        assert_eq!(*farm.views.borrow_mut().entry(view.number).or_insert(view.members.clone()), view.members);
        assert!(view.number >= last.number);
        for member in &last.members {
            let standing = view.standing(member.node);
            assert!(
                member.standing != Standing::Expired || standing.is_none_or(|it| it == Standing::Expired)
            );
            if standing.is_none_or(|it| it == Standing::Expired)
                && let Some(mount) = farm.joined.borrow().get(&member.node)
            {
                let (node, host) = (member.node, mount.host.name());
                assert!(
                    mount.caches_until.get() <= sim::elapsed(),
                    "node {node} on {host} expired within its lease"
                );
            }
        }
        let is_newest =
            farm.views.borrow().last_key_value().is_some_and(|(number, _)| *number == view.number);
        for member in view.members.iter().filter(|member| is_newest && member.standing == Standing::Void) {
            let Some(mount) = farm.joined.borrow().get(&member.node).cloned() else { continue };
            let is_back = mount.cluster().is_some_and(|its| its.view().number > view.number);
            assert!(
                is_back || mount.caches_until.get() <= sim::elapsed(),
                "node {} has a lease while it is void",
                member.node
            );
        }
        let active = Vec::from_iter(view.active());
        let after_me = active.iter().cycle().skip(active.partition_point(|node| *node <= cluster.me()));
        after_me
            .take(farm.keepers_called.get())
            .for_each(|node| drop(cluster.call(*node, ECHO, Bytes::new())));
        last = view;
        views.changed().await.unwrap();
    }
}

/// Sends numbered messages and calls to random members, and checks those that arrive.
async fn chatter(farm: &Farm, cluster: &Cluster) {
    let (received, receiver) = (RefCell::new(BTreeMap::<NodeId, u64>::new()), cluster.clone());
    cluster.on_message(COUNTED, move |from, mut payload| {
        let mut received = received.borrow_mut();
        let count = received.entry(from).or_default();
        *count += 1;
        assert_eq!(payload.get_u64(), *count, "a message from {from} was lost, repeated or overtaken");
        assert!(payload.get_u64() <= receiver.view().number, "a message came before its view");
        assert!(receiver.view().standing(from).is_some_and(|it| it != Standing::Expired));
    });
    cluster.serve(ECHO, |_, payload| async { payload }.boxed_local());

    let mut sent = BTreeMap::<NodeId, u64>::new();
    loop {
        sleep(farm.chatter.get().unwrap_or(ms(1000))).await;
        let view = cluster.view();
        if farm.chatter.get().is_none() || view.members.is_empty() {
            continue;
        }
        let to = pick(&view.members).node;
        let count = sent.entry(to).or_default();
        *count += 1;
        let payload = Bytes::from([count.to_be_bytes(), view.number.to_be_bytes()].concat());
        cluster.send(to, COUNTED, payload.clone());
        let (answer, cluster) = (cluster.call(to, ECHO, payload.clone()), cluster.clone());
        spawn(async move {
            match answer.await {
                Ok(answer) => assert_eq!(answer, payload),
                Err(_) => assert!(cluster.view().standing(to).is_none_or(|it| it == Standing::Expired)),
            }
        });
    }
}
