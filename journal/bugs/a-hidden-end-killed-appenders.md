# Hiding a paused node's old ends killed appenders on a healthy one

## How it showed

In no release. A node was paused for 0.3 to 2.3 s at a time, and never fenced. Programs had a file open for reading, and now and then opened it again to append, under an `RLIMIT_FSIZE` of 1 GiB.
They got `SIGXFSZ` and `EFBIG` in a file of 5 kB: 2 of 233 appends with `O_APPEND`, and over half of those with `RWF_APPEND` or `F_SETFL`. And `FIONREAD` said 0 for a file that had bytes left, in three calls of four.

## Cause

On a paused node `sendfile` and asynchronous reads [find a file's old end](pages-stay-behind-a-busy-one.md#what-was-tried) without a request. To make them ask, the watchdog raised the kernel's size to 2^62
after half a second of silence, for each file that was open only for reading. The node lowered it when it came back. Whatever takes that size without asking went wrong in between.

## Fix

The watchdog again raises sizes only once its node has ended, and the old end is an open bug as before.

Every open for writing could have waited for the true size. But `FIONREAD` (`do_vfs_ioctl`) and `statx` with `AT_STATX_DONT_SYNC` send no request, so no answer of ours can put them right.
And `filemap_splice_read` reads the size after it has taken the last page, so a raise between the two would hand out zeros. The watchdog cannot learn whether its node has been fenced, and short stalls are far commoner than fences.

## Test

`a_pause_leaves_the_size_of_an_open_file_alone`, in `tests/coherence/stale_pages.rs`.
