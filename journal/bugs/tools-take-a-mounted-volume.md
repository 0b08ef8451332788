# `mkfs --force` wiped a mounted volume, and `fsck` fenced its nodes

## How it showed

The nodes had waited 6 s for a disk that the tool could reach. They answered on their ports all the while. A paused node was also fenced after 3 s, whatever its `--fence-after`.

## Cause

The tools judged a node as its peers do, who must get on with their work, and always with the default timeouts. On a damaged volume they looked only at the heartbeats.

## Fix

`cluster/src/mounted.rs`: a node that answers is mounted, also when the view, a control sector or the superblock is damaged. A node with a raised `--fence-after` states it in its
reservation key, which the disk lists however damaged the volume is, and the tools wait that long for it unless its port refuses.

## Test

`a_node_that_answers_is_mounted_however_long_it_is_without_the_disk` and `the_tools_give_a_paused_node_the_time_that_it_was_mounted_with`.

## Cost

After a loss of power the tools wait as long as the nodes would have. Such a key has 36 random bits, not 56. One key in 16,384 of an earlier release seems to state a
time, and a tool then waits longer if that node is silent; `allmend fence` ends the wait.

## Silence was still taken for death

A review found that a tool which reaches neither a node nor its heartbeat went on after the timeout. So `mkfs --force` wiped the volume of a paused node, and `check-disk` reset its LUN.
Both now refuse while a tenant is unfenced, has its key, and its port does not refuse (`check_all_have_ended`). A machine without power looks just the same, and a volume
may be too damaged for `fsck` to fence it, so `--assume-dead` is the way out. Test: `a_paused_node_keeps_the_trials_and_mkfs_out_and_a_dead_one_does_not`.

`fsck` still fences such a node, and no fix is possible. It is [promised](../../tests/promises/list.md) to fence and replay dead nodes after their `--fence-after`. A machine without power and one that is frozen or cut off
give the disk and the network the same silence for any length of time, so whatever fences the first fences the second. Any new mount does the same, and nothing that was confirmed is lost.
