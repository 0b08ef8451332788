# An NFS client puts old bytes back

**Open. Found by** [a tester (a model)](../checks/clients-and-programs-at-23b594c7.md), with Linux 6.12 and 6.1, and no fault. The same happens when Ganesha serves a local disk.

**How it shows.** A viewer has read a file, and keeps it open. A job rewrites it in place. A program on that workstation opens it for writing, gets the old bytes, and with a write of three puts the whole old page back.
`noac` does not help. A lock does, and so does replacing the file by `rename`.

**Cause.** The server tells the truth. But while a file is open there and has a writer, `nfs_update_inode` takes a change for the client's own, and keeps its pages. A program counts as a writer before its open has asked the server.

| Lever | Why it was not built |
|---|---|
| Refuse a write after another's change | It looks like that of any two programs that share a file, such as a log. |
| Answer the open with "not found", so that Linux opens the name afresh before it counts the writer | It cannot help if the viewer is a writer too. And the open of NFS 4.0, or of another client, would fail for a file that exists. |
| Recall a delegation | Ganesha does not hear of other nodes' writes. |

These come from reading, and none was tried.

**A second reader (a model) checked the cause against the client's source,** and agrees. With a writer, `nfs_update_inode` only notes the change for later, whatever the change number and the size say. No attribute in a reply drops the pages.

**A mount option ends the old page's return.** Since Linux 6.12, `noalignwrite` keeps `nfs_can_extend_write` from widening a write to its page. With it, all 8 of the tester's unlocked writes spared the job's bytes.
Reads stayed old in 6 of 8 cases, so a program that reads and then rewrites still drops the job's work. The manual now gives that option. It is the client's choice, so the bug stays open.

**The smallest change** is in the client: at an open, write the file's pages out, and then believe the server.

**Test.** `an_nfs_clients_small_write_spares_what_a_job_has_written` in `tests/workstations/open_files.rs` imitates that client, and is expected to fail.
