# A repair hid the trash

**Found by** a tester (a model). The top of a tree was corrupt. The repair kept the removed files and their records, but not even root could list them.

**Cause.** A search left out each tree whose top was gone.

**Fix.** It covers such a tree if that has records. What lay in the top itself is shown to root in the volume's root, as `#INODE-NAME`.

**Test.** `root_finds_the_trash_of_a_tree_whose_top_a_repair_has_lost`
