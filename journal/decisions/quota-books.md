# Quotas without asking every node

## The problem

A node that raised its allowance, and each `df` within a tree, asked every member: 2,046 messages at 1,024 nodes. An allowance there is as little as 1 MiB, so a farm that wrote under a quota connected every pair.
The floor is one question to somebody who knows, and its answer.

## Options

| Option | |
|---|---|
| Ask only the nodes that have pinned a key of the quota. | On paper. A node that only deletes changes the use too, inside a transaction, where it cannot wait for a pin. And the disk's counters of a member are as old as its last checkpoint. |
| Keep the sum in a lock's value. | On paper. The holder's death would stop every writer of the tree, and nobody may wait for a silent node. |
| **The treasurer keeps a book** (`fs/src/quota/book.rs`). | Built. It is the way of [`statfs`](broadcasts.md), with one more rule: every raise is entered before it is granted. |

## Costs

They follow from the code. `fs/tests/fs/quotas/crowds.rs` holds 100 creates and a `df` among 16 nodes to five questions from the treasurer, where each poll had been 15.

| | before | now |
|---|--:|---|
| a raise | 2 (N − 1) | 2, and 4 for the witnesses |
| `df` | 2 (N − 1) | 2 |
| the treasurer's poll, shared by all who ask within 50 ms | | 3 for each node whose use has changed |
| the first question in a view; a refusal; `quota show` | 2 (N − 1) | the same. The first two are shared, and need no new connection. |

Up to eight members poll for themselves as before, and so does a cluster with a member older than protocol 11.

## Two things that the first design lacked

**A refusal cannot go by the book.** An `rm` on one node returns before its word has reached the treasurer, and a write on another must then succeed. So the book can only grant. If all that is sought does not fit, everybody is asked.

**The broadcast had a second job.** It told every node what the asker uses, and that figure stands for a node that falls silent. With only the treasurer told, the loss of its rack would have let the others spend all that the rack had written since its last checkpoints.
So each raise is told to two more members, a third of the way round the view each. A figure carries its teller's own time, since an old witness may still have an older one.
