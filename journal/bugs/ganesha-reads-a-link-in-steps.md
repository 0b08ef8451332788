# An NFS lookup fails while a link is pointed elsewhere

**Found by** a tester (a model).

**How it showed.** Over NFS 3 the lookup got no reply. Over NFS 4 it says `NFS4ERR_SERVERFAULT`.

**Cause.** Ganesha takes a link's length by its name, and then its target. A longer one does not fit.

**Fix.** None was tried. The kernel can answer the first of those without the node, which so cannot tell what the thread has seen.

**Test.** `each_nfs_lookup_finds_a_link_that_a_job_keeps_pointing_elsewhere` in `tests/workstations/gateways.rs`, a known race.
