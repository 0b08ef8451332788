//! A successor finishes the call in which its node died. It makes no change twice, and confirms none that was not made.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_env::sim::Fault;
use allmend_fs::{Config, Error, FileId, Fs, Interrupt, Rename, Result, keep_deeds};

use super::{AFTER, owned_directory, state};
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

/// Kills a node at a `step` of a call, and has another resume that. Returns its outcome, and the state of the directory.
async fn interrupt(
    rig: &Rig,
    (kind, step): (usize, &'static str),
    meanwhile: impl AsyncFnOnce(&Fs, FileId) + 'static,
) -> (Result<()>, String) {
    let (owner, other, dir) = owned_directory(rig).await;
    let cluster = allmend_cluster::Config { rejoins: true, ..Default::default() };
    let victim = if step.contains("update") {
        rig.mount_with(Config { cluster, ..Config::default() }).await
    } else {
        owner.clone()
    };
    for (node, name) in [(&other, "x"), (&owner, "y")] {
        node.run(async move |fs| put(fs, dir, name, b"").await.and(fs.sync().await).unwrap()).await;
    }
    let (trap, deed) = (Trap::set_for(&victim, step, Fault::Kill), Rc::new(RefCell::new(None)));
    let kept = deed.clone();
    victim.run(async move |fs| {
        let first = async {
            keep_deeds(move |bytes| _ = kept.replace(Some(bytes.to_vec())));
            call(fs, dir, kind).await
        };
        Interrupt::default().scope(first).await
    });
    trap.sprung().await;
    rig.kill(&victim);
    other.run(async move |fs| meanwhile(fs, dir).await).await;
    let again = async move |fs: &Fs| {
        keep_deeds(|_| {});
        if let Some(deed) = deed.take() {
            fs.resume(&deed).await.or(Err(Error::InDoubt))?;
        }
        call(fs, dir, kind).await
    };
    let outcome = rig.mount().await.run(async move |fs| Interrupt::default().scope(again(fs)).await).await;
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
            let (_, found) =
                interrupt(rig, (0, step), async |fs, dir| _ = fs.unlink(dir, b"c").await.unwrap()).await;
            assert_eq!(found, "a=a b=b", "{step}");
        });
    }
}

#[test]
fn nor_is_a_rename_that_another_node_has_undone() {
    for (step, _) in AT_AN_OWNER.into_iter().chain(HERE).filter(|(_, is_made)| *is_made) {
        for (kind, name, rule) in [(2, b"c", Rename::NoReplace), (4, b"b", Rename::Exchange)] {
            on_volume(256 * MIB, async |rig| {
                let undo = async move |fs: &Fs, dir| _ = fs.rename(dir, name, dir, b"a", rule).await.unwrap();
                assert_eq!(interrupt(rig, (kind, step), undo).await.1, "a=a b=b", "{step}");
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
                assert!(interrupt(rig, (kind, step), rival).await.0.is_err(), "kind {kind} at {step}");
            });
        }
    }
}
