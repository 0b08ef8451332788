# A simulator of our own

**Problem.** We want 100,000 whole-cluster seeds in minutes, with up to 64 nodes whose heartbeats are 100 ms apart and
whose messages take 100 µs. The faults that matter most for leases are a *paused* process and clocks that *drift*.

**Options.**

- *turmoil 0.7.2.* It steps every host's own tokio runtime once a tick, so its cost grows with virtual time whether or
  not anything happens. Its `Sim` can crash and bounce a host, but has no call to pause one or to skew its clock.
- *madsim.* Not tried or measured. It replaces tokio under `--cfg madsim`, so everything is built twice and simulated
  tests cannot share a `cargo test` with real ones. That alone decided it.
- *Our own*: an executor that jumps from event to event, chosen at run time by a thread-local. About 1,500 lines.

**Measured.** Each host echoes 512 bytes off one server every 100 ms, for 10 virtual seconds. Release build, one run each,
on a busy machine. The program was a throwaway, and was written after the choice was made, to check it.

| hosts | turmoil, 1 ms tick | ours |
|---|---|---|
| 4 | 85 ms | 0.31 ms |
| 64 | 5,700 ms | 5.3 ms (19,719 polls) |

This load is mostly idle, which is the tick's worst case; under heavy load the file system's own work would narrow the gap.
A 50 µs tick did not give finer time: the run took the same 10,200 steps and reported 0.51 s for 10 s of sleeps.

**What it costs us.** The TCP model is ours to get wrong. It has no acknowledgements, so a one-way cut does not in the end
stall the other direction as it would in life, and no connection times out by itself. Computing takes no virtual time.

**Two traps.** tokio's `watch` channel wakes its waiters in an order drawn from a generator that we do not seed, so the
executor sorts what each poll woke before it shuffles. And dropping tasks cannot free a cycle of `Rc`s; whoever makes
one breaks it in `at_process_exit`.
