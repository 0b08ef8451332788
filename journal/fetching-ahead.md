# Fetching ahead of a walk

**Problem.** `du` or `rm -r` on a tree that another node made waits for one lock after another, and `rm` for two a file: shared
for the lookup, then exclusive. With 1 ms added to every message and disk command, 2,000 files took 13.7 s and 22.3 s.

- *READDIRPLUS* would fetch every file's lock at every listing. Render nodes poll 500-frame directories and look at one or two.
- *Fetch a file's siblings at any miss* would do the same to anyone who reads one asset.
- *Fetch only behind a walk:* three names in rising order after a listing, the last two of them neighbours. Then 32 locks at a time
  are tried, exclusively once the walker has unlinked something. Chosen.

| 2,000 files in 20 directories, 1 ms added, one run each | `du -s` | `rm -r` |
|---|---|---|
| before | 13.7 s | 22.3 s |
| after | 1.0 s | 1.3 s |

It does nothing for a program that sorts the names first.
