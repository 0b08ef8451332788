//! The directory `.snapshots` in the volume's root, and all below it.
//!
//! Nothing there ever changes, so the kernel may keep whatever it is told, and none of it is recalled or counted. Only the
//! snapshots' own names are looked up every time. A node id says which snapshot and which inode it stands for, so a successor
//! needs no table, and it is the inode number too: `cp` refuses to copy between two files that have the same.
//!
//! The kernel checks the permissions of that time along the whole path.

use allmend_format::snapshot::{Epoch, VOLUME_BLOCKS_MAX};
use allmend_format::{BlockAddr, Feature};
use allmend_fs::{Error, FileKind, Listed, Lookup, SNAPSHOTS_DIRECTORY, SnapshotFile, WRITE};
use rustix::io::Errno;

use super::handles::rights_for;
use super::listings::add_to_page;
use super::takeover::is_change;
use super::xattrs::{CAPABILITIES, sized};
use super::{Adapter, Answer, errno};
use crate::cache::to_wire;
use crate::protocol::abi::{
    self, CopyIn, Dirent, NodeId, OPEN_FOR_EXEC, Opcode, OpenIn, OpenOut, StatxOut, TransferIn, XattrIn,
    opened,
};
use crate::protocol::reply::{Entry, Reply, Timeout};
use crate::protocol::request::Request;

/// Set in every id of this module, and in no number of a block. By itself it is the id of `.snapshots`.
const MARK: u64 = VOLUME_BLOCKS_MAX;
const TOP: NodeId = NodeId(MARK);
const EPOCH_SHIFT: u32 = 40;
/// No other descriptor has it.
const HANDLE: u64 = u64::MAX;

fn id_of(file: SnapshotFile) -> NodeId {
    NodeId(u64::from(file.epoch.0) << EPOCH_SHIFT | MARK | file.block.0)
}

fn file_of(id: NodeId) -> SnapshotFile {
    SnapshotFile { epoch: Epoch((id.0 >> EPOCH_SHIFT) as u32), block: BlockAddr(id.0 % MARK) }
}

impl Adapter {
    /// Whether `id` is that of `.snapshots`, or of something below it.
    pub(super) fn is_in_snapshots(&self, id: NodeId) -> bool {
        id.0 & MARK != 0 && self.fs.medium().1.features.is_announced(Feature::Snapshots)
    }

    /// Whether a request names such an inode, so that [`Adapter::answer_from_snapshots`] must answer it.
    pub(super) fn concerns_snapshots(&self, opcode: Opcode, request: &Request) -> bool {
        let names_second = matches!(opcode, Opcode::Link | Opcode::Rename | Opcode::Rename2);
        self.is_in_snapshots(request.inode())
            || names_second && request.peek().is_ok_and(|id| self.is_in_snapshots(NodeId(id)))
            || opcode == Opcode::Copy && request.peek().is_ok_and(|copy: CopyIn| copy.from_handle == HANDLE)
    }

    /// Whether `request` is the lookup of `.snapshots`.
    pub(super) fn looks_for_snapshots(&self, opcode: Opcode, request: &Request) -> bool {
        (opcode, request.inode()) == (Opcode::Lookup, NodeId::ROOT)
            && request.rest().strip_suffix(b"\0") == Some(SNAPSHOTS_DIRECTORY.as_bytes())
            && self.file_of(NodeId::ROOT) == Some(self.fs.root())
    }

    /// Its answer, unless the root has a file of that name. No absence is kept, since the feature may be turned on.
    pub(super) async fn look_up_snapshots(&self) -> Result<Option<Reply>, Errno> {
        match self.fs.lookup(self.fs.root(), SNAPSHOTS_DIRECTORY.as_bytes()).await.map_err(errno)? {
            Lookup::Found(_) => Ok(None),
            Lookup::Absent { .. } if self.is_in_snapshots(TOP) => {
                self.past_entry(TOP, Timeout::NONE).await.map(Some)
            }
            Lookup::Absent { .. } => Err(Errno::NOENT),
        }
    }

    pub(super) async fn answer_from_snapshots(&self, opcode: Opcode, request: &mut Request) -> Answer {
        let (id, file) = (request.inode(), file_of(request.inode()));
        match opcode {
            // The kernel, or `mv`, then copies the bytes itself.
            Opcode::Copy | Opcode::Link | Opcode::Rename | Opcode::Rename2 if !self.is_in_snapshots(id) => {
                Err(if opcode == Opcode::Copy || opcode == Opcode::Link { Errno::XDEV } else { Errno::ROFS })
            }
            _ if is_change(opcode, request) => Err(Errno::ROFS),
            Opcode::Lookup => self.look_up_past(id, &request.take_name()?).await,
            Opcode::Getattr => Ok(Reply::Attributes(self.past_attr(id).await?.0, [Timeout::FOR_GOOD])),
            Opcode::Statx => {
                let (attr, born) = self.past_attr(id).await?;
                Ok(Reply::Statx(Box::new(StatxOut::new(&attr, born)), [Timeout::FOR_GOOD]))
            }
            Opcode::Open => self.open_past(file, request.take()?).await,
            Opcode::Opendir => Ok(Reply::small(OpenOut { handle: HANDLE, ..Default::default() })),
            Opcode::Read => {
                let TransferIn { offset, size, .. } = request.take()?;
                self.fs.snapshot_read(file, offset, size as usize).await.map(Reply::Data).map_err(errno)
            }
            Opcode::Readlink => {
                self.fs.snapshot_read(file, 0, usize::MAX).await.map(Reply::Data).map_err(errno)
            }
            Opcode::Readdir => self.list_past(id, request.take()?).await,
            Opcode::Lseek => self.seek_in_past(file, request.take()?).await,
            Opcode::Getxattr if id == TOP => Err(Errno::NODATA),
            Opcode::Getxattr => {
                let XattrIn { size, .. } = request.take()?;
                sized(self.fs.snapshot_xattr(file, &request.take_name()?).await.map_err(errno)?, size)
            }
            Opcode::Listxattr => {
                let names = if id == TOP {
                    Vec::new()
                } else {
                    self.fs.snapshot_xattr_names(file).await.map_err(errno)?
                };
                self.list_of_names(names, request).await
            }
            Opcode::Statfs => self.statfs(&*self.inode(NodeId::ROOT)?).await,
            Opcode::Flush | Opcode::Fsync | Opcode::Fsyncdir | Opcode::Release | Opcode::Releasedir => {
                Ok(Reply::Empty)
            }
            Opcode::Getlk | Opcode::Setlk | Opcode::Setlkw => lock_in_past(opcode, request.take()?),
            Opcode::Poll => Ok(Reply::small([(libc::POLLIN | libc::POLLRDNORM) as u32, 0])),
            // Not `ENOSYS`, which the kernel would take to hold for the whole mount.
            Opcode::Ioctl => Err(Errno::NOTTY),
            _ => Err(Errno::OPNOTSUPP),
        }
    }

    async fn look_up_past(&self, dir: NodeId, name: &[u8]) -> Answer {
        if matches!(name, b"." | b"..") {
            // It is for a file handle, whose node id may be forged, and nothing here would show that.
            return Err(Errno::STALE);
        } else if dir == TOP {
            let snapshots = self.fs.snapshots().await.map_err(errno)?;
            let snapshot = snapshots.iter().find(|it| it.name.as_bytes() == name).ok_or(Errno::NOENT)?;
            return self.past_entry(id_of(self.fs.snapshot_root(snapshot.epoch)), Timeout::NONE).await;
        }
        match self.fs.snapshot_lookup(file_of(dir), name).await.map_err(errno)? {
            Some(file) => self.past_entry(id_of(file), Timeout::FOR_GOOD).await,
            None => Ok(Reply::Entry(Entry::absent_for(Timeout::FOR_GOOD))),
        }
    }

    async fn past_entry(&self, id: NodeId, name_timeout: Timeout) -> Answer {
        let attributes = (self.past_attr(id).await?.0, Timeout::FOR_GOOD);
        // Anybody could work out a node id, and with a file handle pass a directory that is closed to him.
        let generation = self.fs.file_handles(self.fs.root()).generation(id.0, self.fs.root());
        Ok(Reply::Entry(Entry::new(id, generation, attributes).trusted_for(Some(name_timeout))))
    }

    /// The attributes of `id`, and its time of birth.
    async fn past_attr(&self, id: NodeId) -> Result<(abi::Attr, Option<(i64, u32)>), Errno> {
        if id == TOP {
            // One link says that its directories are not counted.
            let mode = FileKind::Directory.mode_bits() | 0o555;
            return Ok((abi::Attr { ino: MARK, mode, nlink: 1, ..Default::default() }, None));
        }
        let attr = self.fs.snapshot_attr(file_of(id)).await.map_err(errno)?;
        Ok((abi::Attr { ino: id.0, ..to_wire(&attr) }, Some((attr.born.seconds(), attr.born.nanos()))))
    }

    async fn open_past(&self, file: SnapshotFile, OpenIn { flags, .. }: OpenIn) -> Answer {
        if rights_for(flags) & WRITE != 0 {
            return Err(Errno::ROFS);
        }
        // Such a program may have been replaced or disarmed for a reason.
        if flags & OPEN_FOR_EXEC != 0 && self.had_privileges(file).await.map_err(errno)? {
            return Err(Errno::ACCESS);
        }
        Ok(Reply::small(OpenOut {
            handle: HANDLE,
            flags: opened::KEEP_CACHE | opened::NO_FLUSH,
            ..Default::default()
        }))
    }

    async fn had_privileges(&self, file: SnapshotFile) -> Result<bool, Error> {
        let is_set_id = self.fs.snapshot_attr(file).await?.permissions & (libc::S_ISUID | libc::S_ISGID) != 0;
        match self.fs.snapshot_xattr(file, CAPABILITIES).await {
            Err(Error::NoAttribute) => Ok(is_set_id),
            found => found.map(|_| true),
        }
    }

    async fn list_past(&self, dir: NodeId, TransferIn { offset, size, .. }: TransferIn) -> Answer {
        let mut page = Vec::with_capacity(size as usize);
        let mut add = |id: NodeId, name: &[u8], kind: FileKind, next_offset| {
            let dirent =
                Dirent { ino: id.0, next_offset, name_len: name.len() as u32, kind: kind.mode_bits() >> 12 };
            add_to_page(&mut page, size, dirent, name)
        };
        if dir == TOP {
            let snapshots = self.fs.snapshots().await.map_err(errno)?;
            let dots = [(TOP, ".", 1), (NodeId(self.fs.root().block().0), "..", 2)];
            let names = snapshots
                .iter()
                .map(|it| (id_of(self.fs.snapshot_root(it.epoch)), &*it.name, 2 + u64::from(it.epoch.0)));
            let mut rest = dots.into_iter().chain(names).filter(|(_, _, next)| offset < *next);
            rest.all(|(id, name, next)| add(id, name.as_bytes(), FileKind::Directory, next));
        } else {
            let take = |Listed { name, file, kind, next }: Listed<'_>| {
                add(id_of(SnapshotFile { block: file.block(), ..file_of(dir) }), name, kind, next)
            };
            self.fs.snapshot_list(file_of(dir), offset, take).await.map_err(errno)?;
        }
        Ok(Reply::Data(page.into()))
    }

    async fn seek_in_past(
        &self,
        file: SnapshotFile,
        abi::LseekIn { offset, whence, .. }: abi::LseekIn,
    ) -> Answer {
        let seek = match whence {
            libc::SEEK_DATA => allmend_fs::Seek::Data,
            libc::SEEK_HOLE => allmend_fs::Seek::Hole,
            _ => return Err(Errno::INVAL),
        };
        self.fs.snapshot_seek(file, seek, offset).await.map(Reply::small).map_err(errno)
    }
}

/// Nobody can write there, so every shared lock is granted, and no exclusive one.
fn lock_in_past(opcode: Opcode, abi::LockIn { lock, .. }: abi::LockIn) -> Answer {
    match opcode {
        Opcode::Getlk => Ok(Reply::small(abi::FileLock { kind: libc::F_UNLCK, ..lock })),
        _ if lock.kind == libc::F_WRLCK => Err(Errno::ROFS),
        _ => Ok(Reply::Empty),
    }
}
