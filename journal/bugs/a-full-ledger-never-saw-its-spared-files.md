# A full ledger never saw its spared files

**Found by** the simulator, in seed 900478 of `--quotas --scrubs`. After all nodes had died, one with a cache of 16 locks removed 3,000 files. Its next removal was still waiting 36 s later.

**Cause,** by reading. The files were spared for a successor. A call that makes room sweeps twice, and gives up spared files if the second sweep has left too many. But every lock was away, so the first sweep had handed all files to tasks, and the second saw none.

**Fix.** A sweep that waits for the tasks also counts what those of earlier sweeps have left. The seed then ends after 5.7 s.

**Test.** None of its own. A seed does not outlast changes of the code, and the same seed took another course before the sweep worked in slices, so it is not known whether that release could hang in this way.
