# The simulator's search for an order gives up on a history that seems right

**Open.** It is a limit of the checker, and such a seed counts as failed.

## How it showed
Seed 80017410, on `548bb41`, ends with "the search found no order in time", after 160 s and 10 GB.

## Cause
Two callers on one node write side by side through a file of 1.2 MB, and in many places their writes overlap in time and in range. Either order is right for each such pair.
A read 0.6 s later shows which it was for three early pairs. Depth first, the search tries the orders of all later pairs before it doubts those, and its detours mend at most two choices for one read.

## What was tried
The read was compared with the search's best guess by hand. They differ only at 40960, 49152 and 57344, and each is such a pair. The rest of that history was not judged.
A cure would be to search each range of a file by itself, while its size does not change.

## Test
None: seeds take another course with each change to the code.
