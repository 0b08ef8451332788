# A torn append beside two releases, and 42 errors on living nodes

Two finds had never been traced, and their records are lost. So like runs were made with [`check.py`](../../tests/promises), on Linux 6.18, with four nodes on four cores of a busy machine. They show a cause that fits each find. They cannot show that it was the same.

## The torn append

[A tester](testers-after-c7713e51.md) saw one torn append on a node of the older release, and 14 sizes or reads in mid-record. These rounds of `--scene upgrade` went from `c7713e51` to `e0fb3075`, under the usual faults, with clients killed.

| Load | Calls | Torn appends |
|---|--:|--:|
| `logs,flag`: records of 64 bytes | 28,735 | 0 |
| `submitted`, with a `writev` of 300 segments on the first node to be upgraded and on the last | 127,713 | 7 |

All seven were made on the last node before its upgrade, and each left exactly its first 256 segments. None came from an upgraded node.
That is [the killed append in pieces](../decisions/appends-in-pieces.md#writing-ahead-again), which 0.2.0 has and later releases do not. One such tear puts every later size of that file in mid-record.
A node that still runs 0.2.0 can tear an append until it is upgraded.

## EIO on living nodes

[The 42](final-runs-e827503d.md) were put down to syncs after a mapper's death. The scene `model` now records the call. Each round had `--seconds 90 --calm 0.3 --pace 4 --seed 4110`.

| Nodes | Rounds | Calls | `EIO` on a living node |
|---|--:|--:|--:|
| Always allow writable mappings | 3 | 26,519 | 0, 4 and 8 |
| Without `--writable-mappings` | 1 | 8,879 | 0 |

The eleven that were read all came from a step that syncs or closes a file. But six were in files that nobody had mapped, so the first explanation was too narrow.
By reading, those are read by `sendfile` through a descriptor that is open for reading and writing. The node cannot tell that fill from a mapping's, so it counts a loss in advance (`data/presumed_loss.rs`), and its death fails one `fsync` elsewhere. [The semantics](../../docs/semantics.md) say so.

One round without errors proves little, since one of the other three had none. But without the option no descriptor counts as a mapper (`Adapter::mapper_for`), so no loss is counted in advance.
