# One user's deleted files gave everybody `ENOSPC`

## How it showed

One user kept 64,000 files without a name alive by mapping them. Another could then neither make an `O_TMPFILE`, nor unlink or replace a file that was open, on a volume that was nearly empty.

## Cause

Such files take cells of the node's ledger, and their limit was the node's. An unlink that is forwarded to a directory's owner takes a cell there, so the user did not even have to be on that node.

## Fix

Each orphan counts against the user who took its last name, on the node that lists it. A user may have a quarter of the cells, as the node could before, and no more than he leaves free of 18/32 of them.
So the second hoarder gets 5/32, the third 2.5/32, and somebody with a few files is refused only after a dozen of them. A forwarded call that an owner refuses for this is run by the asker, against the user's share there.

The counts are in memory only. Adopted orphans count against nobody, but lessen what is free.

Charging the file's owner would need no caller, but a hoarder could then keep others from replacing his files. As it is, he can use up the share of somebody who deletes tens of thousands of files that he holds open.

## A dozen ids

A review noted that a job with a range of subordinate ids has a dozen: the 14th hoarder got no file at all. Another 32nd of the cells is now open to any user for his first eight files, so it takes one id for every 256 cells, and over 50 on the smallest ledger.

## Test

`dozens_of_users_who_hoard_deleted_files_leave_room_for_a_few_of_anothers`, `users_who_hoard_deleted_files_leave_room_for_those_of_the_next` and `deleting_open_files_through_an_owner_takes_only_the_callers_share_there`, in `fs/tests/fs/ledger.rs`.
