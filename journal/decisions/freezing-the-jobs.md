# Freezing the jobs of a silent node

**Rejected.** It cannot be done without the operator.

## The problem

A load from a mapping, `getcwd`, `FIONREAD`, `statx` with `AT_STATX_DONT_SYNC` and a copy at a file's end ask nobody. The read gate, the combing of pages and the hidden ends each take one of those away from the kernel.
If the watchdog stopped the programs instead, until a node had put the kernel right, one rule would replace all three.

A tester (a model) tried it with a control group that the job had been put in. A copy then got 4 bytes of 4 through a takeover, against 0, and 300 freezes gave no error in 3,762 calls on the mount.

## Why it takes the operator

Every program that could ask must be frozen, and the node does not know them. A child has its parent's working directory, descriptors and mappings, and need never send a request.

| Whom to stop | Verdict |
|---|---|
| A control group that the operator names | Works, if the node refuses all other callers. Every scheduler, container and login must then be set up for it. |
| The control groups of those who have sent requests | A request names only a thread, so that takes a new look through `/proc`. It misses a child that has moved, and such a group can have the node, `sshd` or the whole machine in it. |
| A group of the node's own, into which it moves its callers | A process has one group in the unified hierarchy. It would lose its scheduler's limits and accounts, and escape its kill. |
| Each process that has something of the mount, by `SIGSTOP` or `ptrace` | That is a search of `/proc` at each lapse of the lease, which must outrun `fork`. A descriptor on its way through a socket is in no process. |
| All of the machine | It would stop the very session from which a paused node is to be continued. |

## What it would cost

A freeze is not invisible. In one trial of each on Linux 7.3, `epoll_wait` failed with `EINTR` after the freezer and after `SIGSTOP`, and not in the control. The parent also saw the stop, on which a shell takes back its terminal.
So each stall of the disk would reach programs that never touch the volume, if they share a job with one that does.

Nor would it end [a machine that stands still](pages-of-a-dead-node.md#why-only-a-power-switch-can-end-it), since the watchdog stands still with it.
