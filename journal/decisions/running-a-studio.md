# Small choices for administrators

**A damaged inode's name.** I first thought of putting an empty inode in the damaged one's place, so that the ordinary removal and sweep would
do the rest. But nobody knows how many names the file has. The sweep would free the block, and removing a second name would then write an inode
over another file's data. So only the entry goes, and the blocks wait for `fsck`.

**Free space in `top`, `status` and the metrics** is read from the ledgers on the disk. A node's `statfs` is fresher by a second or two, but asks every
other node, so scraping 64 nodes would cost 4,096 messages, and `status` would no longer work on the disk alone.

**Who is busy** goes only to `top`, which needs the volume's secret. The metrics and the mount's counters are open to every user.

**Times of birth** are off unless asked for. The kernel learns one only from a `STATX` request, and not from a lookup. Rust's `metadata` and
`stat(1)` always ask for it, so each would cost a second request. I did not measure how much that is.

**`O_TMPFILE`.** Whether an orphan may be linked is kept in memory with the open file. Only the node that made it can have a descriptor with
which to link it, and after a crash it is freed anyway, so the format needs no flag.

**The packages.** Stripped, the Debian package is 5.0 MB and its program 18 MB, where they were 18 MB and 115 MB. The RPM has a static
program, since one that is linked on Debian 12 may want a newer C library than RHEL 9 has. It is unpacked and run when it is built, but has
not been installed on RHEL. `scripts/test` does not build it, as that takes a second optimised build.
