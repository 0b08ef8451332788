# A read error left a subtree without its quota

**Found by** a review. `quota set` succeeded and left a subtree out for good.

**Cause.** Unreadable was taken for deleted.

**Fix.** The walk keeps its marks, fails the command and tries again. No other quota can be added meanwhile.
For volumes that are mislabelled already, `fsck` and `scrub` compare each directory's label with its parent's, and a repair relabels the subtree. A single file is not judged, since it may have had names in two trees. A quota within such a subtree must be removed and set again.

**Test.** `cargo nextest run --workspace a_tree_is_not_called_labelled never_labelled lacks_the_quota`
