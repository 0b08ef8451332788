# A file that was being replaced was absent on a gateway

**Found by** a tester (a model). With 20 publishes a second, 1% of NFS opens said `ESTALE`, and 0.3% of SMB opens "not found".

**Cause.** Ganesha looks the name up and then opens the handle, which the node refuses once the file has no name. Samba opens the name and then calls `fstat`, and to it a link count of 0 means that there is no file (`VALID_STAT`).

**Fix.** [Ganesha's module](../decisions/gateway-modules.md) keeps a descriptor of what a request has found, and opens that if the handle is refused. It lets go when the request ends.
To have the node accept such a handle for a while was rejected: a client's next request could then open the old version, where `ESTALE` sends it to the new one. Samba's module shows a count of 1 during an open.

**What is left.** A server that stands still for over a second between two steps can find the file freed.

**Tests.** `an_nfs_open_finds_a_file_that_is_being_replaced` and `an_smb_open_finds_a_file_that_is_being_replaced` in `tests/workstations/publishing.rs`.
