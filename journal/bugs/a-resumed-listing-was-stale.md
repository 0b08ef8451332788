# A resumed listing showed deleted names

## How it showed

A tester (a model) read the first page of a busy directory and closed it. Five seconds after another node had replaced the names, a new descriptor that sought to that position showed 2,489 deleted names, and none of the new.

## Cause

A listing of a directory that has an owner goes on in its node's copy. The copy kept the positions at which listings had stopped, and took any call from such a position for the rest of that listing, however late.

## Fix

The stop is kept with the open directory, as a `Bookmark`. It is good for that descriptor, that position and that copy, and for 0.1 s. Any other call asks the owner.

To ask for every page would be simpler, but each question makes the owner confirm all pending updates, and [polled directories already jam](a-polled-directory-jams-on-a-slow-network.md).

## Test

`a_listing_that_begins_where_another_has_stopped_shows_no_removed_name`, in `crates/fs/tests/fs/owners/listings.rs`.

## Cost

A round trip for each 0.1 s of a slow listing, and for each page that a file server reads through a new descriptor.
