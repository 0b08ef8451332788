# A raise of a size that was dropped half way kept the file's lock for good

## How it showed

One of 1,000 fresh seeds of `ALLMEND_SIM=hot,cached --syscalls` never ended (7100758, on the code after `88b82143`). Its thread was busy at a virtual 0.44 s, in `take_back_contents`.
A campaign has no limit in real time, so it reported nothing.

## Cause

A lookup gives up on a file's attributes after 30 ms. Fetching those can raise the size of an open inode (`fs/src/data/unheard.rs`), and here the notification waited for a processor for that long.
So `raise_size` was dropped after it had set `is_rising`. A write then lifted the floor to the same size, so every later raise was needless, and none cleared the flag.

The size never counted as reached again. The next recall of the lock raised it in a loop that awaited nothing. From the code, a real node would keep that lock and a processor until the file grew or was closed there, and calls that need the size would say `EIO`. That was not tried on a real mount.

## Fix

The file system may drop any future that it has from the kernel's cache. So `extended` moves a raise that has to wait into a task of its own.

Only to clear the flag on a drop would have left the notification on its way unwatched. It could then have come after a smaller size.

A wrong guess was that the recall waited for fewer receipts than `has_reached` counts on. Each of those is among the file's too.

## Test

`a_raise_ends_though_the_file_system_has_given_up_on_it`, in `crates/fuse/src/cache/size/tests.rs`.
