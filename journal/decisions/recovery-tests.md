# Testing recovery with real processes

**Problem.** The simulator reaches every step of a recovery, but not the kernel, real signals or real sockets. Tests of
the real thing tend to sleep and hope. These had to hit an exact step, and to pass on a machine at a load of 200.

**Aiming.** Often nobody knows beforehand which node will recover another, or hold a directory. `kill` on all of them
would kill several. So the failpoint is set to `stop` on all, the first to freeze is killed there, and the rest are let go. A
kill at the step itself loses whatever the step did in memory, so each step is also *held* for one commit interval first.

**Judging.** Each worker confirms a change before it starts the next, so after a crash its files have exactly two allowed
states. That needs no history checker, and a failure names the file. `torture` covers the concurrent histories.
All six planted bugs make these tests fail (`ALLMEND_PLANT=no-lease cargo test -p allmend --test recovery pauses`).

**Wrong guesses.**

- *That starting a process is free.* With `pre_exec`, Rust forks, and a fork of the test process and its hundreds of
  threads took about 0.7 s under load. Mounting 64 nodes took 37 s, and a check that ran `status` once for each of 64 dead
  nodes blamed the system for 30 s, where the log showed them recovered side by side in about a second. Now `setpriv` sets the death
  signal, so that `posix_spawn` can be used, and one `status` answers for all.
- *That killing just after a failpoint's log line tears the write.* It often came too late. Now the node is frozen at the
  step, the disk is made slow, and the node is killed once the disk's counters show the first sectors landed.

**A full volume.** With 16 nodes starving, `torture` saw writes wait for up to 44 s: each queued for the lock to call in
space, and then made its own two rounds. A verdict now holds for all who were waiting before it. One run each, at a load
above 70:

| | before | after |
|---|---|---|
| `torture --nodes 16 --rate 8000 --faults full --seed 5`: longest wait | 19.7 s | 14.1 s |
| the same: time to fill the volume | 83 s | 48 s |
| 256 writers on 32 nodes, until each is refused: longest write | 13.6 s | 5.7 s |
| the same: rounds | at least 512, by design | 40 |

What remains is the round itself, up to 0.8 s there, and that newcomers take returned space ahead of those in the queue.
Letting the queue poll the groups was not tried: a waiter that wants much would keep taking what another's round had
brought in. These rounds were later replaced; see [full-volume](full-volume.md).
