//! Listings that stop and go on, in a directory of which their node keeps a copy.

use allmend_fs::Bookmark;

use super::*;

/// The next name from position `from` on, and the position after it.
async fn next_name(fs: &Fs, dir: FileId, from: u64, bookmark: &Bookmark) -> Option<(Vec<u8>, u64)> {
    let mut found = None;
    let listing = fs.list_on(dir, from, bookmark, |listed| {
        found.is_none() && found.replace((listed.name.to_vec(), listed.next)).is_none()
    });
    listing.await.unwrap();
    found
}

#[test]
fn a_listing_that_begins_where_another_has_stopped_shows_no_removed_name() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let next = |from| asker.run(async move |fs| next_name(fs, dir, from, &Bookmark::default()).await);
        asker.run(async move |fs| change(fs, dir, 0).await).await;
        let (_, position) = next(2).await.unwrap();
        for name in [b"a", b"b", b"c"] {
            owner.run(async move |fs| fs.unlink(dir, name).await.unwrap()).await;
        }
        assert_eq!(next(position).await, None);
    });
}
