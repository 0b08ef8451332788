# A job that reads its own file by sendfile is barred

Found by a tester (a model). Kills barred 6 of 24 jobs that appended to a file of their own and read it by `sendfile`, as if they might have loaded old bytes from a mapping. They had none.

## Cause

By reading: a file's pages are stamped when they are filled, so `reopen_all` in `fuse/src/calls/succession/takeover.rs` takes the job's own later writes for a change. A waiting fill keeps the pages from going within the lease.

## What is left

Pages have since been dated by the version of the contents, which follows the node's own confirmed writes. After that, neither kills nor pauses of 1 s barred any of 160 such jobs.
By reading, it is still possible if a write has landed and not been answered, and the pages did not go within the lease. It has no test.
