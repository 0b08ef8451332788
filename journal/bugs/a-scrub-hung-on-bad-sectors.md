# A scrub hung on bad sectors, and named only three

Found by a tester (a model): with eight unreadable sectors in one file, `scrub --for 2s` ran for 47 s, ignored `SIGTERM`, and gave three offsets.

**Cause.** Each of a step's 32 reads waited its own 10 s, and the command stops only between steps. A step described three findings and dropped the rest.

**Fix.** A step ends at the first read that meets unreadable sectors, so the command stops within about 10 s. Findings past the third are counted in one more line.

**Test:** `a_step_waits_for_one_unreadable_place_and_all_are_named`.
