# An I/O error of LIO was retried for ever

Found by a tester (a model), in LIO's source and then on LIO itself.

## How it showed

One bad sector, or a full pool, hung its caller and then every node that needed the file. Nothing was logged.

## Cause

LIO reports every failure of its storage as NOT READY, 08/00. The initiator took any NOT READY for a state that passes. ABORTED COMMAND, BUSY and unit attentions were retried without end too.

## Fix

That sense is an I/O error, and blames no path. No list of senses can be whole, so there is also a rule for the rest (`iscsi/src/refusals.rs`): a command fails once it has been turned away for 10 s in which the disk served others.
If the answer means "busy", that time is `--disk-command-timeout`, since overload must cost no error. A disk that serves nothing is in an outage. That is still waited out, and now logged once a minute.

## Test

`tools/disk/tests/failures.rs`: `a_bad_sector_gives_an_error_whatever_sense_the_disk_has_for_it`, and the one after it.

## Cost

LIO does not tell a full pool from a bad sector, so both are I/O errors there.

## A passing failure used up the spares

Found by a tester (a model), on LIO, and caused by this fix. The storage failed everything for a second. Calls failed, nodes stopped, and healthy sectors went to spares until the table was full.

That sense now counts only once the disk has served another command since the last ordinary try, or after 60 s. A session without a key sends no heartbeats, so it does not wait. A bad sector costs up to 0.2 s more.
Test: `storage_behind_lio_that_fails_everything_for_a_second_costs_no_call_and_no_spare`.

Another array may answer so with MEDIUM ERROR. So a write that has failed waits until the table of bad sectors can be read, before it tries its sectors one by one. The test follows that one.
