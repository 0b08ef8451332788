# A lease is believed after a pause that the clock did not see

**Outside,** for all that the kernel answers by itself.

## How it showed

`docs/recovery.md` listed it as a limit. The test stops a node with its clock, lets another append, and gets the old size from the first when it wakes.

## Cause

A lease is counted on the node's own clock. The node learns otherwise only from its next heartbeat.

## Why no lease can be right here

Take two runs. In one, nothing happens between two instructions of the node. In the other, its machine and all its clocks stand still there while it is fenced and a file is changed. Until a packet arrives, the node's state is
the same in both, and a packet may be late. So whatever it answers from a cache in the first run it answers in the second. The others cannot wait for it either, since it may be dead, and recovery is promised within 30 s.

## What was tried

No lease at all: every lock, cached or not, waited for a heartbeat that was sent after it was asked for. It is three lines, in `Cluster::lease`, `Lease::confirmed` and `Locks::lock_cached`, and the test below then passes.
It was taken out again, for two reasons.

- Each lock then costs up to 100 ms, and a call takes several. Five of the six tests in `fs/tests/fs/silent_nodes.rs` ran out of time. A heartbeat on demand would bring that down to a durable write for each step of each `stat`,
  and the kernel could keep no name or attribute.
- It does not end the stale answers. A load from a mapped page asks nobody, and the pages can be taken away only once the node runs and has heard of its fence.

It was put back once more, in "Try again to have every lock wait for a fresh heartbeat", on the view that a fix may cost speed. The test below passed again.
But of the file system's 469 tests only 176 had ended after 200 s, and 76 of those had failed. They were not looked at one by one. A mount whose every lock waits for a heartbeat is of no use to any farm, and the bug takes a rare kind of hypervisor. So it was undone.

## Why only a power switch can end it

By [the terms](../decisions/what-counts-as-outside.md), the two runs above are the proof for whatever is answered without a message to another machine. No change to Linux helps either, since the kernel's state is the same in both.

- **Mappings, `getcwd` and the cached size** can never be made to send one. [A frozen machine](../decisions/pages-of-a-dead-node.md#why-only-a-power-switch-can-end-it) has the path. Here the watchdog does not even know that it should act, until a heartbeat is refused.
- **Attributes and names with a timeout** go by `jiffies` (`fuse_update_get_attr`, `fuse_dentry_revalidate`, in Linux 6.1 and 7.3), which has stood still too.
- **The rest has a lever,** which was built twice and undone: no timeouts, and a round trip to the disk for each lock. It would make `stat` and `read` right, at the price above, and leave the first kind.

A clock that the hypervisor keeps running makes this the case of a frozen machine. A node cannot find out beforehand whether it has one, since that can depend on how the machine is paused.

NFS goes by `jiffies` for its attributes too, and promises no more. CephFS believes a capability until `jiffies` reaches its session's time (`__cap_is_valid`), so it has the same fault.

## Test

`a_node_whose_clock_stood_still_in_a_pause_gives_no_stale_answer`, in `crates/fs/tests/fs/open_bugs.rs`, is expected to fail.
