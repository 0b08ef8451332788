# Runs of `allmend torture`, up to `4eb8f01`

Every long run, newest first, and each change to the checks. [docs/reliability.md](../../docs/reliability.md) has the method and the current results.

## Results

These runs had 64 nodes and the hour's flags, on one machine of 32 cores that builds and other tests were using too. **They asked for 40,000 calls a second, and got 11,500 at most.**
The hour has `--seed 1490790659`, and the 18 minutes have `--duration 18m --races --controllers 2 --seed 20270105`.
Since `a984afa`, only `allmend up` has changed.

|  | The hour | The 18 minutes | The hour again |
|---|---|---|---|
| Commit | `0053c95` | `f882452` | **`a984afa`** |
| Calls | 4,156,894 in 2,101 s | 9,519,458 in 1,129 s | 45,837,385 in 3,649 s |
| Answered each second, and how many of those topped up | 1,544; 201 | 7,559; 1,819 | 11,459; 3,777 |
| Node failures | 859 | 459 | 2,711 |
| Longest recovery | 23.4 s | 51.7 s | 8.2 s |
| Longest wait, and on files that the dead never touched | 73.5 s; 27.5 s | 19.9 s; 2.35 s | 9.3 s; 1.40 s |
| Oldest unclosed write that a crash took back | 0.76 s | 0.43 s | 0.44 s |
| Verdict | **Failed,** and abandoned: 672 calls waited too long | **Failed:** 1 late recovery | **Passed** |

The first hour ran at a load average of 400 to 850. In its last two minutes healthy nodes were suspected 416 times, and locks were slow on all nodes at once. So its waits look like starvation, but that is not proved. It lost nothing and gave no wrong answer.
In the 18 minutes a node was cut off from the disk. Its recoverer's log has it recovered after 18.5 s, but `torture` saw that only after 51.7 s. [The cause is not known](../bugs/torture-saw-a-recovery-late.md), and **that run has not been repeated on `a984afa`.**

`--nodes 16 --rate 10000 --duration 4m --seed 1490790659` passed on `a984afa` at its full rate, with 3,275,601 calls and 124 node failures.

On `a984afa`, none of 150,000 new seeds of the simulator failed, and [11 of 190,000](../bugs/the-simulated-kernel-still-fails-some-seeds.md#the-campaigns-of-a984afa) with `--syscalls`.
[The last check of the promises](promise-check-a984afa.md) is of that commit too. Its cuts between network namespaces stand in for a run on separate machines.

These came before:

|  | The hour | The hour again | The 18 minutes | The 18 minutes again |
|---|---|---|---|---|
| Commit | `a9726db` | `e2fdc14` | `9698559` | `27c2c3c` |
| Calls | 32,186,869 in 3,647 s | 10,171,208 in 3,658 s | 13,524,711 in 1,139 s | 5,937,401 in 1,159 s |
| Answered each second, and how many of those topped up | 7,866; 2,179 | 2,226; 327 | 10,816; 3,424 | 4,452; 679 |
| Node failures | 2,409 | 1,735 | 525 | 383 |
| Longest recovery | 13.9 s | 11.7 s | 22.7 s | 27.4 s |
| Longest wait, and on files that the dead never touched | 8.3 s; 0.82 s | 18.5 s; 2.45 s | 29.3 s; 2.54 s | 27.5 s; 1.79 s |
| Oldest unclosed write that a crash took back | 0.43 s | 0.70 s | 0.36 s | 0.44 s |
| Verdict | **Passed,** with 2 histories counted apart for [a rename's `EEXIST`](../bugs/the-kernel-refuses-a-rename-by-two-lookups.md) | **Failed:** 1 broken | **Failed:** 2 broken | **Passed** |

In the second hour one call on a fenced node got an answer. By its place in its script it was an `fchmod` that [the dead mount's kernel refused with `EPERM`](../bugs/new-owner-cannot-set-an-acl.md#what-was-tried), which is open.
In the first 18 minutes [a new owner was refused](../bugs/a-chown-gave-up-in-a-long-stall.md), and [a bystander waited in a failover](../bugs/one-reset-led-to-a-storm-of-them.md). Both are mended.
A run of them on `e2fdc14` was cut short by a restart of the machine, and has no verdict. `27c2c3c` also sent held commits again, which [has since been undone](../bugs/a-hung-controller-held-up-bystanders.md).

`--nodes 16 --rate 10000 --duration 4m --seed 1490790659` passed on `2cad9d9` at its full rate, with 2,768,861 calls and 122 node failures. It passed on `19096e4` at a quarter of that, with 854,443 calls and 73.

What follows is of still earlier code.

`5c5efae` passed 9 of 10 short runs of `torture`. They lasted two to four minutes, on 6 to 16 nodes. One failed, with the hour's
flags and `--nodes 16 --rate 10000 --size 200T --duration 4m --seed 1490790659`. A cached read gave a file's 9 KiB correctly, and then 3 KiB of zeros past its end. Another node had shortened the file
1.5 s before the read began. The read then waited 5 s for a recovery, and an append on its own node overlapped it. Presumably the append made the kernel discard the smaller size, but that
has not been confirmed. No write was lost. Reads [no longer use the page cache](../bugs/reads-gave-zeros-past-the-end.md), and `neither_a_read_nor_a_seek_goes_by_an_old_size_beside_an_appender` plays that scene.

`d92238f` passed 16 of 18 such runs, with 32 million calls and 1,222 node failures. Two failed, each by one `EBUSY` from an `rmdir` of a name that other nodes were changing (seeds 1842210284 and
980642542). `5c5efae` mends the likely cause, and passed each of those seeds twice. That proves little of a failure that came once in 16 million calls, but the node [no longer says `EBUSY`](../bugs/removals-and-renames-said-estale-or-ebusy.md) at all.

The commit of code before it, `31a40de`, passed 9 of 15 such runs. `d92238f` mends only the first of these causes:

| What failed | Runs | Seeds |
|---|--:|---|
| `EBUSY` from a `rename` of a directory | 4 | 2952726430, 3178973703 and 2124562800, which now pass; 2926656188, not repeated |
| With `--races`, zeros in the *middle* of a cached read during another node's save: 3 of 2,752 scripts. Another 87 had zeros only at the end, and are counted apart | 2 | 1542794429, 676208350 |
| With `--oldest-kernel`, an unaligned write was cut short, as semantics.md allows | 1 of the first four | 2926656188 |

Each of those runs had one machine to itself, under Linux 7.3. What follows is from before the kernel boundary, directory owners, void leases and multipath were built.

**The hour before that, on `5286525`, failed, by one wrong answer in 154 million calls.** A `stat` on a node that was itself unharmed, during a one-way partition, gave
a size of 2,000 bytes with an mtime of 0. The tester writes files whose size follows from their mtime, and it never makes that pair. Nothing else was broken.

**`85cdd41` mends the likely cause, and has not had its hour.** A lookup that gave up waiting for a file left made-up times in the kernel. The race by which a `stat` could see them
has been [reproduced only in the simulator](../bugs/stat-showed-mode-0.md), which catches it as the planted bugs `torn-attributes` and `trusted-guess`. An inode with made-up times now never gets a timeout, so every `stat` of it asks the node.
Eight minutes with the same seed passed. That is no repeat of the hour, which failed
in its 42nd minute, and it is too short to show that so rare a failure is gone.

Of the [four earlier hours](#earlier-runs), the first two failed and the last two passed. The command is:

    allmend torture --nodes 64 --rate 40000 --duration 1h --size 200T --journal-size 256M \
        --top-up --deep-paths --crowd --fine-print --corners

The runs below had 64 nodes, on one machine of 32 cores under Linux 7.3. The hour never fills its volume. The second run has the same flags but
`--duration 4m --size 200G`, and adds the faults `brim` (twice) and `grow`. It filled its volume four times. The third is the hour's command with `--duration 8m`.

|  | The hour | Full and growing | After the mend |
|---|---|---|---|
| Commit | `5286525` | `5286525` | `85cdd41` |
| Seed | 1490790659 | 3423314891 | 1490790659 |
| Calls | 154,342,428 in 3,606 s | 12,457,729 in 276 s | 21,221,607 in 481 s |
| Answered each second, and how many of those topped up | 40,010; 16,012 | 40,126; 5,515 | 40,202; 8,984 |
| Node failures | 3,484 | 95 | 605 |
| Disk crashes: alone, in storms, with every node | 40, 40, 40 | 2, 2, 1 | 6, 7, 7 |
| Longest recovery | 8.7 s | 6.5 s | 8.3 s |
| Longest wait, and on files that the dead never touched | 8.7 s; 0.09 s | 6.4 s; 0.07 s | 8.2 s; 0.06 s |
| Oldest unclosed write that a crash took back | 0.39 s | 0.31 s | 0.40 s |
| Verdict | **Failed:** 1 broken | **Passed** | **Passed** |

**Twelve runs on small volumes passed,** on `5286525` with new seeds: six minutes each, on 4 to 16 nodes and at most 4 GiB at first. They made 34 million calls, with 1,204 node
failures, 170 fillings of the volume and 46 growths, and no cuts in the network. For example:

    allmend torture --nodes 16 --rate 6000 --size 4G --duration 6m --corners --deep-paths --crowd \
        --faults brim,grow,kill,pause,storm,double-kill,remount --seed 3527274397

A run passes only if every promise that its faults can test was observed and never broken, and every history was judged. It goes on, for up to 45 s, until each of the
rarer checks has had a turn, and adds a death in calm if all came just behind an outage. The seed fixes the faults and their
victims, but not the machine's timing, so one pass says little of a failure that is rarer than once a run.

Plain `allmend torture` runs five nodes for two minutes. It needs root, `ip` and `nft`. A run that fails keeps its history, logs, volume and program, and
`--recheck DIR` judges it again.

## What `torture` checks

The figures count observations. *Order* is explained under [the method](../../tools/torture/README.md).

| Promise | Check | The hour | Full and growing | After the mend |
|---|---|--:|--:|--:|
| What was closed or synced survives the writer's crash | Order; counts another node's first read after the crash | 340,453 | 9,746 | 62,451 |
| So does what another node saw, or was written seconds before | Order; only a change from the last 3 s, unseen elsewhere, may be lost | 96,197 | 10,406 | 23,324 |
| A change cut short by a crash happened whole or not at all | Order; the change failed, or could have been lost | 24,700 | 1,162 | 4,314 |
| A size covers only written bytes, and holes read as zeros | Every word read names its write, file and place; a `stat`'s size must fit its mtime | 3,998,873 (**1 broken**) | 564,368 | 727,401 |
| A fresh open sees every completed write | Order; half the files get their mtime put back, and no word of a mixed read may be stale | 6,731,019 | 790,188 | 1,234,753 |
| So does a descriptor that was already open | Order; read-only and read-write descriptors | 6,008,819 | 752,517 | 1,090,230 |
| So do stat and getxattr | Order, of sizes, mtimes, owners and an extended attribute | 5,121,619 | 639,023 | 927,710 |
| So does a lookup, of a present or an absent name | Order, in hot and in quiet directories | 61,405,797 | 2,047,769 | 5,058,332 |
| So does a listing, with each untouched name exactly once | Order for each name, and 150 names that never change | 2,206,745 | 283,990 | 406,816 |
| A stopped, cut-off or killed node gives no stale answer | Read there, fault, change elsewhere, read there again | 40,747 | 922 | 4,281 |
| Racing creates, renames, unlinks and appends take one order | Order, of `O_EXCL`, links, `mkdir` and all three renames | 7,044,148 | 822,476 | 1,257,728 |
| Racing directory renames lose no directory | Four directories moved into each other are all still found | 2 | 2 | 2 |
| An open file outlives its last name | A file with no links is first read then, and is whole | 249,712 | 29,526 | 44,379 |
| A dead node is recovered within 30 s | `allmend status`; time without a disk is not counted | 3,444 | 92 | 602 |
| Its slot's generation rises exactly once | The slot's next owner finds it higher by one | 3,444 | 92 | 602 |
| No call on a surviving node hangs | 30 s, less the time that the node or the disk was stopped | 151,254,668 | 12,302,120 | 20,823,247 |
| No call on a surviving node fails | Any errno that is not an answer | 152,267,128 | 12,296,178 | 21,005,677 |
| A death does not stall files that the dead never touched | Calls in a private directory during a recovery take under 2.5 s | 1,271,926 | 58,910 | 194,569 |
| The disk accepts no write from a fenced node | Its sessions' `admitted` counters stand still once it is recovered | 119 | 6 | 19 |
| A fenced node fails every call and exits | Calls begun after its recovery, and its exit code | 799,522 | 31,080 | 49,534 |
| Short pauses, disk outages and others' faults kill nobody | Any exit that no fault explains | 34,788 | 1,890 | 5,664 |
| The largest side of a partition goes on | The cut is settled in 30 s, and that side loses no node | 40 | 2 | 7 |
| A node can always mount again, and leave cleanly | Each mount and unmount; no slot is held at the end | 3,656 | 228 | 746 |
| ENOSPC comes only from a full volume, and never from close | `statfs` at the refusal; the call and time of each one | not tried | 101,377 | not tried |
| The space of deleted files and dead nodes' orphans returns | 3/4 of dead nodes' orphans can be written again; an emptied volume is nearly as free as a new one | 1 | 5 | 1 |
| fsck finds no block leaked or owned twice, nor other damage | After the load, and again after removing everything | 2 | 2 | 2 |
| A flock or fcntl lock has one holder, and dies with its node | Order, with the lock as a name | 349,707 | 39,618 | 55,392 |
| An `fsync` makes another node's writes durable | A file left open is synced elsewhere, unread, before its writer is struck | 31,944 | 843 | 5,846 |
| A write that nobody closes is durable within a second | Open files over 1 s old at a crash; a loss fails from 1.5 s, or 3 s near an outage | 24,034 | 663 | 4,427 |
| A clean unmount keeps what was not closed | Files still open when their node leaves are read elsewhere | 732 | 25 | 94 |
| A mapping shows another node's changes | Two nodes change a file in turn; the other compares all of a long-held mapping | 245,082 | 18,659 | 40,740 |
| Punched, allocated, cut and msynced ranges read right | The same, by `lseek` and `read` | 245,082 | 18,659 | 40,740 |
| Racing writes of 1 MiB never mix | Two nodes overwrite 1,020 KiB at once; each `O_DIRECT` read on a third shows one of those writes | 71,603 | 6,416 | 8,680 |
| A new mode, owner or ACL decides the next walk of a deep path | Order, of changes and of a stranger's `EACCES` or success | 1,105,629 | 142,696 | 194,892 |
| A moved or removed directory is gone from every deep path | Order, of racing renames, exchanges and `rmdir`, and of paths through them | 5,008,740 | 631,625 | 872,457 |
| A link count agrees with the names | Order, of `link`, `unlink`, `mkdir`, `rmdir` and `st_nlink` | 829,970 | 105,712 | 144,470 |
| A hot directory's mtime, and names made in it, are fresh | One node makes a file and another removes it; both look in between | 400,901 | 41,741 | 69,372 |
| Inode numbers and symbolic links are the same on all nodes | A name is replaced; the other node compares `stat`, a listing and `readlink` | 9,700 | 884 | 1,503 |
| An open directory follows another node's move or removal | It is used through its descriptor after each move, and after `rmdir` | 9,441 | 937 | 1,552 |
| A file's new mode, owner or ACL decides the next open | A stranger opens it for reading and for writing, on both nodes | 9,590 | 908 | 1,570 |
| A new file inherits the default ACL that was just set | The same, for a file made on the other node | 9,698 | 879 | 1,527 |
| Writing, truncating or allocating clears set-ID bits | They were set elsewhere, after the stranger's descriptor was opened | 9,670 | 801 | 1,556 |
| Locks on byte ranges conflict exactly where they overlap | Random `F_OFD_SETLK` and `F_OFD_GETLK` from two nodes, against a model | 9,673 | 999 | 1,525 |
| `SEEK_DATA` and `SEEK_HOLE` find another node's changes | After each write, punch or allocation | 9,778 | 810 | 1,521 |
| Extended attributes of every namespace and size are fresh | Up to 64 KiB; read and listed on the other node | 9,571 | 755 | 1,516 |
| A cut between two nodes costs at most one of them | One way or both; nobody else may die, and no call hang | 40 | 1 | 6 |
| A partition that heals within 2 s costs nobody its mount | Every partition that was healed so soon | 52 | 3 | 8 |
| A call on a dying node fails only as on a dead mount | `ENOTCONN`, `ECONNABORTED` or `EIO` | 1,885,398 | 58,313 | 188,985 |
| Deleting and reading work on a full volume | No such call gets `ENOSPC` | not tried | 3,780,800 | not tried |
| Space that was set aside can be written on a full volume | Every other page of it, by a node that has just been refused 16 KiB | not tried | 7,936 | not tried |
| A growth that a crash cut short can be finished | The second `allmend grow` succeeds, and every node's `statfs` shows it | not tried | 65 | not tried |
| A file without a name can be written from every node | Two nodes write and cut it in turn, and the other compares | 11,239 | 841 | 1,738 |
| All nodes give the same `stat`, and only writing moves the mtime | To the nanosecond, after a write, truncate, `chmod`, `chgrp` or `link` | 11,130 | 883 | 1,747 |
| A former owner or group is refused at once | Its `chmod` or `open`, just after another node's `chown` | 11,168 | 1,054 | 1,763 |
| Root's write clears capabilities, and leaves set-ID bits | They were set on the other node | 11,163 | 796 | 1,786 |
| `sendfile` gives another node's changes | After an `fstat` only if the file has grown | 11,245 | 885 | 1,834 |
| `flock` is shared only by readers, and ends with its file | `LOCK_NB` on the other node, just after an unlock or a `close` | 11,225 | 1,056 | 1,828 |
| Long names, and names that differ only in case, are kept apart | Up to 255 bytes; looked up and listed on the other node | 11,225 | 1,041 | 1,749 |

## The checker can fail

A build with `--features faults` has six planted bugs, and `scripts/planted-bugs` runs each on four nodes with 40 s of faults. On `5286525` each was caught, by a promise that it should break:

| Bug | Broken promise | Violations |
|---|---|--:|
| `no-fencing` | the disk accepts no write from a fenced node | 6 of 6 |
| `no-lease` | a stopped node gives no stale answer | 9 of 71 |
| `close-without-commit` | what was closed or synced survives | 260 of 2,014 |
| `size-before-data` | a size covers only written bytes | 392 of 10,045 |
| `replay-over-released` | what was closed or synced survives; fsck | 8 of 1,120; 2 of 2 |
| `no-invalidation` | a fresh open sees every write; so does an open descriptor | 4 of 14,734; 20 of 10,318 |

`no-lease` shows rarely, and a run of 12 s has missed it. On `408ff70`, with `--fine-print --corners`, `no-invalidation` also broke the checks of mappings, punched ranges and
long writes, and eight of the fifteen scripts. No planted bug aims at the checks of files left open, of deep paths, or at the scripts for default ACLs, set-ID bits, byte
ranges, holes, extended attributes, times and capabilities. The checker's own tests feed it hand-made histories that
break promises, and random histories of a toy file system that keeps them all. They also play each script on two sides that never hear of each other.

## Earlier runs

[bugs.md](../bugs/README.md) has the cause of each failure, and its test. There were four hours before the one above, each of about 155 million calls:

| Commit | Seed | Node failures | Verdict |
|---|--:|--:|---|
| `b0e658a` | 289009375 | 4,620 | **Failed.** Two of 55 partitions cost the winning side a node, and 8 histories were too tangled to judge. Mended in `cb07cd6` and `ac29c9d`. |
| `c1ee6b7` | 2377553039 | 3,831 | **Failed.** One losing `RENAME_NOREPLACE` of a symbolic link said `EEXIST`, not `ENOENT`. Mended in `1f183c2`. |
| `1f183c2` | 2377553039 | 3,896 | Passed. |
| `9dfcd0e` | 603692890 | 3,591 | Passed. The last eleven checks, and [stricter forms of others](#checks-that-were-changed), came after it. |

Of 199 shorter runs up to `e44fff2`, 53 failed; of 53 from `c1ee6b7` to `9c4f4f9`, none did. They found two winners of one `rename`, old modes and sizes, a late fence,
a wrong `ENOENT` from `link`, an `ESTALE` after a partition, and long waits for directory moves and on a full volume. The first runs of `brim`, on `9dfcd0e`, found
`ENOSPC` from writes into space that was set aside, which `980db69` mends. One of those runs (`--nodes 5 --rate 1000 --duration 60s --corners --faults brim,grow,kill --seed 41002`)
broke no promise after the mend and yet failed: none of its kills was far enough from a full volume or an outage for the untouched files to be judged. Such a run now adds one.

### Checks that were changed

Each change was read by somebody who had not made it. Two checks were changed after they had failed:

- **A `read` under way on a node that dies** returns its cached part, and the promise now says so. Such a read is excused
  only if it ends at a page, the next read finds the mount dead, and the part is fresh.
- **The search for an order** gave up on objects with many failed changes, and [was rewritten](../decisions/tangled-histories.md). A history that it cannot decide
  still fails the run. It was compared with the old search on 20,976 copies of real histories, each with one answer made stale, and on 400,000 random ones.
  It accepted none that the old one rejected, and rejected 1,162 that the old one accepted.

A third was changed when the kernel boundary was rebuilt. **A `RENAME_NOREPLACE` that says `EEXIST`** had to find both names at one instant. The kernel gives that answer by
itself, after one lookup of each. If a history has no order, such a call is now taken as those two lookups, provided that another node took its source away while it ran. The
report counts these histories apart.

**A walk of a deep path** was taken as one step, which it is on no file system. One that finds no leaf is now taken to have found only its first name, provided that its
tree can have been exchanged, removed and emptied while it ran ([why](../bugs/torture-took-a-walk-as-one-step.md)). The report counts these apart too.

Others were made stricter in `408ff70`. Until then they let pass a stale word in the middle of a mixed read, a long write that read as zeros, a fenced node's write in a new session,
a mount lost to a brief partition, `ENOSPC` from a deletion, any errno in a crash, and a reading back that ended early. A new session is still allowed beside a successor.

With `--mount-arg=--oldest-kernel`, seed 70607 failed on `b0e658a`: `torture` does not excuse the limits of old kernels.
