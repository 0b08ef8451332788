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
They are in [bugs.md](../bugs/README.md).

**One program, no cargo-fuzz.** `scripts/fuzz` passes the coverage flags itself, which work on a stable compiler, so there
is nothing to install. The targets are a library, and the ordinary tests replay old inputs without libFuzzer.

## An hour of each

On `162a921`, one core a target. Nothing was found.

| iscsi | target | peers | locks | journal | mount | fsck |
|--:|--:|--:|--:|--:|--:|--:|
| 1,167,811 | 9,850,911 | 17,471,143 | 10,290,927 | 93,254,509 | 207,392 | 107,942 |

The last two run a whole volume for each input, and were still finding new paths when the hour ended.

## Two targets that had been weakened

Both once reported hangs, and what replaced them let real ones through. They are now stricter than they first were.

- `mount` ended quietly when a recovery kept failing, and accepted any refusal. Now a mount that has started may not hang at all. One that
  refuses or stops is held against `fsck`, on a new copy of the same damage, and if it blames a slot, `fsck` must find that slot damaged.
- `locks` gave up on a takeover after two tries. Now an attempt that nothing disturbs must be the last. Parcels and newer views also arrive
  in the middle of takeovers, which must end afterwards.

Each fails on a planted bug: a replay that refuses a sound journal, and a keeper that believes any claim that its epoch is outdated.
One edit in 16 now goes to the control sector of a spare slot, which none reached before.

Twelve minutes of `locks` (4.6 million inputs), nineteen of `mount` (83,000) and seven of `fsck` (20,000) found nothing. Then 5,720 inputs that
each flip one bit in a coordinating sector found, in 24 s, a gap in `fsck`'s report that the fuzzer had walked past: its inputs carry
many edits, and any other damage confirms a refusal.
