# A node that was leaving gave up, or reported a loss that was none

A tester (a model) found both.

## How it showed

1. Twenty nodes appended to one log on a disk of 350 ms. One that only had the log open was unmounted just after another. It stopped after 32 s, exited with 1, and was fenced.
2. A node was unmounted while the disk kept a plain `write` waiting for 65 s. It exited with 1, and said that stores to mapped files were lost. Nothing was mapped.

## Cause

1. Each departure has every node look at the sizes of its open files. That waited in the log's queue, and the unmount waited for it. Only commits counted as headway.
2. The minute for saving pages included the wait for all calls, and its end counted as a loss.

## Fix

1. That look is given up when the node begins to leave (`fs/src/volume/turns.rs`). For any other wait, it is headway that the lock moves from one holder to the next (`fs/src/mount.rs`).
2. Time without the disk does not count towards the minute. When it is over, a loss is reported only if a page may be dirty (`fuse/src/calls/dispatch/leaving.rs`).

## Test

The last two in `fs/tests/fs/after_a_death.rs`, and `a_call_that_keeps_a_leave_waiting_for_over_a_minute_is_no_lost_store` in `tools/sim/tests/backlog.rs`.

## Cost

A leave that needs a lock takes as long as that lock's queue.
