# A restore ignored search rights

**Found by** a tester (a model). Through the attribute, a user probed names in a directory of mode 700 and planted a file below it.

**Cause.** Only the command checked the new path.

**Fix.** Every look at a name demands the right to search.

**Test.** `cargo nextest run --workspace a_new_path_must_be`
