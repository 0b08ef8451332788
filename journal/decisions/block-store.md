# One store for file data

## The problem

A model's review of `e0fb3075` counted eight places that wrote file data as a bare offset and bytes. Nothing told a new block from an overwrite,
so with snapshots one missed place would change a snapshot. Three places read file data, though one file called itself the only one, and a type did not say whether bytes had met their checksums.
A cache that takes bytes from peers needs that. Several LUNs need one place that turns an extent into an offset.

## The decision

`BlockStore` (`crates/fs/src/blocks/`) makes all those reads and writes. It knows only the `Volume`.

- **A write takes a `Writable`.** Its field is private, and it has two constructors: `claimed(&Claim)` and `in_place(&Exclusive, Mapping)`. Snapshots can refuse in the second.
- **A read gives `Verified`.** Its only constructor is the comparison with the sums. A fetch fills the cache only with that, or with a hole's zeros.
- **The read before an overwrite must see damaged bytes,** to make its mixes. So the store makes the mixes, and those bytes never leave it.

It sends the same commands, and copies and allocates no more. An entry in a list of writes has grown by 8 bytes, and one clone of a `Bytes` has gone.
One check is new: a write that is longer than its blocks stops the node. Speed was not measured.

## Options

None of the others was built.

| Option | Why not |
|---|---|
| A `Writable` that borrows its claim or lock | A stream's early write outlives the call and its guard. It would need a third constructor without a lifetime, which anybody could call. |
| A `Writable` kept in each buffered piece | Pieces belong to `inode/`, and `in_place` names that folder's `Exclusive`. Folders may not import each other. |
| `Verified` in `blocks/`, as planned | The sums were moved there first, which was a wrong guess. The cache lies below `blocks/`, so it could not have demanded the type. They are now in `volume/sums.rs`. |
| Moving all of `data/sums/` | It edits trees and calls write-back, so it cannot lie below `data/`. |

## What the types do not prove

- That the claim or lock stays until the write ends, or that the mapping is the locked file's.
- That a block had a sum. One that has none passes, and so does one that is held against `Sums::unknown`. Bytes from a peer must also demand `Sums::knows_all`.
- That nobody goes round the store. `Volume::disk` is still open to the crate, for metadata, tables, flushes and unmapping.
