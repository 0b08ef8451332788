# An NFS lookup fails while a link is pointed elsewhere

**Found by** a tester (a model).

**How it showed.** Over NFS 3 the lookup got no reply. Over NFS 4 it says `NFS4ERR_SERVERFAULT`.

**Cause.** Ganesha takes a link's length by its name, and then its target. A longer one does not fit.

**Fix.** On an exported mount, Ganesha's `name_to_handle_at` and `readlinkat` find the link that their thread's last lookup has found (`fuse/src/calls/servers.rs`).
It had been thought that the kernel could answer the first step without the node. But the name of a link is never trusted.

**What is left.** The old link is freed a second after its removal. A thread that takes longer fails as before.

**Test.** `each_nfs_lookup_finds_a_link_that_a_job_keeps_pointing_elsewhere` in `tests/workstations/gateways.rs`.

## A listing failed beside short-lived links

**Found by** a tester (a model). While two nodes made and removed links in a directory, one listing in ten said `NFS4ERR_SERVERFAULT`.

**Cause.** A link that no other node has asked for is freed at once. The listing's lookup still found it, but its target could not be read.

**Fix.** The node's rule above, with its look at the thread's system call, is gone. [Ganesha's module](../decisions/gateway-modules.md) takes attributes, target and handle from one descriptor, which also ends their coming from different files.
If the link is freed first it walks again, and in a listing it has the client repeat the request (`NFS4ERR_DELAY`). So a slow thread no longer fails.

**Test.** `an_nfs_listing_outlives_a_link_that_is_freed_meanwhile` in `tests/workstations/publishing.rs`.
