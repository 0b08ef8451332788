# `mkfs` accepted a disk that cannot preempt

## How it showed

On a disk that rejects PREEMPT AND ABORT, the first death hung the survivor.

## Cause

`mkfs` went by the capabilities that the disk reports, and none of them covers that command.

## Fix

Before its first write, `mkfs` preempts a key that nobody has. A conflict is the right answer. On a rejection it gives up its key and refuses the disk.

## Test

`a_disk_that_cannot_preempt_is_refused_and_left_as_it_was`.

## Since then

`mkfs` [fences a made-up initiator](../decisions/proving-a-fence.md#the-trial) instead, which also shows that the victim is shut out.
