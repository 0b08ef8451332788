//! A successor finishes the call in which its node died. It makes no change twice, and confirms none that was not made.

use allmend_env::sim::Fault;
use allmend_fs::{Config, Error, FileId, Fs, Rename, Result};

use super::{AFTER, directory_owned_by, owned_directory, state};
use crate::receipts::Call;
use crate::rig::*;

/// Each with whether the change has been made by then.
const AT_AN_OWNER: [(&str, bool); 3] =
    [("fs.update.before_request", false), ("fs.update.sending", false), ("fs.update.after_answer", true)];
const HERE: [(&str, bool); 2] =
    [("journal.commit.before_write", false), ("journal.commit.after_write", true)];

/// The last kind is one that is forwarded.
async fn call(fs: &Fs, dir: FileId, kind: usize) -> Result<()> {
    match kind {
        0 => _ = create(fs, dir, "c").await?,
        1 => _ = fs.unlink(dir, b"a").await?,
        2 => _ = fs.rename(dir, b"a", dir, b"c", Rename::NoReplace).await?,
        3 => _ = fs.rename(dir, b"a", dir, b"b", Rename::Replace).await?,
        _ => _ = fs.rename(dir, b"a", dir, b"b", Rename::Exchange).await?,
    }
    fs.commit_all().await
}

/// A call whose node has died at a `step`, its directory, and two nodes of which the first has been that one's owner.
async fn begin(rig: &Rig, (kind, step): (usize, &'static str)) -> (Call, FileId, [Node; 2]) {
    let cluster = allmend_cluster::Config { rejoins: true, ..Default::default() };
    let rejoining = || rig.mount_with(Config { cluster: cluster.clone(), ..Config::default() });
    let (owner, other, dir) = directory_owned_by(rejoining().await, rig).await;
    let victim = if step.contains("update") { rejoining().await } else { owner.clone() };
    for (node, name) in [(&other, "x"), (&owner, "y")] {
        node.run(async move |fs| put(fs, dir, name, b"").await.and(fs.sync().await).unwrap()).await;
    }
    let begun = Call::default();
    begun.die_at(rig, &victim, step, async move |fs| call(fs, dir, kind).await).await;
    (begun, dir, [owner, other])
}

/// Has another node resume such a call. Returns its outcome, and the state of the directory.
async fn interrupt(
    rig: &Rig,
    (kind, step): (usize, &'static str),
    meanwhile: impl AsyncFnOnce(&Fs, FileId) + 'static,
) -> (Result<()>, String) {
    let (begun, dir, [_, other]) = begin(rig, (kind, step)).await;
    other.run(async move |fs| meanwhile(fs, dir).await).await;
    let outcome = begun.make(&rig.mount().await, async move |fs| call(fs, dir, kind).await).await;
    (outcome, state(&other, dir).await)
}

#[test]
fn a_change_of_names_is_made_once_at_whichever_step_its_node_died() {
    for (step, _) in AT_AN_OWNER.into_iter().chain(HERE) {
        for (kind, after) in AFTER.into_iter().chain(["a=b b=a"]).enumerate() {
            on_volume(256 * MIB, async |rig| {
                let (outcome, found) = interrupt(rig, (kind, step), async |_, _| {}).await;
                assert!(outcome.is_ok() && found == after, "kind {kind} at {step}: {outcome:?}, {found}");
            });
        }
    }
}

#[test]
fn a_name_that_another_node_has_consumed_is_not_made_again() {
    for (step, _) in AT_AN_OWNER.into_iter().chain(HERE).filter(|(_, is_made)| *is_made) {
        on_volume(256 * MIB, async |rig| {
            let (outcome, found) =
                interrupt(rig, (0, step), async |fs, dir| _ = fs.unlink(dir, b"c").await.unwrap()).await;
            assert!(outcome.is_ok() && found == "a=a b=b", "{step}: {outcome:?}, {found}");
        });
    }
}

#[test]
fn nor_is_a_rename_that_another_node_has_undone() {
    for (step, _) in AT_AN_OWNER.into_iter().chain(HERE).filter(|(_, is_made)| *is_made) {
        for (kind, name, rule) in [(2, b"c", Rename::NoReplace), (4, b"b", Rename::Exchange)] {
            on_volume(256 * MIB, async |rig| {
                let undo = async move |fs: &Fs, dir| _ = fs.rename(dir, name, dir, b"a", rule).await.unwrap();
                let (outcome, found) = interrupt(rig, (kind, step), undo).await;
                assert!(outcome.is_ok() && found == "a=a b=b", "kind {kind} at {step}: {outcome:?}, {found}");
            });
        }
    }
}

#[test]
fn a_claim_that_another_node_has_won_meanwhile_fails() {
    for (step, _) in AT_AN_OWNER.into_iter().chain(HERE).filter(|(_, is_made)| !is_made) {
        for kind in 0..AFTER.len() {
            on_volume(256 * MIB, async |rig| {
                let rival = async move |fs: &Fs, dir| call(fs, dir, kind).await.unwrap();
                let (outcome, _) = interrupt(rig, (kind, step), rival).await;
                assert!(
                    matches!(outcome, Err(Error::Exists | Error::NotFound)),
                    "kind {kind} at {step}: {outcome:?}"
                );
            });
        }
    }
}

#[test]
fn a_receipt_is_found_though_its_owner_has_died_with_the_asker() {
    for step in
        ["fs.update.owner_before_decision", "fs.update.owner_before_durable", "fs.update.owner_before_answer"]
    {
        for (kind, after) in AFTER.into_iter().chain(["a=b b=a"]).enumerate() {
            on_volume(256 * MIB, async |rig| {
                let (owner, other, dir) = owned_directory(rig).await;
                let asker = rig.mount().await;
                for (node, name) in [(&other, "x"), (&owner, "y")] {
                    node.run(async move |fs| put(fs, dir, name, b"").await.and(fs.sync().await).unwrap())
                        .await;
                }
                let (trap, begun) = (Trap::set_for(&owner, step, Fault::Kill), Call::default());
                begun.make(&asker, async move |fs| call(fs, dir, kind).await);
                trap.sprung().await;
                [&owner, &asker].into_iter().for_each(|node| rig.kill(node));
                let outcome = begun.make(&rig.mount().await, async move |fs| call(fs, dir, kind).await).await;
                let found = state(&other, dir).await;
                assert!(outcome.is_ok() && found == after, "kind {kind} at {step}: {outcome:?}, {found}");
            });
        }
    }
}

/// The fourth has the dead node's lanes.
#[test]
fn it_outlasts_three_tenants_of_the_askers_slot_and_is_never_taken_for_absent() {
    for (kind, tenants) in [(2, 3), (4, 3), (2, 4), (4, 4)] {
        on_volume_with_slots(1, 3, 256 * MIB, async |rig| {
            let (begun, dir, [owner, other]) = begin(rig, (kind, "fs.update.after_answer")).await;
            let before = state(&other, dir).await;
            for tenant in 0..tenants {
                let node = rig.mount().await;
                for (number, node) in [&other, &owner, &node].into_iter().enumerate() {
                    let name = format!("{tenant}.{number}");
                    let make = async move |fs: &Fs| create(fs, dir, &name).await.and(fs.sync().await);
                    Call::default().make(node, make).await.unwrap();
                }
                rig.kill(&node);
            }
            let outcome = begun.make(&rig.mount().await, async move |fs| call(fs, dir, kind).await).await;
            match tenants {
                3 => outcome.unwrap(),
                _ => assert!(matches!(outcome, Err(Error::InDoubt)), "kind {kind}: {outcome:?}"),
            }
            assert_eq!(state(&other, dir).await, before);
        });
    }
}

#[test]
fn a_removal_on_a_full_volume_is_made_once() {
    for (step, _) in AT_AN_OWNER.into_iter().chain(HERE) {
        on_volume(256 * MIB, async |rig| {
            let (begun, dir, [_, other]) = begin(rig, (1, step)).await;
            let fill = async move |fs: &Fs| {
                let mut names = (0..).map(|number| format!("ballast{number}"));
                for bytes in [MIB, 0] {
                    while put(fs, fs.root(), &names.next().unwrap(), &noise(0, bytes)).await.is_ok() {}
                }
            };
            other.run(fill).await;
            begun.make(&rig.mount().await, async move |fs| call(fs, dir, 1).await).await.unwrap();
            assert_eq!(state(&other, dir).await, AFTER[1], "{step}");
        });
    }
}
