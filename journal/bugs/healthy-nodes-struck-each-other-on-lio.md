# On a slow LIO, healthy nodes ended each other's sessions

**Fixed.** Found by [a tester (a model)](../checks/a-tester-on-the-turns-on-lio.md#finds).

**How it showed.** At 0.4 to 0.8 s a write, nodes struck each other's [flags](../decisions/taking-turns-on-lio.md) in a ring, and calls waited.

**Cause.** The patience went by the listings of keys, which do not touch the storage, and by the waiter's own last turn. It may have had none, or none since the storage became slow.

**Fix** (`iscsi/src/turns.rs`, `queue.rs`). It goes by the waiter's last urgent read and write, which its heartbeats keep fresh, or by the age of one that is still unanswered. So storage that slows down in the middle of a turn counts at once.
The patience is 0.3 s and eight such pairs, since LIO may run a turn's eight swaps one by one. It is still 10 s at most.

| Also thought of | Why not |
|---|---|
| Count the waiter's heartbeats, and no time | `mkfs` has none, and could never strike. |
| Keep the longest patience that a flag has been given | It was written, and taken out before any run. After an outage, a dead node's flag would have stood for 10 s. |

**Cost.** A node that dies in its turn holds up the swaps for longer on slow storage: by arithmetic 0.12 s more at 15 ms a write, and 6.4 s more if reads and writes take 0.4 s. A turn of over 10 s is still struck.

**Test.** `on_slow_storage_healthy_nodes_strike_no_flag`, in `crates/cluster/tests/simulated/weak_swaps.rs`.
