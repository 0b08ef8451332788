# A busy spell disarmed the detours

**Found** by a developer (a model), while [tracing what untouched files wait for](../decisions/what-untouched-files-wait-for.md).

## How it showed

32 simulated nodes stalled now and then for 2 s, and were calm for the next 8. Then two were paused. Walks over locks that the two had never held took up to 240 ms, where they take 60 without the spell.
So they waited until the view named the dead, as if there were no [detours](../decisions/detours.md). A cold start is such a spell.

## Two causes

1. **The roll call's rounds stayed long.** False alarms stretch them up to 128 ms, and they shrank by 1 ms a second. A faster way back was open only to a node that asked for no lock at all, which a working node never is.
2. **Old detours used up the room for new ones.** A detour lasts until the next view, and the next detour went on skipping the nodes that it had skipped. Only two can be skipped. So after an old false alarm the first death filled the detour,
   and the second needed a fresh choice. After four detours in a view that is barred for 5 s, and the count never falls. On a farm whose view stands for hours, every partition would get there.

## Fix

A round in which nothing is overdue counts as rest, and 2 s of rest halve the stretch. A detour that has stood for 5 s passes on none of its skips.

**It costs** more false alarms among nodes that stay busy. The [figures](../decisions/what-untouched-files-wait-for.md#what-was-tried) have them.

## Tests

`a_busy_spell_that_is_over_does_not_slow_the_detours_round_the_dead`, in `crates/locks/tests/simulated/detours.rs`, and `old_false_alarms_do_not_bar_the_way_round_two_deaths`, in `route.rs`.
The first test found the second cause: with only the rounds mended, one of its seeds still took 150 ms.
