# A running program was kept from writers on its own node only

Open for leases.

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

`fcntl(F_SETLEASE)` goes to `generic_setlease`, and sends no request. It could be *refused*, as CephFS does, if the node kept a descriptor of its own for each open file. A probe on 7.3, on tmpfs, since that code is common to all:

| The extra descriptor | Read lease | Write lease | `execve` |
|---|---|---|---|
| for reading | granted | `EAGAIN` | works |
| for writing | `EAGAIN` | `EAGAIN` | `ETXTBSY` |

So to refuse read leases is to refuse every program that anybody on the node is reading. Either kind would also double the requests of each `open`, and keep the mount busy. Not built.

## Test

`a_running_program_is_kept_from_writers_on_every_node_until_it_ends` and `a_program_does_not_start_while_another_node_has_it_open_for_writing`, in `tests/coherence/sharing.rs`.
`a_file_that_is_being_written_does_not_start_once_another_node_has_made_it_executable` is there too, and `a_running_program_is_kept_from_writers_though_it_has_lost_its_execute_bits`. For the rest, `a_lease_is_refused_for_a_file_that_another_node_has_open_for_writing`, in `open_bugs.rs`.

## Cost

A new message, in version 6 of the protocol. To open an executable file for writing waits for every node that has it open, and for a silent one until that is fenced.

Another in version 7. A writer on an older node is not found. A node's first start of a program takes a round trip to the lock table, and so does the first handoff of one that is being written.
A start waits for a silent writer until that is fenced, and is refused only after 0.25 s. The first start after the writer's close also waits if that node is silent and still has the file open for reading.
