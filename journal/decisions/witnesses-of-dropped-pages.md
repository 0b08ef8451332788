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
| | **Past 32 MiB, those longest without a write-back** | Chosen. Pages in pipes count against their user, and this is half of the default allowance. |
| What to do | Write the changed bytes | Not built. They could undo a later write of the same bytes as the page had before. |
| | **Record a loss in the file** | Chosen. It is reported as a store that found no space is. |

## What is left

- The bytes are not saved, and the mapping shows the old ones.
- A copy goes unnoticed if its pin outlasts 32 MiB of later write-backs or the file's last mapper, and [some that outlast an upgrade](../bugs/a-copy-was-lost-across-an-upgrade.md). So does one into a page that the node could not reach in 3 s.
- Another node's `fsync` fails only once this one has looked, which it does every 0.3 s. It can take two looks.
- Before Linux 6.16 a page can go before its write-back has arrived, and then has no witness. No such kernel was tried.

## Cost

The first write-back of a page waits for a call of the node's own, which takes up to 64 pages. That call opens the file, which `inotify` shows. So [a file with a write lease gets no witness](../bugs/a-store-broke-its-own-lease.md).
Eight such calls run at a time. Without that bound, 400 mapped files once took a busy node to 259 threads.
Each confirmation and unlock of a mapped file compares its witnesses, up to 32 MiB, and so does the node every 0.3 s. They take up to 64 MiB of memory and 2,050 descriptors. No times were measured.

## Test

`exactness::pins::no_pinned_page_is_lost_quietly_…`, and the tests named `…_is_not_lost_quietly_…` in `exactness::copies` and `exactness::rings`. These were expected failures that demanded the bytes. They now demand the bytes or an error.
`exactness::lost_copies` shows that plain stores get no error.

A second reader (a model) checked those five. Their scenes are unchanged. Each fails on a silent loss, and also on an error without a loss.
None would notice any more that the bytes are still lost: `tests/known-bugs/bytes` shows that.
