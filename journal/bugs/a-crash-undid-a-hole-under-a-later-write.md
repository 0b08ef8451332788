# A crash undid a hole under a later write

## How it showed

In a review, and then in two simulated tests. A node zeroes a range, writes one byte into it, and dies just as that has reached the disk. One block of the range was then zeros, and the rest had its old bytes.
After the punch of a part of a sector, a write over the whole sector was left with zeros in its middle.

## Cause

Data is written in place before its transaction, and nothing made the earlier transactions durable first. A zeroed range keeps its blocks, so the write, padded with zeros, landed on bytes that the crash made the file's again.
A full thin disk's refusal could have had them unmapped in the same way. And a crash that took back the finishing of a hole brought back its record, which hid the write.

## Fix

The rule for a truncation now covers both: such a transaction is durable before any more of the file's data is written (`Edit::precedes_data`).

## Test

`a_write_into_a_zeroed_range_leaves_no_part_of_the_zeros_in_a_crash` and `a_finished_hole_does_not_come_back_over_a_later_write_in_a_crash`, in `crates/fs/tests/fs/punching.rs`.

## Cost

The first write-back after a zeroing, or after a punch that was left unfinished at first, may wait for a commit.
