# Files that are opened just as they lose their names stop all deleting on a node

**Open.**

## How it showed

In a simulated test, each of some thousands of files is opened right after its last name has been removed. Then the `unlink` of a file that nobody has open says `ENOSPC`.

## Cause

A user's limit on deleted files that are open is applied when he removes a name, and these were not open then. A removed file stays for a moment, and an open in that moment is not refused.
At two and a half times the limit the ledger lists no more orphans (`ORPHANS_MAX`), and every deletion needs one.

## What was tried

Nothing yet. Such an open could be refused once the ledger is past the limit for all users.

## Test

`files_that_are_opened_just_as_they_lose_their_names_do_not_stop_the_deleting_of_others`, in `crates/fs/tests/fs/ledger.rs`, is expected to fail.
