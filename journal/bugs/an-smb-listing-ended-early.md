# An SMB listing ended early

**Found by** [a tester (a model)](../checks/clients-and-programs-at-23b594c7.md), with Linux's own client. No case reported an error. **Only the first is fixed.**

## A damaged directory

**How it showed.** A directory of 1,500 files with one damaged block was empty. Jobs and NFS clients got `EIO`.

**Cause.** Samba takes a failure of `readdir` for the end.

**Fix.** [The module](../decisions/gateway-modules.md) notes that failure, and makes the reply an error. That costs the names which the reply already had. Linux passes it on only from the first reply, for the reason below.

**Test.** `an_smb_listing_of_a_damaged_directory_fails` in `tests/workstations/open_files.rs`.

## A damaged file

**Open.** Samba skips a name whose `stat` fails (`smbd_dirptr_get_entry`), so `tar` ends with 0 without that file. An open of the name says `EIO`.

To fail the reply was not built. After the first reply Linux would hide that, and with it all later names. Samba would have to list the name without its attributes.

**Test.** `an_smb_listing_does_not_leave_a_damaged_file_out_in_silence` is expected to fail.

## A cut

**Open.** `smbd` died during a listing, which gave 105 of 1,500 names. `rsync --delete` ended with 0, and deleted 1,183 files of its copy. The same happens on a local disk.

**Cause.** `find_cifs_entry` turns every failure of a request for more names into `ENOENT`, and glibc takes that for the end.

So no status of the server's can reach the program. Nor can the server save that request by answering all at once: the client chooses the size of a reply, and learns of the end only from a further one.
Only a server that went on with the listing would help, and a handle does not outlast its process.

**The smallest change** is in the client: pass the error on.

**Test.** `an_smb_listing_goes_on_after_a_cut` imitates that client, and is expected to fail.
