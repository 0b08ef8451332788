# A job that got no processor held up a file for every node

Open where a thread's priority is not what starves it, or the node may not raise that.

## How it showed

Found by reading. Any user can run a job under `SCHED_IDLE`, on one processor with busy ones. When it truncates a file, other nodes' calls on that file wait until it has run again.

## Cause

The kernel stores a truncate's size whenever the caller next runs, and then clears the pages behind it. So the node [holds back later news](a-thread-that-runs-late-undoes-news.md), and the file's lock, until it has seen the thread run.

## Fix

Once somebody has waited a second for such a thread, the node gives it the nice value -20 for 50 ms, and again each second (`fuse/src/kernel/priority.rs`).
Beside 120 busy processes on its processor, such a job held up another node's append for 1.6 s before, and now for 1.0 s.

## What was tried

A limit on the wait is what the node had before, and it gave wrong sizes. To kill the job would not help: it needs a processor to die, and stores the size first.

The loan counts only within the thread's control group. A real-time priority would count beyond that. But a job that spins with one can keep the node from its heartbeats, and from ending the loan.

## Test

`a_thread_that_is_starved_by_its_priority_holds_nobody_up_for_long`, in `crates/fuse/src/cache/size/tests.rs`, and the test in `priority.rs`.
For the rest, `a_thread_that_is_starved_whatever_its_priority_holds_nobody_up_for_long`.

## Cost

Such a job can see that its priority has changed, and a child that it starts just then has the ordinary one. If the node is killed in those 50 ms, the thread keeps the loan.
