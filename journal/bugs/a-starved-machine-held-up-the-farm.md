# A starved machine held up the farm

## How it showed

A tester (a model) saw it on separate machines. One lost two thirds of its time to its host. Its nodes were suspected and cleared themselves again and again, and the others waited 30 s for logs that they held.

It repeats on one machine. Four nodes run `farm` at a fixed rate, on a disk of 3 ms. One of them and its driver share a core with busy loops, and may also be stopped and continued.
These are the longest waits on the other three in 45 s, once each. "Before" is a release build at 3,000 or 4,000 calls a second, and "after" a development build at 2,000.

| The one node | Before | After |
|---|--:|--:|
| beside 40 loops | 18 s, and never fenced | 15 s |
| beside 4, and stopped for 0.55 s in each 0.85 | 36 s, and never fenced | 16 s |
| beside 12, and stopped for 0.2 s in each 0.3 | 35 s, until its heartbeats lagged | 15 s |

## Cause

Every rule went by heartbeats. A heartbeat takes one turn of the node's thread. A hand-over takes dozens, each behind the node's own backlog.

## Fix

The rule for lag has a second kind of evidence, with the same 12 s (`detection/lag.rs`). The node keeps a list of what it owes (`liveness/debts.rs`), and lags while all of these hold:

| Condition | Without it |
|---|---|
| Something has been owed for 1.5 s. | A starved node that is in nobody's way would go. |
| Its own timers are 50 ms late. | A slow disk would count. |
| It has lost twice the strain, and 200 ms more. | All would go when all are slow. At most two can meet this, and none at a strain of over 0.4 s. |
| No other member is silent. | It would go for a wait that a dead node has caused. |

It then stops, and the usual verdict finds it dead.

**Not chosen.** A guardian could judge, but it would need a new field in the heartbeat, and reads none while its ward is trusted. The waiters could, but they cannot tell a holder that is starved from one that waits for a third node.
To stop beating would cost 90 s on two controllers, since the node still answers. To refuse its own jobs' calls for a while would keep its mount, but a hand-over can need those calls to end.

## Test

In `cluster/tests/simulated/slowness.rs`, `a_starved_node_that_keeps_another_waiting_gives_way` and the four after it. In `locks`, `a_starved_holder_that_cannot_hand_over_gives_way`.

## Cost

Such a node loses its mount, or with `--rejoin` has a takeover, and another each time that it has held the others up for 12 s more. `--fence-after` raises that time. Each call that is not answered on the spot costs an entry in a tree.

## Two gaps

| Gap | Rule | Test in `slowness.rs` |
|---|---|---|
| A tester (a model) ran one node of three for 4 ms in each 0.24 s. Each hand-over took 1 s, so no debt was overdue, but a caller sat through dozens: 45 to 55 s. It now takes 16 s. | A stall of 0.2 s counts if anything is owed at either end of it. Its length stands for the node's lateness, since a steady pace states too little. | `so_does_one_that_hardly_runs_and_is_always_owing_something` |
| Three starved nodes were a strain, even among many punctual ones. | If at most a quarter of the members are late, of a sample of 64, those are compared with the rest. A suspect that still beats is no excuse for another's debts. | `so_do_the_nodes_of_a_starved_machine_among_many_that_are_punctual` |

The price is that a busy node now goes if it alone loses over half of its time in such stalls, though each of its answers comes within 1.5 s. A node with debts looks at them five times a second.

## What is left

A larger share of starved nodes is a strain, and they keep their locks. To let them go would fence the weakest racks of an overloaded farm. Three of eight are such a share (`nor_if_others_are_starved_too`).
