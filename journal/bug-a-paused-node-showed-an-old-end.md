# A paused node showed a file's old end

Open for a file that is open for writing on that node, or in which a seek or a read of pages is under way.

## How it showed

A node with a log open was paused and fenced, and another appended. `sendfile` and reads by AIO or io_uring on the first went on finding the old end, where `read` waited.

## Cause

At `i_size` those return 0 without a request (`filemap_splice_read`, `fuse_direct_IO`). The watchdog dropped a silent node's pages, but raised the sizes only for a dead one.

## Fix

It now raises them for a silent node too, so such a read has to ask. It waits, and fails if the node turns out to be fenced.
A node that comes back must know of every raise, wherever it was stopped. So the two agree on each inode through a word on the board (`fuse/src/kernel/ends.rs`).
The node then counts the size as too large, and lowers it as it does after another node's truncate.

## What was tried

Three cases are left out, since the raise would make another answer wrong, even after a short pause that costs no fence.

- A descriptor that can write. `generic_write_checks` gives an append `i_size` for its offset, and kills a program whose `RLIMIT_FSIZE` is lower, before any request is sent.
- A seek to the end that has been sent. `generic_file_llseek` returns `i_size` after the reply.
- A page that is being read, also by a call that began before the watchdog acted. If the node had decided on its reply, `splice` would hand out the zeros behind the last byte.

The watchdog cannot learn whether its node has been fenced. To end the mount once it might have been would end every mount of a cluster that is paused as a whole.

## Test

`on_a_node_that_was_paused_and_fenced_no_read_finds_an_old_end` and `after_a_pause_files_have_their_true_ends_again_and_an_append_its_offset`, in `crates/cli/tests/stale_pages.rs`, and the tests in `ends.rs`.
For the rest, `on_a_paused_node_sendfile_finds_no_old_end_of_a_file_that_is_open_for_writing`.

## Cost

After a pause of half a second the node makes a `stat` of its own for each file that is open for reading. Until then, what shows the kernel's size without asking shows 2^62: `FIONREAD`, and `statx` with `AT_STATX_DONT_SYNC`.
