# An upgrade from 0.2.0 forgot barred jobs

**Fixed.** A tester (a model) found it at `0ffce882`, which was never released.

## How it showed

A node of `13624fb9` was killed, and a job lost its stores or its lock. The node was then reloaded into the new program while that job still ran.

- In `timeout 99 render && mv frame.part frame`, `render` ended with 0, and the script published a frame of zeros.
- A background step of a script that had lost its `flock` overwrote what the lock's next holder had saved.

After a reload into the old program, both got `EIO`.

## Cause

The old release only barred jobs, and kept a list of groups, debts and marked processes. The new one kills them, and has a shorter list with other names. It read the old note with `#[serde(default)]`, which dropped the rest in silence.
The tests of rolling reloads had no job that was barred beforehand.

## Fix

`rejoin/jobs/earlier.rs` translates the note. Its groups are barred, and so is each script above a step with lost work. An agent above such a step gets one error. Processes that bear one of the list's marks are barred too, which finds the orphans that have left their group.

| In place of that | Why not |
|---|---|
| Refuse the upgrade while the list is not empty | A new program also succeeds an old one that has crashed, and cannot refuse then. |
| Kill those jobs | The old list has no times, so nothing shows that its ids are still theirs. |

## Cost

The old release spared what a barred agent started later, and a script whose step failed. After the reload these fail too.

## Test

`a_script_whose_step_has_lost_work_under_the_previous_release_cannot_publish_after_the_reload` and the test after it, in `tests/rejoining/rolling.rs`. The previous release there is now `13624fb9`.
