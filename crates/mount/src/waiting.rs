//! The requests that have been read, and wait for the event loop.
//!
//! When that is saturated, each would wait for one request of every other caller. But every path is walked by
//! lookups, which are cheap, and a `FLUSH` ends work that has been paid for. So those two have an *express* queue.
//!
//! Order matters only to a call that follows one which the kernel has not waited for. Neither of the two depends on
//! a `RELEASE`, nor on a transfer that another thread has under way. So they may pass all but their own thread's requests.

use std::collections::VecDeque;

use allmend_fuse::kernel::abi::{InHeader, Opcode};
use bytes::Bytes;
use zerocopy::FromBytes;

/// The most express requests to serve between two others. They cost about a tenth as much.
const EXPRESS_RUN_MAX: u32 = 4;

/// Requests, each with a tag.
pub struct Waiting<T> {
    express: VecDeque<Entry<T>>,
    ordinary: VecDeque<Entry<T>>,
    express_run: u32,
}

struct Entry<T> {
    thread: u32,
    number: u64,
    tag: T,
    request: Bytes,
}

impl<T> Default for Waiting<T> {
    fn default() -> Self {
        Self { express: VecDeque::new(), ordinary: VecDeque::new(), express_run: 0 }
    }
}

impl<T> Waiting<T> {
    /// Adds the request that is next in the kernel's order.
    pub fn push(&mut self, tag: T, request: Bytes) {
        let (header, _) = InHeader::read_from_prefix(&request).expect("the kernel sends whole requests");
        let (thread, number) = (header.thread, header.unique);
        let is_express = match Opcode::from_number(header.opcode) {
            // All threads outside our PID namespace are called 0.
            Some(Opcode::Lookup | Opcode::Flush) => {
                thread != 0 && self.ordinary.iter().all(|earlier| earlier.thread != thread)
            }
            Some(Opcode::Interrupt) => self.express.iter().any(|earlier| earlier.number + 1 == number),
            _ => false,
        };
        let queue = if is_express { &mut self.express } else { &mut self.ordinary };
        queue.push_back(Entry { thread, number, tag, request });
    }

    /// Takes the one whose turn it is.
    pub fn pop(&mut self) -> Option<Bytes> {
        let is_express =
            !self.express.is_empty() && (self.express_run < EXPRESS_RUN_MAX || self.ordinary.is_empty());
        self.express_run = if is_express { self.express_run.saturating_add(1) } else { 0 };
        let queue = if is_express { &mut self.express } else { &mut self.ordinary };
        queue.pop_front().map(|entry| entry.request)
    }

    /// Whether there are requests, none of which is express.
    pub fn has_only_ordinary(&self) -> bool {
        self.express.is_empty() && !self.ordinary.is_empty()
    }

    /// The tags of all.
    pub fn tags(&self) -> impl Iterator<Item = &T> {
        self.express.iter().chain(&self.ordinary).map(|entry| &entry.tag)
    }
}

#[cfg(test)]
mod tests {
    use Opcode::{Create, Flush, Interrupt, Lookup, Read};
    use zerocopy::IntoBytes;

    use super::*;

    fn served(requests: &[(Opcode, u32, u64)]) -> Vec<u64> {
        let mut waiting = Waiting::default();
        for &(opcode, thread, unique) in requests {
            let header = InHeader { opcode: opcode as u32, thread, unique, ..Default::default() };
            waiting.push((), Bytes::copy_from_slice(header.as_bytes()));
        }
        let number = |request: Bytes| InHeader::read_from_prefix(&request).unwrap().0.unique;
        std::iter::from_fn(|| waiting.pop().map(number)).collect()
    }

    #[test]
    fn lookups_and_flushes_pass_only_the_requests_of_other_threads() {
        assert_eq!(served(&[(Read, 7, 2), (Lookup, 7, 4), (Lookup, 0, 6), (Flush, 8, 8)]), [8, 2, 4, 6]);
    }

    #[test]
    fn lookups_starve_nothing_and_are_not_passed_by_their_interrupts() {
        let mut requests: Vec<_> = (1..=5).map(|thread| (Lookup, thread, 2 * u64::from(thread))).collect();
        requests.extend([(Interrupt, 0, 11), (Create, 9, 12)]);
        assert_eq!(served(&requests), [2, 4, 6, 8, 12, 10, 11]);
    }
}
