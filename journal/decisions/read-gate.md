# The read gate

## The problem

At a file's end, `sendfile`, `splice` and asynchronous reads send no request. On a paused node they found the old end, also after the fence. To raise the size makes them ask, but
[killed appenders](../bugs/a-hidden-end-killed-appenders.md) on a node that came back. On a dead node the size is raised, and [a seek could see that](../bugs/a-seek-found-the-hidden-end.md).
The watchdog had to choose between the two wrong answers, and gave the seek 10 s.

## The design

Every read asks fanotify first (`rw_verify_area`). The file system has a `FAN_ACCESS_PERM` mark, and each mount has one that ignores it. The watchdog flushes the mounts' marks when the lease ends.
A read that is held up has the node mark its mount again, once it has a lease. So a container's new mount needs nothing special, and neither does the end of a pause.

- One mark with both masks would cover all mounts. But to take the ignoring away names a path, and the check of that path's permissions asks the paused node. Only a flush names none.
- The mark must be there before the first `open`, since newer kernels decide then whether a file is ever asked about. So programs' requests are held back while it is made.
  Its own check of the root is answered without the root's lock, which a dead node may hold.
- To hand over an event the kernel opens its file, and fails the read if it cannot. So a thread of the node takes the events, whose opens are answered at once, also for a file that has been removed.
- The mark has a side effect that nobody had expected: on Linux 7.3 the kernel no longer gives `ETXTBSY`. Every one of 2,400 running programs could be emptied. By memory of the source, `exe_file_deny_write_access` skips
  a file that a listener may have to fill. The node kept writers from programs only between the aliases of a file, and now does so within one inode too.

## On a dead mount

The gate could stay shut for good, and then neither the size of 2^62 nor the seeks on the board would be needed. But fanotify cannot tell a `read` from a `sendfile`, and fails both with `EPERM`.
It has no way to give `ENOTCONN`, which is what a fenced node's mount is promised to give for every call, and how scripts know a dead mount.
That was built, in the commit *Keep the read gate shut on a dead mount, and raise no size there*. A plain `read` said "Operation not permitted". It also showed that the reads which a node had taken from the queue
before it died hung for as long as the gate was kept. The watchdog now fails those by number.

So the gate stays shut only until the sizes are raised. That is enough to end the choice: seeks are now waited for without a limit, and reads wait with them.
It stays shut for good only where the sizes cannot be raised, as after `umount -f`. There `EPERM` takes the place of a wrong answer.

A `copy_file_range` that waits at the gate [has read the size already](../bugs/a-false-end-between-two-nodes.md). So the reads that are waiting fail with `EPERM` after all, if the sizes were raised only after other nodes could have gone on.

Two wrong errors were found later, both for reads that wait at the gate when their node ends:

- `EPERM`, if the node died while the kernel was opening the file of an event for it. A node now takes no event until it has a lease.
- `ECONNABORTED`, for 40 of 40 reads on a node that was paused, fenced and woken. They sent their requests just as the watchdog ended the connection. It now fails requests for 0.3 s first.
  To do so only if the gate's queue had events was not enough: the test still failed in 2 runs of 3, probably since the node had been paused on its way to take them.

## Cost

The caller's processor time, on two mounts of one release build, of which one had the marks. Medians of 201 alternating rounds, with caller and node on one core:

| | without | with |
|---|--:|--:|
| `sendfile` at the end, which sends no request | 265 ns | 400 ns |
| `pread` of 4 KiB | 3,930 ns | 4,010 ns |
| `open` and `close` | 12,200 ns | 10,400 ns |

So a read costs about 0.1 µs more. That is little beside a request, but will show once reads are served from the page cache. What the marks add to an `open` is lost in the difference between the two nodes.

Each node takes one of root's 128 fanotify groups, and [is refused if none is left](../bugs/a-node-served-without-its-read-gate.md). For any other reason too, a fresh mount without a gate or a watchdog is refused. It used to go on with a line in the log. The group is replaced where it would [break a write lease](../bugs/the-gate-breaks-a-write-lease.md).

## Test

`tests/coherence/silent_kernel.rs`.
