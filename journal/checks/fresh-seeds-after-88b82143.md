# Fresh seeds of the simulator after `88b82143`

The builds had the fixes for a copy of LUN 0, and the later ones also those for lookups, a lone node's reload and a dropped raise. They had none of that round's changes for speed. A seed repeats only on its own build.

| Campaign | Seeds from 7100000 on | Failed |
|---|--:|---|
| `hot,cached --syscalls`, the first build | 1,000 | 7100758 never ended. It is [fixed](../bugs/a-raise-that-was-dropped-kept-its-lock.md). |
| `hot,cached --syscalls` | 3,000 | None |
| `--syscalls` | 1,500 | 7101454, below |
| `--luns` | 1,500 | None |

**7101454: the rename of a directory said `ESTALE`,** and changed nothing. Three nodes were moving directories between two names. This is read from the log of requests, which does not show the turn itself.
The call had long waited at a check, as a second try does for [the turn](../decisions/renames-take-turns.md). Its old name was absent just then, which allows a reservation only 0.1 s of quiet. The thread then sent nothing for 0.42 s,
while other calls of its node had the directory, and the name came back. Its `RENAME` waited for 0.4 s and gave way, as one does that has no reservation. So the guess that a quiet loser has gone was wrong, as `turns.rs` allows. It is open.

**Seed 4882** is probably [the one in 2,500](../bugs/a-thread-that-runs-late-undoes-news.md#cost) whose kernel still said `ENOENT` during its node's exclusive create; no entry gives that one's number.
It passes with `hot,cached` on `a18d2b91`, which reported that failure, and on the first build above. So it could not be traced, and none of these seeds showed its like.
