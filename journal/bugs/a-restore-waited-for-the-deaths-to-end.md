# A restore from the trash waited for the deaths to end

## How it showed

`torture --rejoin` accepted `--quotas` and `--trash` and ignored them, so rejoining had never met the trash there. Once it heeded them, its second run failed:

    allmend torture --rejoin --quotas --trash --nodes 32 --duration 240s --seed 2

A `trash restore` had not ended after 45 s. Six nodes were being replaced each second, on a busy machine. The run then killed its nodes, and so also reported the frames that it could no longer read.

## Cause

A removal is first only a note, which its node's ledger lists. Before a search, all notes must be filed in the bins. The search asked every member for that, and began again if one did not answer or the view changed.
So it needed a moment at which no member was dead. It had to begin again, because a node that had answered might since have adopted the ledger of one that had not.

## Options

| | |
|---|---|
| Remember who has answered | It misses notes that were adopted afterwards. |
| Do that twice | It misses them only after two deaths. That is still a wait that gives up. |
| File the notes before their ledger is adopted | Filing needs space, and adoption is how a full volume finds it. |
| Only notice adoptions, and begin again after one | There is one every 2 s in such a run. |
| **The search holds the only turn to adopt** | Notes can then move only to its own node, which it asks last. So a slot that is settled stays so. |

The turn is a lock, `Adoption`. A volume without a trash never takes it.

## Two mistakes in the fix

A second reader found both before any run did. Neither has a test.

- A node without the turn called every ownerless ledger unread. If that listed only open files, no round of calling in space could complete, so a node on a full volume never answered the search that held the turn.
- A node answered before its records were durable. Its death then turned them back into notes, in a slot that counted as settled.

## Tests and cost

`a_tree_comes_back_though_some_node_is_dead_at_every_moment`, in `crates/fs/tests/fs/trash/crashes.rs`. The run above passes unchanged, with 24 jobs restored beside 1,462 takeovers.

Searches on different nodes now settle one after another. While one waits for a silent node, it reads the ledgers' heads ten times a second.

## On 64 nodes

There a restore took over 45 s again. I guessed that the bins were to blame, since they were read one after another and each may wait for another dead node. They are now read side by side, but that was not it, and its gain is not measured.
A log showed that the command never reached the search. It stood in the kernel's queue for the root directory, behind 250 to 360 threads of the run itself, which clears away all nodes' jobs on node 0.

The run now restores on node 1, where a search took 0.01 to 6 s. A second reader holds that **less strict**: the limit is the same, but the node is less busy.
And part of the wait is the product's. Whatever it restores, the command begins with a `setxattr` on the mount's root, for which the kernel locks that directory.

The command now sets its job on the deepest directory of the path, and reads it from the root, where the paths begin. The `setxattr` stays, since only by that does the kernel refuse a read-only mount. So a restore waits only for calls
in the directory that it adds to. Test: `a_restore_does_not_wait_for_a_call_in_the_mounts_root`.
