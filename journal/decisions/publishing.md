# A publish in four messages

## The problem

On 64 nodes `hotdir` made 7,200 operations a second, half of MooseFS's rate, and half of what [owners](directory-owners.md) had once made. With 1 ms of latency it made 1,056.
The aim was 50,000, and twice MooseFS on four loads. **The messages are at the floor. The rate has doubled, and is far from the aim.**

The first guess was the permission checks, which had once been twelve of a publish's twenty messages. They no longer reached the owner. The counts showed something else: half of all updates were
[confirmed](../bugs/failed-call-of-a-dead-node-can-land-late.md), one after another, each with the directory locked for a round trip. One listing overtakes every update that is on its way, and a tenth of the nodes list.

## The roofline

A step of `hotdir` is a publish and the removal of another node's file, and counts as 4.2 operations.

| For one publish of 4 KiB | Before | Now | Floor |
|---|--:|--:|--:|
| Messages, with nobody polling | 8 | 4 | 4 |
| Round trips in a row | 4 | 2 | 2 |
| Disk writes in a row, for a lone job | 5 | 5 | 3 |

| For one step, on 64 nodes | Before | Now | |
|---|--:|--:|---|
| Round trips at the owner | 7.7 | 4.8 | Three updates and the removal's lookup are needed. |
| Confirmations among them | 1.4 | 0.5 | |
| FUSE requests | 30 | 30 | 18 are checks. The kernel forces them while a `stat` is to be exact. |
| Writes to peers' sockets | 25 | 18 | 8 move the lock of the file that is removed. |
| Disk writes | 11.6 | 9.7 | |
| Processor time of all, ms | 7.0 | 5.5 | |

The nodes' profile is flat: the allocator has 6%, and nothing else has 1%. The time goes to some 60 wake-ups with cold caches. So there are two roofs:

- **The owner's thread** has 290 µs for a step at 14,400 a second, or 60 µs a request. Thirteen cores are idle then, so this is taken to be the limit. Its thread was not profiled by itself.
- **32 cores** allow 25,000 at 5.5 ms a step. To split the directory among owners would reach that at best. 50,000 needs a step in 2.7 ms as well.

## Figures

64 nodes on 32 otherwise idle cores, Linux 6.18, the disk in memory; single runs of 2 to 5 s. "Before" is `2f6aee4f` with two commits on the protocol's versions. "Now" also has that day's checksums and prefetching.
No run had a wrong answer. During those marked † the host kept the machine waiting for three cores on average, which took `hotdir` from 14,433 to 7,730.

| Operations a second | Before | Now | MooseFS | Before, 1 ms | Now, 1 ms |
|---|--:|--:|--:|--:|--:|
| `hotdir` | 6,215 / 7,202 | 14,433 | 14,565 / 13,974 | 1,056 | 7,368 |
| `mixed` | 12,228 | 17,843 † | 18,858 | 6,159 | 13,960 |
| `parents` | 47,808 | 42,320 † | 19,958 | 29,172 | 29,178 |
| `renames` | 3,446 | 4,260 † | 11,096 / 12,164 | 847 | 1,076 |

`farm` was run only on 8 nodes of a busy machine. Its messages fell from 3.03 an operation to 2.80, but questions to owners were only 0.07 of them.

### What each change gains

`hotdir` with one change taken out. All are †, so the messages say more than the rates.

| Without | A second | Messages an operation |
|---|--:|--:|
| Nothing | 7,730 / 9,062 | 4.3 |
| Confirming with the directory unlocked, and so without the hush | 5,708 | 4.7 |
| The hush | 7,422 | 4.6 |
| Advancing the reading | 7,934 | 4.6 |
| The glance | 6,738 | 4.3 |
| Presumed names | 6,930 | 5.3 |
| All of them | 4,899 | 5.8 |

## Confirmations

An update counts as made at a moment when its caller was waiting, if nobody has read its names since. That rule is unchanged.

- **A confirmation is just a later such moment,** so it needs no lock. The owner asks, locks, and looks again whether anybody has read. After two tries it confirms under the lock, as before.
- **The hush.** Listings and `stat`s wait for those confirmations, for at most 20 ms, and are then answered together. With none under way they do not wait.
- **The reading advances.** The asker adds 31/32 of the time for which it has had the owner's reading. That relies on the same bound on clocks' rates as a lease. A reading that lies in the owner's future counts for nothing.

No message has changed, so all this mixes with earlier releases.

## The glance

Each check in a hot directory looked at its caller on another thread, which cost 115 µs an operation and as many wake-ups as the request itself. The event loop now reads `/proc` itself, for 52 µs, and hands over only a caller that is still awake.
`mount/src/callers/checks.rs` says why that cannot deadlock with an `execve`. Some kernels can sleep for a tick in that read, so a slow glance suspends the next ones.

## Presumed names

The difficulty is to know that a lookup is the last of its call. A wrong guess would be a false `ENOENT`.

| Evidence | |
|---|---|
| The name is that with which the path ends | Wrong for `d/d`, and for a link on another file system. |
| Two checks in a row | Wrong for `./d`. |
| `fuse_atomic_open` on the stack | Exact for a create. Chosen. |
| Two lookups with no check between, the first of a regular file | Only a rename does that while the gate is closed. Chosen, and it needs no look. |

These still ask the owner, since the kernel can refuse them between the lookup and the request, and its answer then depends on the name:

- `O_CREAT` without `O_EXCL`, as in `fopen`. A security module may allow the file to be opened and not to be made. **Such a publish takes six messages.**
- `mkdir`, whose `EEXIST` programs rely on.
- `RENAME_NOREPLACE`. It was built, and taken out: a `chmod` just then turns `EEXIST` into `EACCES`.
- A rename between directories, since Landlock wants a further right to replace. Within one directory, SELinux is not asked for the right to unlink a target that the kernel has never seen. Its caller may rename that away in any case.

The simulator took every lookup of its kernel for something that a program had seen, and failed 17 of 300 seeds. It now leaves out an absent last name of an exclusive create that sent its request, and the absent target of a plain rename.
The calls' results are judged as before. The planted `source-presumed-absent` is caught by seed 1.

## One owner had all three directories of `mixed`

One node took four to seven times the processor of the next. There were two causes, and the first was taken for the only one until the run was repeated.

1. A forwarded rename made the owner own the asker's private directory too. That then passed for shared, and joined every directory that it published into. The owner now only borrows it.
2. Whichever node came first kept them all. An owner now gives up its second busy directory, unless they trade names.

Their gain was measured only together with the rest.

## Convoys gain little so far

Forwarded renames onto one name now share their locks and one round of confirmations. In the simulator, with no readers and a round trip of 2 ms, a rename took 2.4 ms of the name's time, and now takes under 1.3.

| `renames` | Without | With |
|---|---|---|
| 16 nodes of a busy machine, 1 ms | 562 / 563 | 609 / 658 |
| The same without latency | 2,307 / 1,879 | 2,075 / 1,922 |
| 64 nodes, not comparable | 5,227 | 4,260 † |

The guess was three times. But half of a step is its `open`, which can fetch one file for each of its two lookups, and the owner's thread is full with some nine round trips a step.
A further guess, that askers raced for the replaced file by updates, was wrong: 24 of 25 renames were forwarded at once.

## Not built

| | Why |
|---|---|
| Inodes prepared ahead | A spare has no name yet, so whoever resolves it after a crash must search its directory. That is a feature of the format, for one write in about 22 ms of a step at 1 ms, and none of the owner's time. The third write to save is [the data's](carried-data.md). |
| One transaction for many updates | They share commits already, and the owner's time is in its messages. |
| A removal made by the node that has the file | It would save about a fifth of a step's wake-ups. But the confirmation and the receipt would have three parties, and it helps only files that are removed within two seconds. |
| A gate that stays open while the times are invalid | Only Linux 7.3 can be in that state, and only after a change of its own. |
| Other threads for the owner's sends, or owners for ranges of names | These come next. The first is far less work. |

The move of a directory [already reaches only those that know it](broadcasts.md).
