# Stores to a mapping died with their node after their lock had been given up

## How it showed

An independent tester had a SQLite database in WAL mode open on two nodes, with `synchronous=EXTRA`. A job committed a row, and its node was then killed. The other node's next commit
wrote over that row, with no error.

## Cause

SQLite syncs its log, publishes the commit by stores to a mapped index, and unlocks. It never syncs the index, which on one machine is lost only together with all its users, and is then rebuilt.
Here the stores were up to 0.3 s from being saved, and the survivor went by the old index.

## Fix

Before an exclusive lock on a mapped file is given up or weakened, by an unlock, a downgrade or a close, the node makes its buffered writes durable, and then all stores to that file. The writes go first because
the stores may refer to them. No page is dropped for this if the node can reach its mount, since a read may have pinned one.

A second tester found three faults in the first version, which are mended. A signal ended a downgrade with `EINTR`. Stores were missed if their mapping had gone before the unlock. And shared locks were treated alike, which made SQLite's readers thirty times as slow.

With three nodes committing, and one job and its node killed every few seconds, 78 kills lost no confirmed row and left a sound database, with `synchronous` at `EXTRA` or `NORMAL`. Before, 38 kills lost at least 20 rows.

## What that left

- SQLite ignores the result of that unlock. If the node dies or is fenced after the log's `fsync` and before the unlock has ended, and the job lives on, it is told of a commit that is lost.
  No call whose failure it would heed comes after the stores, and the kernel tells of no store, so the node has nothing to hold back.
- The pages of one save do not reach the disk atomically. A death among them can leave the index's header without its entries. That has not been seen. It would take a journal for file data.
- Below `synchronous=FULL`, the index can be saved before the log if another node reads it before the unlock, or the periodic save comes just then.
- A lock that only a mapping keeps, or that of a killed job, ends without waiting for the stores.

A rollback journal has none of these faults.

## Nodes take turns

All four need an index that outlives the node which was changing it. SQLite rebuilds the index from the log whenever it finds byte 128 of the `-shm` file unlocked. So between nodes, the read lock on that byte now counts as a write lock (`fs/src/advisory/wal_index.rs`).
`F_GETLK` must show it as one too: SQLite takes a read lock there to mean that the index is good. To refuse WAL mode altogether would break the many programs that use it on one node.

The first version had three gaps, all found by reading. The file counted as an index only if this was its first lock. It did not count if its path was unknown, as after another node's move. And only the holder applied the rule, so it lapsed if that ran `4eb8f01`.

Nor were the turns fair. Eight jobs on each of four nodes ran `sqlite3` in a loop, with one insert each time. Their connections overlapped, so one node kept the database, and the others got
"locking protocol". A node that has been refusing others for 0.1 s now has its own new connections wait for 0.5 s, which is longer than SQLite sleeps between its tries. That needs no message.

| Jobs on each node, for 22 s | Commits on each node | Refused | Longest wait |
|---|---|--:|--:|
| 8, `4eb8f01` | 200, 223, 208, 195 | 0 | 9.8 s |
| 8, turns; the last node left after 8 s | 910, 8, 8, 0 | 16 | 12.9 s |
| 8, giving way | 181, 257, 16, 260 | 8 | 11.5 s |
| 2, turns; the last node was killed after 8 s | 146, 136, 61, 32 | 0 | 5.0 s |
| 2, giving way | 146, 124, 137, 129 | 0 | 1.5 s |

So no node can keep the database, but one can still lose every race for it: SQLite tries less often the longer it has waited. To mend that, the `F_GETLK` would have to wait in the holder's line,
and keep its place until the `F_SETLK`. That has not been built.

## Test

`stores_under_a_lock_are_durable_once_*`, in `tests/exactness/saving.rs`. `sqlite.rs` beside it kills a node in a commit, and has three nodes take turns.

## Cost

Such an unlock waits for the node's buffered writes, for the kernel to send the dirty pages of all files, and for a commit.
SQLite in WAL mode made half as many commits in the test above. A file that has never been mapped or spliced costs nothing.

Beside a connection that stays open on another node, SQLite in WAL mode tries for 10 s, whatever its busy timeout, and then says "locking protocol".
