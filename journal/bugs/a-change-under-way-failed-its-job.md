# A change that was under way at a takeover failed its job

Found by a tester (a model), with `torture --rejoin`. From 4.5% to 21% of the renders that met a fault failed, where under 1% may. About half of them had a call under way, which said `EIO`.

## Cause

The tables said only that a change had begun. Nobody knew whether it had landed, and to carry it out again could have made it twice.

## Fix

[Receipts](../decisions/receipts.md) have since replaced all of this.

Before each step that may take effect, a call leaves a *deed* in the tables (`fs/src/deed.rs`). The successor compares that with the volume.

| The step | It has landed if | It has not if |
|---|---|---|
| A transaction that changes names | Its new inode exists, or one of its inodes still has its time of change. | One of its inodes has a lower version. |
| An update at a directory's owner | The new file has a link. Or the file's version is as it was, and the names are the new ones. | The version is as it was, and so are the names. |
| A call that was forwarded to an owner | Its lane has its receipt. | Its lane has an older one, or none. |

A change that has landed only gets its answer, and one that has not starts afresh. A write, truncate or other change of one file is made again in the same place, if the file's time of change and size are ones that this call found or left.
That is checked under the lock, as it acts. Everything else still says `EIO`.

An asker's plain rename left the file's inode as it was until after the owner's answer. A second node could have made the same rename and died too, and both successors would have claimed it.
So for a minute after a death, such a rename first commits a new version, unless no other node has heard of the file.

| Not built | Why |
|---|---|
| Reading the end of the predecessor's journal, which was the plan | Its slot may have been used again, and it does not tell what an owner did. |
| Going by the names alone | A name that another node has consumed would be made twice, and a claim that a rival has won would pass for ours. |
| Repeating writes that had returned | Another node may have read the file without them. |

The other half had written something that was not yet durable. [That is gone too](a-script-outlived-its-steps-loss.md#every-write-is-confirmed).

| `torture --rejoin --nodes 12`, on four shared cores | Renders that met a fault | Failed |
|---|--:|--:|
| `f300ff80`, release build, 3 minutes | 267 | 14 |
| With both fixes, development build, 5 minutes | 436 | 2 |

That run barred two jobs for an old page, and had no call in doubt. It is too short to prove 1%.

## What is left

A call stays in doubt if others have changed every inode that could tell, as with an append to a log that several nodes share. So does a `copy_file_range`, and a change of an extended attribute that cannot be made twice.

## Cost

Some tens of bytes are stored in shared memory for each step. For a minute after a death, a rename of another node's file within a shared directory takes one more commit.

## Tests

`tests/rejoining/begun.rs`, and `crates/fs/tests/fs/owners/resumed.rs`, which has rivals too.

Four older tests expected the `EIO`. Two of renames now expect the rename. In `a_script_fails_whose_step_has_ignored_a_gap_in_its_output` and `a_job_does_not_append_again_what_a_short_count_has_hidden`
another node now touches the file meanwhile, so that the write stays in doubt. They expect what they did.
