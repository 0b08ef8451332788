# A hard link in an overlay was stale for good

What is said to be left has ended: [an upper layer is now refused](../decisions/no-upper-layers.md).

**Found by** a tester (a model).

**How it showed.** With `metacopy=on`, one of the two names of a linked lower file said `ESTALE`, also after mounting again.

**Cause.** Each name has an inode of its own here, and the overlay demands one for all that lead to the same lower file.

**Fix.** An overlay's link to such a file fails with `EXDEV`, after which most tools copy. To refuse the attribute `overlay.metacopy` was rejected: by my reading that would fail every `chmod` of a lower file.

**Test.** `tests/exactness/overlays.rs`: `no_link_in_an_overlay_that_copies_only_metadata_leaves_a_stale_name`.

## With `index=on`

A lower file with two names was copied into the index, without the attribute that says where it came from, [which the node refuses](../decisions/flags-and-overlays.md#overlays). Its `rename` then said `ESTALE`, its `link` made the kernel warn, and the overlay could not be mounted again.

An entry in the index is now refused with `EXDEV`, so such a file stays as it is below. An index works only if all names of a file have one inode, and with that the kernel [confirms renames that it has not made](../decisions/what-fuse-forces-on-names.md#one-hard-link-renamed-onto-another).
To refuse the whole mount would break those who never change such a file, on kernels where the index is the default.

The test is `an_overlay_with_an_index_calls_no_name_stale_and_can_be_mounted_again`.

## The fix refused too much

A tester (a model) found that with `metacopy=on` every `chmod` or `rename` of a lower file said `EXDEV`. A copy-up names its temporary file by a link, which the guard took for a second name.
It now lets a copy-up through. The test is `an_overlay_that_copies_only_metadata_can_change_a_lower_file`.
