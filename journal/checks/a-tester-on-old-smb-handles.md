# A tester on old SMB handles, at 1492e634

A tester (a model) read [the change](../bugs/a-save-over-smb-read-back-the-old-version.md), and used it through Linux's own SMB client, 6.12 and 6.1, with no fault.
Cases were compared with the modules of its parent and of `2d18e68b`.

## Samba 4.22

The module loads in 4.22.6 from Debian's backports. Both cases that led to the change pass there.
63 cases of deletes, renames and saves beside an open handle gave the same answers as with 4.17. The project's own tests were not run against it.

## Finds

Both show with both releases of Samba and both kernels, and their controls pass. Neither is fixed here.

1. **A save that keeps a backup is missed, and is then lost with no error.** A viewer on workstation A has `f` open. Workstation B, on the same gateway, renames it to `f~` and writes a new `f`.
   Each open on A still reads the old bytes, so its edit leaves `0 A` for `0 B A`. Its open with `O_TRUNC` says `ESTALE`, but empties B's file. `2d18e68b` does the same.
   By reading, Samba gives A's handle the new name, so `has_successor` looks at `f~`, while A's client still finds that handle under `f`. The module would have to keep the name that the client knows.
2. **A program that rewrites a file from its own handle loses both versions.** `(rm f; tr a b >f) <f` gets `EBADF` from its read, and leaves `f` empty.
   It works with the change's parent. At `2d18e68b` it lost both too, since the new file could not be made.
   By the same rule, a program that has mapped a file gets `SIGBUS` once its workstation has saved that file, and a running shell script stops.

## What worked at `2d18e68b`, and now gives `EBADF`

- 5 and 10 of 300 short reads from Python, beside a job that publishes the file ten times a second.
- A lone reader's `fstat`, `lseek` to the end and `mmap`, after a job's replace. Its reads go on.
- `ls -l`, `rm`, `rsync` and `tar` of a name whose old file is open there.
- `fstat` of an open file whose directory has since been closed to the user, though the name has no new file.

## What held

- A job's save with a backup, and another workstation's by a temporary file, showed no old bytes and emptied nothing. A save with a backup on the viewer's own workstation works.
- No program took `EBADF` for an absent file and did harm: `rsync --delete`, `rsync --ignore-existing`, `cp -n`, and `test -e` followed by `mv`.
- `sed -i`, `perl -i`, and two scratch files that have had one name.

## Leads

- A program has a file open for reading and writing, and a job deletes it or moves it away. A fresh open of the name there then succeeds, and writes into the deleted or moved file, with no error.
  An open with `O_CREAT` fails instead, and leaves an empty file. These were not compared with earlier modules in full.
- Not tried: real editors, Windows, Macs, two gateways, and `catia`, which changes the names that the module looks up.
