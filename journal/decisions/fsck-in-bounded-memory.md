# A check whose memory goes by the damage

**Problem.** `fsck` remembered about 110 bytes of every file: 1.1 GiB for ten million, and so 108 GiB for a billion.

## Options

| | Memory | Why not |
|---|---|---|
| Spill the tables to sorted files | Bounded | About 100 GB of scratch space for a billion files, on a machine that may have none. Not built. |
| Sums alone, and today's walk if one is wrong | Bounded on a sound volume | One flipped bit would bring the 108 GiB back, just when the check is needed. Not built. |
| A second checker that explains wrong sums | Bounded | Two judges of the same damage would drift apart. Not built. |
| **Sums as a sieve before today's walk** | Goes by the damage | Chosen. |

The sieve adds up every file that is plainly in order, and hands the rest to the old census, with the directories above them. A cell of the disk whose sum is wrong becomes suspect, and the next
walk hands over whatever has a block there. So the findings are made by the same code as before.

**Hard links** were to need a table, spilled if they abound. They need none if the sums are taken modulo a prime: a file with *n* links counts 1/*n* for each name. A wrong count leaves a
remainder in the cell of its inode. The price is that such a file is read once for each name.

**Cells, not groups.** A group can hold 64 million files, and the tests' volumes have so few groups that everything would have been suspect. There are at most 2^20 cells, of 8 blocks or more.

## What it takes

Ten million empty files in 20,000 directories, on the stand-in disk in memory and 32 idle cores. One run each.

| | Time | Peak memory |
|---|--:|--:|
| With the sieve | 53.6 s | 39 MiB |
| Without (`--repair` on the same sound volume) | 43.2 s | 1,113 MiB |

The quarter more time is not explained in full: the sieve reads each directory twice and the bitmaps once more than it must. With one inode damaged, the check had not ended when the run's time did,
about 100 s later; it takes at least two walks. Twenty million were not reached.

That was no hang. On a busy machine, a debug build took 0.32 s for 25,000 sound files and 0.51 s with one inode damaged, and for 100,000 files 1.17 and 2.22 s. So ten million should take about twice their 54 s.

## Whether the two agree

Every damage test, and the fuzzer's target `fsck`, now holds a check's findings against those of the repair that follows it. They differ rightly in one case, which the first version of that
comparison took for a bug: a repair salvages a damaged journal before it walks, and so sees other files. The fuzzer then found no difference in 38,055 damaged volumes.

## What still takes memory

A tree that is cut off from the root, all files of a group whose header is damaged, and all labelled files if the quota file is lost.
