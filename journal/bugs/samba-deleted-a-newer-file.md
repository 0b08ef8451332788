# Samba deleted a newer file

**Found by** a tester (a model).

**How it showed.** A client deleted the file that it had open, and the one that another node had saved since went instead.

**Cause.** Samba unlinks the path that it remembers.

**Fix.** An exported node notes what each `smbd` has opened under a name, and says `EBUSY` if it removes or renames another file there. The check comes just before the removal, and is not atomic with it. An open for deletion alone is not seen.

**Test.** `tests/workstations/gateways.rs`: `an_smb_client_deletes_no_file_but_the_one_that_it_has_open`.
