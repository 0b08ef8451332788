# Waits at the kernel's edge gave up, and went on as if they had succeeded

## How it showed

On a node with 64 busy writers, a job stored to a mapping and unlocked, and the node was killed. The store was lost in 18 rounds of 20.
The same load let a store undo a later `futimens`, and gave `ETXTBSY` for a program that had ended.

## Cause

The kernel queues a write-back or a `RELEASE` without waiting, so only an empty queue shows that none is left. `hear_backlog` waited for that for
50 turns of the event loop. One write of 1 MiB takes a turn, and each reply brings the next request.

## Fix

The wait has no limit. After 8 turns the request loop reads without answering, which must empty the queue, and then starts on what it has read (`cache/backlog.rs`).

One job locks, stores and unlocks for 5 s. These are single runs of a debug build, on four cores of a loaded machine:

| Writers of 1 MiB beside it | Wait | Median unlock | Their MiB/s | The node's peak memory |
|--:|---|--:|--:|--:|
| 0 | 50 turns | 1.2 ms | | 27 MiB |
| 0 | no limit | 0.9 ms | | 27 MiB |
| 128 | 50 turns | 633 ms | 516 | 118 MiB |
| 128 | no limit | 621 ms | 533 | 187 MiB |

So the cost is memory: at most one request for each waiting caller, and the kernel's dirty pages.

## Every other bounded wait

All of `crates/fuse` and `crates/mount` was then read for one rule: a give-up ends in an error, never in an answer.

### Those that went on, and now wait or fail

| Wait | What it did | Now |
|---|---|---|
| `finish_write_backs`, before Linux 6.16 | Went on after 50 ms if the mount was out of reach, or a look took a second. | Also reaches it by the spare mount. Otherwise the unlock, sync or `futimens` says `EIO`, and a copy that comes after the lock has gone is reported as lost. |
| The same, on any kernel | Took an empty queue for proof, though the kernel holds requests back beyond `max_background`. | Looks again while that many may be unanswered. |
| Stores before `futimens` | Went on if the flusher had been held up for 0.3 s. | Sends that file's pages by `sync_file_range`, and waits. |
| Stores before an unlock | Succeeded on a node that had been fenced. | `EIO`. The lock still ends. |
| A look at a thread, for a receipt or a truncator | Counted as "gone" after a second, or for want of a descriptor. | Reads `status`, which cannot block, and tries again after a shortage. |
| A truncator that sleeps for 50 ms where no page is known, or has no id | Was forgotten. | Is only overtaken, until [the inode's lock](a-sleeping-truncator-erased-a-store.md) shows that it has left. |
| A raise of the size, and a straggling one | Counted as begun after 1 or 10 s. | Only once its thread is asleep in the kernel. |
| `expire_attributes`, for an inode that is yet to be made | Went on after a second. | Waits until the thread that was last granted a timeout has run. |
| A sleeping writer, for a read-ahead | Was passed after a second. | The read-ahead fails, which no caller sees. |
| Storing a new mode or owner for a check | Answered after 10 tries. | [`EIO`](waits-for-rights-gave-up-and-answered.md). |
| A file's owner in a lookup, the hold for a second try, the place of a moved directory | Answered. | [Wait or fail](../decisions/what-fuse-forces-on-names.md#waits-that-give-up). |
| A fill without a lease | Went on after 16 misses. | Waits for the lease. |
| The watchdog's sweep, its sweepers and combers, its wait for seeks | Ended after 0.2 s, 256 or 1,024 processes, and 10 s. | [A sweep that is not done does not count](../decisions/pages-of-a-dead-node.md). |
| Raising sizes and dropping pages in a leave | Went on after 5 s. | The node stops, as in a crash. |
| Looks at a writer's descriptors, control blocks and system call | Stopped after 1,024, 65,536 and 5 s, as if there were nothing more. | Go to the end, or count as doubt. |

### Those that were sound

| Wait | At its end |
|---|---|
| For the kernel to take a size (10 s; 0.5 s for a read-ahead) | `EIO`. |
| For a truncator (0.25, 4 and 30 s), and for a punch that has yet to make its hole (3 s) | It is overtaken, and a fill that it would spoil fails. |
| For a `RELEASE` before `ETXTBSY`, or before a lock is refused | That refusal. |
| `catch_up` of a size, and the node's own `stat` | The caller looks again. |
| For the `syncfs` that comes by the clock | Each file is sent by itself. Nothing is confirmed. |
| For pages to be saved in a leave (60 s), and for a mount to be freed (5 s) | Exit status 1. |
| For a pinner (3 s), and for a ring's read to be repeated (8 times) | The read is sent back, has its buffer looked up, or fails. |
| For a directory's attributes in a check (30 ms) | It goes by permissions that rest on a lock of their own. |
| A look at a caller's memory (2 and 5 s) | The guess that loses no data. |
| `bring_owner`, and the 16 closed aliases that get a new owner | The kernel may refuse a change. It allows none that the node does not check again. |
| A count of links, a dentry that is to come back or to move, a killed caller's news | A later call fails, or nobody is left to answer. |

### Those that still go on

Each is a known issue. None can fail, since its change has been made or no call is waiting, and none can wait without a deadlock.

| Wait | Why not longer | Where |
|---|---|---|
| A second, for a silent node to lower a size for the sake of an append's offset | It may never run. A live one [is now waited for](a-thread-that-runs-late-undoes-news.md#a-size-that-must-be-lowered). No read or seek goes by that size unchecked. | [an old size](append-went-by-an-old-size.md) |
| A second, for a sleeping writer before a page is filled, if the node cannot reach the inode | The writer may have left unseen, and be asleep on that page. | [a writer woke](a-writer-woke-and-raised-the-size-unseen.md) |
| For other nodes to follow a move | Two renames that cross would wait for each other. | [names](../decisions/what-fuse-forces-on-names.md#waits-that-give-up) |
| 0.2 s, for a caller outside the node's PID namespace | It gives no sign at all. | [a late thread](a-thread-that-runs-late-undoes-news.md) |
| The lull of a second on a mount without file handles | The node cannot look at the inode. | [an old mode](a-users-mount-goes-by-an-old-mode.md) |

### Each of the five was made to wait

The code is in "Try waiting without limit where five waits give up, and storing zeros over a stray store".

| Wait | Without its limit | Kept |
|---|---|---|
| A smaller size | 2 of 400 seeds under `stalls,hot` hung for good (3001003, 3001314), and none with it. | The limit |
| A sleeping writer | 2,900 seeds never reached it. The unit test of a writer that has left and faults on the page hung, but only where the inode's lock cannot prove that it has left. | **No limit where it can.** The fill waits, and fails after 10 s. |
| A crossing move | `nodes_that_move_each_others_directories_at_once_all_follow` had not ended after 40 s. It takes 2. | The limit |
| A caller outside the PID namespace | One append by such a caller, and another node's append had not ended after 8 s. It takes 0.23. | The limit |
| The lull | The expected failure passed. But a read of the ACL lasts as long as the lull, and so would never end unless somebody asks for the mode. | The limit |

The scene for the last found that such a read **never ended even with the limit**, on `2f872a54` too. After each lull the node took the *old* mode's being stored for progress, and began another.
That is fixed, and tested by `a_users_read_of_an_acl_ends_though_nobody_asks_for_the_mode_that_another_node_has_set`.

## Test

`tests/exactness/busy.rs`, `a_queue_that_is_never_empty_is_heard_to_its_end` in `cache/backlog.rs`, and the last tests of `cache/size/tests.rs`.
What is done before Linux 6.16 has run only against models of the kernel.

The first version of the busy tests passed without the fix. On a volume of 16 GB the writers did not keep the queue full. With one of 200 TB, and writers that
together fit into the node's buffers, 6 runs of 9 fail without it.
