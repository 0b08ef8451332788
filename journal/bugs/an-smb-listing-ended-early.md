# An SMB listing ended early

**Found by** [a tester (a model)](../checks/clients-and-programs-at-23b594c7.md), with Linux's own client. No case reported an error. **The last is open.**

## A damaged directory

**How it showed.** A directory of 1,500 files with one damaged block was empty. Jobs and NFS clients got `EIO`.

**Cause.** Samba takes a failure of `readdir` for the end.

**Fix.** [The module](../decisions/gateway-modules.md) notes that failure, and makes the reply an error. That costs the names which the reply already had.

Linux passes an error on only from the first reply, for [the reason below](#a-cut). So a later reply to that client has one entry without a name, at which `getdents` says `EIO`.
Real damage always failed the first reply, even in a directory of 30,000 long names. So the real clients of 6.1 and 6.12 met this answer only in a patched module, whose `readdir` failed at one name. Both said `EIO`, and `rsync --delete` deleted nothing.

**Tests.** `an_smb_listing_of_a_damaged_directory_fails` and `linuxs_smb_client_hears_of_that_in_any_reply` in `tests/workstations/open_files.rs`.

## A damaged file

**How it showed.** `tar` ended with 0 without that file, and `rsync --delete` deleted the good copy. An open of the name said `EIO`.

**Cause.** Samba skips a name whose `stat` fails (`smbd_dirptr_get_entry`).

**Fix.** While it lists that entry, the module makes attributes up for each call that says `EIO` (`stand_ins.c`). The file has one byte and today's time, since `tar` does not open an empty file, nor `rsync -u` an old one.
With Linux 6.12, and Samba 4.17 and 4.22, `tar` now ends with 2, and `rsync` with 23 and its copy whole. To fail the reply instead would have hidden all later names.

**Wrong guess:** that the open with `O_PATH` fails. It does only if the kernel has not met the name. Otherwise the `fstat` after it fails.

**Cost.** A client that trusts a listing shows those attributes, as Linux does for 1 s by default.

**What is left.** Samba 4.17 can still leave out a symbolic link whose target is damaged. That has no test.

**Test.** `an_smb_listing_does_not_leave_a_damaged_file_out_in_silence`. It used to ask that the listing fail. It now asks for all names, and that the damaged one cannot be opened.

## A cut

**Open.** `smbd` died during a listing, which gave 105 of 1,500 names. `rsync --delete` ended with 0, and deleted 1,183 files of its copy. The same happens on a local disk.

**Cause.** `find_cifs_entry` turns every failure of a request for more names into `ENOENT`, and glibc takes that for the end.

So no status of the server's can reach the program. Nor can the server save that request by answering all at once: the client chooses the size of a reply, and learns of the end only from a further one.
Only a server that went on with the listing would help, and a handle does not outlast its process.

**A second reader (a model) checked this against the client's source,** and agrees. No mount option bears on that line. An entry without a name would do if the request reached the next server.
But one that is under way at the cut fails within the client, so that was not built.

**The smallest change** is in the client: pass the error on.

**Test.** `an_smb_listing_goes_on_after_a_cut` imitates that client, and is expected to fail.
