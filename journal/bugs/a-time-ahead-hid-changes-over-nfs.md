# A time that lay ahead hid changes over NFS

**Found by** [a tester (a model)](../checks/clients-and-programs-at-23b594c7.md), with Linux's own client and no fault.

**How it showed.** A file's `mtime` lay an hour ahead. A job rewrote it with as many bytes and put that time back, as `cp -p` does. The workstation went on reading the old bytes.

**Cause.** Clients keep their cache while the attribute `change` stays the same. Ganesha makes that of the later of `mtime` and `ctime` (`posix2fsal_attributes`).

**Fix.** [The module](../decisions/gateway-modules.md) makes it of `ctime` alone. That rests on one more offset in a record of Ganesha's, so it changes the number only if it finds the `mtime` there.

**Test.** `an_nfs_client_sees_a_change_of_a_file_whose_time_lies_ahead` in `tests/workstations/open_files.rs`.
