# Deep trees broke the operator's tools

**Found by** a tester (a model). A user who moved a quota's directory 300 long names down made `quota show` and `trash show` fail for the whole volume. And 9,000 empty directories in 1,000 levels made root's `scrub` take 3 GiB.

**Cause.** Both held whole paths, whose length a user decides. One line of over 64 KiB failed the report, and below 2,048 levels a quota passed for removed. Each pending step of a scrub had its own path.

**Fix.** A report shows the last 4 KiB of a path, after a `?`. A scrub keeps one path, and each step only its own name. It still reads a place that an earlier release has saved.

**Tests.** `a_quota_is_reported_briefly_however_deep_it_lies` and `a_walk_keeps_each_name_once_and_still_knows_every_path`.
