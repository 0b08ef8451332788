# A hard link kept a file out of the trash

**Found by** a tester (a model). A file was deleted for good after another link had been moved out of the tree.

**Cause.** The inode's one label chose the trash.

**Fix.** The directory chooses. One of several names crosses no edge, a name returns to its place whatever the label, and a new quota takes over files that lie in another beside it. Cost: `mv` copies such a file.

**Test.** `cargo nextest run --workspace the_directory_that_loses_a_name`
