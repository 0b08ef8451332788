# An SMB close confirmed a lost write

**Found by** a tester (a model). The gateway's node was killed just after a write of Linux's SMB client. Its next write and its `close` succeeded, and the file had 32 KiB of zeros.

**Cause.** The successor killed the `smbd` whose write was lost. But that client [opens its files again by itself](an-smb-client-outlived-its-lock.md), and the new descriptor had lost nothing.

**Fix.** With `--export` every write is durable when it returns, whatever `--confirm-within` says. To fail the next close would not do, since that client drops the server's answer to a close.
So each SMB write waits for the disk. NFS writes did already, by `NFS_Commit`.

**Test.** `an_smb_write_that_was_never_flushed_outlives_the_gateways_node`. It replaces a test in which such a write was lost and its client cut off.
