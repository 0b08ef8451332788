# A garbled read made a sound volume count as damaged

## How it showed

With a flipped bit in a fifth of all reads, a plain `fsck` of a sound volume often ended with status 4.

## Cause

The superblock, its copy and the journals' heads were read once.

## Fix

They are read like all other blocks, by one function (`read_steadily`): until they are sound, or the same twice in a row. So are the repair's scratch area,
file data that it copies, and the superblock at a mount.

## Test

`garbled_reads_are_no_damage_from_the_first_on`.
