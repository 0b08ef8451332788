# An abandoned read-ahead kept an ended program "running", and a killed writer "writing"

## How it showed

`a_program_that_has_ended_can_be_written_by_another_name` failed once in CI, at a load of 220: `ETXTBSY` after the program had been waited for.
It needs no load. With a disk that takes 100, 200 or 400 ms in place of that test's 30, its first round failed in 3 of 3 tries, after 0.34 to 0.46 s.

## Cause

A fill that has waited 0.2 s and whose sender has gone is abandoned: the kernel gets `EINTR`, and the call runs on. The kernel then sends the `RELEASE`, and the node hears it.
But the counts of running programs and of writers went down only with the last reference to the descriptor, and the abandoned call had one. It no longer counted as a fill,
so [the wait](an-ended-program-said-etxtbsy.md) ended 0.25 s later with a refusal. That held for every name and every node, for as long as the disk took.

## Wrong guesses

- The node stood still during those 0.25 s. It hears the kernel's queue after each sleep, and sends a fill's reply on its own thread, so a pause alone hides no `RELEASE`.
- The read gate or a look into `/proc` held the file. The gate opens its own, for reading. A look holds the program's memory only for a moment.
- Delaying every fill by the same time, up to 1 s, did not show it: the read-ahead then ends soon after the fill that the program waits for.

## Fix

A descriptor's claim against writers or starters ends at its `RELEASE`, as its locks already did (`Counted::end_claim`). An abandoned call commits nothing new, so it needs none.
The other counts of descriptors last as before.

A writer on another node still got `ETXTBSY` if the last fills were delayed by 0.1 s, since the node that it asked heard only what the kernel had queued.
That node now also waits for the fills whose senders have ended (`ends_heard`). It must not wait for all: a running program's fill needs the lock that the asker holds,
so each rightful refusal would stop that program for 5 s. An ended sender's fill is abandoned without any lock.

## Tests

Three in `exactness::closing`: a program that exits (written on either node), one that is killed, and a killed writer. Each leaves a fill behind.

## What is left

- A writer that lives on, and has closed its descriptor with a read-ahead under way, keeps another node from starting the file if that takes over 0.25 s. Seen with fills delayed by 1.5 s, and not on a disk of 200 ms.
- Read from the code, and not tried: an `open` that is itself abandoned in its last steps keeps its claim until it has ended.
