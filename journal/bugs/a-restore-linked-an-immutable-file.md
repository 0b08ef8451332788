# A restore linked an immutable file

**Found by** a tester (a model). Any reader added a name to a `chattr +i` file.

**Cause.** Flags were looked at only for a move.

**Fix.** Every restore checks them under the lock.

**Test.** `cargo nextest run --workspace an_immutable_file_gets_no_name`
