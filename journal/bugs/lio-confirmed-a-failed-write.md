# LIO confirmed a write that its storage had failed

**Refused.** Found by a reviewer (a model) in LIO's source, and then shown in guests of Linux 6.1 and 6.18.

**How it showed.** The storage behind a `fileio` store failed writes for 5 s. `fsync` succeeded, and the file was gone once LIO's machine had dropped its cache. `check-disk` and `fsck` passed, and no node logged anything.

**Cause.** With `write_back=true`, which is targetcli's default, `fd_execute_rw_buffered` syncs a FUA write and drops the result. The node's read-back comes from the same cache.

| Option | Verdict |
|---|---|
| Follow each write with a flush | Not built. Linux reports a failed write-back once for each open file, and LIO has one for all sessions, so another node's flush could take the error. |
| Refuse a product called `FILEIO` with WCE | Not enough: targetcli sets `emulate_model_alias`, and the product is then the store's name. |
| Refuse every LIO with WCE | It turns away block stores on ordinary drives, which do report failures. |
| **Refuse WCE with `FILEIO`, or with any product but `IBLOCK` and a largest transfer of 8 MiB** | Chosen (`iscsi/src/probe.rs`). That size is a constant of `fileio`. A block store that happens to have it is told to show its product. |

**What is left.** `emulate_write_cache=0` on a buffered store hides the cache from every command. So does another vendor's name.

**Tests.** `buffers_like_lio` in `tests/commands/check_disk.rs`, and on the real LIO, `a_fileio_store_with_a_write_cache_is_refused_and_a_block_store_is_not`.
