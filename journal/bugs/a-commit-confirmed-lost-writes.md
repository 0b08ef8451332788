# A COMMIT confirmed lost writes

**Found by** a tester (a model).

**How it showed.** A committed file was empty after its gateway's address had moved. A COMMIT also succeeded once another client had had the `EIO`.

**Cause.** Ganesha's verifier is the second of its start, which two gateways can share. It also syncs for all clients through one descriptor.

**Fix.** The shipped configuration has `NFS_Commit`, so Ganesha syncs each write before it answers, and a COMMIT has nothing left to confirm. That costs one `fsync` for each WRITE, and was not measured. For a configuration without it, `start-ganesha` draws a random epoch. On an exported mount, a process whose sync of a file has failed gets `EIO` from each later one, until the file is emptied through that node. Killing the server was rejected: a lasting fault under one file would restart it for ever. A successor does not inherit that memory, and with `NFS_Commit` needs none: the WRITE itself has failed.

**Test.** `tests/workstations/gateways.rs`: `an_nfs_write_that_was_never_committed_outlives_its_gateway`, `two_nfs_servers_that_start_together_have_different_epochs`, `no_nfs_client_has_a_lost_write_confirmed_because_another_has_had_the_error`.
