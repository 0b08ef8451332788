# A new user tries `da52e03c`

Somebody who wrote none of the code followed the README and the manual: first on `fe948e63` or a clone of `0b1add96`, and then on the release, `da52e03c` (0.2.0).
All ran as root in private namespaces, on Linux 7.3 with 32 cores. Other work kept the load between 60 and 400, so no time here is a figure of speed.

**Nothing confirmed was lost, and no new wrong answer was seen. One thing has become slower since `4eb8f01`:** [a file with tens of thousands of links](#many-links-of-one-file).

## The first steps, the example and the package

| Trial | Before | On `da52e03c`, from a fresh clone |
|---|---|---|
| `scripts/run`, the six lines that it suggests, Ctrl-C, and a second start that finds the data | Passed, and so did `allmend up` | Passed. `bench` had no wrong answer, error or hung call. |
| The render farm, with three kills | Passed twice | 48 frames right, `fsck` clean |
| The same with `CUT_SECONDS=10` | Right, but it made only two cuts. Passed when mended. | 160 frames right after 8 upgrades and 3 cuts, `fsck` clean |
| The same with 32 frames of 1280 x 720, and the upgrades 2 s later | Not run | Passed |
| `scripts/package`, and the package in use | Passed | Passed |

The example ran out of frames before its third cut, since the other nodes go on rendering. With cuts it now has 160 frames, and not 48.

**No upgrade restarted a render.** A wrapper counted POV-Ray's starts: 163 for 160 frames, and 35 for 32. In each run the three that failed were those of the nodes that were cut off.
The example upgrades its first two nodes before their renderers have started. Hence the run with the delay, in which all eight were in mid-frame. These upgrades are to the same program.

The package was installed by `apt-get` in an overlay of the root file system. All 43 manual pages format without a warning, bash loads the completions, and `systemd-analyze verify` accepts the units.
Then came `check-disk` and `mkfs` with CHAP, a mount by the manual's line for `/etc/fstab`, another by `mount -t allmend -o rejoin`, and remounts. A lock outlived a reinstall and `--reload`.
`scrub` and `fsck --data` were clean, and a purge left none of the package's files.

Blemishes, not mended:

- With the manual's line in `/etc/fstab`, `mount -o remount,ro` works, but says that a remount does not change `chap-file`, which nobody asked for.
- The synopsis in `mount.allmend(8)` has `[-o ]`, without the argument.
- A purge leaves the two types in `PRUNEFS`.
- The suggested `allmend bench` took two to four minutes for its 30 s, and shows no progress while it removes its files.

## Volumes and nodes of `4eb8f01`

That release made each volume and mounted it on four nodes. Eight writers made files of up to 5 MB in their own directories and a shared one. They overwrote, extended, renamed and removed them, and appended to one log.
Each noted elsewhere what it was about to do, and what `close` or `fsync` had confirmed. A check compares every file's size and CRC, every removed name, the listings, and the log's lines.

| Then | Files right on `fe948e63`, in two runs | On `da52e03c` |
|---|---|---|
| `kill -9` of all nodes under load, and a mount by the new program | **Failed** (below); 921 | 2,297 |
| The same with the disk killed first, and served again by the new program | 1,542; 869 | 2,266 |
| The same as the first, with the new `fsck` before any mount | 1,543; 841 | 2,288 |
| The nodes restarted one at a time with the new program, two with `--rejoin`, while the others' writers went on | 14,679; 5,918 | 7,957, and no call failed |

On `da52e03c`, `inspect` showed all twelve journals dirty, with 9 to 140 KB in use. Each run that passed went on to `features enable all` under load, a second check, `scrub`, `fsck --data`, and a third check on a fresh mount.
Enabling was refused while one old node was left, and named it. Afterwards `4eb8f01` refused the volume.

**The failure was the check's mistake.** A file was empty whose writer had been between `open` and the return of `close` at the kill. The check allowed only all of it or no file, which nothing promises.
It now demands of an unconfirmed write that each byte is the old or the new one, and the size between the two. That is looser for new files. It is stricter for overwrites, where the first had allowed anything.
Every unconfirmed file that it has met was wholly old or wholly new. A second reader accepted the change, though it is looser for new files than it need be. The script is not in the project.

## The reproducers of earlier bugs

| Kind | Cases | Not seen on `da52e03c` | No verdict |
|---|--:|--:|--:|
| bytes | 25 | 24 | 1 |
| names | 14 | 14 | |
| hangs | 21 | 19 | 2 |
| damage | 16 | 16 | |
| users | 11 | 10 | 1 |
| a busy node | 7 | | 7 |
| arrays | 4 | 4 | |
| programs | 3 | 3 | |

On `fe948e63` it was the same, but that one fired: 2 of 1,000 direct reads from a local file [into a shared mapping](../bugs/read-into-a-mapping-was-lost.md) were lost.
That is a known issue, and nothing has mended it. Its 0 of 1,000 on `da52e03c` shows how little one "not seen" says of a race.

| No verdict | Why | What else was run, on both commits |
|---|---|---|
| The seven of a busy node | They look for the `fusectl` directory of a device `0:N`, and the mount's is now `7:N`. | Copies that differ in that line alone: none fired. |
| The two of an array that refuses resets | `mkfs` now refuses such an array. | Copies whose volume `4eb8f01` makes: neither fired. On `da52e03c` the writes waited 0.1 s and 3 s. |
| A killed job that hangs | It needs read-ahead in the kernel. Both processes ended in 0.2 s. | |
| 200,000 links of one file | It ran into its limit of 480 s on both commits. | Below |

Nobody else has read those copies.

## Many links of one file

`4eb8f01` passes that case in 184 s. On `da52e03c` nothing hung: after 465 s the nodes were well, and the caller was making 220 `stat`s a second.
A smaller trial made 60,000 links on one node, and looked at each once on another:

| Seconds for each 10,000 `stat`s | 1st | 2nd | 3rd | 4th | 5th | 6th |
|---|--:|--:|--:|--:|--:|--:|
| `4eb8f01` | 0.9 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| `da52e03c` | 2.0 | 3.0 | 7.3 | 9.9 | 18.6 | 10.8 |
| `da52e03c` again, until the trial's time was up | 1.7 | 1.8 | 5.7 | | | |
| `da52e03c`, 60 files of 1,000 links | 0.9 | 0.4 | 0.5 | 0.5 | 0.6 | 0.4 |

`perf` puts 77% of the caller's time in the kernel's `find_inode`, under `fuse_iget`. The cause, by reading: [node ids are now worked out from their files](../decisions/file-handles.md), and those of one file's names differ only from bit 41 up (`FileHandles::node_id`).
The kernel's hash of inodes drops most of those bits, so the names share a few chains. The cure would be to mix the high bits into the low ones, reversibly. That changes handles that are promised to last, and has not been tried.

It seems to slow the whole machine, whose table of inodes has one lock. The first and last rows were first run beside the second, and then took up to 14 s for 10,000.

The time-out on `fe948e63` came just before the release, and was overlooked: the list of verdicts had been read before its last line was there.

## Not run

- `scripts/test`, the RPM, and an upgrade of the package from 0.1.0.
- Anything under a running systemd. So the package's `sysctl` was not applied, and `fs.fuse.max_pages_limit` was 256 throughout.
- A machine that lacks the tools, or a user with `sudo`. Only `cargo-deb` had to be installed.
- The five reproducers that need a guest or further packages.
