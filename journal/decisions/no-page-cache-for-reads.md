# No `read` uses the page cache, on any kernel

[A later decision](cached-reads.md) has replaced this one, but for mounts with `--writable-mappings`.

**Problem.** Before Linux 6.6, as on RHEL 9, a descriptor that bypasses the page cache cannot be mapped shared, so OpenVDB and `numpy.memmap` fail.
The mode is fixed at `open`, where nobody knows that a mapping will follow. The page cache would also read again at the speed of tmpfs.

A rule would have to be exact for every caller, and neither fail a writer nor hold one for 100 ms.

## First attempt: a gate

Quiet files used the page cache. A change ended their attributes' timeout, and waited for each thread that might be past that check. It found no wrong read.
But on 64 nodes it slowed `farm` from 73,000 operations a second to 63,000. With textures overwritten under their readers it made 68,000 reads a second
against 390,000, and calls waited 11 to 30 s. Its wait also gave up in the end.

## Second attempt: files without write permission

The hope was that such files need no gate: their pages go before their lock does, as for a mapping. The commit is "Read files without write permission from
the page cache (an attempt)". Root wrote to them, with `--oldest-kernel`, on four busy cores:

| | The node's cache | The page cache |
|---|--:|--:|
| A shared mapping | `ENODEV` | works |
| 4 KiB again, a second, 1 and 8 threads | 52,000 and 64,000 | 222,000 and 529,000 |
| Torn reads beside overwrites | 0 of 48,826 | **133** of 160,569 |
| Stale, or of a wrong length, beside saves | 0 of 52,000 | **100** of 75,202 |
| The same beside truncates | 0 of 37,863 | **3** of 10,244 |
| The longest append | 12 ms | **163 ms** |

The permission only makes writers rare. Root, an owner after `chmod`, and a descriptor from before can all still write.

## Why no choice of files will do

`filemap_read` copies a batch of pages, and then looks for the next. It sends no request between them, and can be held up there for any time.
That commit's `read_held_half_way.c` does so with `userfaultfd`, while the file is overwritten. The read returned 126,976 old bytes and 397,312 new ones.
On tmpfs it is torn too, which Allmend promises never to allow. When the writer comes, the node can:

1. wait for the reader, which has no bound;
2. drop the pages and fill them anew, which tears the read;
3. drop them and fail the next fill, which ends the read short in the middle of the file;
4. keep the old pages for that reader, which leaves mappings stale, and works only if all of its range is cached.

So the writer must never come, which is to fail it.

| Also considered | Why not |
|---|---|
| An immutable flag, which cannot be cleared while the file is open anywhere | Exact, since it fails the writer. It needs a new feature of the format, and root to set it on each file, and helps no ordinary cache file. |
| Setting `O_DIRECT` on the caller's descriptor through `pidfd_getfd` | The first read can come before it, and the program can see it and clear it. |
| Looking at the caller at `open` | It cannot know that `mmap` follows. |

**So two aims are missed:** shared read-only mappings before Linux 6.6, and reading again at 80% of tmpfs. A private mapping works there, and shows later writes for as long
as it is not stored to.
