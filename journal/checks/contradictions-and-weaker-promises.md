# Contradictions, and promises that had got weaker

A reader (a model) had found 21 contradictions in the documents of `13624fb9`, and 32 places where they promised less than those of `c7713e51`.
A developer (a model) who wrote none of the fixes held each against the pages, the help and the code of `23b594c7`. That was by reading, and the verdicts are model-labelled.

*Listed* means that the promise still breaks, and that [the known issues](../../docs/known-issues.md) or [the rare bugs](../../tests/known-bugs/rare.md) say so. That is no fix.

## The contradictions

| | About | Outcome |
|--:|---|---|
| 1 | Writable mappings were on, though the help said off. | Gone: [they are off](../decisions/writable-mappings.md). |
| 2 | With `--export`, the help and R19 left writes out of what is durable. | Both mended now. The code confirms each write. |
| 3 | The README called the known issues exceptions to the promises. | Mended now: they are breaches. |
| 4 | A recovery within 30 s | Listed, under B6 and [overload](../bugs/overload-outlasts-the-verdict.md). |
| 5 | How long untouched files wait | The 0.1 s has left the README. [The figures](../../docs/performance.md#when-nodes-die) miss the aim. Listed, under F19. |
| 6 | The README's speeds were of older code. | Measured again, and the manual names each table's commit. None is of the final code. |
| 7 | No stall or overload of the disk gets a node fenced. | Listed. The changelog's claim is now as narrow as the fix. |
| 8 | A node's memory | Listed, under X12. The manual's page on the cache now says so too. |
| 9 | 2,048 nodes, and a large farm that unmounts in seconds | The first is the format's limit, and the README has the rates. The second is listed, and the changelog now names its condition. |
| 10 | The memory of `fsck` | Mended now: the 108 GiB are a repair's. The two times are of different runs. |
| 11 | `ENOSPC` from `close`, and `fallocate` before a mapping | Listed. Both now take an option. The manual's advice is mended for thin disks. |
| 12 | An `fsync` of a directory covers other nodes' names. | [Fixed by default.](../bugs/fsync-confirmed-a-write-that-died-with-its-node.md) Listed for `--buffered`. |
| 13 | A `writev` of over 256 segments | [Whole or refused,](../bugs/scattered-write-is-torn.md) and the changelog says so. One case of io_uring is listed. |
| 14 | `sync` before Linux 6.18 | Gone: the pages speak only of stores to a mapping. |
| 15 | A disk without CHAP, and the names of quotas in the metrics | The second was gone. The manual and X7 now say that a mount refuses such a disk. |
| 16 | Which age `--min-age` goes by | O48 is right, by `trash/keeping.rs`. The help and the manual are mended now. |
| 17 | When `trash restore` fails | The help is mended now. |
| 18 | A short pause costs no job, though the fence comes early. | [Receipts](../decisions/receipts.md) and [retained locks](../decisions/retained-locks.md) make both true. [A pause of the whole machine](../bugs/a-pause-killed-readers.md#what-is-left) is listed. |
| 19 | One bad block took the table of bad sectors and its copies. | [Fixed,](../bugs/the-table-and-its-copies-share-a-block.md) by a feature. |
| 20 | The program calls itself 0.2.0, as the release before it does. | Mended now: it is 0.3.0. |
| 21 | The page on reliability called an old commit today's code. | Gone: each run names its commit. |

Three more were met, and are mended. N8 still promised that `fallocate` zeroes, which [A7 refuses](../decisions/no-zero-range.md). Two pages spoke of several LUNs, which only test builds have.
And `allmend --help` ran `check-config` into its description. None of these has a test.

## What had got weaker

Each is a bug, unless it is the recorded price of a fix. Some rows join two.

| Promise | What it lost | Outcome |
|---|---|---|
| D14 | Damage passes where a checksum is unknown. | [What a fix left.](../bugs/a-crash-left-synced-blocks-without-sums.md#what-is-left) Listed. |
| D14 | It passes once in 2³¹, not 2³². | [A price.](../bugs/pages-with-their-own-sums-look-alike.md) |
| F16 | A busy node is recovered after 3 s, not 0.5 s. | [Won back](../bugs/an-early-fence-cost-jobs.md#since-then) for locks and changes. The rest is listed. |
| F16 | An early eviction needs over half of the members. | [A price.](../bugs/a-survey-assumed-that-nothing-changes.md) |
| F19 | Untouched files wait. | Listed. |
| B6 | A fence can wait for over 3 minutes, and a recovery for ever. | The first is [a price](../bugs/a-timeout-passed-for-proof-that-a-write-had-ended.md). Both are listed. |
| B14 | No long run under faults reached 40,000 a second. | [An hour](an-hour-on-separate-machines.md) has since made 39,618, and [five minutes](runs-after-2d18e68b.md#the-long-runs) 40,066. Both failed in other ways. |
| F1 | A sync fails after a mapper's death. | [A price,](../bugs/fsync-confirmed-a-write-that-died-with-its-node.md) now only with `--writable-mappings`. Listed. |
| F1 | A single-user mount fails right calls. | [Such a mount is refused.](../decisions/single-user-mounts.md) It stays for a caller that a security module hides. |
| P4 | The kernel's timeout for requests ends a mount. | [What a fix left.](../bugs/a-request-timeout-ended-the-mount.md) Now listed. |
| P38 | The sentinel takes a registration at each controller. | [A price.](../bugs/failovers-cost-the-reservation.md#cost) |
| S7, O8 | A full thin LUN of LIO gives `EIO`. | [It used to hang.](../bugs/an-io-error-of-lio-was-retried-for-ever.md) Now listed. |
| R1 | Calls wait for a free slot, and for `fsck`. | [The mount used to die.](../bugs/a-successor-gave-up-too-soon.md) |
| R1 | A takeover of 100,000 open files takes long. | [Seconds, where it was tens.](../bugs/a-takeover-of-many-files-was-slow.md) Listed. |
| R4 | More jobs fail, as for an inherited lock. | [A price.](../bugs/a-job-outlived-an-inherited-lock.md) Receipts have since taken most doubts away. |
| R5, R18 | Each job needs a session, and each write waits for the disk. | [Prices.](../bugs/a-script-outlived-its-steps-loss.md#cost) |
| O46 | A store past the limit gives `SIGBUS`, and a refusal waits for a silent node. | The prices of [one fix](../bugs/a-mapping-passed-its-quota.md) and [another](../bugs/an-empty-tree-said-edquot.md). Listed. |
| O43 | Deleted files count for a minute after some reloads. | [What a fix left.](../bugs/a-quota-stayed-full-after-an-upgrade.md) Listed. |
| O15 | An unreadable tree fails the command. | [A price.](../bugs/a-read-error-left-a-subtree-without-its-quota.md) |
| O48 | The name's age counts, and a removal can say `EIO`. | The first [keeps more](../bugs/frequent-saves-were-never-kept.md), and only the page was wrong. The second is [a price](../bugs/a-damaged-quota-file-deleted-for-good.md). |
| O50 | A second restore moves a directory's time. | [That is the fix.](../bugs/a-second-restore-kept-the-directorys-time.md) |
| O52 | Fewer users may restore a live or changed file. | [A price.](../bugs/a-withdrawn-link-gave-away-a-private-file.md) |
| O55 | One of several names crosses no trash's edge. | [A price.](../bugs/a-hard-link-kept-a-file-out-of-the-trash.md) Listed. |
| O23 | NFS 3 and 4.2 are off, and Ganesha must be newer. | The prices of [one fix](../bugs/ganesha-acted-as-root.md) and [another](../bugs/nfs-clients-read-zeros.md). |
| O23 | An owner's link is refused, root's truncate clears set-ID bits, and a failed sync sticks. | The first is [fixed](../bugs/ganesha-acted-as-root.md#it-emptied-files-over-nfs-4-too). The others are the prices of that page and of [this](../bugs/a-commit-confirmed-lost-writes.md). |
| O57 | Linux's SMB client hides a cut. | [Fixed,](../bugs/an-smb-client-outlived-its-lock.md#after-a-restart-of-samba) but with `nolease`. Listed. |
| K3 | A repair can give a file to root. | [A price.](../bugs/a-repair-gave-a-user-anothers-bytes.md) What was said of `tree_version` was not checked. |
| N21 | A link in an overlay says `EXDEV`. | [An upper layer is now refused.](../decisions/no-upper-layers.md) |
| N22 | A waiter for a lock can be passed. | [Rarer.](../bugs/waiters-for-a-lock-were-overtaken.md) Listed. |
