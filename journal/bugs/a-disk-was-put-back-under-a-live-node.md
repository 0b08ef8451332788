# A disk that was put back to a snapshot under a live node was destroyed

## How it showed

Found by an independent tester of the operator's tools, 4 times of 4. The disk was stopped, and its backup served at the same address while nodes were still mounted. They went on. Twenty new files destroyed 19 of the 20
restored ones, whose blocks were free in the nodes' pools.

## Cause

A new login checked the serial number, the reservation and the node's control sector, which are all the same in the backup. The heartbeat found an older one in its sector, and wrote over it.

## Fix

The node's heartbeat sector is a witness too (`cluster/src/witness.rs`), so it is read before a path carries anything after a login or a pause. If it holds this node's key with a lower count than the disk has confirmed,
the node writes nothing more and stops. A heartbeat that miscompares makes the same test, for an array that breaks no connection.

A correct disk must never be taken for that:

| What it does | Why that does not count |
|---|---|
| It loses its cache, or fails a write. | Only a heartbeat that was confirmed as durable raises the count. One that was merely read back does not. |
| A write lands late. | No heartbeat is sent while an earlier one can still land. |
| A read on one path is overtaken by a heartbeat on another. | The count is taken before the read is sent. |
| A read is garbled, or the sector is bad. | What does not decode proves nothing. |
| A guardian marks the heartbeat. | The mark keeps the count. |

## Test

`a_node_writes_nothing_to_a_disk_that_was_put_back_to_a_snapshot` and `if_no_connection_breaks_it_stops_at_its_next_heartbeat`, in `crates/cluster/tests/simulated/copies.rs`.
`nothing_that_a_correct_disk_does_is_taken_for_that` guards the table.

## Cost

One more read at each login, beside the other.

## What is left

A disk that takes back confirmed writes breaks its contract, and not every such case can be seen. A snapshot that has the node's last heartbeat, so one from its last 0.1 s with the disk, passes for the present.
If no connection breaks, the node writes for up to 0.1 s more. So unmount everywhere before a restore.

To see every case, each write would have to be followed by a heartbeat before it counts, and be conditional on the one before. SCSI has no such write. `a_node_stops_even_if_the_snapshot_has_its_last_heartbeat` is expected to fail.

## The last commit

The window of 0.1 s mattered most when the node had committed in it: its pool and its cached blocks then run ahead of the disk. So the first sector of the last confirmed commit is now a witness too (`journal/src/last_commit.rs`).
It costs writes one more round trip after each login, and two stores to memory for each commit.

What a snapshot has in that place may be anything, so "what does not decode proves nothing" cannot serve. The test is whether the commit's seal is off by more than 8 of its 64 bits, in two readings that agree.
The commit is forgotten before its place is unmapped or written again. A node that was fenced and replayed finds it gone too, so the snapshot is named as the cause only if the control sector shows no fence.

A first version had the login wait for that read as for the others. `a_node_that_leaves_waits_for_slow_writes` then hung: with a journal that took 40 s, the read outlasted its command's 30 s, which ended the login, whose successor read again.
Any slow journal would also have held up the heartbeats. A second version waited 100 ms and then went on. Its own test showed what that is worth: the node wrote its blocks home meanwhile, and `fsck` found one with two owners.
Now the read is an ordinary command, whose time doubles, and only plain writes and UNMAP wait for it. Heartbeats are compare-and-writes, and go on.

`fs/tests/fs/snapshots.rs` has the tests. What is left is a snapshot that has the last heartbeat *and* the last commit, and lacks only data or another node's work.

## What a successor knows of it

A successor was told of the heartbeat and not of the commit. So it served a snapshot that had the one and lacked the other, and its jobs went on without files that they had synced.
That made `no_successor_serves_a_disk_that_has_been_put_back` fail by chance, until it waited for heartbeats.

Now the tables keep the last confirmed commit's ticket, which costs a commit three stores to memory. A successor ends the mount if that journal is open and lacks the commit, or was replayed and ended before it (`journal/src/ticket.rs`).
That takes four more reads in a row before it joins: the table of bad sectors, the head, about 1 MiB of the ring, and the sector after the last commit again. The words were unused, so an earlier release leaves them zero, or with a commit that is still true.

The first idea was to note the commit's seal, as the live node does. That would end mounts on a correct disk: another node may replay the journal and unmap or reuse its ring while the successor looks.
So the head decides, and is read again before a missing commit counts.

A head of another journal proves nothing, since a repair writes one too. So a snapshot still passes if it has the last heartbeat and is from before the journal was opened.
A last commit that was silently damaged looks like one that was taken back. It now ends the mount too, with the same message, where jobs would have gone on without it.

The tests are `nor_one_that_has_the_last_heartbeat_and_lacks_the_last_commit`, and the last three in `crates/journal/tests/journal/cases.rs`.
