# A node does not leave while a job follows a log by `sendfile`

## How it showed

In the [check of the promises](../../tests/promises) some nodes took up to 12 s to leave, and each append to a log on the other nodes took a second meanwhile. The node left only when the appenders
went on to another file. With appenders that never stop it was still there after 20 s (D10, F9). `548bb41` leaves in under a second.

## Cause

A fill waits until the kernel's size is the file's. The notification that raises the size then waits for that fill's page, so the node looks at the size by
a call of its own. A node that is leaving refuses its own calls too, and falls back on waiting for a second. By then the file has grown again. The leave waits for the fill.

## Fix

A node that is leaving answers its own calls until its files are closed, and fails a fill that has had to try again.

## Test

`a_node_leaves_though_a_job_follows_a_growing_log_by_sendfile`, in `tests/coherence/stale_pages.rs`.
