# What a shared directory still waited for

**Problem.** With [directory owners](directory-owners.md), `hotdir` was hardly faster than MooseFS, mdtest's shape ran at half its rate, and a publish waited for five disk writes
in a row where three were the aim. The figures of the whole are in [measurements](measurements.md#shared-directories).

## The owner's thread

At 15,500 operations a second in `hotdir` the owner's thread was full, and the machine half idle. **`send` took 56% of that thread:** 24,000 answers a second at 23 µs each, over half of
which is waking the receiver. The kernel lets a node make one change at a time in a directory, so there is seldom a second answer for the same socket.

| option | | |
|---|---|---|
| Other threads write to the sockets | 15,500 → 22,600 to 24,000 | **Kept** (`env/src/senders.rs`). They start only above 7,000 writes a second, and a write still ends before the next on its socket begins. |
| Leases on absent names | not built | Two of a publish's four requests are lookups of absent names. But any of 64 nodes may create any name next, so a lease costs the owner a grant, or a recall, for each question that it saves. |
| The lookup reserves the name, and the create tells the owner later | not built | It saves one request in six. A successor would have to hear from every member, and from the journals of the dead, before it could answer at all. |
| An owner for each range of names | [lost earlier](hot-directories.md) | A rename would nearly always have two owners. |

The thread was still full afterwards: 46% our code, 16% the C library, 10% receiving, 10% sending what was left, and 8% waking the senders. So the last sender now lingers for 150 µs.
And the pollers were being sent 233,000 changed entries a second, each by its own descent of the tree; neighbours now share one. Neither was measured alone.

## A publish's disk writes

| call | before | now | how |
|---|--:|--:|---|
| create | 2 | 1 | The link is prepared during the kernel's lookup (`owner/spare.rs`). |
| close | 1 or 2 | 1 | The data goes beside the commit. |
| rename | 2 | 1 | The update waits only for what matters. |

**The rename** used to wait for all that its node had committed, which on a busy node is always something: the resolving of another link, or the confirming of the file's own contents. A crash can lose those
to no effect, since whoever next loads the inode does them again. An update now waits for the last transaction that a call has made, and for its own files. The first version still took two writes when a node had only
one job: the confirmation of the contents was the file's own last change, and with four jobs somebody else's commit had hidden that.

**The create** needs its inode durable before the owner commits the name. The options:

- *Both commits at once,* and a reader that finds the entry checks that the inode exists. Listings, `O_EXCL` and `rmdir` would all have to check, and the entry needs a mark on the disk.
- *A spare that rides on the last close.* It does not know its name, so a crash costs a scan of the directory, and it helps only a loop of creates in one directory.
- *A spare made during the lookup.* **Kept.** It knows the directory, the name and the user, and guesses only the mode and the group, from the last name with the same extension. It is an ordinary prepared link, so
  neither the format nor the owner nor recovery knows of it. A wrong guess costs a commit and a question. It saves a wait and no work, so it shows on a real network and not on one machine.

Counted on real mounts, with 1 ms added to every command and message, the medians are 1, 1 and 1 with one job a node and with four.

A tree with a quota gets no spares, since one could have a real create refused. A rename over an existing file, and one after a `chmod`, still take two writes.

## Other nodes' files

mdtest's `stat` took 735 µs and its `unlink` 991, since each fetched a lock from the file's maker. It lists nothing, so no walk was seen. The first idea was to prefetch files in the order in which they were made, which
needs a listing. But a program that reads a shot's frames is in the same position, and those are made by many nodes. **What both do is count,** so the node counts too (`prefetch/sequence.rs`), in a directory of any
size. That took the `stat` to 209 µs, the `unlink` to 687, and the messages for an operation from 3.8 to 2.2.

What is left is a chain of wake-ups at about 100 µs each. An `unlink` has two disk writes and a round trip in a row, where MooseFS has no write at all. At 2.5 times MooseFS an operation could take 130 µs, which is two FUSE
requests and nothing else.

In `farm`, a poller lists a directory and then stats some of its names. It now asks for the file's lock while it asks the owner, and not afterwards. That was not measured alone.

## What checked it

`models/owners.pml` lets a rival at the file between its prepare and its request, and fails if the create does not look again. `owners/spares.rs` counts a publish's writes in simulated time, and `owners/steps.rs`
strikes a create that takes a spare at each of its steps. In 3,000 seeds of the simulation 7,008 creates took a spare, and numbered files were prefetched 2,026 times. A hostile reading found nothing.
