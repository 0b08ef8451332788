# Who checks permissions: the kernel or the node

**Problem.** At `ab92d23` the FUSE adapter had 49 of the 140 entries in [bugs](../bugs/README.md), and had failed two hours of faults. With no fault at all, two nodes
won the same `rename` (2% to 85% of races, with the node in a PID namespace), a former owner made root's file set-user-ID, and `ESTALE` reached
programs. These had one root. The kernel decided things by itself from what it had cached, and the adapter steered it by guessing which system call each
caller was in, from `/proc/PID/syscall`, `stack` and `mem`. Each guess had a blind spot, and each blind spot had bred a special case
([kernel-races](kernel-races.md)).

So the rule changed: a request is all that we know. Both designs below give the kernel one inode for each (parent, name, file), so that it never sees a file
under two names and has nothing to decide. That alone ended the double winners.

## The two designs

- **The kernel checks** (`default_permissions`), and caches every name. A recall expires the directory's attributes, and the `GETATTR` of the next permission
  check is held until the false names have been dropped. This is commit `210c69c`, which is built only far enough to measure.
- **The node checks,** with the file locked. The kernel keeps only the dentries of subdirectories, in quiet parents that anyone may search. Chosen.

| | kernel checks | node checks |
|---|---|---|
| A `chmod` on another node | Can be missed: the kernel discards a reply that an invalidation or a write has crossed, and judges by the old mode. | Always obeyed. |
| A new owner's `fchmod` | Refused until the next `fstat`; no reply or notification helps. | Obeyed. |
| A false name whose drop is blocked | The caller at the gate may hold the directory's lock, and without its system call we cannot tell whether to send it back. | Only subdirectories can be false. |
| An old `stat` from the kernel's own race | Cannot be closed, since the cure is to make the kernel discard replies, and it judges by them. | Closed, see below. |
| FIFOs, `.` and `..`, `inotify` | Checked. | **Not checked.** A FIFO that the caller may not use is isolated instead. |
| A node in its own PID namespace | Works, failing closed on the second check. | **Refuses to mount** unless its callers are in there too. |
| Questions to a shared directory's owner for one publish | Nine `GETATTR`s besides the lookups. A check cannot be told from a `stat`, which needs the true mtime. | The lookups only. |
| Lines in `crates/fuse` (5,316 before) | 4,109, with none of the bugs of mappings and sizes mended | 4,748 with them mended, and about 400 more in `fs` |

Exactness decided it, though neither is clean. The first design's faults are races that give a wrong verdict on any file. The second's are fixed, can be listed
([semantics](../../crates/fuse/README.md#what-fuse-cannot-give)), and pass no file's data to anybody. The nine round trips would also have ruled out
[directory owners](directory-owners.md).

**A wrong guess:** that a request for every last component would cost speed, as [permission-checks](permission-checks.md) had assumed. That held only for a
driver that runs as root and owns every file. For anybody else the kernel fetched an ACL after each lookup, and a directory's attributes several times for each
change. With ordinary users on 64 nodes, `farm` makes 3.9 FUSE calls an operation at `ab92d23` and with the first design, and 3.0 with the second. `hotdir` makes 7.0,
6.9 and 2.9, and sends 5.4, 10.7 and 7.2 messages. The first design ran `farm` at 85,400, 63,900 and 84,300 a second, beside 70,100, 72,100 and 86,200 for `ab92d23`, and `hotdir` at
10,000 beside 14,000. What does cost is a program that makes several calls on each path, such as `ls -l`: each now needs its own `LOOKUP`.

## Attributes that are valid before they are stored

Six threads that `stat` a file saw an old mtime 10 times in 14.7 million. From Linux 6.13 the kernel clears an inode's "invalid" mask, then stores the timeout,
then the fields, and `stat` reads all three without a lock. The first boundary had written this down as beyond help.

| option | |
|---|---|
| No timeout on attributes, ever | Exact. Every cached `read` then costs a request, since the timeout is what keeps a paused node from serving its pages. |
| A new inode for each version of a file | Exact, and cheap. But a lookup that changes the inode detaches a bind mount of the file, and shows open ones as deleted. Not built. |
| Give changed attributes no timeout | Closes half of it. The *earlier* timeout is still running when the mask is cleared. |
| **Make the kernel discard the reply** | Chosen. `stat` is filled in from the reply even if the inode is not. So an invalidation goes just before each reply until the earlier timeout has ended. |

A mode or a smaller size must reach the inode, so that reply waits instead. That is affordable because the timeout is now 20 ms and not 500: a call by path
sends its own `LOOKUP` anyway, and the timeout only has to last until the `getattr` that follows.

## Dentries

Expiring one takes its directory's `i_rwsem`, and a lookup holds that while it waits for the very lock that is going. The gate existed to avoid this. Now the
lock is *lent* back to local callers until the dentries have gone, so a lookup is simply answered, with no timeout. A local *change* that needs more than the node
holds still blocks the notification, and the timeout is waited out. It is an eighth of the time for which the directory had been quiet. At first a
node's own changes counted too, so that an untar looked up every component of every path. They no longer do.

A revalidating lookup holds no lock, so its timeout can be applied after our notification. The old code allowed half a second for that. But the same thread
nearly always asks again at once, for the next component, and that proves that it has acted. This *receipt* turned out to be what three other races needed too.

Dropping a dentry, where the kernel cannot merely expire it (before 6.5), would detach mounts and break `getcwd`. Those kernels always wait.

## What a removal marks dead

The simulator found what neither design had foreseen. After `rmdir` the kernel marks dead the directory that *it* looked up. If another node had swapped in another
meanwhile, a live directory said `ENOENT` for good to those who worked in it. So the file system now asks, under the lock, whether the victim is the one that
the kernel means. If it is not, the call is sent back with `ESTALE`, and finds an inode that nobody else has.

The kernel retries only once, and `torture` soon met a rename that had none left, and failed with `EBUSY`: it had already been sent back to end a dentry's timeout. Our first
mend gave that retry its private inode if the target was empty. It changed nothing, since `torture`'s targets are not empty, and the same seed failed again. Now such a rename
waits the timeout out and keeps its retry. A thread could also still count as retrying in its *next* call, if its second try had ended with a failed lookup.
`rmdir` failed in the same way next. Waiting would cost `rm -r` half a second a directory, so its first try now runs with the removal forbidden: it gives its true error, or is sent back for
a private inode. The price is that `inotify` on that directory itself hears nothing.

## Zeros past the end, and the price of the page cache

A cached `read` that overlaps another node's `O_TRUNC` gave zeros in 1% of saves. Holding the lock until the readers have found the new end brought that to between 1 in 17,000 and
1 in 90,000. The rest cannot be prevented while `read` goes through the page cache, since the kernel may decline any smaller size.

Opening every file with `FOPEN_DIRECT_IO` would end it. On 16 nodes with the disk in memory, warm `farm` then made 38,900, 41,100 and 38,300 a second against 39,900, 41,300 and 42,300,
so by that measure the cache is worth only 4%. We kept it all the same. A node has no data cache of its own, so every `read` of a texture would cross the SAN, whose one link is already the limit on
separate machines, and small reads would lose the kernel's read-ahead. A data cache in the node would remove both objections, and is the way to close this.

## Closes

A read-only descriptor used to send no `FLUSH`, which saved a request for each `open`. But any close ends its process's `fcntl` locks on the file, and a reply can
get that right, so it does now (xfstests generic/478).
