# The release is not compiled as one unit

**The problem.** A node's own code takes a third of all processor time in `farm`, and no function has a twentieth of that. A profile-guided build [takes a third off it](the-farms-tail.md#a-build-with-a-profile), so it mostly waits for instructions.
That build needs root and a running cluster, so `cargo build --release` cannot be it.

`farm` on 64 nodes with `--rejoin`, flat out, for 6 s after 2 s of warm-up, at 5d4ea73c. The four builds ran in turn on one machine of 32 cores, three times. Its host withheld much of the first round, except for its last run.

| | Operations a second | Code, MB | Build, s |
|---|---|--:|--:|
| Thin LTO, 16 units, `opt-level = 3` | 19,600 / 35,951 / 36,382 | 35 | 155 |
| One unit | 18,000 / 37,002 / 40,152 | 27 | 307 |
| One unit, `opt-level = "s"` | 16,500 / 32,976 / 34,013 | 21 | 232 |
| **One unit, fat LTO, `opt-level = 2`** | 32,300 / 37,816 / 41,645 | 26 | 445 |

The builds ran side by side, and the last without line tables.

**The last gains 5 and 14% in the two rounds that count.** It had been [measured once before](cost-of-an-operation.md#not-kept), with 10 to 14%, and left out for its build time.

**It was put in, and taken out again.** With line tables, and beside the other steps of `scripts/test`, the release had not been built after 19 minutes. Each large crate then takes one core, and waits for the one below it.
Every test on the real clock waits for that step, and every first build from source would. Whoever can afford it gets it with:

    CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 CARGO_PROFILE_RELEASE_OPT_LEVEL=2 cargo build --release

**Wrong guesses:** that the smallest code would be the fastest, which lost 7%. And that the 445 s would hold with line tables on a busy machine.

**Not built: to batch messages into fewer system calls.** An operation has 2.9 messages in 3.3 writes, but they go to different peers, and those to one peer are batched already. A send's cost is TCP and the waking of its reader, which a ring would not save.
