# A new reader at `88b82143`

A new reader (a model) had the program of that commit, its `--help`, the README and `docs/`, and had not seen the code. The pages were those of `96468eba`, which differ by a few lines. It used one machine and the stand-in disk.

**All four tasks succeeded, but the array's replacement took a second try.** The restored files matched their backup after the move, and `fsck` was clean.

| Task | What the manual got wrong or left out | Now |
|---|---|---|
| Three nodes with `--rejoin` and CHAP, on two LUNs | It served only one stand-in LUN. A second said that the port was taken, and the error named `--listen`. All three nodes were called by the host's name, so `top` did not tell them apart. | It shows two LUNs, and `--name`. |
| | It said that no disk passes `check-disk` without `--also-from`. One on loopback does. It left open what `may lack` does to the exit status. | Both are said. |
| A backup, and a file restored | The first `rsync` failed, since the backups' directory did not exist. The only recipe for a restore skips a file that is there but wrong. | `--mkpath`, and a second recipe. |
| One LUN slowed by 20 ms | Only `--help` said how to slow it. `top` showed it at once, but the manual sent the reader to a line `disk`, which a volume of several LUNs does not have. Its example also lacked the line `waiting`. | Both lines are shown. |
| Both LUNs moved to new ones | It gave no order. After LUN 0, the same URL no longer served for LUN 1, though the error said why. | LUN 0 goes last, in an example. |
| | It did not say that an almost empty thin LUN is read whole. A move of 100 GiB, on a busy machine, was cut off after 40 s, and the trial was repeated with 4 GiB. | It says so. |

The new recipes were then run once, and worked.

## Not understood at the first reading

- "Followed files are spared" came before the word's definition. "It takes a rival or a second fault" did not say of what.
- "Confirmed" was never defined, and `farm` was used before it was named as a benchmark. "Set aside" stood for preallocated.

## Found by comparing the pages with the changelog and the code

- The semantics still said that `fallocate` zeroes ranges, and the page on installing that the metrics name quotas by their paths.
- No page said that `--confirm-within` does nothing on a mount that is not told of `sync`.
- The changelog had two entries twice, and two that later changes had outdated.

## In the program

Both are open, and neither has a test.

- Every `lun move` that succeeds warns that "an `fsck` or `mkfs` died", and logs a reset and a lost path. It clears its own hold on the volume as it would a dead tool's (`fs/src/admin/luns/moving.rs`). An operator will take that for a failure.
- A move's time goes by the LUN's size, and not by what is in use.
