# In an overlay, the node went by the wrong rights

**Found by** a review, which ran the table of rights through an overlay.

**How it showed.** Eight of 400 cases differed from an overlay on tmpfs. Root without capabilities could not copy another's file up. A copy-up lost its set-ID bits, while a user's truncate or new ACL kept them. After `setfacl` the overlay went on with the old mode.

**Cause.** An overlay calls with its mounter's capabilities, and says itself which bits are to go. FUSE passes on neither, and does not store the mode that an ACL brings.

**Fix.** Where that matters, the node reads the caller's stack and its own capabilities (`calls/overlays.rs`). Once an overlay is met, each open and change costs a look into `/proc`, and one by a weakened root a second. An overlay that was mounted just after a `setfacl` still went by the old mode, and let a stranger into a directory. It had found the inode by a trusted name, with no request. A new ACL now ends that trust.

**Test.** `an_overlay_on_the_volume_allows_and_refuses_what_a_local_one_would` in `tests/exactness/access.rs`, and `an_acl_that_is_set_in_an_overlay_binds_at_once` and the test after it, in `overlays.rs` there.
