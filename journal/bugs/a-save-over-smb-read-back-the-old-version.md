# A save over SMB read back the old version

**Found by** a tester (a model), with Linux's own client and no fault, while checking the fixes of [a save](a-save-over-smb-lost-both-versions.md) and [a delete](an-smb-delete-took-a-later-render.md). Those fixes brought it in.

**How it showed.** A viewer had a file open. A program on the same workstation saved it, by a rename or by `rm` and a new file, with no error. Each open there then read the old bytes, so three edits left `0 3` for `0 1 2 3`.
A job's replace had always had that effect, and an open with `O_TRUNC` then said `ESTALE`, but had emptied the job's new file.

**Cause.** The client finds its handles by path (`cifs_get_readable_path`). It sends a name's lookup through such a handle (`smb2_query_path_info`), and gives the handle to the next program that opens the name alike.

**Fix.** While its name has another file, a handle of Linux's counts as closed for queries (`orphans.c` in [the module](../decisions/gateway-modules.md)). So the lookup fails, before any open or truncation.
If that client deleted or replaced the file itself, the handle's reads and changes fail too, since the client may trust its cache and send no lookup. Linux's handles are known by the generic rights that they ask for.

At first the name was Samba's. [Another tester](../checks/a-tester-on-old-smb-handles.md) saved from a second workstation with a backup, as editors do. Samba then gives the old handle the backup's name, and its client does not, so an edit was lost in silence.
Now each handle keeps the name that it was opened by, and follows only its own connection's renames. That takes two passes over that connection's handles for each change of attributes.

**Options that we left.**

- To answer the query with the new file's attributes. The open would still get the old handle, and the old bytes.
- To fail every handle whose name is gone. That breaks scratch files, which programs delete as soon as they have opened them.
- To undo the two fixes. Each of the old bugs destroyed a file.
- To cut the connection, which makes the client drop its handles. All its other files and locks would go too.

**Cost.** Until the old file is closed, the name gives `EBADF` on that workstation, and so does the viewer's `fstat`. That includes a short reader whose file a job replaces between its `open` and its `fstat`.
After a save from that workstation, the viewer's reads fail as well. Each query through an open handle takes a `stat` and an `fstat` more.

The testers' scripts pass with Samba 4.17 and 4.22.

**Tests.** In `tests/workstations/open_files.rs`: `after_its_own_save_linuxs_smb_client_is_not_shown_the_old_version`, `after_a_jobs_save_linuxs_smb_client_is_not_shown_the_old_version`, `nor_after_another_clients_save_that_keeps_a_backup`.

## More ways to the old handle

[A third tester (a model)](../checks/clients-and-programs-at-23b594c7.md) showed these. Each lost a write in silence.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job pointed `latest` from `v1` to `v2`, and `latest/f` stayed `v1/f`. | Samba's name for a handle has its links resolved. | A handle keeps the name that the client sent. | `nor_after_a_job_has_pointed_a_link_on_the_way_elsewhere` |
| While `f.old` was open too, `f` gave its bytes. | The client finds a file by the name, and then takes any of its handles. | A query is judged by the names of all that file's handles. | `nor_through_a_handle_of_another_name` |
| After a job's delete or move, an open of the name wrote into the old file. One with `O_CREAT` failed, and left an empty file. | Queries were answered while the name was free. | They say "not found", unless that client has deleted the file itself. An open with `O_CREAT` then makes a new file and a new handle. | `after_a_jobs_delete_linuxs_smb_client_hears_that_the_name_is_gone` |

**Cost.** After a job's delete or move, also of a directory above, the viewer's `fstat` says `ENOENT`. Its reads and writes go on.
While the viewer has a replaced file open, an `fstat` of that file says `EBADF` there under its other names too, such as the backup's. An open of those for writing says `EBUSY`.
Each open takes up to two `stat` and an `fstat` more, and each query a pass over the connection's handles.

**The first version brought a new loss,** which a fourth tester (a model) found. It also failed queries if one of a file's names was only gone. So after a job's `mv f g`, `cp new g` emptied `g`, and then failed at its `fstat`.
Now those queries pass. Where they must fail, the open is refused before it empties anything. The test is `an_smb_save_under_a_files_other_name_is_not_failed_half_way`.

That tester then found two more:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With Linux's default options, `cp new f` within 1 s of a job's save emptied the new file, and failed. | The client took the name for the old file, and asked through the viewer's handle. | The open is also refused if a handle that can read has that name for another file. At first any handle counted, which failed writes after a log's rotation. | `nor_is_one_under_a_name_whose_old_file_the_client_has_cached` |
| With one share mounted within another, a good name said `EBADF`. | Each handle's name was looked up in the share of the request. | Only that share's handles count. It takes one more `stat` for each open and query. | `an_smb_handle_in_one_share_does_not_fail_a_name_in_another` |

The handle of a rotated log, which can only write, still fails queries of its file under the new name. By reading it must: the client finds the file through that handle's name, and then asks through a reader's.

## `(rm f; filter >f) <f`

The filter's read got `EBADF`, and both versions were lost. They were before these fixes too, by another error.

**Fix.** The client's search by name ends at the newest handle. So while the handle that made the new file is open, no program can be given the old one, and that may be read.
`tr`, `sed`, `awk`, `head`, `perl` and a loop in Python now work. The test is `a_program_reads_what_it_has_unlinked_over_smb_while_it_writes_the_next_version`.

**`cat`, `sort`, `grep` and `tail` still lose both versions.** They begin with an `fstat`, which the client sends as a lookup of the name. It finds the new file, and says `ESTALE` by itself. None of these was built:

| Lever | Why not |
|---|---|
| Give the old file an oplock, so that `fstat` is answered from the cache | `cifs_unlink` makes the next one ask anyway. |
| Answer with the old file's number | The same request is each `stat` of the new file. |
| Refuse to delete a file that the workstation has open | The shell goes on, and empties it. |

## What is left

- Those filters, and one that reads on after the new version has been closed. `a_program_reads_what_it_has_unlinked_over_smb_after_the_next_version_is_closed` and `a_program_that_calls_fstat_reads_what_it_has_unlinked_over_smb` are expected to fail.
- After a job's replace, a client that is mounted without `actimeo=0` can open the old version for as long as it trusts its cache, which is 1 s. Within that second of a job's delete or move, a save under the name fails, and leaves an empty file.
- After the workstation's own delete, the name seems to exist there until the viewer closes it. If the viewer has it open for reading and writing, a like open of the name writes into the deleted file.
  To say "not found" would break the `fstat` of every scratch file. A name that a job has removed also seems to exist while that file is open under another, and can then take a write. `linuxs_smb_client_hears_that_a_name_is_gone_while_its_file_is_open_under_another` is expected to fail.
- A short reader's `EBADF` beside a job's publish, in 2 to 7 of 300 reads at ten publishes a second. An `fstat` and a lookup are the same request.
  To let the opener's own queries pass would show the old version to a program that opens the name again, with no error. So the error stays.

**The smallest change** for all of these is in the client: send `fstat` through the file's own handle, and use no handle for a name whose file has changed.
