# A cut kept a killed job through an outage

## How it showed

`busy_jobs_that_are_killed_in_an_outage_…` failed once: a job that was in `unlink` lived on for over 10 s.

## Cause

While another node is about to cut a file, the node [keeps its inode locked](a-writer-woke-and-raised-the-size-unseen.md) by a seek of its own. In an outage the cut never comes, and no signal ends the wait for that lock.

## Fix

The node lets go once it has been without its lease for 0.7 s. The lock only spares errors. To let go as the lease ends would bring those back on every starved machine.

## Test

`a_writer_can_be_killed_behind_a_cut_that_an_outage_holds_up`, in `tests/recovery/killing.rs`. It was not run without the fix.

## A test that was killed

In the same run, `a_killed_node_leaves_no_pages` died of `SIGKILL`. Its node was dead, and the watchdog not yet done, when the rig forced the unmount. So the watchdog [killed the mapper](pages-stay-behind-a-busy-one.md), which was the test.
The rig had killed only the watchdogs of living nodes first. It now finds each by its command line.
