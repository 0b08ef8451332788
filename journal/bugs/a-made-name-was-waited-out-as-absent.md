# A call waited half a second for an absence that had ended

**How it showed.** In 3 of 14 runs of `farm` on 64 nodes, with no fault, the longest wait was 0.43 to 0.49 s. In the others it was under 0.1 s.

**The cause.** The length was that of a lease, which pointed to [a kernel timeout](../decisions/gates.md) being waited out.

1. A job makes a file in a quiet directory. The lookup before that gets "absent", with a timeout, and the node records it.
2. The create turns that dentry into the file's. But the record stayed.
3. Another node wants the directory, so its absences are in doubt, and its gate is closed.
4. A call that has locked the directory just before, such as the rename of that file, comes to the gate. The notification that would expire the absence waits for his lock.

Such a caller may pass if the names are still absent. This one was not, so he waited for the end of a timeout that no dentry had any more, and kept the directory locked meanwhile.

**How it was traced.** The counter `fuse/absences_waited_out` was added first. Of 32 short runs on 6 nodes, one had a wait of 453 ms, and only that one counted an absence. With the fix, 32 runs counted none, and their longest wait was 235 ms on a busy machine. That is too few to show the fix, which the test does.

**The fix.** A reply that makes a name replaces its record by one that ends with that reply's receipt (`end_absence`). The caller at the gate waits for those receipts, which takes no lock.

**What is left.** The same wait remains if *another* node makes a name that this kernel takes for absent, at the instant when a call here holds that directory's lock. It lasts for the rest of a lease at most.
To let that caller pass, the node would have to know that his call began before the change.

**The test.** `nobody_waits_out_the_absence_of_a_name_that_this_node_has_made`. The older test of this gate went through the wait, and did not notice its length.
