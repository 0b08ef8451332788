# A tmpfile missed its quota

**Found by** a tester (a model). An `O_TMPFILE` that was open across `quota set` was not counted and could not be linked.

**Cause.** The walk goes by names.

**Fix.** The file remembers its directory, and follows its label.

**Test.** `cargo nextest run --workspace a_file_without_a_name_follows`
