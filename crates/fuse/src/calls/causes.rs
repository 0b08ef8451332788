//! Counts requests by their cause. For trials only.

use allmend_env::trial::tally;
use allmend_env::trial;

use super::{Adapter, Answer};
use crate::protocol::abi::{NodeId, Opcode};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

impl Adapter {
    pub(super) fn cause_of(&self, opcode: Opcode, request: &Request) -> &'static str {
        if !trial!("count") {
            return "";
        } else if self.cache.kernel.is_ours(request.header.thread) {
            return "own";
        }
        let Ok(inode) = self.inode(request.inode()) else { return "" };
        let file = inode.file.id;
        match opcode {
            Opcode::Getxattr if request.rest().ends_with(b"capability\0") => "caps",
            Opcode::Getattr | Opcode::Getxattr => match () {
                () if !file.is_directory() => "file",
                () if inode.id == NodeId::ROOT => "root",
                () if self.fs.is_hot(file) => "hot",
                () if inode.attributes.is_young() => "new",
                () => "gate",
            },
            Opcode::Lookup => {
                let name = (inode.id, request.clone().take_name().unwrap_or_default());
                if self.known_as(&name).is_some() { "again" } else { "first" }
            }
            _ => "",
        }
    }
}

pub fn count(opcode: Opcode, cause: &'static str, answer: &Answer) {
    let is_absent = !matches!(answer, Ok(Reply::Entry(entry)) if entry.inode().0 != 0);
    match (opcode, cause) {
        (_, "") => {}
        (_, "own") => tally("own", "all"),
        (Opcode::Getattr, _) => tally(match answer {
            Ok(Reply::Attributes(_, [it])) if it.length.is_zero() => "getattr-none",
            Ok(Reply::Attributes(_, [it])) if it.length.as_millis() <= 40 => "getattr-short",
            _ => "getattr-long",
        }, cause),
        (Opcode::Getxattr, _) => tally("getxattr", cause),
        _ => tally("lookup", if is_absent { "absent" } else { cause }),
    }
}
