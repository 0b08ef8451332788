# A rename in an overlay left its file stale for good

What is said to be left has ended: [an upper layer is now refused](../decisions/no-upper-layers.md).

**Partly open.** What is left is an error, and never another file.

## How it showed

The overlay's upper layer was on the volume. One job renamed `a` to `b` and back, while two others took the `stat` of both. After the second rename every call on `a` said `ESTALE`, `rm` too.
Jobs that opened a name while another published onto it, or removed it, got a passing `ESTALE`.

## Cause

An overlay has its dentry of ours looked up again at each use, without the directory's lock (`ovl_revalidate_real`). The node answered as the volume was, which is ahead of the overlay until the renaming thread has run.
The overlay turns any contradiction into `ESTALE`, and the kernel's only second try comes too soon. It also unhashes our dentry. By my reading, the next rename then moves a fresh one, while the overlay goes on asking for the old one's name.

## Fix

The node remembers which inode a removal or a rename has taken a name from. If a lookup of that name comes from an overlay's check, as its thread's stack shows, it gets that inode (`calls/overlays.rs`).
Once a rename onto the name has had its reply, the request does not say which of the two files the walk has in hand. It then waits until the renaming thread has run, so that a second try finds the new one.
A mount that has met no overlay keeps no such record.

| `ESTALE`, on two cores of a busy machine | Before | After |
|---|---|---|
| A file is renamed back and forth | every call, from the second rename on | 0 of 28,400 |
| A name is made and removed | 97 of 159,000 | 0 of 98,600 |
| It is opened while one job publishes onto it | 6 of 4,700 | 0 of 18,900 |
| It is linked to meanwhile | 2,310 of 3,700 | 0 of 4,700 |
| It is opened while three jobs publish | 25 of 4,700, and 41 of 2,200 | 15 of 14,300 |

My first version waited for the rename's receipt alone. Three publishers then made 18 renames a second each, against 130: each walk held the lock for which the last renamer was waiting. A blocked thread now counts as done, and they make 150.

## What is left

Both tries of one call can each meet a rename onto its name. To prevent that, the next rename would have to wait for a second try that may never come.
A node that may not read its callers' stacks behaves as before. By reading, a file can also still be left stale by a walk that sleeps through both its rename and the making of another under its old name.

## Test

`a_walk_that_meets_a_change_of_its_name_in_an_overlay_succeeds_and_leaves_nothing_stale`, in `tests/exactness/overlays.rs`. What is left has none.
