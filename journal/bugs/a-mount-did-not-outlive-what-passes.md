# A mount with `--rejoin` did not outlive troubles that pass

**Fixed.** Three finds of a tester (a model), each in 5 runs of 5. Their tests are in `tests/rejoining/shortages.rs`, and fail without the fixes.

## A log that blocks

Standard error was a full pipe. The event loop wrote each line itself, so the node stood still, was fenced, and lost its jobs' locks.

Now a line is written at once only if the log has room. Otherwise it waits in a queue of 1 MiB, which a thread works off, and beyond that it is dropped and counted (`cli/src/log.rs`).
`tracing-appender` queues every line. A node that is killed or that exits at once would then lose its last ones, which are those that matter.

Left: a regular file always seems to have room, so a log on a hung disk still stops the node. So can another process that takes a pipe's last room between the look and the write. Lines that are queued at an exit are lost.

## No process to be had

A runaway job used up the process numbers, and the node was fenced meanwhile. The supervisor's one try to start a successor failed, and the mount ended.

Now it tries again while calls wait. A successor that fails for want of a thread, a process, a descriptor or memory asks for another, and that does not count as a breakdown.

## An upgrade that logs to its own mount

The new node wrote a line to the mount when the old one had handed over, and waited for itself. Now it is refused before that, if it has any file of the mount open or mapped.

No limit was put on the wait for a new node. A takeover of many files, or one whose disk is away, rightly takes long, and the old program would do no better.
