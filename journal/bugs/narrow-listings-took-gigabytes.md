# A 32-bit program's listings took gigabytes

**Found by** a tester (a model).

**How it showed.** With 1,000 descriptors of one directory of 30,000 names, a user made a node take 1.6 GiB.

**Cause.** Each descriptor kept every position that it had shown, for `seekdir`.

**Fix.** Once one user's descriptors have 524,288 positions, each of his forgets those that it has passed. Listings go on, and a seek back says `ESTALE`. One table for each directory was rejected, since changing names would still grow it without end.

**Test.** The unit test in `fuse/src/calls/narrow.rs`.
