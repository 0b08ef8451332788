# Many mappers keep a dead node's pages for longer than it has stated

**Open.** One cause is fixed. Found by a tester (a model).

## How it showed

200 processes had touched one mapped file of 48 MiB. Their node, which had no `--rejoin`, was killed. Another node's write and `fsync` returned after 0.65 s, and loads gave the old byte for about a second more. With 1,000 it was over 3 s.
Sixteen were enough beside sixteen busy jobs.

## Causes

**The watchdog's priority had no effect.** It has a session of its own, and Debian's kernels share the processors among sessions. It now sets its session's priority too. With that the tester saw the pages go after 0.1 s, where they had been stale for a second.
A control group with a processor controller confines it in the same way, which is not mended.

**A drop takes pages times mappers,** and [the node reckons only bytes](../decisions/pages-of-a-dead-node.md#wrong-guesses). Its locks end by time, even while its watchdog can be heard and is at work.

## What would end it

A time should end the wait only for a watchdog that cannot be heard. That takes a change to how a dead node's shared locks end, and to its lingering. It was not built, for lack of time.
To multiply the reckoning by the descriptors would miss mappers that fork, and would have 64 renderers drop their textures at 2 GiB.

## Test

`the_watchdog_comes_before_jobs_in_other_sessions`. For the rest, `many_mappers_load_no_old_byte_after_their_nodes_death`, which is expected to fail.
