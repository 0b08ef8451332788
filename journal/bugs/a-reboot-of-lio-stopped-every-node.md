# A reboot of an LIO target stopped every node until `fsck`

## How it showed

LIO was set up as the manual says, with `generate_node_acls=1`, and its machine was rebooted under two nodes. The saved registrations were handed back to it, as targetcli's service does. Both nodes found no reservation and stopped,
and a new mount was refused.

## Cause

LIO ties an all-registrants reservation to the one registration that took it. A saved registration comes back only when LIO makes an access entry for its name, which without a list is at that name's login.
The holder was the session of `mkfs`, whose random name never logs in again.

## Options

| | |
|---|---|
| A node whose own key is back takes the reservation again. | It cannot help a farm that lost its power along with the target: a new mount sees no key and no reservation, just as on a snapshot or after CLEAR. |
| Keep the name on the volume. | It changes the format, so volumes that exist would wait for a feature. |
| Remember the name at the mount. | Enough for nodes that stay mounted. Kept, for appliances that sell LIO under another vendor's name. |
| **Give the sentinel a name that everybody knows, and log in under it.** | Chosen. It proves that the reservation was saved, and takes nothing anew. |

A session of that name registers the sentinel's own key and preempts it. LIO spares the sender and makes it the holder in the same step, so there is no moment without a reservation, and the view does not change.
`mkfs` does that at its end, and so does every mount that finds another name.

## Two more ways, found in reading

LIO writes its file anew at each change of a registration, and leaves out those that still sleep. So a mount wakes the sentinel *before* it registers.
Otherwise the second reboot would lose what the first had spared.

A node's own key can be lost in that way too. A first version had each node save its key again after each login. That made it worse: in seed 9 of the simulator's `--syscalls`, the first node's saving dropped the key of
the second, which had not logged in yet, and the next restart stopped it. Now a node on LIO that finds its key gone registers again if its slot shows no fence, as one does that is short of a path.

**A reboot in the middle of a registration** got past that rule: the session logged in again, and did not yet rely on the reservation, so it finished without waking the sentinel. If no registration changed before the next reboot, that one lost the reservation and stopped every node.
Seed 937 of the simulator showed it. Now every login of a session that has a key wakes the sentinel.

## Test

`cluster/tests/simulated/lio_restarts.rs`, with the fault `restarts_like_lio`. On LIO itself, `scripts/test-against-lio` reboots the guest twice under load, and once with nobody mounted.

## What is left

If the target reboots before any node of this release has mounted an older volume, nobody knows the name, and `fsck` is needed once. A node of an earlier release still stops, unless another has woken the sentinel first.
A tool, or a mount that has no slot yet, stops if it loses its key between two reboots.
