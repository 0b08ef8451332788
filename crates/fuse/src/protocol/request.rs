//! A request as the kernel sent it, and a cursor over its arguments.
//!
//! A request too short for its opcode gives `EINVAL`, never a panic.

use bytes::{Buf, Bytes};
use rustix::io::Errno;
use zerocopy::FromBytes;

use super::abi::{CopyIn, InHeader, NodeId, Opcode, TransferIn, WRITE_CACHE};

#[derive(Clone)]
pub struct Request {
    pub header: InHeader,
    arguments: Bytes,
}

impl Request {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        Self::from_bytes(Bytes::copy_from_slice(bytes))
    }

    /// The same without a copy.
    pub fn from_bytes(mut arguments: Bytes) -> Option<Self> {
        let (header, _) = InHeader::read_from_prefix(&arguments).ok()?;
        arguments.advance(size_of::<InHeader>());
        let mut request = Self { header, arguments };
        // Newer kernels name whichever thread has sent the page off. It may be in the middle of a call of its own.
        // So it is with a release, which follows the last reply to a read-ahead in the name of the node's own thread.
        if request.is_write_back() || request.is_programs_release() {
            request.header.thread = 0;
        }
        // As for any other change, the request's inode is to be the one that changes. The kernel names the source.
        if request.opcode() == Some(Opcode::Copy) {
            request.header.node = request.peek().map_or(header.node, |copy: CopyIn| copy.to_node);
        }
        Some(request)
    }

    /// Whether it writes back pages that were dirtied through a mapping.
    pub fn is_write_back(&self) -> bool {
        self.opcode() == Some(Opcode::Write)
            && self.peek().is_ok_and(|write: TransferIn| write.flags & WRITE_CACHE != 0)
    }

    /// Whether it ends a descriptor of a program's. The node's own have the handle zero.
    fn is_programs_release(&self) -> bool {
        matches!(self.opcode(), Some(Opcode::Release | Opcode::Releasedir))
            && self.peek().is_ok_and(|handle: u64| handle != 0)
    }

    /// `None` for one that this program does not know.
    pub fn opcode(&self) -> Option<Opcode> {
        Opcode::from_number(self.header.opcode)
    }

    pub fn inode(&self) -> NodeId {
        NodeId(self.header.node)
    }

    /// All the arguments that have not been taken.
    pub fn rest(&self) -> &[u8] {
        &self.arguments
    }

    /// The next fixed-size argument, which stays to be taken.
    pub fn peek<T: FromBytes>(&self) -> Result<T, Errno> {
        T::read_from_prefix(&self.arguments).map(|(value, _)| value).map_err(|_| Errno::INVAL)
    }

    /// Takes the next fixed-size argument.
    pub fn take<T: FromBytes>(&mut self) -> Result<T, Errno> {
        let value = self.peek()?;
        self.arguments.advance(size_of::<T>());
        Ok(value)
    }

    /// Takes the next string, without its terminator.
    pub fn take_name(&mut self) -> Result<Bytes, Errno> {
        let len = self.arguments.iter().position(|&byte| byte == 0).ok_or(Errno::INVAL)?;
        let name = self.arguments.split_to(len);
        self.arguments.advance(1);
        Ok(name)
    }

    pub fn take_bytes(&mut self, len: u32) -> Result<Bytes, Errno> {
        if len as usize > self.arguments.len() {
            return Err(Errno::INVAL);
        }
        Ok(self.arguments.split_to(len as usize))
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::IntoBytes;

    use super::*;

    #[test]
    fn a_write_back_is_no_sign_of_the_thread_that_it_names() {
        let thread_of = |flags| {
            let header = InHeader { opcode: Opcode::Write as u32, thread: 7, ..Default::default() };
            let write = TransferIn { flags, ..Default::default() };
            Request::parse(&[header.as_bytes(), write.as_bytes()].concat()).unwrap().header.thread
        };
        assert_eq!([0, WRITE_CACHE].map(thread_of), [7, 0]);
    }

    #[test]
    fn only_the_release_of_the_nodes_own_descriptor_has_a_sender() {
        for opcode in [Opcode::Release, Opcode::Releasedir] {
            let header = InHeader { opcode: opcode as u32, thread: 7, ..Default::default() };
            let thread_of = |handle: u64| {
                Request::parse(&[header.as_bytes(), handle.as_bytes()].concat()).unwrap().header.thread
            };
            assert_eq!([0, 1].map(thread_of), [7, 0]);
        }
    }

    #[test]
    fn arguments_come_out_in_order_and_a_short_request_is_an_error() {
        let bytes = [InHeader::default().as_bytes(), 7u32.as_bytes(), b"name\0tail"].concat();
        let mut request = Request::parse(&bytes).unwrap();
        assert_eq!(request.take::<u32>(), Ok(7));
        assert_eq!(request.take_name().unwrap(), "name");
        assert_eq!(request.take_name(), Err(Errno::INVAL));
        assert_eq!(request.take::<u64>(), Err(Errno::INVAL));
        assert_eq!(request.take_bytes(5), Err(Errno::INVAL));
        assert_eq!(request.take_bytes(4).unwrap(), "tail");
        assert!(Request::parse(&bytes[..39]).is_none());
    }
}
