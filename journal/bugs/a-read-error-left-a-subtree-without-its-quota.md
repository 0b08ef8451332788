# A read error left a subtree without its quota

**Found by** a review. `quota set` succeeded and left a subtree out for good.

**Cause.** Unreadable was taken for deleted.

**Fix.** The walk keeps its marks, fails the command and tries again. No other quota can be added meanwhile. Nothing mends a volume that is mislabelled already.

**Test.** `cargo nextest run --workspace a_tree_is_not_called_labelled`
