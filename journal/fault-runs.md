# Runs of `allmend torture`

The runs under faults, newest first, with their commits and seeds. [docs/reliability.md](../docs/reliability.md) says what is checked, and how.

## Ten minutes on separate machines, on `ff3bd14`

**It failed, by one wrong answer in 13.2 million calls.** Sixteen machines of 3 cores had four nodes each, 2 ms from the disk's, with a [recorder](../docs/reliability.md#on-separate-machines) on one more
(`--nodes 64 --rate 40000 --duration 10m --seed 2963311383`). It answered 18,500 calls a second, with the disk's machine short of processor time. There were 42 faults:

| Fault | Times | Nodes that died |
|---|--:|--:|
| A machine loses its power; all sixteen do; the disk's does | 9; 4; 3 | 36; 256; 0 |
| A machine is paused for 1 s; for 7 s | 7; 3 | 0; 12 |
| One is cut off in one direction; from the disk too | 7; 4 | 28; 16 |
| Two are cut off; the farm is split in half | 3; 2 | 24; 64 |

The faults account for all 436 deaths. Nothing that was confirmed was lost, no call on a healthy node failed, and `fsck` was clean. But:

- **A `read` through an open descriptor gave 5,000 true bytes, and then zeros up to 12,288.** Another node had truncated the file 4 s before, and others were appending. The reader's node changed nothing, and had other reads under way.
- **The same shows without any fault, and came with `ca6eaa2`.** Two readers on one node keep a file open, and another node saves over it with `O_TRUNC` as fast as it can. In runs of 100 s, `ca6eaa2` gave zeros in 4 of 4,
  and two later commits in 4 of 6. Its parent and three earlier commits gave none in 13. The script for this in `torture --races` has never caught it: it makes only twelve saves of a new file.
  `ebda530` reverts that part of `ca6eaa2`, and gave none in 6 runs, while `ca6eaa2` gave ten in 2 beside them.
- **One listing waited 26.8 s,** across three faults in a row. For part of that time there was no fault, and 25 nodes queued for one file's lock, which live nodes held. The cause is not known.
- **The logs called 34 sound blocks corrupt.** Each verdict on a small file's unconfirmed contents logged that error, whatever it found. `ebda530` mends that.

The recorder catches four planted bugs, on three nodes in 35 s: `close-without-commit`, `no-invalidation`, `no-lease` and `size-before-data`. It missed the last until it also read the frames that a vanished agent had begun.

## Short runs, up to `42b91cc`

Each lasted three to five minutes, on a machine of 32 cores at a load of 35 to 70. Those marked * had `ALLMEND_ALWAYS_THREADED=true`, and most of them `--controllers 2`. All had every flag for load and faults that there was, but for two
with the faults `full-fallocate` and `grow` (281516522 and 1756667247).

| Commit | Nodes | Passed | Failed |
|---|---|---|---|
| `42b91cc` | 8 | 1629843631*, 228560217 | |
| `fcf70f4` | 8, 12 | 1780486742*, 3318941050 | |
| `ff3bd14` | 6 to 32 | 2984830886*, 954006912*, 1756667247*, 2338874318, 1577166155, 990694116 | |
| `b543a96` | 6 to 12 | 545598994*, 2671390449, 281516522, and the two that had failed, unchanged | |
| `619bd29` | 6 | | 3085657375* |
| `3dee70e` | 6, 8 | 2950035100*, 2158706226 | |
| `c80157f` | 6 | 1097379391 | 3374019432* |

Both failures were an `ESTALE` for the handle of a live file, which `b543a96` makes [much rarer](../docs/workstations.md#file-handles). Seed 3374019432 also had a large frame that read short on a dying node, which was
[the check's mistake](#checks-that-were-changed).

## A test that failed once, on `42b91cc`

In `sharing.rs`, `opposing_renames_of_directories_neither_deadlock_nor_make_a_loop` got `EBUSY` from a `rename`, on a busy machine. Only `Adapter::refusal` gives that, to a call that it takes for a second try. The same
program then passed 48 times. The test is unchanged, and **the cause is not mended.**

## The hour on `9c9eaf5`

**It failed, by two wrong answers in 142 million calls.** It had the seed 1490790659, 3,270 node failures and 15 kinds of fault. Builds ran beside it at idle priority, and it answered 37,000 calls a second of the 40,000 offered.
No write was lost, `fsck` was clean, the longest recovery took 8.3 s, and files that the dead had not touched waited 0.3 s at most.

| At | What | Cause |
|--:|---|---|
| 239 s | A read gave 40 bytes of zeros past the end of a file, beside an append that was waiting for a node that was cut off. | [Growth that does not come](file-sizes.md#growth-that-does-not-come). It was not reproduced, and most of the mend in `ca6eaa2` had to be reverted. |
| 1,218 s | A `rename` that had waited out a 60 s stop of the disk gave `ESTALE`. | A thread counted as being on its second try for only 60 s. Since `ca6eaa2` there is no limit. |

A third report was [the check's own mistake](#checks-that-were-changed). **The hour has not been repeated.** The four minutes that had failed on `5c5efae` passed, unchanged, on `ca6eaa2`.

## Planted bugs, on `8111a96`

`scripts/planted-bugs` caught all six that `torture` looks for, each in one run on a machine of 4 cores. The broken observations were: `no-fencing` 1 of 1, `no-lease` 2 of 14,
`close-without-commit` 310 of 2,125, `size-before-data` 361 of 10,762, `replay-over-revoked` 3 of 1,704 and both runs of `fsck`, and `no-invalidation` 27 of 12,818, all through open descriptors.

## Up to `5c5efae`

**`5c5efae` passed 9 of 10 short runs of `torture`, and has not had its hour.** They lasted two to four minutes, on 6 to 16 nodes. One failed, with the hour's
flags and `--nodes 16 --rate 10000 --size 200T --duration 4m --seed 1490790659`. A cached read gave a file's 9 KiB correctly, and then 3 KiB of zeros past its end. Another node had shortened the file
1.5 s before the read began. The read then waited 5 s for a recovery, and an append on its own node overlapped it. Presumably the append made the kernel discard the smaller size, but that
has not been confirmed. No write was lost. That led to [a new rule](file-sizes.md).

`d92238f` passed 16 of 18 such runs, with 32 million calls and 1,222 node failures. Two failed, each by one `EBUSY` from an `rmdir` of a name that other nodes were changing (seeds 1842210284 and
980642542). `5c5efae` mends the likely cause, and passed each of those seeds twice. That proves little of a failure that came once in 16 million calls.

The commit of code before it, `31a40de`, passed 9 of 15 such runs. `d92238f` mends only the first of these causes:

| What failed | Runs | Seeds |
|---|--:|---|
| `EBUSY` from a `rename` of a directory | 4 | 2952726430, 3178973703 and 2124562800, which now pass; 2926656188, not repeated |
| With `--races`, zeros in the *middle* of a cached read during another node's save: 3 of 2,752 scripts. Another 87 had zeros only at the end, and are counted apart | 2 | 1542794429, 676208350 |
| With `--oldest-kernel`, an unaligned write was cut short, as semantics.md allows | 1 of the first four | 2926656188 |

Each of those runs had one machine to itself, under Linux 7.3. What follows is from before the kernel boundary, directory owners, void leases and multipath were built.

**The last hour of faults, on `5286525`, failed, by one wrong answer in 154 million calls.** A `stat` on a node that was itself unharmed, during a one-way partition, gave
a size of 2,000 bytes with an mtime of 0. The tester writes files whose size follows from their mtime, and it never makes that pair. Nothing else was broken.

**`85cdd41` mends the likely cause, and has not had its hour.** A lookup that gave up waiting for a file left made-up times in the kernel. The race by which a `stat` could see them
has not been reproduced, and the mend's test covers only the times ([bugs.md](bugs.md)). Eight minutes with the same seed passed. That is no repeat of the hour, which failed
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

### Observations of each promise

| Promise | The hour | Full and growing | After the mend |
|---|--:|--:|--:|
| What was closed or synced survives the writer's crash | 340,453 | 9,746 | 62,451 |
| So does what another node saw, or was written seconds before | 96,197 | 10,406 | 23,324 |
| A change cut short by a crash happened whole or not at all | 24,700 | 1,162 | 4,314 |
| A size covers only written bytes, and holes read as zeros | 3,998,873 (**1 broken**) | 564,368 | 727,401 |
| A fresh open sees every completed write | 6,731,019 | 790,188 | 1,234,753 |
| So does a descriptor that was already open | 6,008,819 | 752,517 | 1,090,230 |
| So do stat and getxattr | 5,121,619 | 639,023 | 927,710 |
| So does a lookup, of a present or an absent name | 61,405,797 | 2,047,769 | 5,058,332 |
| So does a listing, with each untouched name exactly once | 2,206,745 | 283,990 | 406,816 |
| A stopped, cut-off or killed node gives no stale answer | 40,747 | 922 | 4,281 |
| Racing creates, renames, unlinks and appends take one order | 7,044,148 | 822,476 | 1,257,728 |
| Racing directory renames lose no directory | 2 | 2 | 2 |
| An open file outlives its last name | 249,712 | 29,526 | 44,379 |
| A dead node is recovered within 30 s | 3,444 | 92 | 602 |
| Its slot's generation rises exactly once | 3,444 | 92 | 602 |
| No call on a surviving node hangs | 151,254,668 | 12,302,120 | 20,823,247 |
| No call on a surviving node fails | 152,267,128 | 12,296,178 | 21,005,677 |
| A death does not stall files that the dead never touched | 1,271,926 | 58,910 | 194,569 |
| The disk accepts no write from a fenced node | 119 | 6 | 19 |
| A fenced node fails every call and exits | 799,522 | 31,080 | 49,534 |
| Short pauses, disk outages and others' faults kill nobody | 34,788 | 1,890 | 5,664 |
| The largest side of a partition goes on | 40 | 2 | 7 |
| A node can always mount again, and leave cleanly | 3,656 | 228 | 746 |
| ENOSPC comes only from a full volume, and never from close | not tried | 101,377 | not tried |
| The space of deleted files and dead nodes' orphans returns | 1 | 5 | 1 |
| fsck finds no block leaked or owned twice, nor other damage | 2 | 2 | 2 |
| A flock or fcntl lock has one holder, and dies with its node | 349,707 | 39,618 | 55,392 |
| An `fsync` makes another node's writes durable | 31,944 | 843 | 5,846 |
| A write that nobody closes is durable within a second | 24,034 | 663 | 4,427 |
| A clean unmount keeps what was not closed | 732 | 25 | 94 |
| A mapping shows another node's changes | 245,082 | 18,659 | 40,740 |
| Punched, allocated, cut and msynced ranges read right | 245,082 | 18,659 | 40,740 |
| Racing writes of 1 MiB never mix | 71,603 | 6,416 | 8,680 |
| A new mode, owner or ACL decides the next walk of a deep path | 1,105,629 | 142,696 | 194,892 |
| A moved or removed directory is gone from every deep path | 5,008,740 | 631,625 | 872,457 |
| A link count agrees with the names | 829,970 | 105,712 | 144,470 |
| A hot directory's mtime, and names made in it, are fresh | 400,901 | 41,741 | 69,372 |
| Inode numbers and symbolic links are the same on all nodes | 9,700 | 884 | 1,503 |
| An open directory follows another node's move or removal | 9,441 | 937 | 1,552 |
| A file's new mode, owner or ACL decides the next open | 9,590 | 908 | 1,570 |
| A new file inherits the default ACL that was just set | 9,698 | 879 | 1,527 |
| Writing, truncating or allocating clears set-ID bits | 9,670 | 801 | 1,556 |
| Locks on byte ranges conflict exactly where they overlap | 9,673 | 999 | 1,525 |
| `SEEK_DATA` and `SEEK_HOLE` find another node's changes | 9,778 | 810 | 1,521 |
| Extended attributes of every namespace and size are fresh | 9,571 | 755 | 1,516 |
| A cut between two nodes costs at most one of them | 40 | 1 | 6 |
| A partition that heals within 2 s costs nobody its mount | 52 | 3 | 8 |
| A call on a dying node fails only as on a dead mount | 1,885,398 | 58,313 | 188,985 |
| Deleting and reading work on a full volume | not tried | 3,780,800 | not tried |
| Space that was set aside can be written on a full volume | not tried | 7,936 | not tried |
| A growth that a crash cut short can be finished | not tried | 65 | not tried |
| A file without a name can be written from every node | 11,239 | 841 | 1,738 |
| All nodes give the same `stat`, and only writing moves the mtime | 11,130 | 883 | 1,747 |
| A former owner or group is refused at once | 11,168 | 1,054 | 1,763 |
| Root's write clears capabilities, and leaves set-ID bits | 11,163 | 796 | 1,786 |
| `sendfile` gives another node's changes | 11,245 | 885 | 1,834 |
| `flock` is shared only by readers, and ends with its file | 11,225 | 1,056 | 1,828 |
| Long names, and names that differ only in case, are kept apart | 11,225 | 1,041 | 1,749 |

### Planted bugs

On `5286525`, `scripts/planted-bugs` caught each by a promise that it should break:

| Bug | Broken promise | Violations |
|---|---|--:|
| `no-fencing` | the disk accepts no write from a fenced node | 6 of 6 |
| `no-lease` | a stopped node gives no stale answer | 9 of 71 |
| `close-without-commit` | what was closed or synced survives | 260 of 2,014 |
| `size-before-data` | a size covers only written bytes | 392 of 10,045 |
| `replay-over-revoked` | what was closed or synced survives; fsck | 8 of 1,120; 2 of 2 |
| `no-invalidation` | a fresh open sees every write; so does an open descriptor | 4 of 14,734; 20 of 10,318 |

On `408ff70`, with `--fine-print --corners`, `no-invalidation` also broke the checks of mappings, punched ranges and long writes, and eight of the fifteen scripts.

## Earlier runs

[bugs.md](bugs.md) has the cause of each failure, and its test. There were four hours before the one above, each of about 155 million calls:

| Commit | Seed | Node failures | Verdict |
|---|--:|--:|---|
| `b0e658a` | 289009375 | 4,620 | **Failed.** Two of 55 partitions cost the winning side a node, and 8 histories were too tangled to judge. Mended in `cb07cd6` and `ac29c9d`. |
| `c1ee6b7` | 2377553039 | 3,831 | **Failed.** One losing `RENAME_NOREPLACE` of a symbolic link said `EEXIST`, not `ENOENT`. Mended in `1f183c2`. |
| `1f183c2` | 2377553039 | 3,896 | Passed. |
| `9dfcd0e` | 603692890 | 3,591 | Passed. The last eleven checks, and [stricter forms of others](#checks-that-were-changed), came after it. |

With `--mount-arg=--oldest-kernel`, seed 70607 failed on `b0e658a`.

Of 199 shorter runs up to `e44fff2`, 53 failed; of 53 from `c1ee6b7` to `9c4f4f9`, none did. They found two winners of one `rename`, old modes and sizes, a late fence,
a wrong `ENOENT` from `link`, an `ESTALE` after a partition, and long waits for directory moves and on a full volume. The first runs of `brim`, on `9dfcd0e`, found
`ENOSPC` from writes into space that was set aside, which `980db69` mends. One of those runs (`--nodes 5 --rate 1000 --duration 60s --corners --faults brim,grow,kill --seed 41002`)
broke no promise after the mend and yet failed: none of its kills is far enough from a full volume or an outage for the untouched files to be judged.

## Checks that were changed

Each change was read by somebody who had not made it. Two checks were changed after they had failed:

- **A `read` under way on a node that dies** returns its cached part, and the promise now says so. Such a read is excused
  only if it ends at a page, the next read finds the mount dead, and the part is fresh.
- **The search for an order** gave up on objects with many failed changes, and [was rewritten](tangled-histories.md). A history that it cannot decide
  still fails the run. It was compared with the old search on 20,976 copies of real histories, each with one answer made stale, and on 400,000 random ones.
  It accepted none that the old one rejected, and rejected 1,162 that the old one accepted.

A third was changed when the kernel boundary was rebuilt. **A `RENAME_NOREPLACE` that says `EEXIST`** had to find both names at one instant. The kernel gives that answer by
itself, after one lookup of each. If a history has no order, such a call is now taken as those two lookups, provided that another node took its source away while it ran. The
report counts these histories apart.

A fourth was changed after the hour on `9c9eaf5`. **A walk to a leaf that says `ENOENT`** had to find its tree's name absent at one instant. One walk entered its tree, which was then exchanged, removed and emptied; the
record has the leaf's `unlink` well within the walk. That is `ENOENT` on any file system. A walk that no order explains is now taken as a sighting of its name, provided that it overlapped such an exchange and the
whole removal of the other name. The report counts these walks apart.

**Large frames are read into whole pages** since `fa6a3b8`. A long direct read on a dying node ends at a page of its buffer, and only an end at one of the file's pages is excused. The record has no lengths, so that cause is inferred;
by hand it showed in three tries of three. The judge is unchanged.

Others were made stricter in `408ff70`. Until then they let pass a stale word in the middle of a mixed read, a long write that read as zeros, a fenced node's write in a new session,
a mount lost to a brief partition, `ENOSPC` from a deletion, any errno in a crash, and a reading back that ended early. A new session is still allowed beside a successor.
