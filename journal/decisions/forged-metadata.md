# Forged metadata

## The problem

On `ab92d23` an ordinary user read and overwrote a file of root's with mode 0600, and `fsck` found nothing wrong. An
`O_PATH` descriptor kept the id of a deleted file. Its inode's block came back as the user's own data, and the user wrote
an inode there that mapped someone else's blocks. Everything that a block was checked for could be learnt or computed:
the volume id is on the metrics page, and the checksum was a CRC.

Reading the code for the same mistake found three more places where a user's bytes were believed:

- `fsck` searches leaked blocks for inodes. When a file's inode is damaged its data is leaked, so a repair would have
  rescued a forged set-user-ID program into `lost+found`.
- A repair keeps its scratch copies in the first journal, and restores torn blocks from whatever looks sound there.
- `fsck --old-size` took the block at the volume's former end for the superblock. After a growth that block is a file's.

## The options

| | cost for a block | why not |
|---|---|---|
| Pin inodes that the kernel knows | a lock message for each lookup | It closes one path, and none of the three above. |
| Keep the volume id secret | none | One leak of one header forges every block for good, and `inspect` prints damaged blocks. |
| A keyed code over the header, with its CRC | about 0.1 µs (estimated) | A torn write can put a true header before a user's sectors, and a CRC is linear: the user who knows what the block will say can make it fit. |
| Inodes only in regions that never hold data | none | It gives up allocating inodes on demand, and does nothing for the journal. |
| A keyed code over the whole block | below | Chosen. |

The best of twenty runs of each, on one core:

| | 300 bytes | 4,088 bytes |
|---|---|---|
| CRC32C, as before | 24 ns | 98 ns |
| SipHash-1-3 | 66 ns | 824 ns |
| SipHash-2-4 | 115 ns | 1,484 ns |
| keyed BLAKE3 | 511 ns | 5,300 ns |

I had expected BLAKE3 to win, but its width does not help with so little input. SipHash-2-4 is the variant that its
authors offer as an authentication code, and the 0.7 µs that 1-3 would save is nothing beside the disk command or the
message that goes with every block that is sealed or checked. A transaction seals only its records, not its blocks. A full
journal of 256 MiB takes 0.1 s longer to replay. A guess at a seal costs a write and a read and succeeds once in 2^64.

The seal replaces the CRC rather than joining it. It finds accidents as well, and the header keeps its 64 bytes. The
sectors of slots, the view and journal heads keep their CRC, since no user's bytes ever lie in their places.

## What a seal does not stop

A true block can be replayed: an old inode, copied into data at its own address, is still sound. So no tool may print a
seal. `inspect` showed them in the hexadecimal of damaged and stray blocks, and it showed all of the secrets in the
superblock's copy that a growth leaves behind. It now shows neither.

The superblock carries the key, so it cannot be sealed by it. A copy from anywhere but the disk's last block is believed
only if its key fits the first ledger page, whose place no superblock can change.

The tests are in `crates/fs/tests/fs/forgery.rs`. The forgeries of inodes are also made with the true key, and must then
succeed.
