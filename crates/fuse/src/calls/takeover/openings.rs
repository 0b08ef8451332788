//! The opens that have made their files, and may not have returned.
//!
//! The kernel goes on to check the new file (`may_open`). If that has been freed while no node was there, `ESTALE` would have it
//! start the call again, and make the file a second time. So the check says `EIO`, like any change that fails though it was made.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::Succession;
use super::descriptors::Descriptor;
use crate::calls::Answer;
use crate::protocol::abi::{NodeId, Opcode};
use crate::protocol::request::Request;

/// The handle and the inode of each, by thread.
#[derive(Default)]
pub(super) struct Openings(RefCell<FxHashMap<u32, (u64, NodeId)>>);

impl Openings {
    pub fn begin(&self, thread: u32, descriptor: Descriptor) {
        descriptor.set_opening(true);
        self.0.borrow_mut().insert(thread, (descriptor.handle(), descriptor.inode()));
    }

    pub fn release(&self, handle: u64) {
        self.0.borrow_mut().retain(|_, (opened, _)| *opened != handle);
    }
}

impl Succession {
    /// Takes the `answer` to any `request`. Nothing of an open follows its thread's next one.
    pub(super) fn end_opening(&self, request: &Request, answer: Answer) -> Answer {
        let Some((handle, inode)) = self.openings.0.borrow_mut().remove(&request.header.thread) else {
            return answer;
        };
        self.descriptors.borrow().get(&handle).inspect(|it| it.set_opening(false));
        let is_check = request.opcode() == Some(Opcode::Getattr) && request.inode() == inode;
        answer.map_err(|errno| if is_check && errno == Errno::STALE { Errno::IO } else { errno })
    }
}
