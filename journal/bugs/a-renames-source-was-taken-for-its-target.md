# A rename said `ESTALE`, because its source was taken for its target

**Fixed, but for [one case](#what-is-left).**

## How it showed

In [2 of 8,000 seeds](../checks/torture-after-4eb8f01.md#seeds-of-the-simulator-on-the-same-commit) of the simulated kernel, a plain `rename` onto a directory said `ESTALE`.
Nothing was changed. The test below shows the same on Linux.

## Cause

The kernel starts a call again only once. So whatever sends a rename back records its target, and the second try finds a *private* inode there, which the kernel may
mark dead whatever another node does meanwhile (`fuse/src/calls/retries.rs`).

To [keep the kernel from refusing a rename](the-kernel-refuses-a-rename-by-two-lookups.md), the node sends it back at the lookup of its target. But it must guess the source: it is the
thread's last lookup, or any trusted name that was lost in the last second. [The last names of the call's paths](a-rename-was-sent-back-for-an-earlier-calls-file.md) were to settle that. In two cases they did not:

| Seed | Call | Why a wrong guess passed |
|---|---|---|
| 7005836 | `1.0` to `1.1` | The node could not read the paths, and then accepted any names. It took the call for one from `0.1` to `1.0`. |
| 7007078 | `0.0/0.0` to `0.0` | Both paths end alike, so they fit the other way round too. |

Both were sent back at the lookup of their *source*. In the second try the source got the private inode, and the target its shared one. Another node then changed
the target, and the rename had to be sent back again, or the kernel would have marked a living directory dead.

## Wrong guesses

The first suspects were the two latest changes, [names presumed absent](../decisions/publishing.md) and [the ignored sighting of a source](../decisions/flags-and-overlays.md#overlays). Neither had a part, and both stay.
The log showed two `ESTALE` in each call, the first to a lookup. In 7005836 that was the call's second lookup, so it was read as the target's, and the suspicion fell on the check of rights that can withhold a private inode.
But the source had contradicted a dentry, and was being looked up again. To print the guessed names showed it.

## Fix

In `fuse/src/calls/refusals.rs`:

- A rename whose paths cannot be read is not sent back at a lookup. That was so already for a caller whose registers cannot be read, which takes the same right.
- If both paths end alike, a directory under either name gets a private inode in the second try.
- If they do, and a directory on the way has that name as well, the rename is not sent back.

| Not chosen, and not built | Why |
|---|---|
| Never send back a rename whose paths end alike | `todo/frame` to `taken/frame` is how jobs claim work, and the loser could be told `EEXIST` of two moments. |
| Give every directory of that name a private inode | One on the way would lose its dentry, and whatever is mounted on it. |

## Cost

In the first and the third case, [the kernel's own refusal](the-kernel-refuses-a-rename-by-two-lookups.md) can show where it used to be prevented. In the second, a source that is a directory
loses its dentry, as a target does. A rename that meets no race does no more than before.

## Two more ways to be sent back twice

Seeds 31002499 and 31002923 of `--syscalls` failed so on `e0fb3075`. Both were traced there, and pass there with the fixes. The merged code had not shown either in 6,000 seeds.

| Seed | The first try | The second | Fix |
|---|---|---|---|
| 31002499 | The kernel checked the rights of the target's directory, which had been removed. That `ESTALE` recorded no target. | It found the target's shared inode, and another node moved that directory. | The node had already read the call's paths for that check. It now records the target by its last name (`dentries/removed.rs`). |
| 31002923 | A rename of a name to itself was taken for one from a like name, which had gone. | Another node replaced the directory between the two lookups. The new one was not empty, and so got no private inode. | A second try that finds two directories in a row under one name is taken to rename that to itself (`Retries::note_found`). |

To fail the first with `ENOENT` was considered, as Linux would. But the check may be of the last component, whose name can have a successor. A private inode for every empty directory in any second try would detach mounts.

The cost is as above. In the first case an empty directory on the way that is called like the target loses its dentry. In the second, so does a target that another node replaces between its two lookups.
`a_rename_that_a_removed_directory_has_sent_back_…` and `a_rename_to_its_own_name_that_was_taken_for_another_…`, in `tests/coherence/retrying.rs`, each said `ESTALE` on Linux without the fix.

A third way came in seed 32000152 of later code. A second try had found its private target, and another thread's lookup then made that name trusted. The node could not tell which inode the kernel meant, and sent the call back again.
If both inodes are of the directory that is to go, it does not matter, and the call now goes on (`Adapter::meant`). That seed passes with the fix. **No test holds it:** one that was written for Linux passed without the fix too, presumably since the name did not become trusted.

## What is left

By reading, one case remains, which no seed has shown. The paths end differently, but one has a directory on its way that is called like the target, and the lookup of that is taken for the
target's. The guessed source must then lie below the true target, and other nodes must change first the one and then the other during the call.

## Test

`a_rename_between_names_that_are_alike_is_not_sent_back_twice`, in `tests/coherence/renaming.rs`, said `ESTALE` in 3 runs of 3 without the fix, and passed 26 of 26 with it.
`tools/sim/tests/campaign.rs` replays the two seeds, which meet the race only as long as nothing shifts their timing. With the fix, none of `--syscalls --from 7000000 --seeds 8000` failed.
