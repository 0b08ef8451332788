//! The requests that come of the node's own calls on its mount (`kernel/own_calls.rs`).
//!
//! Such a call is made for a request that is waiting, and that may hold a lock or keep one from going. So the way to the
//! inode is answered at once: it takes no lock, checks no right, and tells the kernel nothing that it may keep. So are the
//! requests with which the kernel checks permissions on that way. Only a `stat` that may move an open file's size needs a lock,
//! that of the file itself, and whoever waits for it holds none. A seek may be held for that `stat` (`cache/lowering.rs`), or for a cut (`cache/cuts.rs`).

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, now, sleep};
use rustix::io::Errno;

use crate::cache::inodes::Inode;
use crate::calls::xattrs::{last_acl, sized};
use crate::calls::{Adapter, Answer, errno};
use crate::protocol::abi::{Attr, Opcode, OpenIn, OpenOut, XattrIn, opened};
use crate::protocol::reply::{Reply, Timeout};
use crate::protocol::request::Request;

const HAND_OVER_POLL: Duration = Duration::from_millis(10);

/// After so long without a lease, the node keeps no inode locked for a cut. A job that waits for that lock cannot be killed.
const OUTAGE_MIN: Duration = Duration::from_millis(700);

/// A flush would wait for the file's write-backs, and on older kernels for its lock (`fuse_flush`).
const OWN_FILE: u32 = opened::KEEP_CACHE | opened::NO_FLUSH;

/// No handle has this descriptor's number, so its release closes nothing.
fn opened_as(flags: u32) -> Reply {
    Reply::small(OpenOut { flags, ..Default::default() })
}

/// No program sees this reply, so it can allow for a link that the kernel is about to take off.
fn to_ourselves(inode: &Inode, mut attributes: Attr, timeout: Timeout) -> Reply {
    attributes.nlink += u32::from(inode.attributes.is_losing_link.get());
    Reply::Attributes(attributes, [timeout])
}

/// The reply to those of a node's own requests that are the same for any inode, even one that it has disowned. The read gate
/// opens the file of each read that it lets through. If it could not, that read would get `EPERM`.
pub fn reply_for_any_inode(opcode: Opcode) -> Option<Reply> {
    match opcode {
        Opcode::Opendir => Some(opened_as(opened::KEEP_CACHE)),
        Opcode::Open => Some(opened_as(OWN_FILE | opened::DIRECT_IO)),
        // Not a `READ`: an empty answer would fill a page with zeros.
        Opcode::Flush | Opcode::Syncfs => Some(Reply::Empty),
        _ => None,
    }
}

impl Adapter {
    pub(in crate::calls) fn is_own_thread(&self, thread: u32) -> bool {
        self.cache.kernel.is_ours(thread) || self.following.is_walking(thread)
    }

    pub(in crate::calls) async fn own_call(&self, opcode: Opcode, request: &mut Request) -> Answer {
        if opcode == Opcode::Open && request.peek::<OpenIn>()?.flags & crate::OPEN_FOR_PAGES.bits() != 0 {
            return Ok(opened_as(OWN_FILE));
        } else if let Some(reply) = reply_for_any_inode(opcode) {
            return Ok(reply);
        }
        let (thread, inode) = (request.header.thread, &self.inode(request.inode())?);
        match opcode {
            Opcode::Getattr => {
                let is_stat = self.cache.kernel.is_own_stat(thread);
                if is_stat {
                    failpoint("fuse.own_stat.arrived").await;
                }
                if is_stat && let Some((attributes, timeout)) = self.cache.tell_to_end(inode) {
                    return Ok(to_ourselves(inode, attributes, timeout));
                }
                let is_regular = inode.attributes.told().mode & libc::S_IFMT == libc::S_IFREG;
                let (attributes, timeout) = match is_stat {
                    true if is_regular && self.cache.is_in_use(inode) && !inode.lacks_only_rights() => {
                        return inode.attributes.rights.answer_own_stat(self.own_stat(inode, thread)).await;
                    }
                    true if inode.attributes.rights.are_being_stored()
                        || inode.attributes.is_losing_link.get() =>
                    {
                        if self.cache.features.caches_reads {
                            inode.size.own_stat_answered();
                        }
                        self.cache.tell_to_store(inode, thread)
                    }
                    _ => self.cache.tell_again(inode),
                };
                Ok(to_ourselves(inode, attributes, timeout))
            }
            Opcode::Getxattr => {
                let XattrIn { size, .. } = request.take()?;
                self.cache.keep_no_acl(inode);
                sized(last_acl(inode)?.into(), size)
            }
            _ => {
                if opcode == Opcode::Lseek {
                    let is_in_outage = || now() >= self.fs.cluster().lease_end() + OUTAGE_MIN;
                    inode.keep_for_cuts(|| !self.is_serving() || is_in_outage()).await;
                }
                failpoint("fuse.own_call.before_refusal").await;
                Err(Errno::ACCESS)
            }
        }
    }

    /// The one reply that gives an open inode a smaller size.
    async fn own_stat(&self, inode: &Rc<Inode>, thread: u32) -> Answer {
        failpoint("fuse.own_stat.begin").await;
        inode.attributes.outlast_timeout().await;
        let _alone = self.cache.lowering(inode).await;
        loop {
            // With the lock that a fill needs, since this thread may come to wait for one while the lock stays.
            let is_mapped = inode.file.is_mapped();
            let attr = self.fs.getattr_locked(inode.file.id, is_mapped).await.map_err(errno)?;
            if !self.cache.is_in_use(inode) {
                return Err(Errno::AGAIN);
            } else if inode.size.may_be_above(attr.size) && self.is_quiet_for_hand_over() {
                sleep(HAND_OVER_POLL).await;
            } else if !inode.size.is_up_to(attr.size, false) {
                self.cache.approach(inode, attr.size, false).await;
            } else if !inode.file.receipts.are_in() {
                // A writer that has yet to run would raise the size again.
                inode.file.receipts.wait(&*self.cache.kernel).await;
            } else if is_mapped == inode.file.is_mapped() {
                let (attributes, timeout) = self.cache.tell_ourselves(inode, &attr, thread);
                return Ok(to_ourselves(inode, attributes, timeout));
            }
        }
    }
}
