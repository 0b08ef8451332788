# A change that had landed was made again, or judged again

A tester (a model) found five bugs of this kind in 0.2.0's successors, by reading and with aimed sweeps. 1.6 million random calls had met only the last.

| What showed at a takeover | Cause | With [receipts](../decisions/receipts.md) | Test |
|---|---|---|---|
| The last bytes of a write of 1 MiB were appended twice, or undid another node's closed write. | The first request writes the whole call. The last had no note, and its job's stake ended before its reply. | Gone where `/proc` counts a thread's writes. | `so_is_the_end_of_a_write_that_is_one_page_too_long_for_a_request` |
| A rename over a file in a shared directory returned 0 and had not happened, or had and said `ENOENT`. | The inference took the replaced file for the moved one. | Gone. | `a_rename_of_a_file_to_another_directory` |
| An append to a log with `chattr +a` said `EIO`, though its line was there. | It was repeated at its offset, which was no longer the end. | Gone. | `an_append` |
| So did a `setxattr` with `XATTR_CREATE`. | It met its own attribute. | Gone. | `a_change_of_attributes` |
| 21 of 892 changes of a job's own names said `EIO`. | Not traced. The inference wanted an exact version. | Gone. | All of `every_step` |

The first test is in `tests/rejoining/begun.rs`, and the others in `tools/sim/tests/every_step.rs`.

## What receipts had left

Found by reading each handler for a check that comes before the look at the receipt.

- Without that count there is no record of a call that was written ahead, and the last piece was still written twice. Now each piece that is only counted notes a receipt of its own.
- A write with a receipt went through the whole choice of its place again, which can refuse it. Now it goes straight to its answer.
- The record of a call that was written ahead outlived a first piece that had not landed.
- A truncate that extends has its size in a transaction of its own. With that one's receipt the rights were checked again, so another node's `chattr +i` gave `EIO`. `a_change_of_size` has that case.
- So could the checks for a running program, for the right to drop capabilities, and for the file that Samba means. These three have no test.

## The test of every step

`every_step` takes each kind of change, in own and shared directories, and kills the node at each failpoint that the call passes, and then every 120 us. Once the successor is killed at the same step.
Once a rival first looks at everything and makes a change that would show a repetition. The answers and all three nodes' views must be a model's. It catches three planted bugs, and found [one more](a-resumed-rename-was-sent-back.md).

- Its first form counted failpoints, and so skipped some: no two runs of a call pass the same ones. It now aims by name, and tries again if it misses.
- The model of the kernel cuts no write into pieces, and has no `O_TMPFILE`. Those are tried on real mounts.

## Leads that did not show

- A truncate that a successor answers tells no other kernel of the new size. In 25 kills `FIONREAD` on another node was right all the same. A fix was written, and taken out since no test failed without it.
- A kill during `copy_file_range` had failed its job 63 times in 63. With receipts it failed none in 107 kills.
