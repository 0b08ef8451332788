# A call's work and memory grew faster than its job

**Found by** a tester and a reviewer (models), at sizes that the manual allows. After [the watchdog's word](long-work-cost-a-node-its-place.md) most of these no longer got a node fenced, but their causes stayed.

The figures are single runs on three cores of a busy machine. Those before are of a release build, and those after of a less optimized one.

| What a user did | Cause | Fix | Before | After |
|---|---|---|---|---|
| `fallocate` of 128 MiB where free space lies in single blocks | A step gathered up to 32,768 blocks, used 128 pieces, and gave the rest back. | A step takes the runs that the pool has. Without any it gathers for four steps. | over 30 s | 0.9 s |
| `listxattr` of 2,000 values of 64 KiB | It read every value, a block at a time. | A scan can leave out the leaves that have no name. Any scan reads ahead from its fourth leaf on. | 45 s | 1.2 s |
| `trash list` of 8,000 files 1,000 directories down | Each pending name had its whole path, and a step was 256 names. | Paths share their beginnings, and names stay with their directory until a step takes them. A step has 1 MiB of paths. | 2 GiB | 97 MiB |
| A job slept 20,000 directories down, and its node was killed | The successor built a path for each directory on the way. | It builds one only for a directory that has moved, and follows 128 at a time, level by level. | 37 s | 1.1 s |
| `chmod` of a file with 250,000 names that a node had seen | One system call for each name, in one turn. The kernel kept an inode for each. | At most 1,024 names of a file are trusted, and the kernel is asked to drop its inodes beyond 2,048. | 422 MiB with 160,000 names | 62 MiB |
| One byte written to a file of which 1.5 million runs were cached | All were dropped in one turn. So was half the cache when memory ran short. | They become unreadable at once, and a task frees 1,024 in a turn. | | |
| Overwrites of 1,200 files on a slow disk | A buffer stopped counting when its write began. | It counts until it has landed. | | |

Three leads were mended along with these, and have no test of their own:

- The limit on listings counted records. It now counts bytes, with their names and directories. An abandoned job is dropped over many turns.
- Each filing looked at every tree in its bin. With more than 16 that is done once a second.
- A ledger was read a page at a time, so one large removal slowed each later mount of that slot.

**A wrong guess.** The test of `fallocate` first passed without the fix. On a disk with no latency, the pool's tending has no time to give the blocks back.

## Cost

- A `fallocate` that finds the volume full now leaves more of its space set aside, since its steps are smaller there.
- A path through the later names of a file with over 1,024 takes a request each time.
- While 64 MiB are on their way to the disk, each further write waits for its own bytes.
- A listing of 4 million records is refused if their names are longer than 80 bytes, or if they lie in very many directories.

## What is left

Before Linux 6.18 the kernel cannot be asked to drop inodes, so each change of a file still looks at all that it has.
The first rename out of a very deep directory after a takeover reads each directory above it, one after another.

## Tests

Those of `sizes` and `trash::sizes` in `crates/fs/tests`, `a_file_with_very_many_links_has_few_names_to_take_back_and_loses_inodes`, and `a_job_that_works_very_deep_down_costs_a_successor_little`.
