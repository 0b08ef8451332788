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

## A false refusal

In 2 of 6,000 seeds of `nothing_that_a_correct_array_does_makes_mkfs_refuse_it`, `mkfs` said that others had reserved the disk. In the one that was read, the array had several controllers and had just lost an answer.
By reading, a drain changed the path's key while the RESERVE was on its way, and a conflict of such a command is not tried again. On several paths a RESERVE is now sent up to four times. The same 6,000 seeds pass. No test aims at that instant.
