# Samba deleted a newer file

**Found by** a tester (a model).

**How it showed.** A client deleted the file that it had open, and the one that another node had saved since went instead.

**Cause.** Samba unlinks the path that it remembers.

**Fix.** An exported node says `EBUSY` unless that `smbd` has the name's present file open, and no other under the same path, as `/proc` shows. The check comes just before the removal, and is not atomic with it. The first fix kept a table of what each `smbd` had opened. A tester showed that it ended with the node, missed a replaced directory, and refused a good delete while another client had the old file open.

**What is left.** A tester (a model) showed that a client who has the old version open cannot delete the new one. Its `smbd` then has both open, and makes the same `unlink` whichever it means. To allow that would bring the loss back, so it stays refused.
The `fstat` before it might tell them apart, but the kernel may answer that by itself. That was not built. `he_can_delete_a_file_whose_old_version_he_has_open` is expected to fail.

**Test.** `tests/workstations/gateways.rs`: `an_smb_client_deletes_no_file_but_the_one_that_it_has_open`, `an_smb_client_deletes_the_right_file_after_an_upgrade_and_in_a_replaced_directory`.

## The look through `/proc` failed too

**Found by** a tester (a model), in two ways. A client that had both versions open deleted or renamed the new one every time, if that had been opened under another path. And a publish between the look and the removal lost the new file in a fifth of the tries, or 71% with 500 files open.
A rename that may not replace also replaced a file that had just taken the name, since Samba looks first and then calls `renameat`.

**Fix.** The look is gone. [Samba's module](../decisions/gateway-modules.md) reads the attribute `system.allmend.meant` of the client's file, and the node notes that for the thread. The removal or rename then fetches the directory's lock, and compares under it (`Caller::means`).
A successor has not heard that and refuses, so the module says it again. A rename that may not replace gets `RENAME_NOREPLACE`. A delete of a file that has been replaced succeeds, as if it had come first.
A symbolic link may go if it leads to the client's file, and `._NAME` along with `NAME`. Samba also removes a file's streams by its path, which took those of the new version; the module leaves another file's alone.
`he_can_delete_a_file_whose_old_version_he_has_open` now passes.

**What is left.** A file that another node has moved cannot be deleted or renamed through its old handle. The client gets an error.

**Tests.** `tests/workstations/publishing.rs`: the three that hold the call in the node while a job publishes, `an_smb_client_that_has_both_versions_open_takes_no_name_from_the_new_one`, and their neighbours.
`a_caller_takes_a_name_only_from_the_file_that_it_means_although_the_directory_has_an_owner` in `crates/fs`.
