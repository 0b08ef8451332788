# A hand-over stood for ten seconds, and was refused

**Open.** No answer was wrong, and no job failed.

## How it showed

The promise checker upgraded nodes under the loads `saves` and `locks`. In 2 of about 160 upgrades the old node's programs waited 10 s, and the upgrade then ended with
"no other node can keep this one's locks", though three peers were well. Meanwhile another node's save with `O_TRUNC` waited as long for this node's lock on a file that it had open.

    tests/promises/check.py DIR --scene rejoin --faults upgrade --jobs saves,locks

It has a worse form, seen once on `a9c54a8e`. The bequest was placed, and the old node then did not leave for 30 s, until its trustees had given up its locks. All its programs waited 31 to 33 s,
and so did another node's change of a file that it had open. A job that held a lock just then would have been barred.

## Cause

Not traced. By reading, it is a circle. `Fs::bequeath` needs the locks of the open files, and runs while the calls of programs are put off. Another node's change of such a file may need
this node's kernel to take a new size first, which takes a call. Only `PUTTING_OFF_MAX` ends that.

## What to try

`hand_over` already gives up and tries again, with a rising patience, if calls do not end. The bequest lies outside that loop, and should lie within it.
