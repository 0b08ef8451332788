# One file held up all of a node's reads

**Found by** a tester (a model). After a stall of the disk, a read took 3 s if any other open file had its lock with a silent node. So it did with 15,000 open files.

**Cause.** The [check of sizes](killed-extension-is-announced-late.md) before the read gate opens made every read wait for all open files.

**Fix.** The gate stays shut during the check, and the node lets each read through by itself once its own file is checked (`watchdog/unchecked.rs`).
The kernel knows a read by the number of a descriptor that is closed by then. So the numbers of those that wait are kept occupied while more are taken.

To skip the files of silent nodes was weighed. But after a stall every node looks silent for a moment, so that would skip the very files that need the check.

**Cost.** Until the check has ended, each read takes a turn through the node.

**Test.** `recovery::killing::that_check_of_one_files_size_holds_up_no_read_of_another`.
