# Many links, or names chosen to collide, stalled a node until it was fenced

## How it showed

An ordinary user made 200,000 links to one file, or held as many lookups of a FIFO, or made 60,000 files whose names collide under `FxHash`.
When the kernel forgot them, the node wrote no heartbeat for seconds and was fenced.

## Cause

Forgetting an inode searched a list of all its file's inodes. The table of names had a hash without a key. And a `BATCH_FORGET` of 65,000 inodes was served without a yield.

## Fix

A file's inodes are in an ordered map, and the table of names has a random key. A batch of forgets yields, and so does the expiry of a file's attributes.
A file can have 262,144 links.

Some calls still look at every inode of their file, and thousands of them can wake together. So all calls that have had to wait share one turn of 2 ms (`Crowd`), and a heartbeat waits
for the slowest of them rather than for their sum.

The other tables and loops that a user can grow:

| what | why it is safe |
|---|---|
| Directory entries and extended attributes on the disk | SipHash under the volume's key |
| Hints about names | Fixed size. A collision spoils a guess, which is checked under the locks |
| The names that compete with `lost+found` in a repair | An ordered map now |
| Tables by file, block, lock, thread, user or request | The user does not choose the number. To pick *n* that collide he must make about *n*² |
| The directories that one name has stood for | Each had a list of all the earlier ones. Now only the last has |
| Deleted files that are still open | A sweep of them yields now |
| Byte-range locks, mappings, attributes, ancestors | See [long-turns.md](../decisions/long-turns.md) |

## Test

`cli/tests/crowding.rs`, `a_file_gets_only_so_many_links_and_can_still_be_moved`, and `a_crowd_that_wakes_together_lets_others_run_between_its_members`.

## Cost

The limit on links. A call that has waited reads the clock twice more at each step.
