//! A restore gives nobody a right that he did not have.

use allmend_fs::{Rename, WriteAt};

use super::restoring::in_show;
use super::rights::{ANN, BOB, anns};
use super::*;

#[test]
fn a_withdrawn_link_gives_a_stranger_neither_the_live_file_nor_its_later_bytes() {
    for (is_written, is_removed) in [(false, false), (true, false), (true, true)] {
        in_show(async move |fs, top| {
            let (private, open) = (anns(fs, top, "PRIVATE", 0o700).await, anns(fs, top, "OPEN", 0o777).await);
            let bid = anns(fs, private, "bid", 0o666).await;
            fs.link(bid, open, b"bid").await.unwrap();
            fs.remove_for(open, b"bid", false, &ANN).await.unwrap();
            sleep(SWEPT).await;
            if is_written {
                fs.write(&fs.open(bid).await.unwrap().0, WriteAt::End, b"secret").await.unwrap();
            }
            if is_removed {
                fs.remove_for(private, b"bid", false, &ANN).await.unwrap();
            }
            assert!(listed(fs, &BOB, "show/OPEN").await.is_empty());
            assert_eq!(obstacles(run(fs, &BOB, "show/OPEN/bid", TrashAction::Restore).await).len(), 1);
            assert_eq!(find(fs, open, "bid").await, None);
            run(fs, &ANN, "show/OPEN/bid", TrashAction::Restore).await;
            assert_eq!(find(fs, open, "bid").await, Some(bid));
        });
    }
}

#[test]
fn a_new_path_must_be_one_that_the_caller_may_search() {
    in_show(async |fs, top| {
        let (private, open) = (anns(fs, top, "PRIVATE", 0o700).await, anns(fs, top, "OPEN", 0o777).await);
        anns(fs, private, "PLUGINS", 0o777).await;
        anns(fs, open, "script", 0o666).await;
        fs.remove_for(open, b"script", false, &BOB).await.unwrap();
        for new in ["PLUGINS", "absent", "absent/script", "PLUGINS/script"] {
            let action = TrashAction::RestoreTo(names(&format!("show/PRIVATE/{new}")));
            assert_eq!(
                obstacles(run(fs, &BOB, "show/OPEN/script", action).await),
                [Obstacle::Denied],
                "{new}"
            );
        }
    });
}

#[test]
fn private_files_do_not_go_into_a_public_directory_of_the_same_owner() {
    in_show(async |fs, top| {
        let public = anns(fs, top, "REFS", 0o755).await;
        anns(fs, anns(fs, top, "BIDS", 0o700).await, "budget", 0o644).await;
        remove_tree(fs, top, "BIDS").await;
        fs.rename(top, b"REFS", top, b"BIDS", Rename::Replace).await.unwrap();
        for path in ["show/BIDS", "show/BIDS/budget"] {
            assert_eq!(obstacles(run(fs, &ANN, path, TrashAction::Restore).await), [Obstacle::Usurped]);
        }
        assert_eq!(find(fs, public, "budget").await, None);
    });
}

#[test]
fn an_immutable_file_gets_no_name_from_the_trash() {
    in_show(async |fs, top| {
        let master = put(fs, top, "master", b"x").await.unwrap();
        fs.link(master, top, b"link").await.unwrap();
        fs.unlink(top, b"link").await.unwrap();
        fs.set_flags_for(master, allmend_format::inode::FileFlags::IMMUTABLE, &Root).await.unwrap();
        assert_eq!(obstacles(run(fs, &Root, "show/link", TrashAction::Restore).await).len(), 1);
        assert_eq!(fs.getattr(master).await.unwrap().links, 1);
    });
}

fn remove_and_open(skews: [i64; 2], leaves_after: Option<Duration>, is_killed: bool) {
    for is_moved in [false, true] {
        on_volume(256 * MIB, async move |rig| {
            let (remover, opener) = (rig.mount().await, rig.mount().await);
            remover.host.step_wall_clock(skews[0]);
            opener.host.step_wall_clock(skews[1]);
            let remove = remover.run(async move |fs| {
                let top = show(fs, WEEK).await;
                let private = anns(fs, top, "PRIVATE", 0o700).await;
                let bids = anns(fs, private, "BIDS", 0o755).await;
                anns(fs, bids, "budget", 0o644).await;
                fs.remove_for(bids, b"budget", false, &ANN).await.unwrap();
                if is_killed {
                    fs.sync().await.unwrap();
                }
                (top, private)
            });
            let (top, private) = remove.await;
            if let Some(pause) = leaves_after {
                sleep(pause).await;
                if is_killed { rig.kill(&remover) } else { rig.unmount(&remover).await }
            }
            let open = opener.run(async move |fs| {
                let public = SetAttr { permissions: Some(0o755), ..SetAttr::default() };
                match is_moved {
                    true => _ = fs.rename(private, b"BIDS", top, b"BIDS", Rename::Replace).await.unwrap(),
                    false => _ = fs.setattr(private, public).await.unwrap(),
                }
                assert_eq!(listed(fs, &ANN, "show").await.len(), 1);
                assert!(listed(fs, &BOB, "show").await.is_empty(), "he sees it: {skews:?}");
            });
            open.await;
        });
    }
}

#[test]
fn what_was_removed_before_an_opening_stays_secret_whatever_the_clocks_show() {
    for skews in [[3600, 0], [0, -3600]] {
        remove_and_open(skews, None, false);
        remove_and_open(skews, Some(Duration::from_millis(100)), false);
    }
}

#[test]
fn nor_does_a_wrong_clock_show_it_whose_node_leaves_at_once() {
    for skews in [[3600, 0], [0, -3600]] {
        remove_and_open(skews, Some(Duration::ZERO), false);
    }
}

#[test]
fn nor_one_whose_node_has_just_died() {
    remove_and_open([3600, 0], Some(Duration::from_millis(10)), true);
}

#[test]
fn nor_one_whose_node_was_alone_and_died() {
    on_volume(256 * MIB, async |rig| {
        let remover = rig.mount().await;
        remover.host.step_wall_clock(3600);
        let remove = remover.run(async |fs| {
            let private = anns(fs, show(fs, WEEK).await, "PRIVATE", 0o700).await;
            anns(fs, private, "budget", 0o644).await;
            fs.remove_for(private, b"budget", false, &ANN).await.unwrap();
            fs.sync().await.unwrap();
            private
        });
        let private = remove.await;
        rig.kill(&remover);
        let opener = rig.mount().await;
        let open = opener.run(async move |fs| {
            fs.setattr(private, SetAttr { permissions: Some(0o755), ..SetAttr::default() }).await.unwrap();
            assert_eq!(listed(fs, &ANN, "show").await.len(), 1);
            assert!(listed(fs, &BOB, "show").await.is_empty());
        });
        open.await;
    });
}
