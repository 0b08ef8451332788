# Fuzzing

**Getting past the checksums.** Random bytes test the CRC and nothing else. So an input is a list of edits to a small
volume that the real file system wrote, and each edited block or sector is sealed again. Edits aim at bytes that are in
use, and can copy a file's id from one block to another, which makes loops and second names. For iSCSI, a proxy edits the
PDUs of a real session, so that bad bytes arrive after login too.

**What counts as failure.** "No panic" would pass an `fsck` that finds nothing. The `fsck` target therefore holds it
against the mount: after a repair, every file is read, changed and deleted without an error, and the volume is clean again.

**Speed.** One input is a whole simulation, with a disk, a mount and up to seven walks. With coverage that is 40 to 80 inputs a
second, of which 40% goes to tracing comparisons. Without coverage it is 120 to 220, and while bugs were plentiful plain
random inputs found more of them in a minute than libFuzzer did. The byte parsers run at 20,000 to 90,000 a second.

**A wrong guess.** The bugs were expected in trees and directories. Nearly all were hangs over the few sectors that nodes
coordinate through, whose code waits, rightly, for what another node is sure to do, and had never met a sector that lied.
They are in [bugs.md](bugs.md).

**One program, no cargo-fuzz.** `scripts/fuzz` passes the coverage flags itself, which work on a stable compiler, so there
is nothing to install. The targets are a library, and the ordinary tests replay old inputs without libFuzzer.

## An hour of each

On `162a921`, one core a target. Nothing was found.

| iscsi | target | peers | locks | journal | mount | fsck |
|--:|--:|--:|--:|--:|--:|--:|
| 1,167,811 | 9,850,911 | 17,471,143 | 10,290,927 | 93,254,509 | 207,392 | 107,942 |

The last two run a whole volume for each input, and were still finding new paths when the hour ended.

## Two targets that are weaker than they should be

Both once reported hangs that were not bugs, and what replaced them lets real ones through.

- `mount` ends when a recovery keeps failing. It should also require that fsck finds that slot damaged.
- `locks` gives up on a takeover after two tries. It should go on after a newer view, and require that the takeover ends.
