# A withdrawn link gave away a private file

**Found by** a tester (a model). A stranger restored a public link that its owner had removed, and read what she had written since.

**Cause.** Only the present mode was checked.

**Fix.** The inode remembers its state at the removal. A changed file goes only to its owner or root, and a live one to its remover too. Cost: a colleague cannot restore a `cp -al` copy that another user made and removed.

**Test.** `cargo nextest run --workspace a_withdrawn_link_gives`
