# An append went by the size from before another node's truncate

Open for an append that overlaps another node's change.

## How it showed

After another node had emptied a log, an append under `ulimit -f` was killed by `SIGXFSZ`. Without a limit, the descriptor's offset was wrong from then on.

## Cause

The kernel checks the limit against `i_size` and adds the count to it, before the node hears of the write. Only growth was announced.

## Fix

A truncate tells the nodes that have the file open. Those that have it open for writing lower their kernel's size, as does an open with `O_APPEND`.

## Why there is no fix

For the offset of an append that another node's has overtaken. Its bytes go to the right place.

- `generic_write_checks` sets the position to `i_size` before any request is sent, so no lock of ours can cover that moment. With two appenders at once, one goes by an old size.
- `fuse_direct_io` adds the reply's count to that position. The reply has nothing else, and `fuse_send_write` turns a count larger than the request into `EIO`.
- The call cannot be made to start again: `fuse_dev_do_write` refuses the restart codes as a reply's error.
- `fuse_file_llseek` answers `SEEK_CUR` without a request. A seek by the node on a copy of the descriptor would race with the program's next call.

So an overtaken append has a wrong offset or fails, however slowly the node goes. To fail it with `EINTR` was tried, in "Try to refuse a punch beside another thread's mapping, and an overtaken append".
The test below then passed, since Rust's library calls again. But two shells that each appended 1,000 lines to one log got 997 errors. It was taken out.

## Test

`exactness::appends::an_append_goes_by_the_size_that_another_node_has_cut_the_file_to`. For the rest, `the_offset_after_an_overtaken_append_is_its_end` there.

## Cost

A new message, in version 5 of the protocol. A truncate that shortens a file asks who has it open, and waits up to a second for them.
