# `process_vm_writev` into a shared mapping was lost

Open for a call that has needed no fill of its own when the pages go, and for a caller that the node may not trace.

## How it showed

Found by an independent tester of what programs see. One `process_vm_writev` filled a mapping of 8 MiB, while another node read one byte of the file each millisecond.
The call and `fsync` succeeded, and bytes were missing in 38 of 40 rounds.

## Cause

The kernel pins up to 1,024 pages, faulting each in, and then copies to them. A drop in between [ignores the pins](bug-read-into-a-mapping-was-lost.md), so the bytes go to pages that belong to no file.

## Fix

A fill names the thread that has faulted. The node looks whether that is in `process_vm_writev`, and if so a recall waits until it has left the call, and serves its fills meanwhile (`cache/pinners.rs`).
So does a `read` on the same node, which drops pages too. A thread that is still running when its fill comes shows no call, and is given the benefit of the doubt for 0.1 s.

The wait ends after 3 s, or one user could keep a file from every other node. A recall then records a loss, as for a page that found no space, so that `fsync` and `close` fail. A `read` on the same node
does not, since it drops only the pages that it reads.

## What was tried

To pin a page that is present sends no request, and no file in `/proc` says that a page is pinned: `kpagecount` counts mappings, and `nr_foll_pin_acquired` is one inexact sum for the machine.
So a call that finds its pages present is not known to the node, nor one that begins between the last look and the drop.

The node could write the call's bytes itself at its next fill, as it does for a read. But the last pages of a call are followed by no fill. And a read-ahead does not keep its thread waiting, so the
node's write could land on top of what the program has stored since. That was not built.

## Test

`exactness::copies`. For the rest, `a_copy_that_finds_all_its_pages_present_is_kept` there.

## Cost

Each fill of a file that is open for reading and writing costs a look in `/proc`, and about a millisecond more if its thread is not waiting for it. A recall can wait 3 s for such a copy,
and 0.1 s for a thread that was running at its fill.
