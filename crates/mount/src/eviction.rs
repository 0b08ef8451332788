//! What is done about pages once the connection has ended, as by `umount -f`, if the kernel then takes no notification.
//!
//! **Each file that may have pages is seen without any, or whoever has mapped it is killed.**

use std::collections::HashSet;
use std::io;
use std::process::ExitCode;

use crate::device::own_calls::inode_of;
use crate::mountpoint::{Connection, forced};
use crate::rejoin::jobs::end_mappers;
use crate::threads::spawn_blocking;
use crate::watchdog::evictor;

/// Drops what ACLs it can, and what pages unless those `are_gone`. These `inodes` may have some.
pub async fn evict(connection: Connection, are_gone: bool, mut inodes: HashSet<u64>) -> io::Result<()> {
    let drop_pages = move || {
        forced::drop_pages(connection, are_gone, |file| _ = inode_of(&file).map(|it| inodes.remove(&it.0)));
        inodes
    };
    let left = spawn_blocking(drop_pages).await?;
    if !are_gone {
        end_mappers(connection, left).await;
    }
    Ok(())
}

/// Does that and gives the exit code, if a watchdog has started this process for it.
pub fn main_of_evictor() -> Option<ExitCode> {
    let Some((connection, inodes)) = evictor::is_one().then(evictor::begin)? else {
        return Some(ExitCode::FAILURE);
    };
    Some(
        allmend_env::block_on(evict(connection, false, inodes))
            .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS),
    )
}
