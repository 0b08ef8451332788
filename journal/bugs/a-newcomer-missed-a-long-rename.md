# A node missed a directory's move for good

**How it showed.** A review found it by reading. A node enters a directory after its mover has told of his intention. The rename takes over 5 s, and the mover dies just after it. `getcwd` then kept the old path.

**Cause.** After a death, a node looked again only at the directories that it had entered in the last 5 s.

**Fix.** It looks at the last 1,024 that it has entered, however long ago (`data/presence.rs`). One that enters more during a single rename can still miss it.

**Test.** `a_directory_that_was_entered_during_a_long_rename_is_followed_although_its_mover_dies`, in `tests/coherence/moving.rs`.

**Cost.** After each death, up to 1,024 lookups on each node. Those whose locks it still has send nothing.
