# open(O_CREAT) said ENOENT in a directory that exists

## How it showed

Beside another node that made and removed a directory of that name. Also seed 70066834 of `--syscalls`.

## Cause

A create that met anything but a regular file was sent back, even if that had gone again. A second `ESTALE` is turned into `ENOENT`.

## Fix

If the obstacle has gone, the create goes on. A symbolic link or a FIFO must be left to the kernel, so that call is still sent back. But the node keeps the obstacle open, and if the
name is empty at the second try, shows it all the same: it was there during the call. So no second create is sent for that name.

## Test

`a_create_goes_on_when_the_directory_that_was_in_its_way_has_gone_again` and `a_create_follows_the_link_that_was_in_its_way_rather_than_meet_another`, in `tests/coherence/retrying.rs`.
