# Killing a job that is in a call

On `ab92d23`, `fallocate -l 199T` outlived `SIGKILL`, root's `rm` and a `SIGTERM` to its node. A job that waited for a dead disk could
not be killed either. Once a FUSE server has read a request, the caller sleeps until the reply, and the kernel only sends a note that
there has been some signal.

## The options

- *Drop the call's future.* A call may have made a promise by then, such as a prepared link, and our futures are not written to be dropped.
- *Have the call look at a flag between its transactions.* That ends `fallocate`. It does nothing for a call that waits for the disk.
- *Answer `EINTR` at any signal.* A program with a timer would see `rename` fail, and then find it done.
- *Answer a killed caller at once, and let the call run on unheard* (chosen, with the flag). Nobody is left to be misled by the answer.

## What the choice needs

**Knowing that the signal is fatal.** `INTERRUPT` comes once, perhaps for a harmless signal that a `SIGKILL` follows. So from then on
the sender's `/proc` status is polled. This is the one place where we look at what has become of a caller, and it changes no answer
that any program sees.

**The close at exit.** A job that is let go of its `write` closes its files as it dies, and waits for the disk again, with no signal
pending and no `INTERRUPT`. I first meant to go by the flag `PF_SIGNALED`. That is wrong: when a program with threads exits normally,
the kernel kills the others, and any of them may be the one that closes the files. Its parent would see status 0 before the data was
durable. The thread's wait status tells the two apart.

**No late changes.** The scheduler starts the job again elsewhere, and the dead one's `rename` must not land on top of that when the disk
comes back. So a commit that is not owed fails once its call is interrupted, and so does a write once it has its lock. What had been
committed, or sent to a directory's owner, does complete.

**Undoing the reply.** The kernel never learns of the inode or the handle, so they are forgotten. It has not moved a rename's dentries, nor changed
a size. And it may forget the call's own inodes meanwhile, which it never could before: a `link` to a FIFO would have tripped an assertion.

**Locks.** A reviewer found two that I had missed. An abandoned `FLUSH` unlocked when it ended, but a lock's owner is an address in the
kernel, and by then the restarted job could have that address, and lose its lock. And an abandoned `SETLK` could be granted after its
process had closed its files. The first now unlocks as it is abandoned, and the second gives up.

## Figures

Three nodes, 24 jobs making random calls on a few shared names, the disk stalled, and all jobs killed; 50 rounds. The 1,200 jobs were
reaped in 0.21 s at the median and 0.36 s at worst. After each round all nodes showed the same files, and `fsck` was clean at the end. Of
that time, 0.2 s is a grace in which a call may end by itself. It keeps `/proc` out of every ordinary `close`.

## The second `SIGTERM`

A node that is told twice to leave ends only if its disk has also ignored a read for two seconds. `timeout` signals both its child and
its process group, and our own tests signal twice, so a plain second signal would turn clean unmounts into crashes.
