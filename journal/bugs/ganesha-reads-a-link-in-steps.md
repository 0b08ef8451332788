# An NFS lookup fails while a link is pointed elsewhere

**Found by** a tester (a model).

**How it showed.** Over NFS 3 the lookup got no reply. Over NFS 4 it says `NFS4ERR_SERVERFAULT`.

**Cause.** Ganesha takes a link's length by its name, and then its target. A longer one does not fit.

**Fix.** On an exported mount, Ganesha's `name_to_handle_at` and `readlinkat` find the link that their thread's last lookup has found (`fuse/src/calls/servers.rs`).
It had been thought that the kernel could answer the first step without the node. But the name of a link is never trusted.

**What is left.** The old link is freed a second after its removal. A thread that takes longer fails as before.

**Test.** `each_nfs_lookup_finds_a_link_that_a_job_keeps_pointing_elsewhere` in `tests/workstations/gateways.rs`.
