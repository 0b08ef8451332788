# One bad group header or ledger head failed all new data, or hung a node

## How it showed

An unreadable header of an empty group gave `EIO` for all new data, and the ledger of an unused slot for `statfs`, with nothing logged. After one flipped bit in a header, deleting
8,000 files in that group hung every later change.

## Cause

Headers and ledger heads were read many to a command, and the command's error was passed on. Blocks that a corrupt group could not take back stayed in the ledger,
and calls waited for them to leave it.

## Fix

A table that fails is read block by block, and an unreadable group or ledger is passed over like a corrupt one. A metadata block that is needed is tried for 10 s.
Once the ledger is crowded, pieces that a damaged group refuses are struck off it, with a warning.

## Test

`a_sector_that_nothing_needs_costs_nothing` and `blocks_that_a_corrupt_group_cannot_take_back_hang_no_call`.

## Cost

Those pieces are leaks until the next repair. The first call on each node that needs an unreadable block waits 10 s for its `EIO`.
