# Directory owners

**Problem.** The [holder](hot-directories.md) served only creates, unlinks and renames of files within its directory. A link, an exchange, a rename from
elsewhere or three lost races took the lock away from it: 350 times a second in `mixed`, which ran at 4,600 operations a second. No answer of a holder's could be
cached, so every walk through a busy parent asked again. When all nodes renamed onto two names, they all queued for the same replaced file, found that its name had moved
on, and queued again: 790 ms a rename.

## The protocol

An *owner* is a node that holds a directory's lock exclusively and has marked it sticky. Other nodes send it their requests. One rule carries everything else:

> **A name is given to a file, or taken from it, only under that file's exclusive lock.**

So a node that has held a file's lock, in any mode, since before it asked about a name knows for as long as the lock stays whether that name stands for that file.

### Changes

A change is made where the files' locks are. In both forms it is one request, and one commit of the owner's decides it.

**An update,** when the asker has the files. It is a create, mkdir, symlink, link, unlink, rmdir, a rename within the directory, or the move of a file into it or out of it.

1. The asker locks the files, and knows which of the names stand for them. The lookup before the call has told it, or the node that gave it the lock. Only otherwise does it ask.
2. If a file gains or loses a link, the asker makes that link durable as *prepared*: the inode counts it, and says in which directory and under which hash the name would be.
3. It sends the entries as they must be and as they shall be, and the caller's credentials. The owner checks both, commits, and answers once that is durable.
4. The asker resolves the prepared link, in a commit that nobody waits for.

Whoever finds a prepared link, because the asker died, looks whether the name exists. An asker whose owner died looks too. By the rule, nothing but this request can have changed the answer.
An owner serves no node whose recovery may have ended ([late-requests](late-requests.md)), and checks that with the directory locked, so a look is never overtaken.

A *move* between an owned directory and one that the asker has to itself is a prepared link too. The file gets both names, one of them prepared, and records the other as its *fallback*.
The asker's directory is marked, so that whoever locks it resolves the file first. If the prepared name exists, the fallback is removed. Either way the file loses one link, in the same transaction.
That is the same for a move in and a move out.

**A forwarded call,** when the owner has the files, or an update has lost a race, or the call is one that no update can express: an exchange, the move of a directory to another parent, a rename between two
owned directories. The asker holds no lock. The owner runs the call as it would run its own, in one transaction over all the inodes, and keeps whatever it had to fetch. So names that all nodes fight over
end up with their files at the owner, and directories that trade names end up with one owner.

With no file to look at, the asker needs a *receipt* to know what a dead owner did. It is an item in the directory's tree, written by the same transaction, under the asker's slot and a small number that the
asker reuses only when its call has ended. The asker pins the directory meanwhile, so that the receipt is not freed with it. Nothing else depends on a receipt, so nobody has to collect them.

### Names that may be cached

By the rule, a file's lock is also a lease on its names, and a change recalls exactly the nodes that have read that file. The owner keeps no table of readers, its death voids nothing, a successor
waits for nobody, and a silent reader's leases end as its shared locks do.

A subdirectory may have an owner of its own, and then its lock is not to be had. Its name rests on its *access lock* instead, which already covers its permissions. Whoever moves or removes a directory
takes that lock first, if the inode says that an owner has ever described it to another node.

An absent name is not covered by any lock. See below.

### Listings

An owner remembers which keys changed in which version of the directory. A node keeps its last listing with the version, and is sent only the entries under the keys that have changed since.

### Nothing is shown before it is durable

An owner commits many changes at once, so it lets go of the directory before they are durable. Each inode remembers the last transaction that was made for another node, and a transaction hands that on
to every inode in it. Locking an inode waits for that transaction. The few paths that must not wait with the directory locked get it as a `Provisional`, whose contents can be had only by waiting. Forgetting
a path now costs time, where it used to cost a promise. A lookup waits only for a change of its own name.

### Who owns

A node becomes the owner when it has had to fetch a directory in order to change it, and others are queued or the last change was recent. It stops after two seconds without a change,
when one other node has made all the recent changes, or when the questions so outnumber the changes that the readers are better off with a copy each.

## Options that lost on paper

- **A dropped link as an intent in the owner's commit,** with no lock on the file. It saves the prepare, which is one disk write. But once the name is seen to be gone, no node may still show the old link count, so the file's holders must be
  recalled *before* the commit anyway, and that is the lock's round of messages. And if the asker dies before it has applied the intent, nothing tells the next node that locks the file to look for one. Either every inode that is read from
  the disk asks its directory, or the dead node's locks wait for the owners, who may be dead too and be waiting for it. Replay takes no other lock, and that is worth a disk write.
- **Forward everything.** It is the least code, and needs no prepared link but for new files. But a publish then hands the file to the owner, which is three disk writes, and the owner's one thread also does every file's locking and freeing.
- **Receipts for updates too,** so that the asker need not know what a name stands for. A dead asker's receipts must then stay until all its prepared links are resolved, and the directory with them.
- **Leases on present names in a table at the owner.** Each removal would recall the same readers twice, for the name and for the file, and every successor would first have to hear from every member.
