//! A user gets from the trash what he could have read, and nothing else.

use allmend_fs::{Rename, User};

use super::restoring::in_show;
use super::*;

pub const ANN: User = User { uid: 10, gid: 10 };
pub const BOB: User = User { uid: 11, gid: 11 };

/// Makes a file, or a directory if `name` is in capitals, that belongs to Ann.
pub async fn anns(fs: &Fs, dir: FileId, name: &str, permissions: u32) -> FileId {
    let kind = if name == name.to_uppercase() { FileKind::Directory } else { FileKind::Regular };
    fs.make(dir, name.as_bytes(), NewFile { uid: ANN.uid, gid: ANN.gid, ..NewFile::of(kind, permissions) })
        .await
        .unwrap()
        .file
}

#[test]
fn a_stranger_lists_and_restores_only_what_was_open_to_him() {
    in_show(async |fs, top| {
        let open = anns(fs, top, "OPEN", 0o777).await;
        let shot = anns(fs, open, "SHOT", 0o755).await;
        for (name, permissions) in [("PRIVATE", 0o700), ("UNLISTED", 0o711)] {
            anns(fs, anns(fs, shot, name, permissions).await, "plain", 0o644).await;
        }
        for (name, permissions) in [("plain", 0o644), ("secret", 0o600), ("setuid", 0o4755)] {
            anns(fs, shot, name, permissions).await;
        }
        let before = describe(fs, open).await;
        remove_tree(fs, open, "SHOT").await;
        sleep(SWEPT).await;

        assert_eq!(listed(fs, &BOB, "show/OPEN/SHOT").await, ["", "/plain", "/setuid"]);
        assert_eq!(listed(fs, &BOB, "show/OPEN/SHOT/UNLISTED/plain").await, [""]);
        for action in
            [TrashAction::List, TrashAction::Restore, TrashAction::RestoreTo(names("show/OPEN/mine"))]
        {
            assert_eq!(run(fs, &BOB, "show/OPEN/SHOT/PRIVATE/plain", action).await, []);
        }
        let elsewhere =
            run(fs, &BOB, "show/OPEN/SHOT/plain", TrashAction::RestoreTo(names("show/OPEN/mine"))).await;
        assert_eq!(obstacles(elsewhere), [Obstacle::Denied]);
        assert!(describe(fs, open).await.is_empty());

        let left = obstacles(run(fs, &BOB, "show/OPEN/SHOT", TrashAction::Restore).await);
        assert_eq!(
            left,
            [Obstacle::Unreadable, Obstacle::Unreadable, Obstacle::Unreadable, Obstacle::Privileged]
        );
        assert_eq!(Vec::from_iter(describe(fs, open).await.into_keys()), ["/SHOT", "/SHOT/plain"]);
        assert_eq!(obstacles(run(fs, &ANN, "show/OPEN", TrashAction::Restore).await), []);
        assert_same_but_for_times(describe(fs, open).await, before, &["/SHOT"]);
    });
}

#[test]
fn a_directory_that_still_exists_protects_what_was_removed_from_it() {
    in_show(async |fs, top| {
        for (name, permissions) in [("PRIVATE", 0o700), ("READABLE", 0o755)] {
            let dir = anns(fs, anns(fs, top, name, permissions).await, "BELOW", 0o755).await;
            anns(fs, dir, "plain", 0o666).await;
            fs.unlink(dir, b"plain").await.unwrap();
        }
        assert_eq!(listed(fs, &BOB, "show").await, ["/READABLE/BELOW/plain"]);
        assert_eq!(obstacles(run(fs, &BOB, "show", TrashAction::Restore).await), [Obstacle::Denied]);
        assert_eq!(listed(fs, &ANN, "show").await.len(), 2);
    });
}

#[test]
fn what_was_removed_before_a_directory_was_opened_stays_private() {
    for way in ["chmod", "chown", "setfacl", "mv"] {
        in_show(async move |fs, top| {
            let private = anns(fs, top, "PRIVATE", 0o700).await;
            let out = anns(fs, private, "OUT", 0o777).await;
            let discard = async |name: &str| {
                anns(fs, out, name, 0o644).await;
                fs.unlink(out, name.as_bytes()).await.unwrap();
                sleep(SWEPT).await;
            };
            discard("budget").await;
            let set = async |permissions, uid| {
                fs.setattr(private, SetAttr { permissions, uid, ..SetAttr::default() }).await.unwrap();
            };
            match way {
                "chmod" => set(Some(0o755), None).await,
                "chown" => set(None, Some(BOB.uid)).await,
                "setfacl" => {
                    // The version, and then u::rwx, u:BOB:r-x, g::---, m::r-x and o::---.
                    let acl = [2, 0x7_0001, !0, 0x5_0002, BOB.uid, 0x04, !0, 0x5_0010, !0, 0x20, !0]
                        .map(u32::to_le_bytes);
                    fs.setxattr(private, b"system.posix_acl_access", acl.as_flattened(), SetXattr::Create)
                        .await
                        .unwrap();
                }
                _ => _ = fs.rename(private, b"OUT", top, b"OUT", Rename::Replace).await.unwrap(),
            }
            discard("later").await;

            let path = if way == "mv" { "show/OUT" } else { "show/PRIVATE/OUT" };
            assert_eq!(listed(fs, &BOB, path).await, ["/later"], "{way}");
            assert_eq!(run(fs, &BOB, &format!("{path}/budget"), TrashAction::Restore).await, [], "{way}");
            let keeper: &dyn Caller = if way == "chown" { &Root } else { &ANN };
            assert_eq!(listed(fs, keeper, path).await, ["/budget", "/later"], "{way}");
        });
    }
}

#[test]
fn to_remove_an_empty_directory_and_restore_it_gives_no_right_to_fill_it() {
    in_show(async |fs, top| {
        let open = anns(fs, top, "OPEN", 0o777).await;
        let tools = anns(fs, open, "TOOLS", 0o755).await;
        anns(fs, tools, "withdrawn", 0o755).await;
        fs.remove_for(tools, b"withdrawn", false, &ANN).await.unwrap();
        for path in ["show/OPEN/TOOLS", "show/OPEN/TOOLS/withdrawn"] {
            fs.remove_for(open, b"TOOLS", true, &BOB).await.unwrap();
            assert_eq!(obstacles(run(fs, &BOB, path, TrashAction::Restore).await), [Obstacle::Denied]);
            assert!(describe(fs, tools).await.is_empty());
        }
    });
}

#[test]
fn a_stranger_who_makes_a_private_directory_again_is_not_given_its_files() {
    in_show(async |fs, top| {
        let private = anns(fs, top, "PRIVATE", 0o700).await;
        anns(fs, anns(fs, private, "BELOW", 0o755).await, "plain", 0o644).await;
        remove_tree(fs, top, "PRIVATE").await;
        let new = NewFile { uid: BOB.uid, ..NewFile::of(FileKind::Directory, 0o700) };
        let bobs = fs.make(top, b"PRIVATE", new).await.unwrap().file;
        for path in ["show", "show/PRIVATE", "show/PRIVATE/BELOW/plain"] {
            assert_eq!(obstacles(run(fs, &Root, path, TrashAction::Restore).await), [Obstacle::Usurped]);
            assert!(describe(fs, bobs).await.is_empty());
        }
        fs.rename(top, b"PRIVATE", top, b"BOBS", Rename::Replace).await.unwrap();
        assert_eq!(restore(fs, "show/PRIVATE").await, 3);
    });
}
