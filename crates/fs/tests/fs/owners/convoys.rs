//! Renames onto one name that the owner makes together each happen once, whatever fails.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{Task, sleep};
use allmend_fs::{Error, FileId, Interrupt, Rename, Renamed, Result};

use super::owned_directory;
use crate::rig::*;

const MEMBERS: usize = 4;
const MOMENT: Duration = Duration::from_millis(20);

struct Convoy {
    owner: Node,
    /// Keeps the convoy waiting, since it is slow to give up the lock of the file that is to be replaced.
    reader: Node,
    dir: FileId,
    replaced: FileId,
    members: Vec<Member>,
}

struct Member {
    node: Node,
    file: FileId,
    interrupt: Interrupt,
    call: Task<Result<Renamed>>,
}

/// Has each member rename a file that is called by its number onto `latest`. That is about to be made when this returns.
async fn gather(rig: &Rig) -> Convoy {
    let mut nodes = Vec::new();
    for _ in 0..MEMBERS {
        nodes.push(rig.mount().await);
    }
    let (owner, reader, dir) = owned_directory(rig).await;
    let replaced = owner.run(async move |fs| put(fs, dir, "latest", b"old").await.unwrap()).await;
    let mut files = Vec::new();
    for (number, node) in nodes.iter().enumerate() {
        let prepare = node.run(async move |fs| {
            let file = put(fs, dir, &number.to_string(), b"new").await.unwrap();
            assert_eq!(fs.find_target(dir, b"latest").await, Some(Some(replaced)));
            file
        });
        files.push(prepare.await);
    }
    reader.run(async move |fs| contents(fs, replaced).await).await;
    let slow = reader.host;
    sim::on_failpoint(move |at, name| {
        (at == slow && name == "locks.handoff.before_surrender").then_some(Fault::Delay(MOMENT))
    });
    let join = |(number, (node, file)): (usize, (Node, FileId))| {
        let (interrupt, from) = (Interrupt::default(), number.to_string());
        let heeded = interrupt.clone();
        let call = node.run(async move |fs| {
            heeded.scope(fs.rename(dir, from.as_bytes(), dir, b"latest", Rename::Replace)).await
        });
        Member { node, file, interrupt, call }
    };
    let members = nodes.into_iter().zip(files).enumerate().map(join).collect();
    sleep(MOMENT).await;
    sim::on_failpoint(|_, _| None);
    Convoy { owner, reader, dir, replaced, members }
}

impl Convoy {
    /// Expects the first `failed` members to have kept their names, and each other to have replaced a different file.
    async fn expect_chain(mut self, failed: usize) {
        let (dir, made) = (self.dir, self.members.split_off(failed));
        let mut left = BTreeSet::from_iter(made.iter().map(|member| member.file).chain([self.replaced]));
        for Member { file, call, .. } in made {
            let renamed = call.await.unwrap();
            assert!(renamed.moved == file && left.remove(&renamed.other.unwrap()));
        }
        let kept = Vec::from_iter(self.members.iter().map(|member| member.file));
        let look = self.reader.run(async move |fs| {
            assert_eq!(find(fs, dir, "latest").await, left.pop_first());
            for number in 0..MEMBERS {
                assert_eq!(find(fs, dir, &number.to_string()).await, kept.get(number).copied());
            }
        });
        look.await;
    }
}

#[test]
fn each_is_made_once_wherever_the_owner_dies() {
    let steps =
        ["fs.rename.before_commit", "fs.update.owner_before_durable", "fs.update.owner_before_answer"];
    for (step, passes) in steps.into_iter().flat_map(|step| (0..MEMBERS).map(move |passes| (step, passes))) {
        on_volume_with_slots(passes as u64, 8, 256 * MIB, async |rig| {
            let (convoy, met) = (gather(rig).await, Rc::new(Cell::new(0)));
            let (host, counted) = (convoy.owner.host, met.clone());
            sim::on_failpoint(move |at, name| {
                (at == host && name == step && counted.replace(counted.get() + 1) == passes)
                    .then_some(Fault::Kill)
            });
            sleep(MOMENT).await;
            assert_eq!(met.get(), passes + 1, "{step}");
            rig.kill(&convoy.owner);
            convoy.expect_chain(0).await;
        });
    }
}

#[test]
fn none_is_made_for_an_asker_that_has_lost_power() {
    on_volume_with_slots(1, 8, 256 * MIB, async |rig| {
        let convoy = gather(rig).await;
        convoy.members[0].node.host.power_off();
        rig.kill(&convoy.members[0].node);
        convoy.expect_chain(1).await;
    });
}

/// Another's confirmation is slow, so this caller is killed after its own.
#[test]
fn one_that_has_been_confirmed_can_still_be_withdrawn() {
    on_volume_with_slots(1, 8, 256 * MIB, async |rig| {
        let mut convoy = gather(rig).await;
        sim::set_link_delay(convoy.members[1].node.host, convoy.owner.host, MOMENT * 2);
        let confirmations = async || {
            let stats = convoy.owner.run(async |fs| serde_json::to_value(fs.stats()).unwrap()).await;
            stats["fs"]["confirmations"].as_u64().unwrap()
        };
        let before = confirmations().await;
        while confirmations().await == before {
            sleep(MOMENT / 10).await;
        }
        sleep(MOMENT / 2).await;
        assert_eq!(confirmations().await, before + MEMBERS as u64);
        let interrupt = convoy.members[0].interrupt.clone();
        convoy.members[0].node.run(async move |_| interrupt.raise_and_wait().await).await;
        assert!(matches!((&mut convoy.members[0].call).await, Err(Error::Interrupted)));
        convoy.expect_chain(1).await;
    });
}
