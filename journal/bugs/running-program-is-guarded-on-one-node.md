# A running program was kept from writers on its own node only

Fixed for programs. **Open** for leases of both kinds. Two levers were built, and both were taken out again.

## How it showed

`cp` on one node overwrote a program that was running on another, where ext4 says `ETXTBSY`. And a program could be started while another node was still writing it.

## Cause

The kernel counts writers and runners on its own inode, and FUSE has no request for a lease.

## Fix

An `OPEN` for `execve` is marked, so each node knows what it runs. Whoever opens a file with an execute bit for writing, or truncates it by name, takes its lock
exclusively and asks the nodes that have it open (`fs/src/data/running.rs`).

Starters must not ask each other, or every renderer would wait for any silent node that runs it. So a node that has a program open for writing registers with the lock table before the file's exclusive lock leaves it.
A starter asks the table who has done so, and asks those. It remembers that there is no writer for as long as it keeps the file's lock.

## What was tried

Only files with an execute bit are guarded, or every shared log would pay for it. So a program whose bits were cleared while it ran could be written.

| Option | Outcome |
|---|---|
| Ask at the `chmod`, and refuse it | No file system does. Not built. |
| Have those who run it register at the `chmod`, as writers do below | Not built. Every writer of every file would have to ask the table. |
| **Mark the inode** | Chosen. Whoever takes the last execute bit sets a flag, and asks nobody. Writers treat such a file as a program, and the first that finds nobody running it clears the flag. |

That costs a former program one exclusive lock and one commit, at its next `open` for writing. An older release keeps the flag without heeding it, so it needs no feature.

A writer used to be unknown from the time when another node set them until its next write. Now a `chmod` or an ACL that gives a file its first execute bit has the nodes that have it open register first (protocol 10).
So only that change waits for a silent node, and no shared log does.

To register the writer of every file, in `handoff.rs`, was tried, and does refuse that start. But the registration comes before the buffer is written back, and may have to wait for a lock table on a silent third node.
Any shared file could then be held up until that node is fenced, along with writes that are promised to be durable within a second. That follows from the code, and was not measured. The change was not kept.

## Why there is no fix for leases

`fcntl(F_SETLEASE)` goes to `generic_setlease`, and sends no request. So it is granted though another node has the file open, and another node's `open` does not break it.
CephFS and NFS 3 always refuse, and NFS 4 does unless it has a delegation (`nfs4_add_lease`). **The smallest change** to Linux is a flag of the handshake that makes `setlease` refuse.

### The levers

These are all the places at which it can fail on a regular file, apart from its arguments, memory and other leases:

| Place | Could this mount alone use it? |
|---|---|
| The caller must own the file, or have `CAP_LEASE` | No. Jobs own their files, root has the capability, and a descriptor can be passed on. |
| `security_file_lock` | Only by a security module (term 3). |
| The file's `setlease` operation | No. FUSE has none in 6.1 and 6.12, which means `generic_setlease`, and names that function in 7.3. No flag of the handshake, the mount or an open changes it. |
| `leases_enable`, in `generic_add_lease` | No. `fs.leases-enable = 0` refuses all leases, also the delegations of the kernel's NFS server on other file systems (term 4). |
| `i_writecount` and `i_readcount`, in `check_conflicting_open` | Yes, by a call of the node's own that raises one: an `open`, or a `truncate` that is left unanswered. `O_PATH` raises neither. |

### The first trial: refusing all

The commit "Try a descriptor of the node's own against leases" keeps each open file open for writing too, through a clone of the mount, unless it is being run. It was taken out again.
Its script `leases_trial.py` gave this on Linux 7.3:

| Call | Without | With | Can that be avoided? |
|---|---|---|---|
| A lease beside another node's writer or reader | granted | `EAGAIN` | It is the aim. |
| The same on a read-only mount | granted | **granted** | Not after `remount,ro`: the node's `open` says `EROFS`. |
| A lease on a file that nobody else has open | granted | **`EAGAIN`** | Only if each `open` has a word from the other nodes. |
| `mount -o remount,ro` beside a reader | succeeds | **`EBUSY`** | Only through the package's mount helper. |
| A write lease just after `O_CREAT` | 200 of 200 granted | **185** | By answering `CREATE` with `ENOSYS`, which gives up the atomic create. Not built. |
| `inotify`, for an `open` to read | | **a false `IN_CLOSE_WRITE`** | By leaving the node's `open` unanswered, at a thread for each open file. Not built. |
| `execve` of a file that is being read, `umount` just after a close, files with `+i` or `+a`, the freeing of a removed file | right | right | |

By the sources, `finit_module` of a file on the volume would also say `ETXTBSY` (`kernel_read_file`). That was not tried.

| `farm` | Without | With |
|---|--:|--:|
| Requests for an operation, flat out on 4 nodes | 4.06 to 4.09 | 5.27 to 5.30 |
| The same with `--warm`, at 625 operations a second on each of 2 nodes | 4.53 | 5.69 |
| Operations a second, flat out | 7,494, 7,856, 7,873 | 7,095, 6,780, 7,524 |

Those are alternate runs of 6 s, of a debug build on 4 cores of a busy machine, so the rates are rough. The price is not why it was taken out.

### The second trial: repeating other nodes' opens

The commit "Try to repeat other nodes' opens" has a node open a file on its own mount only while another node has it open, and in the same way. That refuses and breaks just the leases that conflict.
It provides for no death, upgrade or `truncate` by name. It has two forms:

- **Both kinds.** A node tells a file's *registrar*, chosen by a hash, of its first open and its last close. That tells only the nodes for which something changes. Nothing less will do for write leases, since nodes open a file under a cached shared lock without a word.
- **Read leases only.** A writer tells those who have the file pinned. A later opener finds the writers as the starter of a program does, unless the lock's value says that there are none.

| On Linux 7.3 | Without | Both kinds | Read leases only |
|---|---|---|---|
| A read lease beside another node's writer, or that writer's `open` | granted, not broken | `EAGAIN`, broken | `EAGAIN`, broken |
| A write lease beside another node's reader, or that reader's `open` | granted, not broken | `EAGAIN`, broken | **granted, not broken** |
| Leases on a file that nobody else has open; `execve` | right | right | right |
| Read leases that are refused just after the other node's `close` has returned, of 200 | 0 | **146** | **82** |
| The same for write leases | 0 | **120** | 0 |
| An `open` to read, while another reader's node is paused for 1.5 s | at once | **1.5 s** | at once |
| The same for a writer's node that has not written | at once | **1.5 s** | **1.5 s** |
| A reader's `close` beside another node's writer | | **`IN_CLOSE_WRITE`** | **`IN_CLOSE_WRITE`** |
| `remount,ro` beside such a reader | succeeds | **`EBUSY`** | **`EBUSY`** |

The last two could be avoided as in the first trial. The wait could be cut to the time that it takes to suspect a node.

| `farm`, flat out on 4 nodes | Without | Both kinds | Read leases only | Its lower bound |
|---|--:|--:|--:|--:|
| Messages for an operation | 0.93 to 1.02 | 1.96 to 1.99 | 1.06 to 1.16 | 1.00 to 1.06 |
| Requests for an operation | 4.07 to 4.25 | 4.48 to 4.62 | 4.21 to 4.41 | 4.20 to 4.34 |
| The nodes' processor time for an operation, µs | 204 to 251 | 268 to 363 | 237 to 275 | 222 to 242 |
| Its mean | 224 | 316 (+41%) | 252 (+12%) | 235 (+5%) |
| Operations a second | 7,574 to 11,362 | 6,613 to 8,956 | 6,900 to 10,549 | 7,628 to 11,250 |
| Messages with `--warm`, at 625 operations a second on each node | 0.94 | 1.84 | 1.03 | 0.99 |

The lower bound leaves out the question after a read from the disk, as if the lock table's grant answered it. These are four alternate runs of 8 s, and one for the last row, of a debug build on 4 cores of a very busy machine.
So the counts are firm, and the times are not: the last two columns overlap the first.

### What is outside

A second reader (a model) has accepted that for three cases: a silent node, which can break no lease; a running program; and a mount after `remount,ro`. The rest is ours, at the prices above.

**One argument** would put all of it outside, but [holds only for that moment](../checks/second-reading-of-the-last-rows.md#proofs-that-do-not). No lever can be exact at a `close`:

1. A program on B closes a descriptor, and then tells one on A, which has the file open and asks for a lease.
2. If that was B's last descriptor, the lease is right, and is granted today. If a copy is left, it must be refused.
3. Both closes send the same `FLUSH`. Only the `RELEASE` differs, and `close` does not wait for that, except on virtiofs (`fuse_file_release`, in 6.1.197 and 6.12.124). To count B's descriptors is term 5.
4. `F_SETLEASE` sends no request, so A's node cannot ask first. It refuses a right lease or grants a wrong one.

That is term 1, unless it counts as a rare race. On one machine the trial lost it in 41% to 73% of all tries.

### Wrong guesses

- That term 7 rules out the second lever. It names writes and caches, and the lever gives up neither. A second reader (a model) rejected that proof.
- That the descriptor costs only time. It fails two kinds of call that are right.
- That it would break `execve`, or keep the mount busy. The `OPEN` for an `execve` comes early enough to close it, and `umount` does not count a clone.
- That a running program's read lease is wrong. No node can open that file for writing.

## Test

`a_running_program_is_kept_from_writers_on_every_node_until_it_ends` and `a_program_does_not_start_while_another_node_has_it_open_for_writing`, in `tests/coherence/sharing.rs`.
`a_file_that_is_being_written_does_not_start_once_another_node_has_made_it_executable` is there too, and `a_running_program_is_kept_from_writers_though_it_has_lost_its_execute_bits`. For the rest, `a_lease_is_refused_for_a_file_that_another_node_has_open_for_writing`, in `open_bugs.rs`.

## Cost

A new message, in version 6 of the protocol. To open an executable file for writing waits for every node that has it open, and for a silent one until that is fenced.

Another in version 7. A writer on an older node is not found. A node's first start of a program takes a round trip to the lock table, and so does the first handoff of one that is being written.
A start waits for a silent writer until that is fenced, and is refused only after 0.25 s. The first start after the writer's close also waits if that node is silent and still has the file open for reading.
