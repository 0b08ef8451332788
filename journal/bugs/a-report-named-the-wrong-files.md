# A report of `fsck` left out files to restore, and named deleted ones

Found by testers (models).

- A repair removed three hard links of a damaged inode, and printed one path three times. Each finding got the path of the inode's one holder. A finding about a name now carries its directory.
  `dangling_name` and `owned_twice`, which gave no name at all, give paths too. Test: `a_repair_gives_every_name_that_it_removes`.
- `fsck --data` told the operator to restore files that were deleted and only waited to be freed. It passes over their data. Test: `the_data_of_a_deleted_file_is_not_called_damaged`.
