# A quota refused for the deleted files of a node that had gone

**The false error is fixed, and [a wait is left](#what-is-left).** Found by a tester (a model).

## How it showed

- A job removed a closed file from a quota, and its node, which rejoins, was killed within a second. Every node got `EDQUOT` for that room for 60 s. Release 0.2.0 does the same.
- A node was unmounted amid a large deletion. For 2 s another node's write got `EDQUOT`, where it should have waited. That came when a leaving node ceased to finish its deletions.

## Cause

A call at a limit waits if the members say that enough is about to be freed. Nobody spoke for the orphans in a ledger without an owner, nor for adopted ones until the sweep had read their labels.

And a ledger does not say which of its orphans were open. So all are spared for a successor as if they had been, and a file that is spared so counted as staying.

## Fix

While a node has yet to adopt in the present view, or to look at an orphan that has come with a ledger, it says that it may free any amount (`space/leftovers.rs`). A poll for a call that would be refused has the adoption begin at once.
An inherited orphan that is only being spared counts as about to be freed. No message is new, and a node of 0.2.0 waits on these answers too, but gives none.

| Not chosen | Why |
|---|---|
| Give the quota an inherited orphan after 5 s, like one that loses its name after the fence | A job's nameless scratch file is just such an orphan, and would be lost in any longer outage. |
| Free those that the successor has not opened again | Another node that died with it may have them open, and the successor has not seen that death. |

## Cost

The first refusal after each change of the view waits for one read of the ledgers' heads, and for the adoption if there is any. A node that rejoins may then find its ledger adopted, as after a round of calling in space.

## What is left

In the first case the call now waits for that minute, and then succeeds. A create keeps its directory locked on its own node meanwhile. To end the wait, the inode would have to say that it was closed,
which is what [a thin disk lacks too](a-thin-disk-stays-full-after-a-takeover.md).

## Tests

`so_it_can_if_that_node_is_killed_before_it_has_freed_the_file` and the next, in `quotas/limits.rs`, and `sweeping::and_its_part_of_a_quota`. Each said `EDQUOT` without the fix.
