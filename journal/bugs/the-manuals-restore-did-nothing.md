# The manual's restore of a damaged file did nothing

**Fixed.** A tester (a model) found it at `0ffce882`.

To replace a file that `scrub` had named, the manual said to run its `rsync` without `--ignore-existing`. That exited with 0, and the file still said `EIO`: a damaged file has its backup's size and time, so `rsync` skips it.

The manual now says `--ignore-times`, with which the tester's script replaces the file. No test runs the manual's commands.
