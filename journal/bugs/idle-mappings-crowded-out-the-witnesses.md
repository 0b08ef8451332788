# Idle mappings hid a lost copy

## How it showed

A tester (a model) mapped 130 files of one page. An `O_DIRECT` read of 1 MiB into another mapping was then lost, and `msync` succeeded: 2 runs of 2.

## Cause

The room for [witnesses](../decisions/witnesses-of-dropped-pages.md) was counted in pipes, and each file takes one. The file with the most made way, which was the busy one. And by reading, a witness that had already changed was thrown away unread.

## Fix

Room is counted in pages, and a pipe is only as large as it must be. The pages that have gone longest without a write-back make way, unless one file has over half. Each is compared as it goes, and a difference is kept.

## Test

`exactness::pins::a_lost_read_is_reported_though_many_small_files_are_mapped`.

## Cost

Up to 2,048 descriptors, where there were 256.
