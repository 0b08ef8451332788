# A tester on the fixes at `03adc536`

A tester (a model) that wrote none of the code read most of the changes to `fs` and `fuse` since `2d18e68b`, and ran the release build on Linux 7.3 for 20 minutes.
It had seven cores of a busy machine, and clusters of two to four nodes with `--rejoin`. `fs.fuse.max_pages_limit` was 256.

**No file with a name lost data, and nothing hung. The fixes brought two new bugs, and left two old ones.**

## Finds

Causes are from reading.

| | What a user sees | Runs; control | At `2d18e68b` |
|---|---|---|---|
| 1 | **A read of 2,095,000 bytes through `O_RDWR` sees half of a write** of 8 KiB, with no fault. | 31 of 60 reads, twice; none if they are 8 KiB shorter | Nearly all reads, of both lengths |
| 2 | **Overwrites of 1 MB stall for 1 to 2 s,** again and again, if the volume is full and two nodes share the file. | 2 of 2; none if the volume was never full, with a file each, or with 64 KiB | 0.08 s at most |
| 3 | A file from `O_TMPFILE` is linked, and another node removes it. After a takeover, **a second `linkat` brings it back.** | 3 of 3; `ENOENT` with no takeover | `ENOENT` |
| 4 | On a full volume, **overwrites free a paused node's open file without a name,** though no call needs space. The manual allows that. | 3 of 4; not in one run without overwrites | The same, in one run |

**1.** A last piece that is less than a page short of 1 MiB is taken for the first of a new call (`fuse/src/calls/long_reads.rs`), so the lock goes.

**2.** The stall is as long as `WAIT_MAX` in `fs/src/space/wishes.rs`. A call that has a loan from the margin, and wishes again, seems to wait for that loan itself. It also showed once in each run just after 6 GiB had been freed.

**3.** `IS_UNNAMED` outlasts the link, so the successor makes the file linkable again. The kernel's count of links used to hide that, and `needs_no_news` now skips its renewal.

**4.** The cause was not traced.

## What held

| Check | Outcome |
|---|---|
| The earlier finds: open files before the trash, garbage in a quota and a volume, scratch on a thin disk, and readers beside `rename`, `link` and `cp` | None showed |
| [Yards and a crowd](a-record-of-requests-at-2d18e68b.md#what-held), also on a full volume and a full thin disk, under 65 faults | Held, but for find 3. `fsck --data` was clean |
| [A rolling upgrade](upgrades-and-tools-at-2d18e68b.md) from 0.2.0 with a trash: 50,000 calls, 36 faults | Held |
| Overwrites of up to 1 MB beside readers, thin and full, with kills, reloads and a last crash of everything | Each byte was right |
| Renames of small trees while jobs enter them, with no fault and through ten reloads | `getcwd` and both names were right on every node |
| The same with kills, and beside 0.2.0 | A node that is being replaced shows the old path, and on one of 0.2.0 `getcwd` can fail. Both are as at `2d18e68b` |
| Open and mapped files that change before, in and after a kill, a reload and a pause | 81 cases were right |
| 2,500 changes of attributes, 1,500 names of one file, `fallocate` among crumbs, and a watch in a renamed tree | Right |

**Wrong guesses.** Two runs of the upgrade's checker failed on `FALLOC_FL_ZERO_RANGE`, which it expects and the manual refuses. The run above leaves that call out.

## Leads

- Three of about 10,000 racing renames of directories said `ESTALE`, two of them with no fault. None of about 5,000 did at `2d18e68b`. A shorter script did not repeat it.
- With twelve racing jobs, an unrelated rename waited for 3.9 s, and for 0.9 s at `2d18e68b`. In one of two runs with kills it waited for 7 s.
- Once `getcwd` said `ENOENT` on a node that had just been replaced, after that node's own rename had returned.
- One `cp` said `ENOSPC` on a volume of 200 TB. Its disk had only 7 GiB of storage, which was not watched.
- Not tried: a higher `fs.fuse.max_pages_limit`, `--buffered`, older kernels and the trash's listing. The earlier find about a move during a count ran out of time.
