//! Calls that are modelled only as far as their requests go. They are not compared with a real kernel, and no campaign makes them.

use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use crate::Result;
use crate::inode::stale;
use crate::open::File;
use crate::process::Process;
use crate::walk::Path;
use crate::wire::{Opcode, WriteOut, terminated};

impl Process {
    /// `symlink`.
    pub async fn symlink(&self, target: &str, path: Path<'_>) -> Result<()> {
        self.make(path, Opcode::Symlink, [&[], &terminated(target)]).await
    }

    /// `mknod`.
    pub async fn mknod(&self, path: Path<'_>, mode: u32) -> Result<()> {
        self.make(path, Opcode::Mknod, [[mode, 0, 0, 0].as_bytes(), &[]]).await
    }

    /// `fgetxattr`.
    pub async fn getxattr(&self, file: &File, name: &str) -> Result<Vec<u8>> {
        self.send(Opcode::Getxattr, file.nodeid(), &[[1u32 << 16, 0].as_bytes(), &terminated(name)]).await
    }

    /// `fsetxattr`.
    pub async fn setxattr(&self, file: &File, name: &str, value: &[u8], flags: i32) -> Result<()> {
        let head = [value.len() as u32, flags as u32];
        self.change_locked(file, Opcode::Setxattr, &[head.as_bytes(), &terminated(name), value])
            .await
            .map(drop)
    }

    /// `fremovexattr`.
    pub async fn removexattr(&self, file: &File, name: &str) -> Result<()> {
        self.change_locked(file, Opcode::Removexattr, &[&terminated(name)]).await.map(drop)
    }

    /// `FS_IOC_GETFLAGS`, or `FS_IOC_SETFLAGS` with `new` ones. Returns those that the file then has.
    pub async fn flags(&self, file: &File, new: Option<u32>) -> Result<u32> {
        let (command, sizes) = match new {
            Some(_) => (libc::FS_IOC_SETFLAGS, [4, 0]),
            None => (libc::FS_IOC_GETFLAGS, [0, 4]),
        };
        let head = [0, command as u32, 0, 0, sizes[0], sizes[1]];
        let arguments = [&file.fh().to_ne_bytes(), head.as_bytes(), new.as_slice().as_bytes()];
        let reply = self.change_locked(file, Opcode::Ioctl, &arguments).await?;
        new.or_else(|| u32::read_from_bytes(reply.get(16..)?).ok()).ok_or(Errno::IO)
    }

    /// `copy_file_range` between the starts of two files, of which `target` has no pages.
    pub async fn copy(&self, source: &File, target: &File, length: u64) -> Result<u64> {
        let inode = &target.0.inode;
        let _exclusive = inode.lock.write().await;
        let arguments = [source.fh(), 0, target.nodeid(), target.fh(), 0, length, 0];
        let copied: WriteOut =
            self.ask(Opcode::CopyFileRange, source.nodeid(), &[arguments.as_bytes()]).await?;
        self.kernel.note_written(inode, copied.size.into());
        Ok(copied.size.into())
    }

    async fn change_locked(&self, file: &File, opcode: Opcode, arguments: &[&[u8]]) -> Result<Vec<u8>> {
        let _exclusive = file.0.inode.lock.write().await;
        let reply = self.send(opcode, file.nodeid(), arguments).await;
        self.kernel.invalidate_some(&file.0.inode, stale::ALL);
        reply
    }
}
