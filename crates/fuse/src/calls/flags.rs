//! The `ioctl`s of `chattr` and `lsattr`, which come in two dialects (`fuse_fileattr_get`, `fuse_fileattr_set`).

use allmend_fs::FileFlags;
use rustix::io::Errno;
use rustix::ioctl::opcode;
use zerocopy::IntoBytes;

use super::{Adapter, Answer, errno};
use crate::cache::inodes::Inode;
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// `struct fsxattr`: the flags, and then settings that only XFS has.
type Extended = [u32; 7];
/// `struct fuse_ioctl_in`. The fourth word is the command.
type IoctlIn = [u32; 8];
/// `struct fuse_ioctl_out` of a call that returns 0.
const SUCCESS: [u32; 4] = [0; 4];

const GET: u32 = opcode::read::<libc::c_long>(b'f', 1);
const SET: u32 = opcode::write::<libc::c_long>(b'f', 2);
const GET_EXTENDED: u32 = opcode::read::<Extended>(b'X', 31);
const SET_EXTENDED: u32 = opcode::write::<Extended>(b'X', 32);

/// Each flag with its `FS_*_FL` and its `FS_XFLAG_*`.
const BITS: [(FileFlags, [u32; 2]); 4] = [
    (FileFlags::IMMUTABLE, [0x10, 0x08]),
    (FileFlags::APPEND_ONLY, [0x20, 0x10]),
    (FileFlags::NO_DUMP, [0x40, 0x80]),
    (FileFlags::NO_ACCESS_TIME, [0x80, 0x40]),
];

/// Whether an `IOCTL` is about flags. Most are a program's question whether its file is a terminal.
pub fn is_about_flags(request: &Request) -> bool {
    request.peek().is_ok_and(|it: IoctlIn| matches!(it[3], GET | SET | GET_EXTENDED | SET_EXTENDED))
}

/// Whether an `IOCTL` sets them.
pub fn sets_flags(request: &Request) -> bool {
    request.peek().is_ok_and(|it: IoctlIn| matches!(it[3], SET | SET_EXTENDED))
}

impl Adapter {
    pub(super) async fn flags(&self, inode: &Inode, request: &mut Request) -> Answer {
        let (sets, command) = (sets_flags(request), request.take::<IoctlIn>()?[3]);
        let is_extended = matches!(command, GET_EXTENDED | SET_EXTENDED);
        let bits = BITS.map(|(flag, bits)| (flag, bits[usize::from(is_extended)]));
        let to_word =
            |flags: FileFlags| bits.iter().filter(|it| flags.contains(it.0)).map(|it| it.1).sum::<u32>();
        let mut reply = SUCCESS.to_vec();
        if sets {
            let word: u32 = request.take()?;
            let flags = FileFlags::from_iter(bits.iter().filter(|it| word & it.1 != 0).map(|it| it.0));
            let is_known = to_word(flags) == word && (!is_extended || request.take::<[u32; 4]>()? == [0; 4]);
            if !is_known || !self.set_flags(inode, flags, request).await? {
                return Err(Errno::OPNOTSUPP);
            }
        } else {
            let mut words = Extended::default();
            words[0] = to_word(self.fs.permissions(inode.file.id).await.map_err(errno)?.flags);
            reply.extend(if is_extended { &words[..] } else { &words[..1] });
        }
        Ok(Reply::Data(reply.as_bytes().to_vec().into()))
    }

    async fn set_flags(&self, inode: &Inode, flags: FileFlags, request: &Request) -> Result<bool, Errno> {
        // Stores that were made before this call must not be refused after it.
        let _changing = match inode.file.id.is_directory() {
            true => None,
            false => Some(self.changing(&inode.file, Some(crate::cache::pages::WHOLE_FILE)).await?),
        };
        let is_set =
            self.fs.set_flags_for(inode.file.id, flags, &self.sender(request)).await.map_err(errno)?;
        self.cache.expire_attributes(&inode.file).await;
        self.confirm_change([inode.file.id]).await;
        Ok(is_set)
    }
}
