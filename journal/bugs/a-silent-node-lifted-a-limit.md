# A silent node lifted a limit

**Found by** a tester (a model). A limit of 32 GiB was passed by 30.

**Cause.** Without a limit a node never tells its use.

**Fix.** It does so whenever a quota that it uses changes.

**Test.** `cargo nextest run --workspace what_a_silent_node_used`
