# A stall kept a test from ever finding the root cached

## How it showed

`a_cached_stat_open_or_sendfile_costs_no_message_and_no_disk_command` gave up waiting for four stats that ask once for each name, when its processes were stopped for two seconds at random.
One such pause in a try that fails repeats that.

## Cause

The root's attributes are good for 20 ms. The pause between two tries grows with the time that has been waited, and after two seconds it is 40 ms. So every later try began by asking for the root.

## Fix

Each try begins with a `stat` that is not counted. The limits are the same.

## Test

That one, in `tests/costs.rs`. It now passes with the pause too.
