# The faster system on separate machines

**The questions,** written before the run. On one machine every wait is a wait for a processor, so it cannot answer them:

1. With fewer round trips in a row, how far is `farm` on 64 cold nodes from the hardware's limit?
2. At 40,000 operations a second, do calls still wait for over 30 s?

The smallest cluster for them is that of [the last table](where-the-time-goes-on-one-lun.md): 16 hosts of four cores with four nodes each, and a disk on a machine of eight.
