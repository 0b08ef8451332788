# A second reading of the tests changed since 2f6aee4f, and the new features in use

By somebody who wrote neither. The mounts were three nodes on two cores of a busy machine, with Linux 7.3.

## Changed tests

No fault test's limit, timing, load or seed was eased.

| Change | Verdict |
|---|---|
| Two tests of owners that know no confirmations or withdrawals are gone, as is that half of a third. | Right. No node that can join speaks those versions. The assertion that went from the third bound only that half. |
| `a_call_does_not_wait_for_an_older_node…` sets an execute bit, where it gave a directory away. | As strict. It fails if `ask_since` ignores the version. |
| The simulator no longer judges an "absent" for the new name of a plain rename, or of an exclusive create that was sent. | It judges one inner step fewer, which no program sees. The call's own answer goes to the model as before. Sources are still judged, and have a planted bug. |
| The simulator leaves the trash out of its count of files. | The same without a trash. It now also reads all data, and fails on a bad sum. |
| The fuzzer accepts a bad sum after a repair. | Such a read used to pass with wrong bytes. It is accepted only if `fsck --data` finds damage too, though not necessarily in that file. |
| `age::extents`, a scrub's test and one of `fsck`'s allow for the sums among a file's items. `remap` strips them. | Their assertions are the same, and a new test remaps with the sums left in. |
| The test of a handle on another mount is no longer expected to fail. | Stricter. |
| The promise check bounds the waits only of `framer`, and excuses two more calls of a barred job. | The same for every earlier load: only `framer` made the first kind, and only new loads make the second. |
| `a_node_that_publishes_from_its_own_directory…` makes one more lookup first. | It sets the scene. The assertion is the same. |
| `tests/rejoining/quotas.rs` is new. | Sound by reading. Nineteen writes must pass and the twentieth fail, and the write after the `rm` has no wait before it. |
| `recover_behind_refused_writes` takes away what storage is left after its sync. | Stricter: the survivor has less room, and every write must still be refused. |

## Rights that the trash gave

| What a stranger could do | Now |
|---|---|
| Ann deletes a budget from her private directory, and then opens that or moves it out for a delivery. He lists the budget, restores it and reads it. | A directory notes when it was last moved, or opened to more users. What was removed below it before then is only its owner's, its remover's and root's. |
| He removes root's empty directory from one that he may write, and restores it. A program that root had withdrawn from it comes back too. | Without the right to write, a restored directory gets back only what he or its remover took out, unless he owns it. |
| He makes a directory where Ann's private one was. Root's restore puts her files in his. | The restore says to move his away first. |

To keep each path's permissions in its record would be exact, but a removal does not have those of the directories above. The time costs a removal nothing. It hides too much after a harmless move, and it compares two nodes' clocks.
If a private directory's own user makes it again with a wider mode, it still gets its files. Each fix has a test in `trash/rights.rs`. Each fails without its fix.

## Overlays

`git`, `tar`, `pip`, hard links, `O_TMPFILE`, open deleted files and SQLite behaved as over tmpfs. Parallel jobs [did not](../bugs/an-overlay-was-contradicted.md).

## What held

| | Tried |
|---|---|
| Hot directories | 28,000 random creates, renames, links and removals by three users on three nodes gave tmpfs's answers and trees: sticky and read-only directories, trailing slashes, long names, dots. 1,200 races of six had the right winners. Mount points said `EBUSY`, `EISDIR` and `EEXIST`, and stayed. The counter showed that names were being presumed absent. |
| Checksums | 8,000 steps of `fsx`, beside three nodes that overwrote, truncated, mapped and copied the same files, while one was killed 26 times. No `EIO` on the others, and a clean scrub. |
| Flags | 22 kinds of change, for each flag and from each node, gave tmpfs's errors. The exception is the documented one: a store to an append-only file fails at `msync`, and not at `mmap`. |
| File handles | On every node, through moves, a lost name, `chattr +i`, the trash and a restore. |
| The trash | With a full quota, sticky and protected directories, a user namespace, and odd paths. `--since` refuses `yesterday`, a bare date and `+01:00`, and says what to write. `--to new/` makes a *file* called `new`. |
| `top` | It named the right jobs and files. A job's MB/s counts the bytes asked for, so it can pass its node's. |

## The two small faults, mended

**`--to new/`.** A path's components drop a last slash, so the node never saw it. It now means what it does to `mv`: an existing directory gets the file under its old name, and a missing one is refused, unless what comes back is a directory.
To make the directory, as `rsync` does, would leave one behind after a typing mistake. Without the slash an existing directory is still refused, or a second `restore shot --to new` would put an older `shot` inside the first.

**`top`.** A job that read a file of 100 bytes into 64 KiB was shown with 65,536 bytes a call. The call is counted before it is carried out, while its file still has a path, and its bytes were counted with it. They are now taken from the reply, by the
responders too. That costs an unwatched node one more branch. A job can still pass its node's MB/s, which are the disk's.

The tests are `a_slash_after_the_new_path_means_a_directory` and `top_counts_the_bytes_that_reads_get…`. Both fail on `fe948e63`.
