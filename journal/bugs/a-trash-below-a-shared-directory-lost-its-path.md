# A trash below a shared directory lost its path

**Found by** a tester (a model). After `rm -r show`, only root found `show/work`.

**Cause.** A removal through an owner did not mark the directory as one to keep.

**Fix.** Such a removal is forwarded to the owner.

**Test.** `cargo nextest run --workspace a_shared_directory_above_a_trash`
