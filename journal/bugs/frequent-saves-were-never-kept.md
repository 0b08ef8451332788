# Frequent saves were never kept

**Found by** a tester (a model). A scene that was saved more often than `--min-age` came back as it was before all those saves.

**Cause.** The age was the inode's.

**Fix.** A file inherits the age of the name that it takes. Cost: a status file that is replaced all day has every version kept. A save by unlink and create is recognized only on one node.

**Test.** `cargo nextest run --workspace a_scene_that_is_saved`
