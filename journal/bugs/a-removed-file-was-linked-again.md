# A removed file was linked again after a takeover

Found by a tester (a model). A job published a file of `O_TMPFILE` by `linkat`, and another node removed that name. After a takeover a second `linkat` brought the file back, where it must say `ENOENT`.

## Cause

The descriptor's record said for good that it had been opened without a name, so a successor let its file be linked. That was hidden while every takeover told the kernel the file's count of links.

## Fix

The first link clears that mark. It costs a pass over the mount's descriptors.

## Test

`an_unnamed_file_that_has_had_a_name_gets_no_other_after_a_takeover`, in `tests/rejoining/begun.rs`.
