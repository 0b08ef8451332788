# An answer that made no sense was taken for a "no"

**How it showed.** A review found it by reading. In the test, a node that holds a lock gives empty answers, as one does whose file system has ended.

**Cause.** `Volume::ask` gives `None` both for a node that has gone and for an answer that cannot be decoded. Five callers took that for "no lock in the way", "not open", "not running", "no writer" and "quotas read".

**Fix.** They use `ask_for_sure`. That gives `None` only for a node that has gone, and otherwise fails with `EIO`.

**Test.** `no_lock_is_granted_while_its_holder_gives_answers_that_make_no_sense`, in `crates/fs/tests/fs/advisory.rs`.

**A sixth caller** was found when `ask` got an error type that tells gone, too old and unreadable apart (`NoAnswer`). The search for a file handle took an unreadable answer for "not in that journal", and said `ESTALE` of a live file.
Its test is `nor_is_a_file_handle_called_stale_while_its_creator_gives_such_answers`.
