# An hour on separate machines

**The questions,** written before the runs. On one machine no host can lose its power or its link, and 64 nodes at the brief's rate leave it no time to spare.

1. Does `farm` stay right and alive for an hour at 40,000 operations a second, while machines lose their power, pause, are cut off and restart? At 161dce14, 3,730 calls took over 30 s in 850 s.
2. Do 256 and 1,024 nodes still evict each other when the disk's link is full and a rack is lost?

[Sixteen hosts of four cores had no time to spare](the-faster-system-on-separate-machines.md), so the first takes 32, with two nodes each, and a disk on a machine of eight.
