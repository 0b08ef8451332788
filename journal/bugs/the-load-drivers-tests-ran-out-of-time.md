# The load driver's tests ended before their scenes had begun

**Fixed.** It was a fault of the tests, and not of the file system: they run on tmpfs.

## How it showed

Now and then one or two tests of `tools/bench/tests/local.rs` failed, and seldom the same ones. A run had made no call in its 300 ms, or its pool had not grown in 3 s,
or a node had changed nothing in the second before it was killed. Beside a 64-node torture, 4 of 6 runs of that file failed.

## Cause

Fifteen tests shared one process, and together started nearly 500 threads. A thread maps its stack as it starts, under the one lock on the address space.
Samples of the threads' kernel stacks showed up to 132 of them in the queue for that lock, for the first four seconds. But a run's time is measured from before its threads start.

## Fix

The tests take turns. Each also tells two things apart. What the driver must never do, such as to complain of a coherent file system, is asserted in every run.
Whether the scene has come about at all depends on the machine: if it has not, it is played again for three times as long, then for eight times, and then the test fails.
Three scenes show how soon the driver acts, and are played again at the same length. With more time, a driver that took a node back 2 s late passed.

## Test

All of `tools/bench/tests/local.rs`.

## Cost

That file takes 40 s, where it took 10.
