# Ganesha acted as root for its clients

**Found by** a tester (a model).

**How it showed.** Any NFS 3 user emptied any file that he could look up. NFS 3 and 4 ignored ACLs. A truncate kept set-ID bits, and a user could link root's set-ID program.

**Cause.** Ganesha checks rights itself, and then acts as root. After a create that finds its name taken, it truncates before it checks. Debian 12's build reads no ACLs.

**Fix.** Ganesha 5.9 from the backports was tried, and mends only the ACLs; `start-ganesha` refuses a build without them. An exported node sees to the set-ID bits (`fuse/src/calls/servers.rs`). Showing Ganesha a narrower mode was rejected, since the kernel judges Samba's users by the same one. An attempt to keep NFS 3 failed: the node judged root's open as that of the user under whom the thread had just tried the name. It changed nothing; the create by name already runs as the client, so the truncate must come by another way that names no user. So the shipped configuration turns NFS 3 off. The tests that needed its stateless client have one for NFS 4 (`BareNfs`), and all run on the shipped configuration. The node never learns who asks for a link. So it allows Ganesha one only if every writer of the new directory could make it.

**What was tried.** For lock files and mail, the last 1,024 files that were made on the gateway were exempt. Any client could link one of those into a directory of his own. Then the new directory had to have the permissions of the first, and another writer of that could still link it there. His request and the maker's are the same to the node, so the exemption is gone.
A library that is loaded into Ganesha could make it link as its client. That was not built: it would rest on the layout of Ganesha's `req_op_context`, which differs between releases.

**What is left.** The owner is refused along with the stranger, so a lock by `link` fails with `EPERM` in a directory such as `/var/mail`. A false error is the lesser fault. `its_owner_can` is expected to fail.

**Test.** `tests/workstations/gateways.rs`: `an_nfs_client_empties_only_a_file_that_he_may_write`, `an_nfs_client_is_held_to_acls_as_on_a_node`, `an_nfs_client_can_neither_change_nor_link_a_set_id_program`, `an_nfs_client_cannot_link_anothers_new_file_into_a_directory_of_his_own`, `nor_can_he_link_it_beside_itself`.

## It emptied files over NFS 4 too

**Found by** a tester (a model). A user saved to a name in a directory that he may not write, just as a colleague's job published a private file there. He was refused, and the file was empty: 55 to 68 of 200 frames.

**Cause.** `open4_ex` looks the name up, and if it is there checks the rights before it opens. If not, `mdc_open2_by_name` looks again, opens what it finds with `O_TRUNC` as root, and leaves the check to its caller. NFS 4 had been taken for safe.
The source showed three more ways, which need no race. Each emptied a file in a test:

- A second open by the same owner is not checked at all (`fsal_reopen2`). So whoever had a file open for reading could empty it.
- An open for reading with the size 0 is checked only for reading.
- An exclusive create with the size 0 empties the file that is there, and then says `EEXIST`.

**Fix.** [A module](../decisions/gateway-modules.md) makes each truncating open, and each link, with the client's credentials, and an exclusive create never truncates. The library that was not built above is this one: it rests on one offset, and checks the release.
The narrow rule for links now binds only root's requests, so an owner can link his file anywhere, and `its_owner_can` passes.
One assertion of `set_id` had demanded that rule's false refusal, of a user who may read and write the file. It now demands the refusal of one who may not.

**What is left.** After a `mkdir`, `symlink` or `mknod`, Ganesha finds the new name again, and as root gives that the client's remaining attributes. If a step after a create fails, it removes the name as root. Either could meet a file that has taken the name in between. That was read, and not shown.

**Tests.** `tests/workstations/publishing.rs`: `an_nfs_client_empties_no_file_that_a_colleague_has_just_published`, `an_nfs_client_empties_no_file_that_he_may_only_read`, `an_exclusive_create_over_nfs_empties_no_file`.
