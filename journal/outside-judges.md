# What other people's tests found

Our own tests share our blind spots, so pjdfstest, fsx, fio, stress-ng, git, SQLite and POV-Ray run on real mounts, and a QEMU guest
supplies an older kernel and a target that we did not write. The bugs are in `bugs.md`. All those in the file system were of one kind: a duty
that the kernel hands to a FUSE server without saying so (set-ID bits on `fallocate`, capabilities, attribute namespaces, `ETXTBSY`).

## Alarms that were not ours

- pjdfstest's `EROFS` tests failed with "mount point is busy". The same seven fail on tmpfs in a whole run, and pass alone. They now run apart.
- `mount -o remount` on a FUSE mount goes to a helper that tries to start the daemon again, unless the type has a helper of its own. The
  package now has one; pjdfstest runs without the package, and so with `mount -i`.
- fio's second pass failed on an unaligned job. That job leaves its file short of `size`, so fio laid it out anew. It now sets the size first.

One that looked like a flaky test was ours: `open::etxtbsy` failed in 3 runs of 150, and in none of 150 on tmpfs. After the fix, none of 300.

## The guest

It shares the host's root by 9p, read-only, so the very same test programs run there with no image to build. KVM inside a virtual machine
started but never printed a line, so emulation is the default. The coherence tests then take six minutes. On Linux 6.1 no check of
coherence, locking or POSIX failed. One test never reached its precondition, two nodes changing a directory within 20 ms, and was at first left out
under emulation. A setting for those 20 ms would have tested another program than the one that ships. Instead that test has a guest of its
own, whose clock counts instructions (`-icount`), and there it passes unchanged, in 23 s with the boot. That guest has one processor, so the
other tests stay in the one that has four.
