# Keeping the kernel's caches true

**Problem.** A cached `stat` never reaches the process, so the caches are most of the speed; and all that a lock covers must be gone from
them before the lock goes. Measured on Linux 7.3, with one request left unanswered:

| Notification | Blocks behind |
|---|---|
| drop a name, with or without `EXPIRE_ONLY` | any lookup, create, unlink, rename or listing in its directory |
| drop pages | a read, or a write of part of a page |
| expire attributes; `INC_EPOCH` | nothing |

That request is often waiting for the very lock that is being given up.

## Names

1. *Drop each name at the recall, racing its timeout.* The first plan. A local create that loses the race for the lock makes the whole cluster
   wait a lease, a recall costs a thread handoff for each name, and open files in the directory turn "(deleted)" in `/proc`.
2. *`INC_EPOCH`.* Never blocks, but needs Linux 6.16, drops every name of the mount, and was measured to mark open files "(deleted)" too.
3. *The gate.* Chosen. With `default_permissions` the kernel checks a directory's mode before it uses any name in it. So a recall only expires the
   directory's attributes: one system call that cannot block. The next walk must send `GETATTR`, and before answering it we compare each cached name
   with the directory and drop just the false ones. No other node ever waits for the kernel's directory lock, and a directory that nobody
   visits again costs nothing.

What is left is a caller that holds the directory's lock while it waits at the gate for a drop. We guessed that this would be rare, since names last
only a tenth as long as their directory has been left alone, and one process creating flat out did not provoke it in 40 drops. But on an overloaded
machine mutators queue for the lock: `farm` on 16 nodes had 403 waits of up to a second, for 511 drops. Such a caller is now sent back with `ESTALE`,
which makes it let go; the same run then had 38, for 427. The rest are callers that have had their one retry, or whose call we cannot tell.

A timeout starts when the *caller* next runs, not when we reply, so no deadline of ours says when the kernel's ends. Attributes are therefore expired
whenever they were ever granted, and names are remembered half a second past their deadline.

## Sizes

The kernel discards the attributes in a reply if anything touched the inode since the request was sent, our own invalidations included, and the
`read` that asked goes on with the old size. We raced readers with an open descriptor against a writer on another mount, over an in-memory
file system whose handoffs take microseconds:

| Race | Remedy | Wrong reads |
|---|---|---|
| appends, 1 reader | store zero bytes at the new end (a wrong guess: that raises nothing) | 23,868 of 39,739 |
| appends, 1 and 3 readers | store one byte from an unreadable address, which raises the size and then faults | 0 of 626,000 |
| truncate and rewrite, 3 readers | fail a short read that straddles an invalidation | about 6% |
| the same | also fail every short read-ahead, so that one single-page read lowers the size; hold off the next recall 10 ms | about 0.1% |
| the same, 1 reader | the same | 0 of 9,300 |

The first would break the promise that a read sees completed writes, and is closed. The second shows zeros from past the end to a read that
*overlaps* a truncate; nothing can force a size down, so it is narrowed and documented. Direct I/O for all reads would close it, and would
lose the page cache that asset reads live on. Writers, and readers of files that are being changed, do use direct I/O.

### A stale `stat`, and two explanations

The fault test once saw `stat` miss a completed append while a `ftruncate` on its own node was ending. The first explanation came from the
kernel's source: since 6.13 it clears an inode's "invalid" mask before it stores the new timeout, and `stat` reads both without a lock. That is
real. Six threads that `fstat` a file just after another node has changed it were wrong 7 times in 50,400, and no reply can prevent it. But it
needs the old timeout to be still running, and in the fault test that had ended. Copying the failure's own shape gave 93,721 wrong of 195,000:

| Held in the node, with 100 bytes in the kernel and 200 in truth | `stat` on Linux 7.3 |
|---|---|
| truncate to 1 or to 100; any write | 200 |
| truncate to 150 or to 300; `fallocate` | 100 |

So the size is now raised for `stat` as it is for `read`, if the file is open for writing here or is being resized: 0 wrong of 175,000.

## Permissions of a file that is being written

Every write that ends makes the kernel discard the replies on their way. With one busy writer, the kernel therefore never learned of a `chmod` on
another node: half of 100 opens were misjudged, 30 ms after it. Checking permissions in the node would need each caller's groups and
capabilities, and could not undo a wrong refusal. Instead the writes wait for 10 ms and the check is sent back with `ESTALE`: 0 of 300.

## Pages

They are dropped on other threads, around the ranges of unanswered requests. A page dirtied through a mapping makes the kernel send a write from
inside the drop, when no write can be served; it is acknowledged at once and carried out when the lock is back.

## Two lookups for one call

`open` and `stat` are a lookup and then a request, and the kernel retries only once if the file was replaced in between. Pinning every file
found would cost a message at each delete; so only what a *retrying* thread finds is held.

`rename` is two lookups, and is never sent if both find one inode. Answering `ESTALE` was considered and dropped: a revalidating lookup swallows
the error, and we cannot tell that second lookup from the retry. Answering "absent" is wrong for a source and for an exchange. A stand-in inode is
right for every role that the name can have. Without it, both of its tests fail at once.

Longer fault tests later found [more races of this kind](kernel-races.md).
