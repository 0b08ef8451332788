//! Switches for measuring each rule by itself. `ALLMEND_TRIAL` lists those that are on. This file is not to be merged.

use std::sync::LazyLock;

const DEFAULT: &str = "acl,names,settle,quiet,own,presence";

pub struct Trial {
    /// The kernel keeps a directory's ACL.
    pub acl: bool,
    /// It trusts the names of subdirectories.
    pub names: bool,
    /// Attributes count as stored once their thread is heard from.
    pub settle: bool,
    /// A quiet directory's attributes last for the lease.
    pub quiet: bool,
    /// They last for good, under the dead man's switch.
    pub switch: bool,
    /// A change of names leaves its own directory's gate open.
    pub own: bool,
    /// A node registers in a directory only when it lacks its lock.
    pub presence: bool,
    /// Quiet files are treated as quiet directories are.
    pub files: bool,
    /// The number of a caller's system call can spare a question to a directory's owner.
    pub hint: bool,
    /// Inexact: a reader's close sends no `FLUSH`.
    pub noflush: bool,
}

pub static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let list =
        std::env::var("ALLMEND_TRIAL").unwrap_or_else(|_| "default".into()).replace("default", DEFAULT);
    let on = |name| list.split(',').any(|it| it == name);
    Trial {
        acl: on("acl"),
        names: on("names"),
        settle: on("settle"),
        quiet: on("quiet"),
        switch: on("switch"),
        own: on("own"),
        presence: on("presence"),
        files: on("files"),
        hint: on("hint"),
        noflush: on("noflush"),
    }
});
