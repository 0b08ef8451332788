# A node that loses both controllers holds its locks for 90 s

## How it showed

All of one node's paths to a disk with two controllers were cut. It still answered its peers, and an append to a file that it had just closed waited for 90 s. The promise is 30 s.

## Cause

From the outside, such a node looks like one that the array is holding in a failover, and a failover of 60 s must fence nobody. So it is given `--failover-time`.

## What was tried

Nothing has been built. The node itself could tell its guardian that no portal answers it, neither a ping nor a login, and be fenced sooner if the guardian reaches those portals. That tells a pulled cable from an array that
holds commands. It does not tell it from an array that takes some nodes' logins back a minute later than others', and a wrong guess there costs each of those nodes its mount.

## Test

`tests/known-bugs/hangs/lost_disk_90s.py`, which is expected to fail.
