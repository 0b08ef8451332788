# A repair freed the sound files of a group whose header and bitmap were zeroed

## How it showed

Zeros over the start of the disk, as far as the first bitmap, cost 56 of 1,000 undamaged files. No report named them.

## Cause

A bitmap that was no bitmap was taken for one that had never been written, even with no header to say so. Its space was not searched for inodes.

## Fix

Only a sound header can say that. Without it, the space is searched.

## Test

`files_are_found_in_a_group_whose_header_and_bitmap_are_zeroed`.

## Cost

A check reads all the unclaimed space of a group whose header is damaged.
