# A killed program's extension reached mappings and `splice` late

Fixed: nobody is shown the new size before every kernel has it. Outside for a node that has been fenced.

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

**The old size is right until somebody has been shown the new one,** since the call has not succeeded. So nobody is, until every node that has the file open has raised its kernel's size or has been fenced (`fs/src/data/unheard.rs`).

- The extender's node lets no reader have the file until then, and does not give its lock up. Every `stat`, read and fill needs that lock, and a mapping or a `splice` gets past the old end only by a fill. Its own kernel counts as one of those that must hear.
- After a death, each member looks at its open files, and the others ask it whether it has. Until all have said so, whoever loads a file that is not marked as announced first tells its `holders`. [That was made cheaper](../decisions/what-a-death-costs.md).
  The grant of a dead node's lock cannot come before that view, since no message is delivered under an older view than its sender's.

Neither waits for the extender's own announcement beyond 20 ms, since that can wait for a successor, which needs the lock. They ask again by a question that only raises the size.
So the tests that hold the first announcement up go on as they did.

**Between two nodes of a mount** there is nobody to raise the size, and nobody waits for that before it is shown. A `copy_file_range` that found the old end fails at the gate, unless each extender has provably waited for the successor.
A second reader (a model) found that a trust or a tail's pin had passed for that proof, though the extender had been killed. So a successor that has raised a size now asks every member (`fs/src/data/abandoned.rs`).
The reads of a file fail if its extender was let go. Those of all grown files fail if another node has gone meanwhile, or one does not answer within a second. An ordinary kill of one node fails no follower. A node of 0.2.0 cannot be asked.

A killed extension can still reach a mapping after its caller has been reaped, if a node is slow for over 0.4 s. It then takes effect at that moment for everybody, and before any later change.

## What was tried

A killed caller is now [kept while the kernels are told](a-killed-change-reaches-its-own-kernel-late.md), which ends the bug unless a node or the disk is silent for longer than 0.4 s.
To keep it until then would break the promise that it ends within a second: it would hang through an outage.
If its call is held up once the file has grown, the node announces that size without waiting for the call (`Fs::announce_for_killed`).
To have a paused node's watchdog hide the old end [did harm](a-hidden-end-killed-appenders.md).

The rest only on paper. To wait for a silent node would not help, since its kernel answers by the old size until it has been fenced, and after.
A dead writer can tell nobody, and its caller's error comes from its own kernel. So the size would have to be announced before the change, and under the lock. A seek that has been answered from
the kernel's attributes could then give a size that the file does not have yet, and never gets if the write fails. That trades one wrong answer for another, and has every reader wait for a silent node.

## Why only Linux can end the rest

What is left is a node that has been fenced, and whose kernel still runs. [The terms](../decisions/what-counts-as-outside.md) say what counts.

`filemap_fault` and `filemap_splice_read` compare with `i_size`, and ask nobody. So a kernel whose node and watchdog are both stopped keeps its old end, whatever the others do.
Only a notification on that machine raises the size. The others can keep the new size from everybody for longer, but such a node may never come back (term 2). The gate holds up `splice` there, and a fault passes no gate.
NFS caches sizes for seconds, and a fault on CephFS waits for a capability (`ceph_filemap_fault`).

## The first trial

**The rule has a price.** Nobody knows beforehand which caller will be killed, and a size that was shown before the kill cannot be taken back. So the rule binds every extension:
each `stat` and `read` of a growing file waits for a silent node that merely has it open, where before only the writer did. To keep the killed caller instead has it hang through an outage, and to undo its write takes back bytes that others have read.

A first form of it was not merged (`fee19383`). When the call drops the file, its guard passes to the task that announces, so a kill or a failure does not free it. No message is added.

| Check | Result |
|---|---|
| Its test: a killed write, then a `stat`, then a `sendfile` on a slow node | Passes. Without the change the `stat` shows 6 bytes, and `sendfile` finds none. |
| `--syscalls`, 300 seeds, and 300 of `hot,new` together with [another trial](a-writer-woke-and-raised-the-size-unseen.md#what-was-tried) | None failed. The feared deadlock did not show: a raise waits only for pages that have been filled, and those went with the lock. |
| `--kills all`, 300 seeds | One gave wrong bytes (88). It was not traced, and may be older. |
| `a_node_that_has_been_without_its_lease_shows_…` | **Fails.** The gate's check needs the lock, which now waits for that very node. After 3 s the gate opens on the old size. Nobody has been shown the new one, but the test asks for more. |
| `a_stat_beside_an_extending_truncate_…`, `a_truncate_whose_file_is_replaced_…` | **Both hang.** They hold the news up while another call uses the file, which now waits for it. |
| The rest of `exactness` and `coherence` | 510 pass. `stores_become_durable_while_another_node_has_yet_to_hear_…` **fails.** `a_write_that_asks_not_to_append_stays_…` failed after 97 s, as the whole run reached its time limit. Neither was traced. |
| The expected failure | Stays, since a paused kernel keeps its end. |
| `farm` | Not measured. Whoever follows a log would wait a round trip longer for its lock. |

Its mistake was to keep the lock for the whole announcement, and from the extender's own writers too.

To have the recoverer announce a dead node's files fails, since a replay does not name them all. To send a mark along with the lock, and have the next reader announce, fails since a lock can arrive without its value.

`hot` with `--kills all` gave "no order" in 2 of 1,500 seeds before the fix. Both were traced (108, 738): an asynchronous read found the old end after a killed extension, and the checker spares only mappings and `splice` then.
Seed 88 above may have been the same. The checker was left as it is.

Cached read-only descriptors leave `read` right, since it asks for the size. But they bring `splice` back under this bug on 6.12.124 and 7.3.11, which copy only for a descriptor that bypasses the cache.

## Test

`a_killed_writer_waits_for_a_slow_node_to_hear_of_its_extension` and `a_killed_truncate_that_is_held_up_has_its_extension_announced`, in `tests/recovery/killing.rs`.
`nobody_is_shown_a_killed_writers_extension_before_every_kernel_has_it`, `nor_that_of_a_node_that_has_died` and `nor_is_an_extension_read_before_its_own_kernel_has_it` there test the rule.
`a_copy_finds_no_old_end_in_an_upgrade_though_the_extender_is_killed` is in `tests/rejoining/ends.rs`. The end of an extender's node has only a unit test.
`a_killed_writers_extension_has_reached_every_kernel_when_it_is_reaped` pauses the reader's node, and is expected to fail. It asks for more than the rule, since nobody has been shown the size.
`a_node_that_has_been_without_its_lease_shows_a_killed_writers_extension_before_it_has_heard_of_it` tests the gate.
For the owner, `a_killed_chown_reaches_its_own_kernel_while_the_files_lock_is_held_up`.

## Cost

A `chown` of a file that is open here and elsewhere waits for one more `stat` of the node's own, up to 40 ms.

The gate's check of sizes first started over whenever the lease had lapsed again. On a slow disk that is always, and `a_node_that_cannot_lengthen_its_lease_fills_no_page_however_long_the_disk_is_slow` hung. Reads now go on after one check.

Appends a second to one log from 6 nodes, in three alternate runs of a debug build on four cores of a busy machine:

| | Before | The lock waits for the news | And a write's news travels during its commit |
|---|---|---|---|
| Kept open | 264 to 406 | 335, 210, 464 | 356, 402, 398 |
| Opened for each line | 174 to 214 | 175, 156, 208 | 201, 257, 161 |
| One of the six follows it instead | 285 to 339 | 193, 199, 184 | 214, 311, 247 |

The last was taken back. A node that died before its commit left the other kernels with a size that the file never got, which `FIONREAD` would show. So the news leaves right after the commit.
That is a little earlier than in the middle column, and was not measured. To spare logs that nobody reads, the extender would have to know how the others have the file open.

Each node asks each other one question when it mounts and when a node has gone. Until those are answered, the first use of a file costs a question to its keeper and to its holders.
