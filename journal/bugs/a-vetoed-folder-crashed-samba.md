# A vetoed folder crashed Samba

**Fixed, before any release had it.** Found by [a tester (a model)](../checks/a-tester-on-the-trash-and-the-gateways.md), in our module for Samba.

**How it showed.** With `delete veto files`, a client removed a folder that held `.AppleDouble/.Parent`. `smbd` failed an assertion, and the client lost its connection.

**Cause.** While a client's folder is deleted, the module lets Samba remove only what goes along with it. It took that to be the folder's own entries. Samba also descends into vetoed folders.

**Fix.** `accompanies` in `packaging/gateway/modules/samba.c` allows any name below the client's folder. It walks up from the name's directory.

**Cost.** One open and two looks for each level, and only for such deeper names.

**Test.** `a_folder_is_deleted_with_all_that_is_vetoed_in_it` in `tests/workstations/publishing.rs`. It fails without the fix.
