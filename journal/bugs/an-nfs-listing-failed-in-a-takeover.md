# An NFS listing failed in a takeover

**Found by** a tester (a model).

**How it showed.** While a job renamed files, a listing said `ENOENT` at most upgrades of the gateway's node.

**Cause.** The names that a listing had shown ended with the node.

**Fix.** The descriptor's record says that it is such a listing. Until it is closed, a successor says `EBUSY` to Ganesha of absent names there, and the client repeats its request. `EAGAIN` was tried first: Ganesha 5.9 repeats that one lookup for ever. A file that is deleted just after its lookup may still fail the listing; that was not seen.

**Test.** `tests/workstations/gateways.rs`: `an_nfs_listing_outlives_the_gateways_node`.

## It ended early when another node died

**Found by** a tester (a model). A node removed a name during a listing, and was killed. On a Linux workstation the listing had 0 of 99 names, and no error.

**Cause.** Only that node remembered the freed file's attributes, so the gateway's lookup said `ENOENT`. Ganesha fails the listing with that, and the C library takes it for the end.

**Fix.** [Ganesha's module](../decisions/gateway-modules.md) knows that a walk is part of a listing, and turns its `ENOENT` or `ESTALE` into "try again". A rule in the node would have missed an absence that the kernel answers by itself.

**Test.** `an_nfs_listing_outlives_a_file_and_the_node_that_has_freed_it` in `tests/workstations/publishing.rs`.
