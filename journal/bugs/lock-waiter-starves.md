# A wait for `flock` or `fcntl` starved

## How it showed

Four programs on one node took turns with a lock, 0.1 s each. A waiter on another node got nothing in 30 s, for 4 files of 16.

## Cause

The waiter was only told that the lock had gone. By the time that it had fetched the file's turn, a local waiter had the lock.

## Fix

Local and remote waiters stand in one line, on the node whose lock is in their way, in the order in which their waits began (`fs/src/advisory/line.rs`). A waiter tells how long it has waited, so it keeps its rank
when the lock moves. One that could have its lock is called, and holds back the others until it has had its try.

A strict queue, in which every waiter holds back later ones, would deadlock a holder that wants a second range. Linux has none either. So readers that overlap can still starve a writer, and `LOCK_NB` can get in first.

## Test

`a_waiter_is_not_overtaken_by_programs_that_take_turns_on_other_nodes`, in `fs/tests/fs/advisory.rs`.

## Cost

Two new messages, in version 5 of the protocol; with an older node the waiters race as before. A wait on another node takes one more message. A waiter whose node has fallen silent holds back the others for 250 ms.
