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
3. It sends the entries as they must be and as they shall be, and the directory's permissions by which it has judged its caller. The owner checks both, commits, and answers once that is durable.
4. The asker resolves the prepared link, in a commit that nobody waits for.

Whoever finds a prepared link, because the asker died, looks whether the name exists. An asker whose owner died looks too. By the rule, nothing but this request can have changed the answer.
An owner serves no node whose recovery may have ended ([late-requests](late-requests.md)), and checks that with the directory locked, so a look is never overtaken.

A *move* between an owned directory and one that the asker has to itself is a prepared link too. The file gets both names, one of them prepared, and records the other as its *fallback*.
The asker's directory is marked, so that whoever locks it resolves the file first. If the prepared name exists, the fallback is removed. Either way the file loses one link, in the same transaction.
That is the same for a move in and a move out.

**A forwarded call,** when the owner has the files, or an update has lost a race, or the call is one that no update can express: an exchange, the move of a directory to another parent, a rename between two
owned directories. The asker holds no lock. The owner runs the call as it would run its own, in one transaction over all the inodes, and keeps whatever it had to fetch. So names that all nodes fight over
end up with their files at the owner, and directories that trade names end up with one owner.

A caller's groups and capabilities cannot travel, since they are read only where they decide. So the call carries the answers that are expected to be needed, and any other question counts against the
caller. If the call is then refused, the asker answers that question too and tries again.

With no file to look at, the asker needs a *receipt* to know what a dead owner did. It is an item in the directory's tree, written by the same transaction, under the asker's slot and a small number that the
asker reuses only when its call has ended. The asker pins the directory meanwhile, so that the receipt is not freed with it. Nothing else depends on a receipt, so nobody has to collect them.

### Names that may be cached

By the rule, a file's lock is also a lease on its names, and a change recalls exactly the nodes that have read that file. The owner keeps no table of readers, its death voids nothing, a successor
waits for nobody, and a silent reader's leases end as its shared locks do.

A subdirectory may have an owner of its own, and then its lock is not to be had. Its name rests on its *access lock* instead, which already covers its permissions. Whoever moves or removes a directory
takes that lock first, if the inode says that an owner has ever described it to another node.

An absent name is not covered by any lock, and costs a question each time. The kernel gets no timeout for any name in an owned directory: these leases are the node's.

### Listings

An owner remembers which keys changed in which version of the directory. A node keeps its last listing with the version, and is sent only the entries under the keys that have changed since.

### Nothing is shown before it is durable

An owner commits many changes at once, so it lets go of the directory before they are durable. Each inode remembers the last transaction that was made for another node, and a transaction hands that on
to every inode in it. Locking an inode waits for that transaction. The few paths that must not wait with the directory locked get it as a `Provisional`, whose contents can be had only by waiting. Forgetting
a path now costs time, where it used to cost a promise. A lookup waits only for a change of its own name.

### Who owns

A node becomes the owner when it has had to fetch a directory in order to change it, and others are queued or the last change was recent. It stops after 1.5 to 1.9 s without a change,
when one other node has made all the recent changes, or when the questions so outnumber the changes that the readers are better off with a copy each.

## Options that lost on paper

- **A dropped link as an intent in the owner's commit,** with no lock on the file. It saves the prepare, which is one disk write. But once the name is seen to be gone, no node may still show the old link count, so the file's holders must be
  recalled *before* the commit anyway, and that is the lock's round of messages. And if the asker dies before it has applied the intent, nothing tells the next node that locks the file to look for one. Either every inode that is read from
  the disk asks its directory, or the dead node's locks wait for the owners, who may be dead too and be waiting for it. Replay takes no other lock, and that is worth a disk write.
- **Forward everything.** It is the least code, and needs no prepared link but for new files. But a publish then hands the file to the owner, which is three disk writes, and the owner's one thread also does every file's locking and freeing.
- **Receipts for updates too,** so that the asker need not know what a name stands for. A dead asker's receipts must then stay until all its prepared links are resolved, and the directory with them.
- **Leases on present names in a table at the owner.** Each removal would recall the same readers twice, for the name and for the file, and every successor would first have to hear from every member.
- **Leases on absent names.** They do need a table at the owner. Most absent names in a busy directory are looked up once, just before they are made. Where they are not, the owner gives up after 128
  questions for each change, which bounds the cost at about that of recalling every reader. Not built, and so not measured.
- **A spare inode, prepared before its create,** which would ride on the last `close` and save the create's first disk write. After a crash the inode must be right without the asker, so the spare has to guess the next file's owner and mode, and
  its name can be found only by a scan. That helps a loop of creates by one user, and not `farm`. The general form has the owner's commit carry the new file's attributes, which somebody must then collect. Not built.

## What checked it

`tools/models/owners.pml` has one file, three names, an asker, an owner and a rival, with a death at any step. It holds in 517,455 states, and fails without each of six rules. `owners/steps.rs` strikes 18 kinds of change at
each of their steps with nine faults, under load. The simulation passed 20,000 new seeds on `94ddef8`.

A hostile reading of this page, before any code, made 15 points. Three would have freed a file that still had a name: a rename that overtakes the undurable resolving of its file's create, a name "known" from a lookup
that came before the lock, and the same for an absent name. They are why one function sends every update, and why `KnownNames` compares the time of the question with the arrival of the lock.

| found by | what | |
|---|---|---|
| the simulation, 11 of the first 1,500 seeds | `rename(a, a, RENAME_NOREPLACE)` succeeded | The two names were guessed at different moments, and differed. Such a call is now forwarded. |
| reading the code | A listing could go on in a copy from an earlier owner's time, and miss names | A listing that does not begin in the copy drops it. |
| thinking the move through | Two askers that hold their own directories, and send moves to each other, deadlock | The fallback's directory is marked and let go before the request. |

**A question came back.** Once an update is sent, its files stay locked until the owner answers or is recovered. The question that used to precede each change also kept files from waiting for a paused owner, and a test said so.
So an asker that has not heard from the owner in the last 20 ms, since its last change, still asks, but while the prepared link is being written. A kernel's lookup nearly always stands in for that.

## Figures

A quiet 32-core machine, the disk in memory, 64 nodes, flat out for 3 s after 1 s; `mdtest` has 4 nodes. Every run is shown. No run of Allmend had a wrong answer.

    allmend measure --case hotdir --case mixed --case parents --case renames -- -d 3s --warm-up 1s

| operations a second | `ab92d23` | MooseFS | with owners | messages an operation |
|---|---|---|---|---|
| `hotdir` | 15,039 / 14,866 / 13,954 | 12,093 / 16,159 / 15,890 | 14,723 / 16,245 / 15,023 | 5.3 → 4.9 |
| `mixed` | 8,131 / 8,099 / 7,976 | 17,187 / 21,752 / 20,588 | 38,047 / 36,842 / 36,836 | 16.5 → 5.6 |
| `parents` | 31,421 / 31,350 / 24,288 | 23,274 / 21,097 / 19,018 | 76,146 / 78,273 / 78,641 | 4.8 → 2.1 |
| `renames`, median in ms | 109 / 107 / 120 | 3.3 / 2.9 / 3.6 | 23 / 21 / 23 | 28.5 → 10.1 |
| `mdtest` | 4,098 / 4,140 / 3,861 | 13,099 / 12,734 / 12,477 | 6,836 / 6,652 / 7,160 | |
| `farm`, cold, 4 s after 3 s | 75,417 / 86,312 / 97,131 | | 88,462 / 94,228 / 105,094 | |

The last two rows alternated with the code before (`farm` is `94ddef8`, and `mdtest` is that with `14dbe14` and little else). In the first four, the two left columns alternated with each other, and the owners' (`4ee04a1`) were run ten minutes later on another machine
of the same kind. The new code also has the new kernel boundary, prefetching and a small file's close in one write, so not all of the gain is the owner's. The new boundary alone had taken `hotdir` down to 10,600 to 12,900.

**The aim was 2.5 times MooseFS, and only `parents` has it.**

- `hotdir` has not gained. Its one owner gets six requests for every four operations: three changes, and the kernel's three lookups before them, two of which are of absent names. In a profile of the owner with 16 nodes, half the time is in the
  kernel and no function of ours has 2%. Fewer requests would help, or a second thread for the sockets, or an owner for each range of names. The guess that the question before each change was the main cost was wrong.
- `mdtest` waits for other nodes' files. A `stat` takes 0.8 ms and an `unlink` 1.1 ms, for which the file's lock has to be fetched, against 0.3 ms for a create.
- A publish of a small file waits for two round trips, besides the lookups, and for five disk writes in a row (medians, 8 nodes of 4 threads): two for the create, one for the close and two for the rename. The rename's first is the commit of whatever
  else its node has changed, which keeps a node's changes in order through a crash. The aim was three.

With two of the 64 nodes killed under `hotdir` at 8,000 a second, the longest waits were 0.76, 0.96 and 1.17 s, counted from when the work was due, and 11 to 17 ms for untouched files. The code before was not run in that case.
Separate machines and 256 nodes have not been measured.
