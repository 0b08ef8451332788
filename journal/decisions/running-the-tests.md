# Running the tests

## The problem

`scripts/test` took 26 minutes on 32 cores, and flaky tests had failed it twice. Its seven steps ran in series, and so did its
test programs, each of which ended with its slowest test alone. Tests shared a process, a process group and a mount namespace,
and the last two had [killed stopped nodes](../bugs/stopped-test-nodes-died-together.md) and
[kept a mount alive](../bugs/a-test-waited-for-a-mount-that-a-stranger-held.md).

## Where the time goes

These were measured on 5 cores of a machine whose load average was 50 to 180, so only the processor times mean much.

| Work | Processor time | Sum of wall times | Longest piece |
|---|---|---|---|
| Building the tests | 56 min | | |
| 534 of the 551 tests of the whole system | 16 min | 59 min | 172 s |
| 832 of the 839 other tests | 15 min | 27 min | 75 s |
| The five models | 3.6 min | 4.3 min | 128 s |
| The eight guards | | 52 s | 29 s |

So a cluster uses a quarter of a core on average, and mostly waits for leases. The build costs more than all the tests.

## The design

- **Real clock and virtual clock apart.** Two runs of `cargo-nextest` go side by side, by one filter and its negation, so no
  test can fall between them. The simulations, the lints, the models and the release build run under `SCHED_IDLE`, on what the
  clusters leave.
- **One cluster for every two cores,** as before. On two cores that would be most of an hour of waiting, so two run there: with one for each of 5 busy cores, no test
  failed for lack of time. The five tests that start two nodes for each core take turns. The longest start first.
- **Namespaces for each test,** by `scripts/isolate`. One test needs the machine's PID namespace, and would have skipped itself
  from then on: it keeps that namespace.
- **Tests that allow under a second run alone.** We expected twenty. There are three, all of the load driver. The other limits on
  wall time are 4 to 30 s, or are inside known races, or are on virtual time.
- **What cannot fail the run goes to `scripts/soak`:** the `race` cases and `known_race`. So does fuzzing, which needs a fourth
  build and gave each target ten seconds. The inputs that once found bugs, and a hundred fixed random ones, stay.

Idle priority has its price. Beside other work, a simulation that needs 20 s took 284 s, and `known_bug` called a test hung after 180 s. Under
`cargo-nextest` it now leaves hangs to the runner.

## Options that lost

| Option | Why not |
|---|---|
| More clusters at once | With eight on 5 shared cores, 550 of 551 tests passed in 487 s. In the other, three `git` scripts ran out of their minute: the test needs 38 s of processor time, and got 28 s in 101 s. No node logged any trouble. |
| `#[ignore]` on each known race | Whoever fixes the bug takes off `known_race`, and may leave the attribute, so that the test never runs. A switch inside `known_race` cannot be forgotten. Each skipped race is listed at the end. |
| One run of `cargo-nextest` for all | It counts a sleeping cluster as two busy cores, so the simulations would queue behind clusters on an idle machine. Not built. |
| A build that is not incremental | We expected it to save a third. `allmend-cluster` took 57 s of processor time, against 54 s. It only halves the disk that a build takes. |
| `lto = "off"` for the tests | That crate builds in 40 s, not 54 s. But the simulator's `one_seed_gives_one_trace` takes 8.5 s, not 5.2 s (some commits apart). So 15 min less of building would cost about as much in running, and nodes would starve sooner. |
| No line tables | 49 s, not 57 s. A failure that happens once is worth the lines in its backtrace. |
| Optimised builds of `cargo-nextest` and `cargo-deb` | They run for seconds. Unoptimised, they take 6 min and 1 min of processor time to build. A ready `cargo-nextest` is preferred to either. |

## A load that grows with the project

The test of `git` commits the project's own sources. It once ran out of its 60 s, with five threads waiting for each core, when every other long test took two or three times as long as usual.
One command did three clones and all rounds of pushes: 9 and 11 s on a busy machine. The clones grow with every commit, so they now have a command of their own. The load is the same.

## Tests that had won a race

- In a rolling reload, an appender read the shared log to its end while the others went on appending. Since a read waits for the newest size, it never got there. All appenders now stop first. `cat` [did not end either](../bugs/cat-never-caught-up.md).
- The test of a disk that is put back counted on `flock` to wait for a heartbeat. It now waits for three itself.
- The example farm's 16 frames were once all done before its eight upgrades, so no node was cut off, and its test said so. The last eight frames now wait for the upgrades.
- Two tests closed the last descriptor of a detached mount, and then cleared its node's failpoint. Once the node had left before that. They now keep the mount until the end.

## Idle priority does not reach the host

The real nodes ran beside the simulations, models and lints, which had idle priority. But a virtual machine's host withheld up to a third of all cores while they were all busy, and took that from nodes as well.
In two such runs, with other work on the machine too, `fsx` and the takeover of 150,000 inodes ran out of their time. The tests of real nodes now begin when those steps have ended. No test's limit or load has changed.
