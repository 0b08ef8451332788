# The layout: crates, folders, and the parts of the file system

## The problem

At `4eb8f01` the crates depended downwards, but little inside them did. `Fs` had 411 methods in 66 files, and each could reach every field. So nothing but care kept
the allocator from loading an inode, which is the deadlock that the design is meant to exclude. `cluster` had 38 loose files. `fuse` mixed the adapter, which the simulator runs, with the threads
and `/proc`, which it does not. And the tests on real mounts were 33 programs, linked and run one after another.

An earlier attempt, `77fbcece`, mixed such moves with features in 773 files, and never passed its tests. So each move is now a commit that changes no behaviour.

## The parts of `Fs`

| Option | For | Against |
|---|---|---|
| Each part has a field for each part below, as in `77fbcece` | A call shows whose it is. | Nearly every line of the crate changes (`self.journal` becomes `self.volume.journal`), so no open branch or prototype would merge. |
| Each part dereferences to the one below | The compiler checks the same direction. Only `impl` lines and the calls upward change. | `Deref` is meant for pointers. A reader must look up whose method a call is. Parts form a chain, not a graph. |

The chain won: `Volume`, `Allocator`, `InodeCache`, `Fs`. Quotas fit between the first two, and a part for file data between the last two.

The compiler then listed the calls upward. There were nine, and they became two traits. Five are the allocator's (`space::Files`): whether a file is open, what the buffers hold, emptying them, a lock that needs no wait,
and one step of an orphan. Four are the inode cache's (`inode::Namespace`). A search of the source had found all but two calls: those went through a `Tree`, which held the whole `Fs`.

An `Inode` carries state for the layers above it: its buffer, known names, openers and ownership. Side tables would cost a further hash lookup in each call, and a second eviction to get right. So those structs moved down into `inode/`.

## No cycles between folders

Sorting files into folders did not make layers. Five crates still had cycles between folders, and `mount` and `fs` gained new ones within an hour of being split. So `tests/layout.rs` now refuses a cycle of any length.
A regular expression was tried first. It missed `super::` and nested lists, so the test reads tokens. Separate crates would have the compiler check it, but would make every shared item public.

| Crate | Order, lowest first | What had to change |
|---|---|---|
| `env` | `sim`, `faults` | The simulator knows planted bugs by name, as it does failpoints. |
| `fuse` | `protocol`, `cache`, `calls` | The cache tells a `Follower` of moves. The adapter had also used that field to find itself, and now has its own. |
| `fs` | `volume`, `space`, `inode`, `data`, then `names` and `advisory` | `Question` and `Presence` began as directories' and now serve files too, so they moved down. A handle holds its advisory locks as a trait object, which costs one allocation at its first lock. |
| `mount` | `mountpoint`, `callers`, `device`, `watchdog` | The board is with the device, which writes it. The abort file and the choice of `allow_other` are the mountpoint's. |
| `cluster` | `sectors`, `view`, `liveness`, `peers`, `detection`, `recovery`, `membership`, `admin` | See below. |

In `cluster` no whole file was in the wrong place. Each cycle was a function that lay beside the type it used, and not with the layer whose work it did: `find_dead` went to `detection`, waiting out another node's lease and
clearing a dead `fsck` to `recovery`, registering to `membership`, and fencing by hand to `admin`.

One cycle there is real: the watch starts recoveries, and a recovery must find out whether the last recoverer is dead. Moving `watch` into `recovery` would have left `detection` without its verdict. So `Cluster` hands the watch a function to call.

The test sees names only. It does not see a method that one folder adds to `Fs`, `Adapter` or `Registrant` and another calls, nor a way round through a file at the crate's root, such as `cluster.rs`. Nothing was moved to a root to pass it.

## `tests/`

Cargo tells a test where the program is only if both are in one package. So `tests/main.rs` is a test target of the `allmend` package, and not a package of its own.

## Names

`scripts/rename` leaves quoted strings alone, so that log lines and failpoints keep their spelling. That was thought to cover the JSON keys too. It did not: serde derives a key from a field's name, and `call_ins` became
`reclaims` for some commits. Check the `Serialize` structs after adding a word.

*Keeper* stays for now. The field's word is *lock master*, but a partition has three keepers of which only the first is one, so no script can do it. *Guardian* cannot become *recoverer*, which already names whoever holds the slot lock.

## The prototypes

They are in the history as merged branches, with none of their code in the tree. `git cherry-pick` follows the moves; run `scripts/rename` afterwards.

| Commit | What |
|---|---|
| `4721e363` | the kernel keeps directories' names, behind gates |
| `6e0ca87a` | a cache of data, read-ahead, write-behind, and a gated page cache |
| `339cfc10` | rejoining under the same mount |
| `f3e3cf5c`, `ae12a73e`, `3513d94e` | a shorter lease; resigning without a survey; timeouts that stretch |
| `a073c4a2` | only a few keepers, which lost |
| `feffecb4`, `4b5aab90` | an append's lock kept for 3 s, and a refusal of LIO's portal groups, which both lost |
