# A terminal that nobody read stopped a mount

Found by [a tester (a model)](../checks/a-tester-on-the-fixes-of-takeovers.md). The supervisor slept in a `write`, and a reload hung.

## Cause

To `poll`, a terminal has room if one byte fits. The rest of the line then waited.

## Fix

A terminal is opened anew for each line, so that it does not block, and takes what fits. The log's thread writes the rest (`cli/src/log.rs`).
To set that flag on standard error would change it for the shell too. To leave every line to the thread would lose the last ones of each process.

## Test

`a_terminal_that_nobody_reads_takes_what_fits_and_later_the_rest`.

## Cost

An `open` for each line on a terminal.
