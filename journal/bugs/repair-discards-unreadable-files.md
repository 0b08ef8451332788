# A repair removed sound files that it could not read for a moment

## How it showed

The disk failed the reads of 100 inodes for half a second of a repair. None of the files was left, and the report said "all are mended".
A journal's commits and the table of bad sectors could be lost in the same way.

## Cause

A read error counted as damage. Retrying for longer only moves the limit: a repair is run just when the array is in trouble.

## Fix

A sector is tried for 10 s. If it may hold the only copy of something, it is noted (`fsck/src/unreadable.rs`), and every overwrite first checks that list.
The repair stops with status 8 and names the sectors, unless `--lost-sectors` names them too.

## Test

`fsck/tests/damage/read_errors.rs`: inodes, tree nodes, a journal's middle, end and head, the table, and a block to be copied.

## Cost

A volume with a sector that is really gone needs two runs. A replay that meets an unreadable commit takes 10 s to say so.
