# A second reading of the last eleven rows

By a second reader (a model), who wrote none of the fixes. It goes by [the seven terms](../decisions/what-counts-as-outside.md), and follows [an earlier reading](second-reading-after-e0fb3075.md).

The node's code was read for each row. Of Linux, only `check_conflicting_open`, `vfs_copy_file_range`, `fuse_do_setattr` and `fuse_getattr` were read, in public copies whose versions are not known.
What is said of 7.3 and of other functions is the authors'. Four findings were reproduced, and the rest are from reading. No lever was built by the reader.

## The rows

**The list is not closed.** Four rows have ended, and seven are open, most of them in a corner. This is the state at `17708be4`.

| Line | Verdict | What is left | The cheapest lever |
|--:|---|---|---|
| 21 | **Open** | After `umount -f` on Linux 7.3, an orphaned daemon that has inherited a mapping, or has closed its descriptor late. | Kill whoever maps a file that has kept pages, by the search that a takeover makes (`rejoin/jobs/holders.rs`). That would replace the guessing in `mappers.rs`. |
| 22 | Fixed; outside on a fenced node | Nodes of 0.2.0 cannot be asked, so it stays as it was until all are upgraded. | |
| 24 | Fixed | No time and no exception lets a fill pass a writer. | |
| 30 | **Open** | A rename by a node that mounts while the only other is being reloaded. A lookup that finds one directory after another under its name, and gives the last unlisted. Both are their author's finds. | A newcomer waits for that successor. The lookup fails. |
| 35 | **Open** | That reload. Beyond the row's words, `/proc/PID/fd` of a FIFO, a device or an `O_PATH` descriptor, and with `--export` of any file that does not run. | The same. Repeat the rename on each node that has looked the file up. |
| 49 | Fixed or refused; a busy ring is outside | | |
| 92 | Open then; [fixed since](../bugs/a-thread-that-runs-late-undoes-news.md#what-is-left), by this lever | A cut returns while another node's finished `ftruncate` waits for it, with the old size. Reproduced: `a_cut_returns_only_once_…`. | End that wait when the lowering wants the lock. It may cost rare errors beside a third cut. |
| 100 | **Open** | `AT_STATX_DONT_SYNC` shows 4 EiB on a mount that has ended, and for a disowned inode. | Raise no size, and keep the gate shut. Reads then say `EPERM`, against D25. |
| 101 | **Open** | A node that finds no free group of fanotify mounts with a warning, and its kernel finds old ends. With `--rejoin` that is worse than before, since no end is hidden. Line 69 has the same gap. | Refuse it, unless it has an option that says so. Crowded machines would need that option, and no setting. |
| 111 | **Open** | Leases of both kinds, while all nodes run. | Repeat other nodes' opens. The trial took about 40% more processor time. |
| `getcwd` below a moved directory | Fixed; a race below `--subdir` is outside | Only what line 30 has. | |

A tester has since found [another way to lose data](testers-of-luns-and-snapshots.md#finds): to mount a copy of LUN 0 that keeps its SCSI name. It is in no row, and was not judged here. It has since been [fixed](../decisions/several-luns.md#a-copy-that-keeps-its-name).

Lines 21, 100, 101 and 111 were not being worked on. Each lever had a price that the project had not accepted, so each needed a decision, and no proof. [That has since been made](../decisions/the-last-rows.md).

### Proofs that hold

- **Line 22, a fenced node whose watchdog is stopped too.** It is the proof of line 154. Nor can two kernels be given a size at once, so `FIONREAD` may see it on one first.
- **Line 92, two cuts that cross.** The reply that brings the size also lets the caller go, and both calls are right: term 1. Also a late timeout while node and watchdog stand still, or after `umount -f`.
- **Line 101, a thread that stands still before the gate.** The size is read before `rw_verify_area`, and nothing marks that thread.
- **Lines 35 and 111, after `remount,ro`.** The kernel then lets the node neither rename nor open for writing. For leases, also a silent node and a running program.
- **Below a directory that has left a mount with `--subdir`:** terms 1 and 2.

### Proofs that do not

- **Line 21, by term 5.** That is about guessing a caller's call. A mapper makes no call, the list of mappings is exact, and the node reads it already. The project takes its rule on `/proc` to forbid this use too, which shows nothing about Linux.
- **Line 111, by term 7.** The lever keeps the caches, and an append has a word from every opener already. That leaves a price, which is the rejected eighth term.
- **Line 111, by the race at a `close`.** No lever is exact there, but only that moment is outside. One that lets go at each `FLUSH`, and opens again if no `RELEASE` follows, refuses no right lease after a `close`.
- **Line 35, for files that do not run, by term 7.** `farm` renames none that another node has open. Open regular files are now followed.
- **Lines 49 and 92, for the thread 0, by term 1.** A caller that the node cannot see is no ordinary use. It is now refused.

### Found in this reading, and fixed since

- A copy found the old end during a reload, after its extender was killed. Reproduced.
- A successor took a death of over 5 s before for caught up on.
- A rename returned during a reload, and left the old path. Reproduced.
- A live node lost its place in a directory after 0.5 s, and a job below a second inode kept its old path.
- A mount went on without a gate or a watchdog, for any reason.

The reader had first called lines 22 and 92 ended. The one fell to a test of line 101, which expected the old end. The other fell to the merge of two fixes, each sound alone.

## Tests and judges

These are the changes after `3a8d578a`. "Ordered" means that the round's plan asked for the change.

| What changed | Verdict |
|---|---|
| A dying node's calls may say `EPERM`, in the recovery tests, `torture` and the promises' check | **Looser without an order, and than need be.** It was accepted for any call of a worker, and for `stat`, a seek and a load. Now it is for reads only, and the promises' check reports it as broken. `torture` still accepts it for any step of a probe, and at any time after a crash. |
| Four tests of the read gate accept or expect `EPERM` | Not ordered, and the price of line 101. Two check that `ENOTCONN` follows. |
| `a_descriptor_works_again_once_its_inode_can_be_read` accepts `EPERM` | The same price. The read must still succeed in the end. |
| `no_job_finds_a_false_end_after_a_fence` and `nor_during_an_upgrade` are gone | **Looser without an order.** A copy and a load had to wait and succeed. The copy may now fail, and the load dies of `SIGBUS`, though a job without a writable mapping is to outlast a kill. The load had no test left, and now has one that is expected to fail. |
| The simulator excuses `ENOSPC` on a small volume with snapshots | Ordered while snapshots exist. It was excused before the first too, and no longer is. After the first, no bound is checked until the end of the run. |
| Some thirty tests set `fs.move.waiting skip` | As strict for the node that follows: steps and checks are the same. They no longer pass through the mover's turn, which only `coherence::moving` and the simulator now race. |
| Four tests of hidden directories are gone | Stricter ones replace them, and two expected failures pass. |
| `a_move_that_has_been_made_without_the_turn_…` expects `EIO` | New, and against R10. It is among the rare bugs. |
| `a_forced_unmount_that_may_have_lost_stores_…` accepts `EINVAL` | As strict. That is the result of `umount`, which races the node's own; the status and the log are checked as before. |
| It and its neighbour keep their descriptors open, and the rig kills watchdogs before it unmounts | No check is lost. Both avoid a new cost: after `umount -f` the node can kill a process that has only read. |
| The tests of `umount -f` have moved | Stricter. One no longer skips itself. |
| The git test clones in a step of its own | As strict. The clones still run at once, and only the time limit is doubled. |
| Begun changes must succeed where they said `EIO`; a hidden append's job lives | Ordered, and stricter. |
| A short pause may fence a node whose jobs lock or write | Ordered. The jobs must still end well, and the old test stays for mappings and older volumes. |
| A lock from the end must be in its place, where it said `ENOLCK` | Stricter. |
| Two tests make their truncate in a thread | Looser in time only: it now waits for an upgrade, or for a held truncate (line 92). The answers are checked as before. |
| A hidden caller's last truncate uses its first descriptor again; crossing truncates are checked at once | Stricter. |
| The simulator on several LUNs | As strict on one. On several it does not fill a thin disk, and excuses a mount that misses a LUN. |
| A paused node's supervisor is paused too; two tests fence or hold a successor that they had stopped | Follows from the order that a stopped and fenced node gets a successor. The jobs are judged as before. |
| `measure --fault stop` waits for service, and not for a successor | Looser, and right: a short pause need not be fenced. A run must now show by its logs that it was. |
| `a_node_that_was_not_yet_listed_…` sets `fs.presence.waiting skip` | As strict, and a new test has the wait. |
| The tests of unknown features begin with a new volume's flags; one test repeats a change until its commit is open | As strict. Only the setting-up differs. |
| Two reproducers are guards now | Stricter. |
| `a_loser_ends_though_its_read_waits_at_the_gate` first waits for the recovery; the rig finds every watchdog before it unmounts | As strict. Each ends a race in the setting-up or the tearing-down. |

Some older changes had had no reading.

| What changed | Verdict |
|---|---|
| The `pins` tests sync the page first, where the mount says that it cannot report a loss | Ordered, with the warning at the mount. Where it says that it can, they are as they were. |
| `a_mount_says_truly_…` no longer demands a missed loss there | Looser, and harmless: a mount may now promise too little, and never too much. The other half depended on a race. |
| `a_journal_that_reads_differently_…` | Stricter. It checks the table of bad sectors too. |
| Two `rare_calls` tests expect `EIO` | Not ordered as such, and follows the rule to fail in doubt. Each now demands one outcome, and two expected failures pass. |

## Promises

| Promise | Verdict |
|---|---|
| F3: a reader's `close` succeeds on a node that does not know of its fence | Ordered: such a job must be able to end while its node is cut off. It confirms nothing and ends no lock. |
| F3: `EPERM` for a waiting read | **Narrowed without an order.** It has its old words again, and the rare bugs list the difference. |
| C19: "unless their node is silent" | **Narrowed without an order,** and for `..` without need. That clause is gone, and it now promises the paths in `/proc` too. |
| R4, R10 | Stronger. R4 now falls short by `EPERM` and `SIGBUS`, which the rare bugs list. |
| N6 | Ordered: retained locks. |
| S11 | Ordered, and stronger. No volume has less room than it had. |
