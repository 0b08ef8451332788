# A file had two NFS handles

**Found by** a tester (a model).

**How it showed.** "Deny write" did not bind a second client once a job had renamed or linked the file. And a directory that was looked up while it moved got a second handle, which went stale whenever the first was used: 33 to 51 of 100 moves.

**Cause.** The kernel makes a handle of an inode's id, and has an inode for each name of a file, and at times a second for a directory. Ganesha takes two handles for two files.

**Fix.** [Ganesha's module](../decisions/gateway-modules.md) asks the node for the file's first handle (`system.allmend.handle`), and gives Ganesha that. Every node could already open it, and for a directory it displaces any other.
To give the kernel one inode for each file was not tried: all rules for names rest on the opposite.

**What is left.** If a takeover has disowned the inode with the first id, the node names the inode's own handle, since the first could not be opened. Other programs' `name_to_handle_at` still gives a handle for each name.

**Tests.** `a_file_has_one_nfs_handle_under_all_its_names` and `a_directory_keeps_its_nfs_handle_if_it_is_looked_up_while_it_moves` in `tests/workstations/publishing.rs`.
