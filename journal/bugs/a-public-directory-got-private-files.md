# A public directory got private files

**Found by** a tester (a model). A stranger renamed the owner's public directory into the place of her removed private one, and her restore filled it.

**Cause.** A directory was trusted for its owner.

**Fix.** Nothing merges into a directory that admits more than the removed one, which is checked again under the lock.

**Test.** `cargo nextest run --workspace private_files_do_not_go`
