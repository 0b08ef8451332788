# An empty tree said EDQUOT

**Found by** a tester (a model). Writes were refused while the node that had emptied the tree was paused.

**Cause.** A silent node counted with its last figure.

**Fix.** A refusal waits until it answers or is recovered, which took 2.9 s in the simulator.

**Test.** `cargo nextest run --workspace a_tree_that_a_silent_node`
