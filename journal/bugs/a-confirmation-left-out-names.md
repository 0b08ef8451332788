# A kill undid changes of names that had been confirmed

A tester (a model) found both on a plain mount of 0.2.0. Since every change waits for the disk, they took `--buffered`.

## A read-only close confirmed no path

A job renamed a directory, and then read and closed a file by the new path. After a kill that path said `ENOENT`.

The close waited only if the file itself had a change that was not durable. A new name of a directory or a symbolic link changes no inode below it.

Now the node remembers the last transaction that has given a name to either, and such a close waits for that too. To walk up from the file would miss links, and would wait for every create beside it.
With `--rejoin` no walk passes a name that is not durable, so nothing changes there.

**Cost.** On other mounts, a reader's close waits for a commit if a `mkdir`, a `symlink` or such a rename is not durable yet, wherever that was.

## The removal of a file that was open elsewhere was undone

So was its rename, and a rename over it. A change to such a file must be durable when it returns, but there were two ways to confirm a change, and these calls used the one that names no file.

Now there is one, `confirm_change`, which takes all the files whose `ctime` the call has changed. Reading the other callers found a create with `O_TRUNC` that has lost the race for its name, also with a raised `--confirm-within`.

**Cost.** With `--buffered`, the removal or rename of a file that another node has ever locked asks its keeper who has it open.

## Tests

`tests/exactness/confirming.rs`. The test of that create first passed without the fix: its file was not empty, so the other node fetched the new size, which takes a commit.
