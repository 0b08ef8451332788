//! What `allmend top` says of a caller. No answer to a call depends on it.

use allmend_fuse::Program;

use super::procfs::{field, numbers};
use crate::looks::read;

const COMMAND_BYTES_MAX: usize = 1024;

/// See [`Callers::program_of`](allmend_fuse::Callers::program_of).
pub fn program_of(thread: u32) -> Option<Program> {
    let status = read(thread, "status")?;
    let first = |name| numbers(&status, name)?.first().copied();
    let name = field(&status, "Name:").unwrap_or("?").trim().to_owned();
    Some(Program { process: first("Tgid:")?, parent: first("PPid:")?, uid: first("Uid:")?, name })
}

/// It can wait for a call that the process has under way.
pub fn command_of(process: u32) -> Option<String> {
    let mut words = read(process, "cmdline").filter(|words| !words.is_empty())?;
    words.truncate(COMMAND_BYTES_MAX);
    Some(String::from_utf8_lossy(&words).trim_end_matches('\0').replace('\0', " "))
}
