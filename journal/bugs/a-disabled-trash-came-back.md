# A disabled trash came back

**Found by** a tester (a model). After `disable` and `enable`, a user restored what had been deleted.

**Cause.** Deletion was left to the next look of each node.

**Fix.** `enable` first finishes it.

**Test.** `cargo nextest run --workspace what_disabling_has_deleted`
