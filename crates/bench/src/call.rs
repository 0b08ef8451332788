//! The kinds of call that are timed, and which of them count as metadata operations.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Stat,
    Open,
    FailedLookup,
    List,
    Readlink,
    Create,
    CloseWritten,
    Unlink,
    Rename,
    Setattr,
    Mkdir,
    Rmdir,
    Read,
    Write,
    CloseRead,
}

use Call::*;

impl Call {
    /// In the order of declaration, so `call as usize` indexes a table built from this.
    pub const ALL: [Call; 15] = [
        Stat,
        Open,
        FailedLookup,
        List,
        Readlink,
        Create,
        CloseWritten,
        Unlink,
        Rename,
        Setattr,
        Mkdir,
        Rmdir,
        Read,
        Write,
        CloseRead,
    ];

    pub fn is_operation(self) -> bool {
        !matches!(self, Read | Write | CloseRead)
    }

    pub fn is_mutation(self) -> bool {
        matches!(self, Create | CloseWritten | Unlink | Rename | Setattr | Mkdir | Rmdir)
    }

    pub fn name(self) -> &'static str {
        match self {
            Stat => "stat",
            Open => "open",
            FailedLookup => "failed lookup",
            List => "list",
            Readlink => "readlink",
            Create => "create",
            CloseWritten => "close written",
            Unlink => "unlink",
            Rename => "rename",
            Setattr => "setattr",
            Mkdir => "mkdir",
            Rmdir => "rmdir",
            Read => "read",
            Write => "write",
            CloseRead => "close read",
        }
    }
}
