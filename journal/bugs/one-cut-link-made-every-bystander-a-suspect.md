# One cut link made every bystander a suspect

**Fixed.** Found by a tester (a model) on 64 separate machines.

**How it showed.** Two machines lost only each other, for 10 s. All 60 other nodes marked themselves as suspects, no verdict came, and calls waited up to 15 s.

**Cause.** After 24 turns of a survey, a member of a small cluster calls all that it has not called yet (`detection/survey/report.rs`). Those calls counted as missed at once.
With 35 to 65 members they outnumber the witnesses that it has heard, so in that same turn it took itself for the smaller side and stepped back. When all came forward again, that was unrest, which stretched the survey.

**Fix.** Those calls count as missed only after the time of a suspicion. A reviewer (a model) proposed it.

**Cost.** None that was seen.

**Test.** `surveys::one_cut_link_makes_no_bystander_a_suspect` in `crates/cluster/tests/simulated`. Without the fix it failed in both seeds that were run.
