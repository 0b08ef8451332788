# Everybody waited for a whole sweep

**Found by** testers (models). While one large file was being freed, a job got `EDQUOT` in a tree that it had emptied, and on a nearly full volume another node's writer waited for 30 s. A disk that stalled for 7 s gave `EDQUOT` too.
After two deaths with 57,000 unlinked open files each, a survivor's `rename` waited for 20 s.

**Cause.** A sweep worked each file off to its end, and kept its turn until the last was done. A call that waited for deleted files to leave its quota gave up after 5 s. Adopted orphans counted against the room of the node's own calls, which then waited for a sweep of all.

**Fix.**

- A sweep gives a file four transactions, and leaves the rest to a task. Rounds of calling in space already knew such tasks, for locks that are away, and refuse nobody while one may still bring space.
- An ordinary sweep takes 2,048 files, and those that a quota has asked for come first.
- A call waits for deleted files for as long as they take. A file whose note cannot be filed stops counting as one that is about to be freed.
- Adopted orphans have room of their own until they are gone.
- A node that leaves goes on freeing for a second, and leaves the rest in its ledger. It used to finish every file, so an upgrade or an unmount during a large deletion lasted as long as that.

**A wrong guess.** The stall was thought to be the 5 s alone, but its script still failed. A removal now waits for the disk, and its own hold on the file passed for a use, which the sweep believed for up to 4 s.
So a deleted file counts as about to be freed again once the kernel of the node that lists it has forgotten it. After a close on another node it can still count for those 4 s, as the manual says.

**Another.** At first that room ended with the first look. A run with two deaths and 100,000 orphans showed that this only put the stall off, if the orphans are kept for successors: a `rename` then waited for over 33 s.

**The exception.** A call can hold a page that the kernel needs before it gives a file back, and that file may be the one to be freed. So a call still gets `EDQUOT` if nothing was freed for 5 s, the disk was there, and a recall on its own node was stuck for as long.

**Left as it was.** A round still looks at every orphan of a node, so on a full volume a writer waits for many small ones. A call that makes the trash give way waits until the expired files are wholly freed, since more would otherwise go for the same want.

**At size.** Six nodes on three cores, a volume 95% full and a disk of 1 ms, one run of a development build. One node removed a terabyte that had been set aside, and a file with the checksums of 200 GB, as two others died with 50,000 unlinked open files each.
On the four survivors no save or write waited over 0.54 s, and none failed. The space came back only after 75 s, since all was kept for successors for a minute. 64 nodes were not tried.

**A lead that did not show.** A leader whose users have all the open orphans that they may was thought unable to adopt anything. In the simulator its rounds end, since an empty pool leaves room for one batch.

**Tests.** Those of `sweeping`. In the simulator, with slowed sweeps, the writer had waited 24 s and the `rename` 17.5 s.
