# A store broke its own program's write lease

## How it showed

A tester (a model) took a write lease and stored to a mapping. The program died of `SIGIO`: 3 runs of 3.

## Cause

The node opens the file to take its [witnesses](../decisions/witnesses-of-dropped-pages.md).

## Fix

If the file is open only once, the node first looks for a lease in `/proc`, and takes no witness if there is one. A lost copy into such a mapping is then not reported.

To borrow the holder's descriptor was not built: its reads stop at the read gate, and its close waits for the very write-back.
A lease is missed if it is taken between the look and the open, or if its descriptor has been closed.

## Test

`exactness::lost_copies::a_store_breaks_no_write_lease`.

## Cost

A look at up to 64 descriptors for each batch of pages, or else at `/proc/locks`.
