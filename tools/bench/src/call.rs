//! The kinds of call that are timed, and which of them count as metadata operations.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Stat,
    Open,
    FailedLookup,
    List,
    Readlink,
    Create,
    CloseWritten,
    /// Of a written file of over a MiB.
    CloseLarge,
    Link,
    Unlink,
    Rename,
    Setattr,
    Mkdir,
    Rmdir,
    Read,
    Write,
    CloseRead,
    Getxattr,
}

/// The groups that waits after a fault are given in. A rename over an old name is a rename.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Effect {
    Read,
    Create,
    Write,
    Rename,
    Remove,
}

impl Effect {
    pub const ALL: [Effect; 5] =
        [Effect::Read, Effect::Create, Effect::Write, Effect::Rename, Effect::Remove];
}

use Call::*;

impl Call {
    /// In the order of declaration, so `call as usize` indexes a table built from this.
    pub const ALL: [Call; 18] = [
        Stat,
        Open,
        FailedLookup,
        List,
        Readlink,
        Create,
        CloseWritten,
        CloseLarge,
        Link,
        Unlink,
        Rename,
        Setattr,
        Mkdir,
        Rmdir,
        Read,
        Write,
        CloseRead,
        Getxattr,
    ];

    pub fn is_operation(self) -> bool {
        !matches!(self, Read | Write | CloseRead | Getxattr)
    }

    pub fn is_mutation(self) -> bool {
        self.is_operation() && self.effect() != Effect::Read
    }

    pub fn effect(self) -> Effect {
        match self {
            Stat | Open | FailedLookup | List | Readlink | Read | CloseRead | Getxattr => Effect::Read,
            Create | Link | Mkdir => Effect::Create,
            Write | CloseWritten | CloseLarge | Setattr => Effect::Write,
            Rename => Effect::Rename,
            Unlink | Rmdir => Effect::Remove,
        }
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
            CloseLarge => "close large",
            Link => "link",
            Getxattr => "getxattr",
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
