# Writes that went backwards took gigabytes

## How it showed

A tester (a model) had twelve jobs write a header of 1 MiB, and then rows of 8 KiB from last to first. The node took up to 4.3 GiB.

## Cause

A new run of the buffer got as much room as the last one sent, however far off that lay.

## Fix

Only a run that adjoins it does. The same load then took 127 MiB, against 1,727 just before.

## Test

`only_a_run_that_goes_on_from_a_sent_one_gets_as_much_room`, in `inode/buffer.rs`. Two tests of a real node's memory passed without the fix too, and were left out.
