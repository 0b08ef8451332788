# A trash: files stay where they are, and records keep them

**The problem.** `rm -r` was final. A studio expects an artist to get a tree back by himself, without a backup and without root. But the farm unlinks 800 files a second, in directories that all nodes
share, and a full volume must still be emptied. So the trash may add no contended lock to a removal, and may never be the reason for a refusal.

**The floor.** A removal must leave one more durable fact, the name and its directory: about 70 bytes in a transaction that is written anyway, and no message. Somebody must find it later, which is one item in
an index that only this node writes. A restore is one lock and one transaction a name, whatever the file's size.

## Where a removed file goes

| Option | Why not, or why |
|---|---|
| Rename it into a hidden directory | Every unlink takes a second directory's lock. Files lose the protection of their directories. A name needs space. |
| Write the index's item in the removal's own transaction | Every unlink on a node queues for that index, and waits whenever a listing on another node has it. |
| Let the sweep index a file in place of freeing it, and keep of a directory only its name and mode | The first plan. It has four holes, listed below. |
| **Note the name in the file's inode, file the note in the background, and count records like links** | Chosen. |

Only the last was built. The holes in the third showed on reading it against the code:

- The sweep leaves a file that is open, and for a minute one that a rejoining node may have had open. A restore just after a crash would have missed those. So filing is a step of its own, 20 ms after the removal, and an open file can be restored.
- It sees only last names. After `cp -al v1 v2; rm -r v2`, nothing of `v2` would have come back. So every name is noted. With several records for one file, the question was which of them owns it. A count in the inode
  answers that with no owner, leaves no dangling record, and fits the bounded check, which already adds up each name's share of a file.
- A rebuilt directory loses its ACLs and attributes, and has a new id, so the records of its other files would no longer find it. Keeping the inode costs 4 KiB. It also makes a restore repeatable: what is back is simply there.
- A name that did not fit in the inode was to be shortened. An inline file of 3,600 bytes leaves room for 61 bytes of name. Now the note may split the node, and only a full volume leaves it out.

A record's key is its tree and then its time, not its time of expiry. So a change of `--keep` applies to what is there, and a listing reads only its own tree.

## Which trees

Files have no pointer to their directory, and a removal cannot lock its ancestors. Quotas have solved that with a label, so the policy is part of a quota's record. That brought `EXDEV` along, and would have broken
every job that publishes by rename from a scratch directory. No limit is at stake at the edge of a mere trash, so a file now gets its new label as it is renamed. A directory still cannot cross: its whole tree
would need relabelling, and a crash half way would miscount a later quota.

A young directory may be on the path of an old file. To keep all directories would cost the farm 35 GB a day. So a directory is marked when one of its names is kept, or counts as marked if it has ever had an owner, which is not told.

## Space

Rounds of calling in space also happen when the groups are merely busy, so they must not empty the trash. It gives way where a call is about to be refused, which holds no lock by then. One node reads the oldest
records of all bins, so that a node whose bin holds only the last hour does not lose that while another keeps last week.

## What it costs

All with `--min-age 0`, the worst case, and on a busy machine. Two clusters of 8 nodes ran `farm` side by side on the same four cores, at 1,500 operations a second for 20 s.

| | no trash | a trash on the root |
|---|---|---|
| the nodes' processor time, s | 22.8, 15.8, 17.2, 18.6, 20.9 | 20.4, 17.0, 18.2, 18.8, 19.5 |
| messages an operation, in the three calm runs | 1.76, 1.77, 1.78 | 1.84, 1.84, 1.83 |
| disk writes an operation, in those | 0.34, 0.33, 0.33 | 0.30, 0.30, 0.30 |
| `rm -r` of 30,000 empty files, s | 3.0, 3.7, 3.8 | 3.3, 3.8, 5.0 |
| of 50,000, s | 11.7, 10.7 | 10.0, 14.4 |
| of 50,000, in a debug build on starved cores, s | 15.9, 10.9 | 35.5, 29.8 |

Those times are too noisy to show 3%. A removal has one more transaction, for its filing; several notes to a transaction were not tried.

In a debug build, a tree of 50,000 files whose remover had just been killed was listed in 3.2 s and restored in 5.6 s, and `tar` made the same bytes of it. Its expiry took 15 s.

## Wrong guesses and bugs

- **"A kernel inode for each name, so a restored directory gets a fresh one."** Not if a shell stands in it. The lookup took the old inode for a directory that had moved, and the kernel had marked that dead: the tree came back
  and looked empty. An inode whose directory this kernel has removed is now never offered again, also by a successor.
- **The early expiry ran away.** A file that expires within its grace is freed a second later by another sweep. Until then the volume looked as full as before, and the rest of the trash would go too. Those blocks are now counted as free.
- **Notes were not counted as unfinished work,** so resolving a prepared link took a file off the ledger with its note unfiled. The simulator lost a file in its fifth seed.
- **A seed that lost a file had not.** The simulator's reader began its listing at position 2, and so went on in a copy that another listing had left there.
- **A scrub took a growth for damage,** if that came during one of its steps. The trash only changed the timing that showed it. The checker now follows the superblock.
- `rm -r` changes each directory's `mtime` before it removes it. So a directory remembers its time from before each run of removals. One whose `rmdir` a crash has undone was never removed, and gets the time of its refilling.

## What is left

`list` and `restore` read all of a tree's records twice, whatever the path. An index by directory would fix that, for a second item a removal. `df` cannot tell the trash from other use.

The test of 50,000 files that three nodes remove, the last of which is then killed, passed on `d9784fec` in 64 s. Its first two runs failed by a mistake of its own: it took the note of a slow count for part of the table.
