# The node's own `syncfs` made `umount` say `EBUSY`

What is said to be left on a node without privileges has ended: [such a node is now refused](../decisions/single-user-mounts.md#then-the-refusal).

## How it showed

With a file mapped through a second mount, the node's mount was found busy in 12 of 10,199 looks, and in 79 of 9,926 while 4 MiB were being stored to.
An `umount` just after the last `munmap` ran the same risk.

## Cause

The call that [saves stores](stores-were-not-durable-within-a-second.md) comes by the clock, and held the mount. The node hears of the last `munmap` only after it has returned.

## Fix

Before the first page of a mapped file is filled, the node clones its mount (`open_tree`), and it makes the call there. `umount` does not count that spare mount,
which goes once no file is open for mapping. The mount was then busy in 0 of 20,371 looks.

An ordinary user's node has a child make the clone, in a user and a mount namespace of its own (`kernel/spare.rs`).

**Still open where he may have no such namespaces.** His node then goes by the path, as before. To drop the pages instead would have every mapping read again three times a second.

That was written, and undone without a valid run. Each drop can [lose a copy into the mapping](read-into-a-mapping-was-lost.md), which is worse than an `umount` that must be repeated.

## Test

`a_node_that_saves_stores_never_keeps_its_mount_busy_and_leaves_when_it_is_unmounted`, in `tests/coherence/mapping.rs`.
`a_users_node_that_saves_stores_never_uses_its_mount`, in `tests/commands/installing.rs`. There, `nor_does_it_where_users_may_have_no_namespaces` is expected to fail.

## Cost

After an `umount` that closely follows a `munmap`, the node begins to leave up to 0.3 s later. On an ordinary user's mount, the first fault of a writable mapping waits for that child.
