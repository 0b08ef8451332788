# Samba could not delete a link or a resource fork

**Found by** a tester (a model). An SMB client could neither delete nor rename a symbolic link. With the modules for Macs, a rename failed half way, and left the file's resource fork under its old name.

**Cause.** [An earlier fix](samba-deleted-a-newer-file.md) let Samba take a name only from a file that it has open. It opens neither a link nor `._NAME`.

**Fix.** Those two may go unless Samba holds a file that has lost that name, or `NAME`. So a link that is pointed elsewhere between a client's open and its delete is deleted, as on a local disk.

**Test.** `an_smb_client_renames_and_deletes_a_link_but_not_one_that_has_replaced_its_file`. Forks were tried only with the tester's script, since the tests' Samba lacks those modules.
