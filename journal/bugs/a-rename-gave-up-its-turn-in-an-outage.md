# A rename gave up its turn during an outage, and said `ESTALE`

**Fixed.** Found by the hour of `torture`: 80 calls failed in its first three minutes. The three that its report shows were renames of directories, just as a stall of the disk for 60 s ended.

**Cause.** A second try waits for [the turn](../decisions/renames-take-turns.md) for 30 s while the holder is waiting for its kernel, and then takes itself for the obstacle. It goes on without the turn, and the kernel makes no third try.
Those 30 s were real time, so an outage used them up. And the node looked only every 6 s whether *some* move was waiting, so on a busy farm six different ones could pass for one. A reservation's 60 s were real time too.

**Fix** (`fuse/src/calls/dentries/turns.rs`). Only one unbroken wait counts, and an outage counts as a fifth of the patience, however long it is. It costs nothing.

**Test.** `a_second_try_waits_for_the_turn_through_an_outage_of_the_disk`, which fails without the fix. The sampling was found by reading, and has no test of its own.
Its first form also demanded the other directory's new path at once, and failed 1 of 50 runs on starved cores: the follower had been suspected, which is [the known old path of a silent node](getcwd-on-a-paused-node-shows-the-old-path.md). It now waits for that path.

## A target that was taken for the source

The simulator's seed 69 with system calls said `ESTALE` with no fault, once another change had shifted its timing. The rename's two names ended alike, so the lookup that sent it back could not tell which was the source, and took the target.
That was absent, so the second try passed for one that had lost its file, and did not queue for the turn. Where the names end alike, it now always queues (`refusals.rs`). Only that seed at that commit shows it.
