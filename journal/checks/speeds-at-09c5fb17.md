# Speeds at `09c5fb17`

What ending the wrong answers has cost, against `e0fb3075`. The two ran in turn, as release builds with `--rejoin`, on 32 cores of an AMD EPYC under Linux 6.18. [The manual](../../docs/performance.md#method) has the commands.
Each series had a new virtual machine, so compare only within one. No run of either had a wrong answer, a failed call or a hung call, and `fsck` was clean after each `farm`.

| Series | | `e0fb3075` | New |
|---|---|---|---|
| A, at `2ab23b74` | `farm` flat out for 8 s, thousands a second | 51.5 / 59.5 / 65.7 | 55.3 / 59.8 / 65.9 |
| | Requests an operation | 4.86 / 4.84 / 4.84 | 5.01 / 4.98 / 4.98 |
| | Two killed at 30,000 a second: longest wait, s | 0.75 / 0.74 / 0.73 | 0.72 / 0.74 / 0.73 |
| | ... for untouched files | 0.11 / 0.06 / 0.06 | 0.11 / 0.08 / 0.09 |
| | Seconds that the host withheld | 12 / 11 / 1 | 8 / 1 / 0 |
| B | `farm` flat out for 6 s | 46.4 / 56.8 / 45.0 | 53.1 / 51.2 / 42.5 |
| | Two killed at 40,000 a second | 13.3 / 1.1 / 12.0 | 3.9 / 1.2 / 10.2 |
| | Two stopped at 40,000 a second | 3.5 / 3.3 / 3.5 | **10.6 / 3.6 / 14.9** |
| | `tar -x`, s | 5.7 / 5.4 / 5.2 | **7.2 / 5.8 / 7.2** |
| | `tar -d` | 0.75 / 0.87 / 0.69 | 0.72 / 0.69 / 0.84 |
| | Writing an EXR | 3.4 / 3.4 / 3.4 | 3.8 / 3.4 / 3.8 |
| | Reading it | 0.70 / 1.07 / 1.01 | 1.89 / 0.91 / 1.10 |
| | Writing 1 GiB | 2.5 / 2.5 / 2.3 | 2.9 / 2.3 / 2.7 |
| | `cmp` of that | 1.5 / 1.5 / 1.4 | **2.8 / 2.2 / 2.5** |
| | 20,000 lines | 13.1 / 13.6 / 14.8 | 14.9 / 13.1 / 13.6 |
| | Seconds withheld, in runs of 113 s and of 180 s | 29 / 13 / 156 | 148 / 45 / 195 |
| C | Two stopped at 30,000 a second | 7.1 / 3.1 / 3.2 | 3.2 / 3.2 / 3.2 |
| | ... for untouched files | 7.1 / 0.09 / 0.07 | 0.12 / 0.08 / 0.10 |
| | Seconds withheld | 115 / 4 / 0 | 13 / 1 / 0 |

- **`farm` is level.** Series A had the quietest host.
- **A cold stream is read about 1.6 times slower.** The guess is that each cached read sends a `GETATTR`, and its bytes are copied once more. It was not profiled.
- **`tar -x` was slower in all three pairs,** by 7 to 40%. The host withheld more from the new code in each, so the cause is open.
- **The stops of series B looked like a regression.** Series C was made to check that, at a rate which the machine can hold. There the one bad run was the old code's, and again the one that the host starved.
  A regression near saturation is not excluded.

A clean `cargo build --release` took 153, 200 and 285 s before, and 86, 97 and 111 s now. The last pair took 1,872 and 1,201 s of user time. The old commit always came first, and its times include installing packages and fetching crates, but for that user time.
