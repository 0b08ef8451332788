# A killed program's extension reached mappings and `splice` late

Open where the writer's node dies, and while the reader's is silent.

## How it showed

In the simulator. A program is killed in a call that has extended a file, and is reaped. For a moment a mapping
or a `splice` of a file that is already open can still go by the old size.

The same comes if the writer's node dies before it has told everybody. In one simulated run a load got `SIGBUS` at the old size 3 ms after such a write had failed,
and the word came just afterwards.

## Cause

Those go by the kernel's size, and a call normally returns only once every node has raised that. A killed caller waits only 0.4 s for that.

The same holds for the owner that a `chown` has set, by which a kernel judges a change through a descriptor. No kernel could be given it while the file's lock waited for a stalled disk, not even the caller's own.

## Fix

A `chown` that must tell other nodes gives the new owner to its own kernel at the same time, whatever becomes of its caller. The `stat` by which a node does that needs no lock if it leaves the size alone (`Inode::lacks_only_rights`).

A node that has been without its lease checks the size of every open file before its read gate opens again. So `splice` and asynchronous reads there no longer race the news.
That holds up [each file's own reads](one-file-held-up-all-reads.md) for at most 3 s, since its lock may be with a dead node. A page fault past the old end passes no gate, and still gives `SIGBUS`.

## What was tried

A killed caller is now [kept while the kernels are told](a-killed-change-reaches-its-own-kernel-late.md), which ends the bug unless a node or the disk is silent for longer than 0.4 s.
To keep it until then would break the promise that it ends within a second: it would hang through an outage.
If its call is held up once the file has grown, the node announces that size without waiting for the call (`Fs::announce_for_killed`).
To have a paused node's watchdog hide the old end [did harm](a-hidden-end-killed-appenders.md).

The rest only on paper. To wait for a silent node would not help, since its kernel answers by the old size until it has been fenced, and after.
A dead writer can tell nobody, and its caller's error comes from its own kernel. So the size would have to be announced before the change, and under the lock. A seek that has been answered from
the kernel's attributes could then give a size that the file does not have yet, and never gets if the write fails. That trades one wrong answer for another, and has every reader wait for a silent node.

## Test

`a_killed_writer_waits_for_a_slow_node_to_hear_of_its_extension` and `a_killed_truncate_that_is_held_up_has_its_extension_announced`, in `tests/recovery/killing.rs`.
`a_killed_writers_extension_has_reached_every_kernel_when_it_is_reaped` there pauses the reader's node, and is expected to fail.
`a_node_that_has_been_without_its_lease_shows_a_killed_writers_extension_before_it_has_heard_of_it` tests the gate.
For the owner, `a_killed_chown_reaches_its_own_kernel_while_the_files_lock_is_held_up`.

## Cost

A `chown` of a file that is open here and elsewhere waits for one more `stat` of the node's own, up to 40 ms.

The gate's check of sizes first started over whenever the lease had lapsed again. On a slow disk that is always, and `a_node_that_cannot_lengthen_its_lease_fills_no_page_however_long_the_disk_is_slow` hung. Reads now go on after one check.
