# A hard link in an overlay was stale for good

**Found by** a tester (a model).

**How it showed.** With `metacopy=on`, one of the two names of a linked lower file said `ESTALE`, also after mounting again.

**Cause.** Each name has an inode of its own here, and the overlay demands one for all that lead to the same lower file.

**Fix.** An overlay's link to such a file fails with `EXDEV`, after which most tools copy. To refuse the attribute `overlay.metacopy` was rejected: by my reading that would fail every `chmod` of a lower file.

**Test.** `tests/exactness/overlays.rs`: `no_link_in_an_overlay_that_copies_only_metadata_leaves_a_stale_name`.
