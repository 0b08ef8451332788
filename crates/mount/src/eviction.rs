//! What is done about pages once the connection has ended, as by `umount -f`, if the kernel then takes no notification.
//!
//! **Each file that may have pages is seen without any, or whoever may have mapped it is killed.**

use std::collections::HashSet;
use std::process::ExitCode;

use crate::device::board::PostedUser;
use crate::device::own_calls::inode_of;
use crate::mountpoint::{Connection, forced};
use crate::rejoin::jobs::end_mappers;
use crate::watchdog::evictor;

/// Drops what ACLs it can, and what pages unless those `are_gone`. The `users` are those of the files that may have some, on the
/// mount of `node`. It blocks.
pub fn evict(connection: Connection, are_gone: bool, users: &[PostedUser], node: u32) {
    let mut emptied = HashSet::new();
    forced::drop_pages(connection, are_gone, |file| emptied.extend(inode_of(&file).map(|inode| inode.0)));
    let at_risk = users.iter().filter(|it| !are_gone && !emptied.contains(&it.inode));
    end_mappers(at_risk.map(PostedUser::user).collect(), node);
}

/// Does that and gives the exit code, if a watchdog has started this process for it.
pub fn main_of_evictor() -> Option<ExitCode> {
    let Some((connection, users, node)) = evictor::is_one().then(evictor::begin)? else {
        return Some(ExitCode::FAILURE);
    };
    evict(connection, false, &users, node);
    Some(ExitCode::SUCCESS)
}
