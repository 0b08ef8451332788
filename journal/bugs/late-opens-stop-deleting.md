# Files that are opened just as they lose their names stop all deleting on a node

## How it showed

In a simulated test, each of some thousands of files is opened right after its last name has been removed. Then the `unlink` of a file that nobody has open says `ENOSPC`.

## Cause

A user's limit on deleted files that are open is applied when he removes a name, and these were not open then. A removed file stays for a moment, and an open in that moment is not refused.
At two and a half times the limit the ledger lists no more orphans (`ORPHANS_MAX`), and every deletion needs one.

## Fix

A user who is at his limit can delete only files that nobody has open. The transaction that takes the last name of such a file now marks it as *deleting*, so nobody opens it afterwards.
To refuse the open would not have done: the node that opens knows nothing of the ledger that lists the file.

## Test

The two tests of files that are opened `just_as_they_lose_their_names`, in `crates/fs/tests/fs/ledger.rs`.

## Cost

While he is at his limit, what he deletes has no second of grace. An `open` that had looked the name up walks its path again, and a descriptor from `O_PATH` gives `ESTALE`.
