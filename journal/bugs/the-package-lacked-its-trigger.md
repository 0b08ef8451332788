# The Debian package lacked its trigger

**Found by** a developer (a model), who listed the package's control files.

**How it would show.** If `plocate` was installed after Allmend, its `updatedb` was not told to leave the volume alone.

**Cause.** `cargo-deb` takes only scripts from `maintainer-scripts`. The file `triggers` beside them needs a setting of its own.

**Fix.** `triggers-file` in `crates/cli/Cargo.toml`. The package now has the file; that dpkg fires it was not tried.

**Test.** `scripts/package` fails if the package has no triggers.
