# A cached read ends short before its error

This is open. Testers (models) found it [at a damaged block](../checks/cached-reads-and-programs-at-0ffce882.md#finds), and [at the fence](../decisions/cached-reads.md) of a node without `--rejoin`. The next call has the error, but `tar` takes the short count for a file that has shrunk.

## Cause

`filemap_read` and `filemap_splice_read` copy page by page, and return what they have copied when a later page fails. So they do on ext4.

## Why no answer of the node's can end it

Take two programs that have just opened a file whose block 50 is damaged. One reads the first 128 KiB and must get them. The other reads 1 MiB and should get `EIO`.
Until both have copied those 128 KiB, their kernels can send the very same requests, since the read-ahead caps a fill and no request has the call's length. After that no reply takes the count back.
So the node can only fail both or neither. The same holds for a fence that comes after the first page.

This is an argument from the kernel's source, and no second reader has checked it. None of these was built:

| Option | Why not |
|---|---|
| Once a read-ahead has met damage, fail the `GETATTR` with which each read begins | It has no offset, so sound parts of the file could not be read. The call that finds the damage would still end short. |
| Let later opens of such a file bypass the cache | The first reader is not helped, and the file could no longer be mapped shared. |
| Fail the `close` of a descriptor whose fill has failed | The read is as short as before. `tar` would exit with 2 and not 1, and a salvage by `dd conv=noerror` would fail at its end. |
| Cache no reads | It ends the bug, and shared mappings with it. A descriptor with `O_DIRECT` or `O_RDWR` has that already. |

## Test

[short_read_at_damage.py](../../tests/known-bugs/bytes/short_read_at_damage.py), which is expected to fail.
