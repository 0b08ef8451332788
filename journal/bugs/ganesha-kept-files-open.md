# Ganesha kept files open

**Found by** a tester (a model).

**How it showed.** A script that was saved over NFS gave `ETXTBSY` on other nodes, and deleted files kept their space.

**Cause.** Ganesha closes no descriptor below half its limit.

**Fix.** The shipped configuration has it close them each second.

**Test.** `tests/workstations/gateways.rs`: `a_program_that_was_saved_over_nfs_can_soon_be_run`.
