# Before Linux 6.9, a kill could leave a gap in a job's output

Found by a tester (a model) on Linux 6.1, in 3 of 20 kills. One write said `ENOTCONN`, the job ignored that as `printf` does, and it ended with 0.

## Cause

Such a kernel sends no request again, so the node copies each into the tables. Of a long one that it was still copying, only the start was left. The successor dropped that, and failed the request by its number, so nobody was barred.

## Fix

The start is kept, and marked as a change in doubt. It says `EIO`, and bars its job if that could miss the error.

## Test

`no_output_gets_a_gap_on_a_kernel_that_sends_no_request_again`, in `tests/rejoining/transfers.rs`.
