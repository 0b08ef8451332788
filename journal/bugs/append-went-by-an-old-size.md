# An append went by the size from before another node's truncate

Outside, for an append that overlaps another node's change.

## How it showed

After another node had emptied a log, an append under `ulimit -f` was killed by `SIGXFSZ`. Without a limit, the descriptor's offset was wrong from then on.

## Cause

The kernel checks the limit against `i_size` and adds the count to it, before the node hears of the write. Only growth was announced.

## Fix

A truncate tells the nodes that have the file open. Those that have it open for writing lower their kernel's size, as does an open with `O_APPEND`.

## Why only Linux can end it

For the offset of an append that another node's has overtaken. Its bytes go to the right place. [The terms](../decisions/what-counts-as-outside.md) say what counts. This holds for 6.1, 6.12 and 7.3.

**The path.** `fuse_direct_write_iter` takes the inode's lock, and `generic_write_checks` sets the position to `i_size`. Only then is a request sent. `fuse_direct_io` adds the reply's count to that position.
`fuse_file_llseek` answers `SEEK_CUR` from it, without a request. So two kernels with the same size pick the same position before either node has heard of a write. One of the two appends must go elsewhere, or fail.

| Lever | Why it fails |
|---|---|
| The reply | It has only a count, and `fuse_send_write` turns one that is larger than the request into `EIO`. |
| Have the call start again | `fuse_dev_do_write` refuses the restart codes as a reply's error. |
| Fail the overtaken append, or write nothing of it | That ends the wrong offset, and shared logs with it (term 1). `EINTR` was tried, in "Try to refuse a punch beside another thread's mapping, and an overtaken append". The test below passed, since Rust's library calls again. But two shells that each appended 1,000 lines to one log got 997 errors. |
| `FOPEN_NONSEEKABLE` or `FOPEN_STREAM` for `O_APPEND` | Every `ftell` of a log would fail, also with one writer (term 1). And `F_SETFL` and `RWF_APPEND` append through a descriptor that was opened without the flag. |
| Write through the page cache | `fuse_cache_write_iter` asks for the size first only with `WRITEBACK_CACHE`, under which the kernel ignores the server's. A size that was asked for could be overtaken too. |
| The node seeks on a copy of the descriptor | The kernel stores the position after the reply, and the program's next call can come before the node's. |
| The node keeps the inode locked in its own kernel, except in its turn | That does stop an appender before it picks. But a waiter sends nothing, so the turn must circle without pause among all nodes that have the file open for writing, and hold up every write, `fsync` and `SEEK_END` there. And a node that is killed lets go out of turn. So this narrows it, and still needs the failure above. Not built. |

**The smallest change** lets the reply to an append say where it went, and `fuse_direct_io` go by that. `fuse_write_flags` must also pass on `IOCB_APPEND`.

**NFS** (`nfs_file_write`) and **CephFS** (`ceph_write_iter`) fetch the size and write there. CephFS looks once more when it has the right to write. So their offset is where the bytes went, but nothing in either client keeps another from picking the same place.

## Test

`exactness::appends::an_append_goes_by_the_size_that_another_node_has_cut_the_file_to`. For the rest, `the_offset_after_an_overtaken_append_is_its_end` there.

## Cost

A new message, in version 5 of the protocol. A truncate that shortens a file asks who has it open, and [waits for them](a-thread-that-runs-late-undoes-news.md#a-size-that-must-be-lowered).
