# An interrupted restore was stuck

**Found by** a tester (a model). After a quota had stopped a restore, no second run finished it. An upgrade failed one too.

**Cause.** The right to refill, and the new place, lived only in the job.

**Fix.** A restored directory remembers its remover, its restorer and the path. The command begins a forgotten job again.

**Test.** `cargo nextest run --workspace a_second_run_finishes`
