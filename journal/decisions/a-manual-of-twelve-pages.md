# A manual of twelve pages

## The problem

The README and `docs/` had 381 KB in 25 pages. Over half of the README was an unranked list of bugs. A model that played a buyer found nothing on backup, moving in, replacing an array or a slow farm.

## The options

| Option | Outcome |
|---|---|
| Rewrite all of it in a third of the words | Not done. The pages were dense already, so most of the cut would have been facts. |
| **Sort it by reader** | Chosen. `docs/` has what an operator or a user needs. The arguments, layouts and tools' pages lie beside their code, the promises in `tests/promises/` and the rare bugs in `tests/known-bugs/`. |

So the manual has 130 KB, and all pages together are no shorter than before. A script moved whole sections and rewrote the links. The moved text still has its private words.

## The trial

A new reader (a model) had only the manual and the program. It set up three nodes, took a backup and found a slow disk.

- **My first page on backup lost data.** It said to restore by copying in the other direction. The reader kept `--delete`, and lost a newer file.
- Nothing said how to mount by hand or make a CHAP file. That is added.
- The slow disk could be found only because `top` now shows its latency. I first timed only reads and writes, and an idle cluster showed no write: heartbeats are COMPARE AND WRITE.
- Left: `mkfs` suggests a mount without `--rejoin`, one line of `check-disk` has no remedy, and `status` and the manual use words that the reader did not know, such as *view*, *sentinel* and *ledger*.

Replacing an array was tried between two stand-in disks, with `qemu-img`. Nothing was tried under a render manager or Kubernetes.

## The edges, by count

| | `e0fb3075` | `2a2fe4e2` |
|---|--:|--:|
| Methods of `Kernel` | 85 | 35 |
| Methods on `Fs` | 584 | 589 |
| Methods on `Adapter` | 340 | 352 |
| Bare channel numbers | 64 | 0 |
| Tests of format features | 18 | 14 |
| Lines that inspect callers | 2,300 | 2,356 |
| Lines that list jobs | 883 | 722 |
| Lines in `crates/*/src` | 114,461 | 118,364 |

The refusals were meant to delete about 3,800 lines. The code grew by as much, since `--writable-mappings` keeps the old mechanisms beside the new.
