//! A user gets from the trash what he could have read, and nothing else.

use allmend_fs::User;

use super::restoring::in_show;
use super::*;

const ANN: User = User { uid: 10, gid: 10 };
const BOB: User = User { uid: 11, gid: 11 };

/// Makes a file, or a directory if `name` is in capitals, that belongs to Ann.
async fn anns(fs: &Fs, dir: FileId, name: &str, permissions: u32) -> FileId {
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
        assert_eq!(describe(fs, open).await, before);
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
