# An NFS listing failed in a takeover

**Found by** a tester (a model).

**How it showed.** While a job renamed files, a listing said `ENOENT` at most upgrades of the gateway's node.

**Cause.** The names that a listing had shown ended with the node.

**Fix.** The descriptor's record says that it is such a listing. Until it is closed, a successor says `EBUSY` to Ganesha of absent names there, and the client repeats its request. `EAGAIN` was tried first: Ganesha 5.9 repeats that one lookup for ever. A file that is deleted just after its lookup may still fail the listing; that was not seen.

**Test.** `tests/workstations/gateways.rs`: `an_nfs_listing_outlives_the_gateways_node`.
