# A repair named only a hundred files

**Fixed.**

## How it showed

An independent tester damaged 150 inodes. The repair removed all those files and named 100, so nobody knew which others to restore.

## Cause

A report described only the first hundred findings of each kind.

## Fix

It also describes every finding whose repair may lose a file or change its bytes.

## Test

`a_repair_names_every_file_that_it_removes` in `crates/fsck/tests/damage/files.rs`.

## Cost

The report and the memory of a check grow with such damage.
