# An overlay went by old attributes

What is said to be left has ended: [an upper layer is now refused](../decisions/no-upper-layers.md).

**Found by** a tester (a model). `c7713e51` has all three.

## How it showed

- After `ln a b; cat b` and an append to `a`, `cp b c` ended with 0 and had copied 5 of 100,005 bytes.
- So did a `cp` in an overlay that was mounted within a second of another node's write to a lower file.
- After root's `chown 0 a`, the former owner could `chmod 4755 b`.

## Cause

An overlay copies a file's size, mode and owner from the kernel's inode, and asks nobody. That inode was old, since its name was still trusted and needed no lookup.
And each name of a file has its own inode here, so the overlay has one for each too, and updates only that of the name which it has changed.

## Fix

Just before it copies, an overlay asks for the attribute `overlay.metacopy`. The node brings the inode up to date before it answers. The first try did nothing for the size, which is kept only for open inodes, and its test passed once by being slow.

Nothing reaches the copy under another name. Once a file has been changed beside such a name, the node checks an overlay's open, `chmod`, `chown` and ACL against the thread's own credentials.
And it fails with `EINVAL` a `copy_file_range` that would stop between the old end and the new, after which `cp` copies by `read`.

To give an overlay one inode for all names would end the kind. It was not built: each inode has one name in the node and in the tables for its successor.

## The first fix broke three things

A tester (a model) found them within minutes.

- It marked the whole file, and a copy-up's temporary inode passed for another name. So after any `chmod` of a lower file, a `copy_file_range` of a part said `EINVAL`. Now only an inode is marked, once an overlay has copied it, and with the size that it had.
- An overlay opens a file again for each old descriptor after a copy-up. That was judged as a new `open`, so a `chmod` made a `read` fail. The test of both is `a_copy_up_costs_a_file_neither_…`.
- The lookup waited until the kernel had the file's latest size, which never came beside another node's appends. It now raises the size once, as an `open` does. Only the tester's script shows that.

Another tester found that the finer mark had opened two holes again. A successor took no inode for copied (`so_it_is_if_it_was_linked_before_an_upgrade`).
And a name that was first found during a write under another was not marked, which only his script shows. Now every inherited inode counts as copied, and a lookup beside a writer marks its own.

## What is left

By reading: under the other name, a `truncate`, a change of times or of another attribute, and the set-ID bits of a program still go by the old mode and owner. A right that was given is not seen there.
`copy_file_range` that begins at the old end says 0. A successor does not know which files were changed so.

## Test

`tests/exactness/overlays.rs`: `a_file_that_has_grown_under_its_other_name_…`, `a_new_overlay_goes_by_what_another_node_has_just_changed` and `a_right_that_is_taken_under_one_name_…`. All fail on `bc043f5e`.
`a_former_owner_cannot_truncate_…` is expected to fail.
