# `process_vm_writev` into a shared mapping is lost

**Open,** but [no longer for a `read` or a `stat` of the file](../decisions/mappers.md). A fix was undone, since it let any reader of a file stall other nodes and fail their `fsync`.

A copy that is lost now [fails the next confirmation](../decisions/witnesses-of-dropped-pages.md), within the limits given there.

## How it showed

Found by an independent tester of what programs see. One `process_vm_writev` filled a mapping of 8 MiB, while another node read one byte of the file each millisecond.
The call and `fsync` succeeded, and bytes were missing in 38 of 40 rounds.

## Cause

The kernel pins up to 1,024 pages, faulting each in, and then copies to them. A drop in between [ignores the pins](read-into-a-mapping-was-lost.md), so the bytes go to pages that belong to no file.

## What was tried

A fill names the thread that has faulted. In 25e80a2 the node looked whether that was in `process_vm_writev`. If so, a recall or a `read` on the same node waited until it had left the call.
The wait ended after 3 s, and a recall then recorded a loss, so that `fsync` failed. An independent tester of that fix broke it in three ways:

- A job that is stopped as its call returns still shows the call in `/proc`. Each read of the file then took 3 s, and `fsync` said `EIO` on every node with nothing lost.
  A user who might only read the file could do that with a private mapping, if anybody on that node had it open for reading and writing.
- Many short calls counted as one long one, since the recall served each new fill. Another node's read took 3 s, and the pages then went in the middle of a call after all.
- A node that may not read a thread's kernel stack took a copy *out of* a mapping for one into it, with the same stall and `EIO`.

That was worse than the loss of a rare call, so it was undone. Another attempt must wait only for the calls that were under way when the recall began, and only for those that can change the file.

It would still be incomplete. To pin a page that is present sends no request, and no file in `/proc` says that a page is pinned: `kpagecount` counts mappings, and `nr_foll_pin_acquired` is one inexact sum for the machine.
So a call that finds its pages present is not known to the node, nor one that begins between the last look and the drop.

The node could write the call's bytes itself at its next fill, as it does for a read. But the last pages of a call are followed by no fill. And a read-ahead does not keep its thread waiting, so the
node's write could land on top of what the program has stored since. That was not built.

## Test

In `exactness::copies`, `a_copy_into_a_mapping_is_kept_though_another_node_opens_the_file_meanwhile` is expected to fail. `a_reader_who_is_stopped_after_a_copy_fails_nobodys_sync` guards against the first of the bugs above.
