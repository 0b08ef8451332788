# One `truncate` cut a file, and then the file that replaced it

## How it showed

In the simulator. One node truncated a file by its path while another removed it and made a new one under its name. Both files were cut.

## Cause

After the change the node tells the others of the new size, without the lock, and then looks at the file again. If that had been deleted meanwhile, the call failed with `ESTALE`.
The kernel takes that to mean that nothing was done, walks the path again, and repeats the call. A `chmod` or a `chown` could be repeated in the same way.

## Fix

Once the change has been made, a file that has gone is no error: the reply has its last attributes.

## Test

`exactness::sizes::a_truncate_whose_file_is_replaced_before_it_returns_leaves_the_new_one_alone`.
