# A create never returned after a takeover

Found by a tester (a model). A create had landed, and during the outage another node removed its file, which a full quota or 60 s then freed. The call spun for good, with its directory locked. It still showed with receipts.

## Cause

The answer from a receipt locks the file, which gave `Stale`. To the adapter's loop that means that the name stands for something that the kernel must open by itself. It looked, found nothing, and tried again, with the same receipt.

## Fix

A call with a receipt is answered before any loop (`fs/src/names/resumed.rs`). On one machine it would have succeeded, and the file been removed just after.

- `mkdir`, `mknod`, `symlink` and `link` answer with the file's last attributes, which whoever freed it remembers.
- A create gets a new file without a name. If the caller could read, that needs proof that the old one was empty. Otherwise it says `EIO`.

Both loops of a create now end after 1,000 tries. An entry that stands for a freed file, as damage can leave one, would have kept the inner one going too.

## Tests

`a_new_name_whose_file_is_freed_before_the_successor_comes`, in `tools/sim/tests/every_step.rs`, and `a_new_file_that_others_have_filled_and_freed_is_not_read_as_empty`, in `crates/fs/tests/fs/receipts.rs`.

## The rest of the open

The first of those found this. After the reply to a create, the same `open` asks for the file's attributes. If the node died just then, and the file was removed and freed in the outage, the answer was `ESTALE`.
The kernel then started the whole `open` again, which made the file a second time.

A descriptor that has come with its file is now marked until its thread's next request (`takeover/openings.rs`). If that is the check, and the file has gone, it says `EIO`, as for any change that fails though it was made.
An `fstat` that comes first says the same. To give the descriptor a new file instead would take a change of an inode's file under the kernel, and was not built.

`nor_is_such_a_file_made_again_by_the_rest_of_its_open` tests it. It now lets the call fail if the rival has found the file, and still demands that no node shows a second one.
