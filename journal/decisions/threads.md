# A node's threads are bounded, and one that cannot be started costs only time

## The problem

A node that loses its lease drops the pages of all open files. The drop of a dirty page blocks until the disk is back, and the pool of notifiers got a
thread whenever its line had stood still for 2 ms. Each of those starts a second, without the device in its table of descriptors. If either could not be
started, the node stopped. So did tokio's `spawn_blocking`, which panics when it has no thread and gets none.

With 5,000 dirty mapped files and the disk paused for 15 s:

| | Threads when idle | Most threads | The job ends, after the disk is back |
|---|--:|--:|--:|
| `4eb8f01` | 2 | 10,001 | 1.8 s |
| Now | 7 | 69 | 1.5 s |

## Options

Only the last was built.

- **A hard limit on the pool.** It can deadlock. A drop may block on a page whose `READ` waits for another drop, and that one would be in line for ever.
  And the drops of clean files, on which right answers depend, would wait behind the dirty ones.
- **A limit on all drops of mapped files, in the adapter.** The write-backs of the files that have the turns may wait for a directory on another node, which waits for a recall here, which waits for a turn.
- **A limit where the fan-out is, and a soft one on the pool.** Only a few loops start work for every file: the drop at the lease's end or in a leave, and the saving of stores.
  They take 32 and 8 files at a time, and files that cannot be dirty pass them. No recall waits for those turns. All other work is on behalf of a waiting call.
  A pool runs 128 such jobs at once, and one more for each second in which none ends, so a deadlock costs time.

Notifications, the node's own calls and looks into `/proc` each have such a pool (`mount/src/threads.rs`), since one kind waits for another. That replaced three ways of starting threads.

## When no thread can be had

To wait for one would keep a file's lock from other nodes for as long, which is worse than to stop. So each pool has two threads from the mount on. If the second thread of a job cannot be
started, the job runs on the first. A node that is killed along with its watchdog during such a job lingers until its connection is aborted.

## Test

`a_stall_of_the_disk_takes_no_thread_for_each_dirty_mapped_file` saw 802 threads for 400 files on `4eb8f01`. `a_node_that_can_start_no_more_threads_goes_on_serving` sets `RLIMIT_NPROC` to 1, and fails there too.
