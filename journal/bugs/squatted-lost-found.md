# A repair put other users' files into a `lost+found` that a user had made

## How it showed

With a top directory that all may write to, a user made `lost+found`. A repair put a file from another user's damaged 700 directory there, and the first user read it.

## Cause

Any directory of that name would do.

## Fix

It must belong to root and admit nobody else. Otherwise the repair makes `lost+found.1`, as it does when a file has the name.

## Test

`lost_files_go_to_no_directory_that_a_user_can_enter`.
