//! Extended attributes, among them ACLs and the node's counters.

use allmend_fs::SetXattr;
use rustix::io::Errno;
use serde_json::{Map, Value, json};

use super::{Answer, Calls, errno};
use crate::STATS_ATTRIBUTE;
use crate::cache::nodes::Node;
use crate::kernel::abi::{Inode, Opcode, SETXATTR_KILL_SGID, SizeOut, XattrIn, feature};
use crate::kernel::device::Reply;
use crate::kernel::request::Request;

const ACL_PREFIX: &[u8] = b"system.posix_acl_";

/// The kernel knows who may set these. It would let anybody set any other.
const NAMESPACES: [&[u8]; 4] = [b"user.", b"trusted.", b"security.", ACL_PREFIX];

/// Room for the counters to grow between asking for their length and reading them.
const STATS_SLACK_BYTES: usize = 1024;

impl Calls {
    pub(super) async fn getxattr(&self, node: &Node, request: &mut Request) -> Answer {
        let XattrIn { size, .. } = request.take()?;
        let name = request.take_name()?;
        if is_stats(node, &name) {
            let stats = self.stats(1).to_string().into_bytes();
            return if size == 0 { Ok(length(stats.len() + STATS_SLACK_BYTES)) } else { sized(stats, size) };
        }
        let value = self.fs.getxattr(node.file, &name).await;
        if name.starts_with(ACL_PREFIX) && !node.attributes_live.get() {
            node.acl_unguarded.set(true);
        }
        sized(value.map_err(errno)?, size)
    }

    pub(super) async fn listxattr(&self, node: &Node, request: &mut Request) -> Answer {
        let XattrIn { size, .. } = request.take()?;
        let names = self.fs.listxattr(node.file).await.map_err(errno)?;
        let visible = names.iter().filter(|name| request.header.uid == 0 || !name.starts_with(b"trusted."));
        sized(visible.flat_map(|name| name.iter().copied().chain([0])).collect(), size)
    }

    pub(super) async fn setxattr(&self, node: &Node, request: &mut Request) -> Answer {
        let XattrIn { size, flags } = request.take()?;
        let [more_flags, _padding] =
            if self.features & feature::SETXATTR_EXT != 0 { request.take::<[u32; 2]>()? } else { [0; 2] };
        let (name, value) = (request.take_name()?, request.take_bytes(size)?);
        let how = match flags as libc::c_int {
            0 => SetXattr::Either,
            libc::XATTR_CREATE => SetXattr::Create,
            libc::XATTR_REPLACE => SetXattr::Replace,
            _ => return Err(Errno::INVAL),
        };
        if is_stats(node, &name) {
            return Err(Errno::PERM);
        }
        if !NAMESPACES.iter().any(|prefix| name.starts_with(prefix)) {
            return Err(Errno::OPNOTSUPP);
        }
        self.refuse_guessed_owner(node).await?;
        let sender = self
            .sender(request, name.starts_with(ACL_PREFIX))
            .outsider_if(more_flags & SETXATTR_KILL_SGID != 0);
        self.fs.setxattr_for(node.file, &name, &value, how, &sender).await.map_err(errno)?;
        Ok(Reply::Empty)
    }

    pub(super) async fn removexattr(&self, node: &Node, request: &mut Request) -> Answer {
        let name = request.take_name()?;
        self.refuse_guessed_owner(node).await?;
        let sender = self.sender(request, name.starts_with(ACL_PREFIX));
        self.fs.removexattr_for(node.file, &name, &sender).await.map_err(errno)?;
        Ok(Reply::Empty)
    }

    /// The file system's counters, with ours under `fuse`. They leave out the `own_calls` that ask for them.
    pub fn stats(&self, own_calls: usize) -> Value {
        let calls: Map<_, _> = (0..)
            .zip(&self.counts)
            .filter_map(|(number, count)| Some((Opcode::from_number(number)?, count.get())))
            .map(|(opcode, count)| (format!("{opcode:?}").to_lowercase(), count.into()))
            .collect();
        let counters = &self.cache.counters;
        let mut stats = json!(self.fs.stats());
        stats["fuse"] = json!({
            "calls": calls,
            "inodes": self.cache.nodes.borrow().len(),
            "open": self.open.borrow().len(),
            "unanswered": self.unanswered.get() - own_calls,
            "io_errors": self.io_errors.get(),
            "attributes_expired": counters.attributes_expired.get(),
            "checked_by_outline": counters.checked_by_outline.get(),
            "names_checked": counters.names_checked.get(),
            "names_dropped": counters.names_dropped.get(),
            "callers_sent_back": counters.callers_sent_back.get(),
            "names_waited_out": counters.names_waited_out.get(),
            "pages_dropped": counters.pages_dropped.get(),
        });
        stats
    }
}

fn is_stats(node: &Node, name: &[u8]) -> bool {
    node.inode == Inode::ROOT && name == STATS_ATTRIBUTE.as_bytes()
}

/// A caller with no room is asking how much it needs.
fn sized(value: Vec<u8>, room: u32) -> Answer {
    match room as usize {
        0 => Ok(length(value.len())),
        room if room < value.len() => Err(Errno::RANGE),
        _ => Ok(Reply::Data(value.into())),
    }
}

fn length(bytes: usize) -> Reply {
    Reply::small(SizeOut { size: bytes as u32, ..Default::default() })
}
