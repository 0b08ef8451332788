# A pause of a whole machine killed jobs that only read

## How it showed

A tester (a model) [stopped supervisor, node and watchdog](../checks/testers-after-3a8d578a.md#finds) for 0.8 s. That killed 30 of 30 jobs which kept a log open that another node appended to. At `e0fb3075` it killed none.

## Cause

Since then `read` uses the page cache, and a node is fenced early. A watchdog that stands still drops no pages, and nothing tells a successor whether they were mapped. So it killed whoever had open a file that had pages and had changed.

The appender had not even returned: it was [waiting for the successor](a-false-end-between-two-nodes.md). But it waited after its change, which a third node could read.

## Fix

**No change of a followed file's contents begins while its reader's node is retained.** It waits where it would for a lingering node's pages (`exclusive_contents`). That covers truncates and holes too.
A successor that has dropped the pages, and then finds its predecessor still retained, knows that they were never old. A file that had long been quiet now counts as followed too, up to half of the pins.

The write-back of a mapped page is exempt. The successor may need the lock that waits for it. And if the dead node had pages, then no other had dirty ones, and their fills wait.

| Option | Why not |
|---|---|
| Take the wait after the change for proof | A third node's job could read the new bytes, and tell one that then loads the old. |
| Spare whoever has no mapping in `/proc` | A job can map, load and unmap between the waking and the look. `sendfile` leaves no trace at all. |
| Spare a file that has only grown | Nothing on the disk says so. It would take a counter in the inode, and would miss overwrites. |
| State 3 s as the time to drop the pages | It takes a second pin for the same files, and has every dead node linger. |
| Pin at the first fill | A round trip for each small file that is read. |

## Cost

Writes waited as long before. Now a truncate and a hole do too, and so does any change of a quiet file that the dead node kept open. That is until its successor serves, or for 3 s. Such a file costs one pin.

A write now needs a moment at which none of its file's readers is retained. Deaths that overlap without end would keep it waiting, where each write used to be made at once and to return late.

## A run that seemed to hang

In one of 23 runs of `torture --rejoin --short-faults 40` with this fix, ten jobs of one log had not ended after 180 s, and the check of one that had was cut off. Its logs were lost. The others took 67 to 187 s.
Its machine was overloaded, and the likely cause is only that: with six runs at once on three cores, the build from before this fix reported the same hangs in one run of three, and `EPERM` in another. The three with the fix passed.

## What is left

A file has no pin for its first 0.1 to 0.2 s, so a `cat` that is caught by the pause is still killed if another node changes its file. So is a reader beyond the 4,096 pins, or beyond 2,048 for a quiet file.

## Test

`nor_if_its_successor_is_prompt_since_every_change_waits_for_that`, in `tests/rejoining/jobs.rs`. The test before it has a late successor, and still expects the kill.
`the_writers_of_a_followed_log_wait_…` now makes its appends before the fault, since later ones no longer grow the file behind the kernel's back.
