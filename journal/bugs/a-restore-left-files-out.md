# A restore left files out

**Found by** a tester (a model). Subdirectories came back empty, with a report of success, in four ways.

**Cause.** The restore's own move counted as an opening, only the last directory of a name was a source, and one outside the period was not entered.

**Fix.** The move opens nothing to its restorer. All directories of a path are merged, and any that leads to a wanted file comes back. What stays is named, and the command fails.

**Test.** `cargo nextest run --workspace omissions`
