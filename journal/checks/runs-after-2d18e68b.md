# The runs after 2d18e68b

What followed 2d18e68b were fixes of the faster system's bugs at its limits. This page lists what was run, what was not, and what comes next. Each bug has [its own page](../README.md).

## The long runs

| | Outcome |
|---|---|
| [The hour on separate machines](an-hour-on-separate-machines.md) | It held 39,600 a second through 178 faults, and **failed** by six short reads, two false fences and one starved host's waits. The fences have a fix, which no such run has tried. |
| [256 and 1,024 nodes](an-hour-on-separate-machines.md#256-and-1024-nodes-none-was-evicted) | No false fence. Behind a full link, calls and recoveries **took over 30 s.** |
| [The hour on one machine](an-hour-on-a-starved-machine.md) | It had 8 cores, and so a fifth of the rate. No answer was wrong. It **failed,** since ten nodes were fenced as all left. |
| The hour of `torture` | **Not run whole.** Five minutes of it at 114dc1c2, on 32 quiet cores, made 40,066 calls a second through 354 node failures. No call hung, and the longest wait was 10.3 s. It **failed** by one lookup on a dying node that said `EPERM`, which was not traced. 53 calls on untouched files took 0.1 to 0.22 s. |
| [LIO](the-turns-on-the-real-lio.md) | Sixteen nodes started twenty times on 6.1 and 6.12, and `scripts/test-against-lio` passed. |

[Earlier short runs](../decisions/renames-go-by-pledges.md#runs) of `torture` were made on a machine that is lent for benchmarks and not for tests. That was a mistake, and they were stopped.

## Testers

Three testers (models) began with 2d18e68b: on [the record of requests](a-record-of-requests-at-2d18e68b.md), [upgrades and tools](upgrades-and-tools-at-2d18e68b.md), and [clients and programs](clients-and-programs-at-2d18e68b.md). They made 15 finds, of which eight lost data.
Two more tried [the fixes in files and renames](a-tester-on-the-fixes-at-03adc536.md), and [those of the watchdog and the gateways](a-tester-on-the-watchdog-and-the-gateways.md). They made seven, and **three of those had come with the fixes.** One lost data over SMB, and is fixed.
[A sixth](a-tester-on-old-smb-handles.md) tried that fix, and found two more ways to lose data there, both of which 2d18e68b has in some form. The silent one is fixed.

Still open of all these:

- Linux's SMB client unlocks before it writes, unless it is mounted with `cache=none`. That loses updates, and the server cannot tell such a mount.
- Over SMB, a program that deletes its input and writes it anew loses both versions, with an error. Some plain reads beside a job's publish now say `EBADF`, which is the price of ending a silent loss.
- On a full volume, overwrites of a file that two nodes share can stall for 1 s. This came with the fix of torn overwrites, which was the worse bug.
- A folder that is moved during a quota's count holds up its node's other moves.
- A snapshot's notice can still kill an original that is stalled just then, and `features enable` still strands a mount that is away for over a minute.
- Three of about 10,000 racing renames of directories said `ESTALE`, against none of 5,000 before. That was not traced.

No tester has seen the fixes of the scrub, of `features enable`, of dropped journal writes, of the queue's order, of a successor's listing of directories, or the answers to the fourth and the sixth tester. No node was seen to give way for starvation by anybody but that fix's author.

## Second readings

A second reader (a model) who had not written them read these changes of tests and promises:

| Change | Finding |
|---|---|
| The tests of the turn have a node refuse its pledge | They reach the same states, and assert the same. |
| A loser no longer gets the turn, and its test is replaced | The new test makes the name come back, which the old one only allowed for. It is stricter. |
| An `open` whose new file has been freed may fail | The test was expected to fail. A narrow error replaces a file that was made twice. |
| `nor_on_a_full_volume` keeps a margin | As real mounts do. The case without one keeps its own test and row. The campaign's nodes keep none, so it does not try margins. |
| `torture` demands no length of a read that a death cut short | It had excused such a read unless a change overlapped it. Any other short read still fails. The product's bug stays open. |
| F15 lets a change wait over 20 s for a watchdog that is dropping pages | This is a weaker promise, and the recorded price of ending a stale read. |

## Whole runs of the tests

The first, at 03adc536, ran beside seven builds and failed three tests of 2,902. One had found that a margin was filled only now and then. Two no longer reached the turn of renames, and now have a holder that makes them. The guests passed. The second, at 114dc1c2, passed. Only one fix of Samba's module, its tests and pages have changed since.

The new and changed tests on the real clock each passed 50 times with 30% of the processors' time taken away. One had failed once before that, and so found [a gap in its fix](../bugs/many-mappers-outlast-a-dead-nodes-lease.md).

Not seen to fail without their fix: those of `tests/coherence/pledges.rs`, the one of 250,000 links, and one of the watchdog's in the simulator. The quicker takeover of many open files has no test.

## Not reached

- The guard on a turn is still 500 ms, and not 250.
- Half a login with CHAP, most rows on arrays and bad sectors, an unreadable view, and a controller that restarts for 18 s.
- Of the scripts for crowds, `slow_disk_slow_fence` and `more_overload_less_patience` still fire, and four give no verdict. So does `killed_writer_waits_for_readers_close.py alive` fire.
- The figures for large deletions were taken with six nodes, and not 64.
- The reports' scripts as a whole, `tests/promises`, `scripts/soak`, systemd, and the whole suite under starvation.

## What comes next

1. The hours of `torture` and of `farm` on a machine that does nothing else. `torture`'s probe of a former owner takes a dead mount's `EPERM` for an answer, which can fail any long run.
2. The hour on separate machines again, for the two false fences.
3. A second reading of [the short read's proof](../bugs/a-cached-read-ends-short-before-an-error.md).
4. The runs that were not made, and one table of every find.
