//! A setting holds on every member by the time that its command returns.

use allmend_env::sim::{self, Fault};

use super::*;
use crate::quotas::{bytes, limited, set};

#[test]
fn a_new_trash_keeps_what_a_slow_node_removes_below_an_inner_quota() {
    on_volume(256 * MIB, async |rig| {
        let (setter, remover) = (rig.mount().await, rig.mount().await);
        let make = setter.run(async |fs| {
            let top = mkdir(fs, fs.root(), "show").await;
            let inner = mkdir(fs, top, "sim").await;
            set(fs, inner, bytes(MIB)).await;
            put(fs, inner, "scene", b"scene").await.unwrap();
            (top, inner)
        });
        let (top, inner) = make.await;
        sleep(SWEPT).await;
        let is_finishing = std::cell::Cell::new(false);
        sim::on_failpoint(move |_, name| {
            is_finishing.update(|is| is || name == "fs.quota.before_finishing");
            let is_slow = is_finishing.get() && name == "fs.quota.before_learning";
            (is_slow || name == "fs.quota.before_finishing")
                .then_some(Fault::Delay(Duration::from_millis(200)))
        });
        setter.run(async move |fs| enable(fs, top, WEEK, 0).await).await;
        remover.run(async move |fs| fs.unlink(inner, b"scene").await.unwrap()).await;
        assert_eq!(setter.run(async |fs| listed(fs, &Root, "show").await).await, ["/sim/scene"]);
    });
}

#[test]
fn a_new_limit_binds_a_node_that_was_silent_when_it_was_set() {
    on_volume(256 * MIB, async |rig| {
        let (setter, writer) = (rig.mount().await, rig.mount().await);
        let top = limited(&setter, "show", bytes(100 * MIB)).await;
        writer.run(async move |fs| put(fs, top, "first", b"").await.unwrap()).await;
        let slow = writer.host;
        sim::on_failpoint(move |_, name| {
            if name == "fs.quota.before_telling" {
                slow.pause();
            }
            None
        });
        let change = setter.run(async move |fs| fs.set_quota(top, bytes(MIB)).await.unwrap());
        let is_suspected = async |fs: &Fs| {
            _ = fs
                .cluster()
                .views()
                .wait_for(|view| view.members.iter().any(|it| it.standing.is_silent()))
                .await;
        };
        setter.run(is_suspected).await;
        sleep(Duration::from_millis(10)).await;
        assert!(!change.is_finished(), "a node that can still come back has not heard");
        writer.host.resume();
        change.await;
        let written = writer.run(async move |fs| put(fs, top, "second", &noise(1, 2 * MIB)).await).await;
        assert!(matches!(written, Err(Error::OverQuota)), "{written:?}");
    });
}
