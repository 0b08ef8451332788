# Samba deleted a newer file

**Found by** a tester (a model).

**How it showed.** A client deleted the file that it had open, and the one that another node had saved since went instead.

**Cause.** Samba unlinks the path that it remembers.

**Fix.** An exported node says `EBUSY` unless that `smbd` has the name's present file open, and no other under the same path, as `/proc` shows. The check comes just before the removal, and is not atomic with it. The first fix kept a table of what each `smbd` had opened. A tester showed that it ended with the node, missed a replaced directory, and refused a good delete while another client had the old file open.

**What is left.** A tester (a model) showed that a client who has the old version open cannot delete the new one. Its `smbd` then has both open, and makes the same `unlink` whichever it means. To allow that would bring the loss back, so it stays refused.
The `fstat` before it might tell them apart, but the kernel may answer that by itself. That was not built. `he_can_delete_a_file_whose_old_version_he_has_open` is expected to fail.

**Test.** `tests/workstations/gateways.rs`: `an_smb_client_deletes_no_file_but_the_one_that_it_has_open`, `an_smb_client_deletes_the_right_file_after_an_upgrade_and_in_a_replaced_directory`.
