# NFS clients read zeros

**Found by** a tester (a model), with the NFS client of Linux 6.12 in a virtual machine. Small files read as zeros and larger ones gave `EIO`. `sed -i` saved the zeros.

**Cause.** The shipped configuration allowed NFS 4.2. That client then reads by `READ_PLUS`, which Ganesha 5.9 answers wrongly. The tests' clients speak only NFS 4.0.

**Fix.** `Minor_Versions = 0, 1`. With that line, the tester's client read right under `-o vers=4`. Clients lose what 4.2 adds, such as holes and `fallocate`.

**Test.** `no_nfs_client_is_offered_the_version_in_which_it_would_read_zeros`
