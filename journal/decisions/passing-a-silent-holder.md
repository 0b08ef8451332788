# A path through a silent node's directory

## The problem

A node that has just changed `proj` holds its lock until it is replayed. A read of `proj/old/file` [waited for that](../bugs/a-walk-waits-for-a-silent-owner.md), for 3 s after a pause. The walk needs two things of `proj`: its permissions, and one name.

## The options

| Option | Why not |
|---|---|
| Each inode records its parent and name, and the walker believes the file. Every change of permissions takes the access lock and writes the inode home. | A change of the format, and of every create, link and rename, prepared ones too. Files from before it, and second links, would have no record. |
| Every reader takes the access lock. | A second lock for each directory in every walk, for the sake of a failure. |
| **Read the holder's journal.** | Chosen. It is on the shared disk, and with the homes it is all that is durable. Nothing is stored, and a walk that meets no silent node pays a timer. |

A name changes only under its file's exclusive lock, which moves only when the change is durable. So with the file locked, the durable directory is right about that name, however much else the holder has not committed. The holder need not be dead, or even stopped.

Permissions have no such rule, so a directory's `chmod`, `chown` or new ACL now waits for its commit. That would cost `tar` and `rsync` a commit or two for each directory.
So a directory that no other node has asked for is excepted, and nobody passes through one that is held by birth. My first rule missed that a lock which stays in use for 2 s stops being held by birth, perhaps with such a change pending. That step now waits until the change is durable.

## Figures

Simulated, with a holder that is paused, without power or cut off, and a walker that has never been there: 42 ms, with 3 entries or 3,000. About 32 ms of that is [finding the holder slow](detours.md). 4,000 seeds under faults found 1,439 names this way, and no wrong answer.

A look costs two rounds to the keepers and some five small reads, after a first one that reads the journal. A journal of over 16 MiB is left alone, so that 62 readers do not slow its replay.

## What still waits

An absent name, a listing, and a `stat` of the directory. A path through two of the silent node's directories in a row, since the second one's lock is not to be had.
