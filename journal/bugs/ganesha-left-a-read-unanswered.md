# Ganesha left a read unanswered

**Open.** Found by a tester (a model), with Ganesha 5.9.

**How it showed.** Under a load of saves and reads with no fault, a `READ` without an open state got no reply, in 6 of 8 runs. One waited for over 80 s. Linux's own client seldom sends such a read.

**Cause.** Ganesha's thread waits in `fsal_start_global_io`, probably for a wake-up that is lost when its reaper closes the file. Without our `FD_LWMark_Percent` and `LRU_Run_Interval`, none of 8 runs hung.

**No fix was tried.** Without those settings [Ganesha keeps files open](ganesha-kept-files-open.md), and then no node can run them. There is no test, since smaller loads did not show it.
