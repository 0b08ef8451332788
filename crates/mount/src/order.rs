//! Puts the requests that several threads have read back in the kernel's order.
//!
//! The adapter relies on that order: a `RELEASE` comes before the calls that follow the `close`, and an `INTERRUPT`
//! after its request. The kernel numbers requests as it queues them, but leaves gaps, so a missing number cannot
//! simply be waited for. Instead a request is held until it is the very next, or until every `read` that began
//! before its own ended has ended too. Whatever was ahead of it in the queue is here by then.

use std::collections::VecDeque;

use allmend_fuse::kernel::abi::{InHeader, Opcode};
use bytes::Bytes;
use zerocopy::FromBytes;

/// Requests have even numbers. An `INTERRUPT` has that of its request, plus one.
const NUMBER_STEP: u64 = 2;

/// Stands for one `read`. They are given out in order, just before it begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// A request, and the `read` that brought it.
type Received = (Ticket, Bytes);

#[derive(Default)]
pub struct Order {
    next_ticket: Ticket,
    /// Oldest first.
    under_way: Vec<Ticket>,
    /// By their numbers.
    held: VecDeque<Held>,
    last_number: u64,
    /// What may be answered, in this order.
    pub ready: VecDeque<Received>,
}

struct Held {
    number: u64,
    /// The first ticket that was given out after its `read` had ended.
    later: Ticket,
    request: Received,
}

impl Order {
    pub fn next_ticket(&self) -> Ticket {
        self.next_ticket
    }

    pub fn begin_read(&mut self) -> Ticket {
        let ticket = self.next_ticket;
        self.next_ticket.0 += 1;
        self.under_way.push(ticket);
        ticket
    }

    pub fn end_read(&mut self, ticket: Ticket, request: Option<Bytes>) {
        self.under_way.retain(|other| *other != ticket);
        if let Some(request) = request {
            self.add((ticket, request));
        }
        let oldest = self.under_way.first().copied().unwrap_or(self.next_ticket);
        let mut due = self.held.iter().rposition(|held| held.later <= oldest).map_or(0, |index| index + 1);
        while let Some(held) =
            self.held.pop_front_if(|held| due > 0 || held.number <= self.last_number + NUMBER_STEP)
        {
            due = due.saturating_sub(1);
            self.last_number = self.last_number.max(held.number - held.number % NUMBER_STEP);
            self.ready.push_back(held.request);
        }
    }

    /// Whether a `read` that began before `ticket` is under way, or has left its request here.
    pub fn has_any_before(&self, ticket: Ticket) -> bool {
        let requests = self.held.iter().map(|held| &held.request).chain(&self.ready);
        self.under_way.iter().chain(requests.map(|(ticket, _)| ticket)).any(|other| *other < ticket)
    }

    fn add(&mut self, request: Received) {
        let (header, _) = InHeader::read_from_prefix(&request.1).expect("the kernel sends whole requests");
        // These have a queue of their own, which keeps no order with the other. They get their numbers when read.
        if matches!(Opcode::from_number(header.opcode), Some(Opcode::Forget | Opcode::BatchForget)) {
            return self.ready.push_back(request);
        }
        let index = self.held.partition_point(|held| held.number <= header.unique);
        self.held.insert(index, Held { number: header.unique, later: self.next_ticket, request });
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use zerocopy::IntoBytes;

    use super::*;

    fn request(opcode: Opcode, unique: u64) -> Bytes {
        Bytes::copy_from_slice(InHeader { opcode: opcode as u32, unique, ..Default::default() }.as_bytes())
    }

    fn numbers<'a>(requests: impl IntoIterator<Item = &'a Bytes>) -> Vec<u64> {
        let headers = requests.into_iter().map(|bytes| InHeader::read_from_prefix(bytes).unwrap().0);
        headers.filter(|header| header.opcode != Opcode::Forget as u32).map(|header| header.unique).collect()
    }

    /// How far one thread has come in its `read`.
    enum Reader {
        Idle,
        Begun(Ticket),
        Copying(Ticket, Option<Bytes>),
    }

    proptest! {
        /// Steps 0 to 3 move a reader on. The others queue a request, withdraw one, or queue a `FORGET`.
        #[test]
        fn requests_come_out_as_they_were_queued(steps in prop::collection::vec(0..8usize, 0..300)) {
            let (mut order, mut readers) = (Order::default(), [const { Reader::Idle }; 4]);
            let (mut queue, mut taken, mut number, mut has_forget) = (VecDeque::new(), Vec::new(), 0, false);
            let mut next_number = || { number += NUMBER_STEP; number };
            for step in steps {
                match step {
                    4 | 5 => queue.push_back(request(Opcode::Lookup, next_number())),
                    6 => _ = queue.pop_back(),
                    7 => has_forget = true,
                    _ => readers[step] = match std::mem::replace(&mut readers[step], Reader::Idle) {
                        Reader::Idle => Reader::Begun(order.begin_read()),
                        Reader::Begun(ticket) if std::mem::take(&mut has_forget) => {
                            Reader::Copying(ticket, Some(request(Opcode::Forget, next_number())))
                        }
                        Reader::Begun(ticket) => {
                            taken.extend(queue.front().cloned());
                            Reader::Copying(ticket, queue.pop_front())
                        }
                        Reader::Copying(ticket, request) => {
                            order.end_read(ticket, request);
                            Reader::Idle
                        }
                    },
                }
                let ready = numbers(order.ready.iter().map(|(_, request)| request));
                prop_assert!(numbers(&taken).starts_with(&ready));
                prop_assert!(!order.under_way.is_empty() || ready.len() == taken.len());
            }
        }
    }

    #[test]
    fn an_interrupt_waits_for_its_request_and_the_very_next_request_for_nothing() {
        let mut order = Order::default();
        let [stuck, first, second] = [(); 3].map(|()| order.begin_read());
        order.end_read(second, Some(request(Opcode::Interrupt, 3)));
        assert!(order.ready.is_empty());
        order.end_read(first, Some(request(Opcode::Setlkw, 2)));
        assert_eq!(numbers(order.ready.iter().map(|(_, request)| request)), [2, 3]);
        order.ready.clear();
        assert!(order.has_any_before(first) && !order.has_any_before(stuck));
    }
}
