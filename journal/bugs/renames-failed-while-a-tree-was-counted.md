# Renames failed while a tree was counted

**Found by** a tester (a model). Renames into an inner trash said `EXDEV` during the walk.

**Cause.** That trash was nested anew only at the end.

**Fix.** The rename does that itself.

**Test.** `cargo nextest run --workspace a_rename_crosses_the_edge`
