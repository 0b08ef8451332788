# Ganesha acted as root for its clients

**Found by** a tester (a model).

**How it showed.** Any NFS 3 user emptied any file that he could look up. NFS 3 and 4 ignored ACLs. A truncate kept set-ID bits, and a user could link root's set-ID program.

**Cause.** Ganesha checks rights itself, and then acts as root. After a create that finds its name taken, it truncates before it checks. Debian 12's build reads no ACLs.

**Fix.** Ganesha 5.9 from the backports was tried, and mends only the ACLs; `start-ganesha` refuses a build without them. An exported node sees to the set-ID bits (`fuse/src/calls/servers.rs`). Showing Ganesha a narrower mode was rejected, since the kernel judges Samba's users by the same one. An attempt to keep NFS 3 failed: the node judged root's open as that of the user under whom the thread had just tried the name. It changed nothing; the create by name already runs as the client, so the truncate must come by another way that names no user. So the shipped configuration turns NFS 3 off. The tests that needed its stateless client have one for NFS 4 (`BareNfs`), and all run on the shipped configuration. The node never learns who asks for a link. So it allows Ganesha one only if every writer of the new directory could make it.

**What was tried.** For lock files and mail, the last 1,024 files that were made on the gateway were exempt. Any client could link one of those into a directory of his own. Then the new directory had to have the permissions of the first, and another writer of that could still link it there. His request and the maker's are the same to the node, so the exemption is gone.
A library that is loaded into Ganesha could make it link as its client. That was not built: it would rest on the layout of Ganesha's `req_op_context`, which differs between releases.

**What is left.** The owner is refused along with the stranger, so a lock by `link` fails with `EPERM` in a directory such as `/var/mail`. A false error is the lesser fault. `its_owner_can` is expected to fail.

**Test.** `tests/workstations/gateways.rs`: `an_nfs_client_empties_only_a_file_that_he_may_write`, `an_nfs_client_is_held_to_acls_as_on_a_node`, `an_nfs_client_can_neither_change_nor_link_a_set_id_program`, `an_nfs_client_cannot_link_anothers_new_file_into_a_directory_of_his_own`, `nor_can_he_link_it_beside_itself`.
