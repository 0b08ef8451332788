# Torture misjudged two refusals of a dead mount

Both failed long runs by an `EPERM`. A developer (a model) traced them, and the mistakes were `torture`'s.

## A lookup that said `EPERM`

[Five minutes on 64 nodes](../checks/runs-after-2d18e68b.md#the-long-runs) had one, in 26,249 calls on dying nodes. It had waited for 0.4 s on a node that was evicted.

Some of `torture`'s lookups open the file and read it, to learn which one the name has led to. A read that waits at the gate as its mount ends [says `EPERM`](a-false-end-between-two-nodes.md#cost). That is a known shortfall of F3, which the checker allows to reads and to nothing else.
But this read's error was recorded as the lookup's. That run's history is gone, so it is an inference that this lookup was of that kind. With three calls waiting on a node that was then fenced, the read said `EPERM`, and the `stat` and the `open` said `EIO`.

**Now a failed read is recorded as a read.** A `stat` or an `open` that says `EPERM` still breaks the promise, which it would not if lookups had been added to the exception.

The gate itself could say `EIO` from Linux 6.14 (`FAN_DENY_ERRNO`). That was not built. It takes a group of the class that is now kept for [sparing a write lease](the-gate-breaks-a-write-lease.md), and a watchdog that pretends to open each waiting read's file. It would change only which error a dead mount gives.

## A `fchmod` that passed for an answer

The probes of a former and of a present owner expect `EPERM`, and recorded it as a call that had succeeded. The kernel refuses a stranger [without a request](new-owner-cannot-set-an-acl.md), on a dead mount too. So a call that had failed broke "a fenced node fails every call".

**Now the refusal counts only if an `fstat` after it succeeds.** Otherwise the step has failed with that error. On a healthy node the verdicts are the same, and a fenced node that answers the `fstat` still breaks the promise.

## Tests

`a_lookup_whose_read_fails_is_recorded_as_that_read`, in `tools/torture/src/load/tests.rs`. The second has none, since those tests have no dead mount. On a real one, the stranger's `fchmod` said `EPERM` and the `fstat` said `ENOTCONN`.
