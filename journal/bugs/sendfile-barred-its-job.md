# A job that reads its own file by sendfile is barred

Found by a tester (a model). Kills barred 6 of 24 jobs that appended to a file of their own and read it by `sendfile`, as if they might have loaded old bytes from a mapping. They had none.

## Cause

By reading: a file's pages are stamped when they are filled, so `reopen_all` in `fuse/src/calls/succession/takeover.rs` takes the job's own later writes for a change. A waiting fill keeps the pages from going within the lease.

## What is left

It is open, and no fix was tried. The stamp would have to follow the node's own confirmed writes, and no others. It has shown only by chance, and has no test.
