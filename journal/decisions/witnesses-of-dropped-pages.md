# A copy into a dropped page fails the next confirmation

## The problem

[What is read into a shared mapping was lost](../bugs/read-into-a-mapping-was-lost.md) if its pages were dropped while the kernel had them pinned, and `msync` and `fsync` succeeded.
A tester (a model) showed it for `O_DIRECT`, a second mount, an overlay, `process_vm_writev` and a ring's worker. No request tells of a pin, and two of the drops are the kernel's own.

But a pin makes its page dirty, so a write-back comes before every such drop. The node takes a reference to the page then, and compares it later (`cache/witnesses.rs`).

## The options

| Question | Option | Outcome |
|---|---|---|
| How to get the page | `splice` the `WRITE` from the device | A trial: no silent loss in 7,450 tries, against 155 in 19,909. But a request must fit in a pipe, so it has 255 pages, and a write of 1 MiB would no longer be atomic. |
| | **`splice` the page from the node's own mount, before the write-back is answered** | Chosen. The descriptor comes from an event of fanotify, so that it passes the read gate while the lease has lapsed. |
| When a change is a loss | No write-back follows in 200 ms | The trial. A slow copy would fail falsely. |
| | **The page is absent, or a fill has replaced it** | Chosen. It needs no clock. |
| When to let go | Never, and fail past 256 MiB | The trial. 300 MiB of plain stores got `EIO`. |
| | Past 128 pipes, the oldest of the file that has most | [Idle files kept the room.](../bugs/idle-mappings-crowded-out-the-witnesses.md) |
| | Past 32 MiB, those longest without a write-back | Pages in pipes count against their user, and this is half of the default allowance. A stalled read beside a busy mapping was lost in silence. |
| | **The same, once a look at all threads has found no copy into them** | Chosen (`witnesses/room.rs`). Write-backs wait for it only past 48 MiB, and for a second. |
| | When the machine's counts of pins (`nr_foll_pin_acquired`) balance | Not built. One registered buffer keeps them apart for good. |
| When other nodes hear | By the clock, every 0.3 s | Their `fsync` succeeded for up to a second. |
| | Their `fsync` asks every opener | Not built. It would wait for silent readers. |
| | **It asks those who have filled pages for stores** | Chosen (`fs/src/data/lost_copies.rs`). |
| What to do | Write the changed bytes | Not built. They could undo a later write of the same bytes as the page had before. |
| | **Record a loss in the file** | Chosen. It is reported as a store that found no space is. |

## Kernels whose `splice` copies

On Debian's 6.12.124 and 7.3.11, `fuse_splice_read` copies if the descriptor has `FOPEN_DIRECT_IO`, as all of the node's own had. That direct read waited for the write-back that was waiting for it.
So the first `msync` of each page took the 3 s after which the node gives up, no page had a witness, and a lost copy was confirmed.

| Option | Outcome |
|---|---|
| Probe, and take no witnesses there | Mends the 3 s, and leaves the loss silent. |
| Map the page, and `vmsplice` it | Not built. It needs the same cached descriptor, since mapping a direct one drops all pages. |
| **Answer that one open without `FOPEN_DIRECT_IO`** | Chosen. In an emulated guest of 6.12, an `msync` went from 3.1 s to 0.03 s. The node marks it by `O_DSYNC`, which fanotify passes on, and which means nothing to a reader. |

The tests are `exactness::pins` and `an_msync_does_not_wait_for_the_look_at_its_page`, in a guest.

## What the mount says

With `--writable-mappings` a node logs what [the probe](guests-and-probes.md#probes) has found. It can report a lost copy if `splice` holds the page, and a drop waits for a write-back. Debian's 6.12 lacks the second, and no kernel at hand the first.

On 6.12, `a_lost_read_fails_the_close_of_a_reader_that_has_the_lock` failed once, and then passed 26 times. Probably the page's first write-back came just before the drop. `a_mount_says_truly_whether_its_kernel_lets_it_report_a_lost_read` forces that order. It demands the error if the log has promised it, and otherwise that the page really goes under its write-back.
Where the log admits the gap, the other tests in `exactness::pins` sync their page first, so that it has a witness.

A wrong guess was that to hold back the node's own `syncfs` would fix the order. The first version of that test demanded a silent loss on 6.12, and in its third run the loss was reported. Probably the kernel had written the page back by itself.

| To close that gap | Outcome |
|---|---|
| Record a loss if a write-back finds its page gone | Not built. Plain stores beside another `mmap` would get `EIO`, as those of SQLite's WAL are. |
| Take the witness at the fill | Not built. Pages that are only read would use up the room, and a gap stays between the reply and the `splice`. |
| Wait for write-backs before a drop | Not built. The kernel's own drop in `fuse_file_mmap` sends no request. |

## What is left

- The bytes are not saved, and the mapping shows the old ones.
- A copy goes unnoticed if copies are aimed at [over 256 MiB](../bugs/large-and-asynchronous-copies-lost-their-witnesses.md), or outlasts the file's last mapper. So does one that the look misses, if it outlasts 32 MiB of later write-backs or [an upgrade](../bugs/a-copy-was-lost-across-an-upgrade.md), and one into a page that the node could not reach in 3 s.
- Before Linux 6.16 a page can go before its first write-back has arrived, and then has no witness. [The mount says so](#what-the-mount-says).

## Cost

The first write-back of a page waits for a call of the node's own, which takes up to 64 pages. That call opens the file, which `inotify` shows. So [a file with a write lease gets no witness](../bugs/a-store-broke-its-own-lease.md).
Eight such calls run at a time. Without that bound, 400 mapped files once took a busy node to 259 threads.
Each confirmation and unlock of a mapped file compares its witnesses, up to 32 MiB, and so does the node every 0.3 s. They take up to 96 MiB of memory and 3,100 descriptors, and [more](../bugs/large-and-asynchronous-copies-lost-their-witnesses.md#cost) while a copy may be under way.
Past 32 MiB, each 16 MiB of write-backs cost a read in `/proc` for each of the machine's threads. A file's first fill for stores takes one more lock. An `fsync` of a file that may be open elsewhere asks a keeper, and waits for the nodes that have that lock, even silent ones. No times were measured.

## Test

`exactness::pins::no_pinned_page_is_lost_quietly_…`, and the tests named `…_is_not_lost_quietly_…` in `exactness::copies` and `exactness::rings`. These were expected failures that demanded the bytes. They now demand the bytes or an error.
The tests named `a_lost_read_…` there cover the room and other nodes. `exactness::lost_copies` shows that plain stores get no error.

A second reader (a model) checked those five. Their scenes are unchanged. Each fails on a silent loss, and also on an error without a loss.
None would notice any more that the bytes are still lost: `tests/known-bugs/bytes` shows that.
