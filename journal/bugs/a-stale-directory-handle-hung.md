# A stale directory handle hung

**Found by** a tester (a model).

**How it showed.** The handle of a removed directory hung its caller, or detached the live directory that had its block.

**Cause.** Its id passed for an alias of the live one, and the walk to put it in place met a trusted name for ever.

**Fix.** Only a directory's first id displaces an inode that is in place. A good handle with another id then says `ESTALE`, where it hung.

**Test.** `tests/workstations/handles.rs`: `a_handle_that_passes_for_an_alias_of_a_live_directory_is_stale_and_leaves_that_in_its_place`.
