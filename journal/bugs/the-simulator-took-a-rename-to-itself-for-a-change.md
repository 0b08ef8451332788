# The simulator took a rename onto its own name for a change

**Fixed.** The fault was the check's. Seed 88001679 of `--syscalls` failed at 6eaf6715, and takes another course on later code.

**How it showed.** A `stat` found no such name on a node whose `link` of it had yet to return. Another node had already renamed that name onto itself, with success.

**Cause.** [Until a change has returned, its own node may show the old name](../../docs/semantics.md), though another node has seen the new. But the `stat` must still show every change of that name which has returned,
and the check counted the other node's rename among those. A rename onto its own name changes nothing. The kernel settles it after two lookups, so that node had only seen the name.

**Fix.** Such a rename no longer bears on a lookup (`bears_on` in `tools/sim/src/syscalls/overlap.rs`). It must still find its name, like any other call. With that the seed passes at 6eaf6715.

**Test.** `a_lookup_that_may_miss_a_change_must_show_a_later_rename_unless_that_has_changed_nothing`.
