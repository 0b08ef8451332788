# A killed call took effect after its process had been reaped

## How it showed

A job was killed in `rename` or `unlink` while one node was paused for two seconds. Its successor saved and synced a file, and the dead job's call
then replaced or deleted it. If the caller had uid 0 and no capabilities, it even had all rights by then, since `/proc` no longer knew it.

## Cause

The node answered `EINTR` at once, and counted on its own commit to refuse. But in a shared directory the commit is the owner's, which knew nothing of the kill.

A write had a smaller gap. It looked for a kill when it got its lock, and not again after reading the rest of a block from the disk.

## Fix

The kernel gets its answer only when the change is made or can never be (`Interrupt::raise_and_wait`). A request that is with an owner is withdrawn,
which the owner confirms without the disk (`names/owner/errand.rs`). Every other change looks for a kill in the very turn in which it is made: in `Fs::commit`,
as its bytes enter the file's buffer, or as an advisory lock enters the table. So credentials that are read after a kill decide nothing.
Only what is *owed* commits later, and that finishes what is already decided, under locks that have been held since.

## Test

`crates/fs/tests/fs/owners/killing.rs`: a withdrawal at the owner, across a broken connection, with an owner that dies, and with one of an older release; and the write.
`tests/recovery/killing.rs` kills a removal on a real mount while its owner is stopped. `allmend-sim --syscalls --kills all` kills programs in every kind of call, under every fault.

## Cost

The protocol's version 5 adds the withdrawal. An owner of version 4 is sent none, and the caller waits for its answer.
Until version 6, a killed caller [waited for a silent owner](killed-caller-waits-for-a-silent-owner.md).
