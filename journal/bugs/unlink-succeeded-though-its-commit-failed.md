# An unlink succeeded though its commit had failed

**How it showed.** The check of the promises paused a node with `--rejoin` for 0.4 s. It woke up fenced, and answered an `unlink` with success. The file was still there, against R7.
The job was barred at its next call, but `rm` makes none. With `mkdir` in a loop, 15 of 16 runs of `allmend fence` lost one.

**The cause.** The call waits for its commit and ignores an error, since a node that has stopped answers nothing. But a failed journal stops the node from a task of its own,
and wakes that task and the waiting calls together. A call that ran first found the node still running.

**The fix.** `Fs::expect_not_stopped` asks the journal too. That covers every call, which handling the error in one place would not.
A node that was leaving also let such a success out, since it holds no reply back. It now answers a change with `EIO`.

**A second effect.** That task gave the stop as a failure, even if the disk had said "fenced". A supervisor counts failures, so five quick fences of a busy node ended its mount. It is now a fence.

**Its test** is `a_node_counts_as_stopped_as_soon_as_a_commit_has_failed`, which failed at its fourth seed before. It has no kernel, and the case of the leaving node has no test.
