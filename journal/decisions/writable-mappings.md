# Writable shared mappings are an option

## The problem

FUSE tells of no `mmap`, store or pin, so every fix for dirty pages was a guess. Six known ways to lose data or answer wrongly were left, and on Debian's 6.12 and 7.3.11
[one of them was silent](witnesses-of-dropped-pages.md#kernels-whose-splice-copies). Renderers map files to read them. Few programs store to them.

## The options

A designer (a model) tried these with a small FUSE daemon on six kernels, from 5.10 to 7.3.11.

| Option | Outcome |
|---|---|
| Refuse every shared mapping | It also stops numpy's `"r"`, and OpenVDB mapped in place. |
| Cache every descriptor | It lost stores in 1,113 and 1,581 of 2,000 racing rounds, and tore small writes. |
| Send mappings to a twin file on a hidden mount, by passthrough | No loss in 50,000 rounds on one node. Not built: RHEL 9 lacks passthrough, and it would add perhaps 1,000 lines. |
| Cache only read-only descriptors, and delete the rest | SQLite's WAL, LMDB and mold would have no way to run. |
| **That by default, and the old way behind `--writable-mappings`** | Chosen. The option only decides whether the node agrees to `DIRECT_IO_ALLOW_MMAP`. |

## A running mount keeps its mode

The kernel settles that flag once. To list the option among those that a successor must repeat would have refused every reload from an older release, whose mounts have the flag and not the option.
So a successor goes by the first request as it was agreed, and warns if its own options differ. The variable `ALLMEND_WRITABLE_MAPPINGS` can be set before the upgrade, since older releases ignore it.

## Tests and checkers

A test has the option only if it maps through a descriptor that can write. `torture` and `tests/promises` give it to all nodes, none, or every other one.
Without it, a node's death should excuse no failed sync on another. That rule failed both short runs with deaths while the default still had the flag.

A cached read that overlaps a change may mix old and new, so it fits no one order of the calls.

| How to judge it | Outcome |
|---|---|
| Leave it out | A stale byte beside any write would pass. |
| Search an order for each piece | It forbids new and then old bytes in two reads during one write, which is allowed. |
| **Judge each word against the changes around it** | Chosen (`check/cached.rs`). Pieces that no such change can touch stay in the search. |

A word of 8 bytes that is itself torn counts as invented. A read that overlaps nothing, and any direct one, is judged as before.
