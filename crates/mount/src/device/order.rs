//! Puts the requests that several threads have read back in the kernel's order.
//!
//! The adapter relies on that order: a write-back or a `RELEASE` comes before the calls that follow it, and an `INTERRUPT`
//! after its request. The kernel numbers requests as it queues them, but a missing number may have been withdrawn or
//! answered, and cannot be waited for. Instead a request is held until every `read` that was under way when it arrived has
//! ended. Whatever was ahead of it in the queue is here by then.
//!
//! A thread that answers what it has read takes no lock, unless a request is being held.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard};

use allmend_fuse::protocol::abi::{InHeader, Opcode};
use allmend_fuse::{Offers, RESENT};
use bytes::Bytes;
use tokio::sync::Notify;
use zerocopy::FromBytes;

const THREADS_MAX: usize = Offers::THREADS_MAX;

#[derive(Default)]
pub struct Order {
    steps: [Steps; THREADS_MAX],
    is_closed: AtomicBool,
    is_holding: AtomicBool,
    lists: Mutex<Lists>,
    /// Notified when requests have become ready.
    pub arrival: Notify,
}

/// How often one thread has begun or ended a `read`, so it is odd during one. It has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
struct Steps(AtomicU64);

#[derive(Default)]
struct Lists {
    /// By their numbers.
    held: VecDeque<Held>,
    ready: VecDeque<Bytes>,
}

struct Held {
    number: u64,
    /// Every thread's steps when it arrived.
    steps: [u64; THREADS_MAX],
    request: Bytes,
}

impl Order {
    /// Must come before each `read` of `thread`, and [`Self::end_read`] after it. False if it may not read any more.
    pub fn begin_read(&self, thread: usize) -> bool {
        self.steps[thread].0.fetch_add(1, SeqCst);
        let is_closed = self.is_closed.load(SeqCst);
        if is_closed {
            self.end_read(thread, None);
        }
        !is_closed
    }

    /// Takes the `request` that the `read` has brought for the event loop, if any.
    pub fn end_read(&self, thread: usize, request: Option<Bytes>) {
        if let Some(request) = request {
            self.hold(request);
        }
        self.steps[thread].0.fetch_add(1, SeqCst);
        if self.is_holding.load(SeqCst) {
            self.release();
        }
    }

    /// Moves the requests that are in order to the end of `taken`.
    pub fn take(&self, taken: &mut VecDeque<Bytes>) {
        taken.append(&mut self.lists().ready);
    }

    /// Lets no `read` begin, waits for those under way, none of which blocks, and takes all that is left.
    pub fn close(&self, taken: &mut VecDeque<Bytes>) {
        self.is_closed.store(true, SeqCst);
        for Steps(steps) in &self.steps {
            let seen = steps.load(SeqCst);
            while seen % 2 == 1 && steps.load(SeqCst) == seen {
                std::thread::yield_now();
            }
        }
        let Lists { held, ready } = std::mem::take(&mut *self.lists());
        taken.extend(ready.into_iter().chain(held.into_iter().map(|held| held.request)));
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    fn lists(&self) -> MutexGuard<'_, Lists> {
        self.lists.lock().expect("a panic stops the node")
    }

    fn hold(&self, request: Bytes) {
        let (header, _) = InHeader::read_from_prefix(&request).expect("the kernel sends whole requests");
        // These have a queue of their own, which overtakes the other. They get their numbers only as they are read.
        let is_forget =
            matches!(Opcode::from_number(header.opcode), Some(Opcode::Forget | Opcode::BatchForget));
        // What the kernel sends again to a successor comes before all else too, in no order. Only its `INTERRUPT` is odd.
        let is_resent = header.unique & (RESENT | 1) == RESENT;
        let (number, mut lists) =
            (if is_forget || is_resent { 0 } else { header.unique & !RESENT }, self.lists());
        // In this order, a thread that is seen in its `read` sees that it must look here afterwards.
        self.is_holding.store(true, SeqCst);
        let steps = self.steps.each_ref().map(|Steps(steps)| steps.load(SeqCst));
        let index = lists.held.partition_point(|held| held.number <= number);
        lists.held.insert(index, Held { number, steps, request });
    }

    fn release(&self) {
        let mut lists = self.lists();
        let steps = self.steps.each_ref().map(|Steps(steps)| steps.load(SeqCst));
        let is_due =
            |held: &Held| held.steps.iter().zip(steps).all(|(&then, now)| then % 2 == 0 || now > then);
        let Some(last) = lists.held.iter().rposition(is_due) else { return };
        let Lists { held, ready } = &mut *lists;
        ready.extend(held.drain(..=last).map(|held| held.request));
        self.is_holding.store(!held.is_empty(), SeqCst);
        drop(lists);
        self.arrival.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use allmend_env::random;
    use zerocopy::IntoBytes;

    use super::*;

    fn request(opcode: Opcode, unique: u64) -> Bytes {
        Bytes::copy_from_slice(InHeader { opcode: opcode as u32, unique, ..Default::default() }.as_bytes())
    }

    fn numbers<'a>(requests: impl IntoIterator<Item = &'a Bytes>) -> Vec<u64> {
        let headers = requests.into_iter().map(|bytes| InHeader::read_from_prefix(bytes).unwrap().0);
        headers.filter(|header| header.opcode != Opcode::Forget as u32).map(|header| header.unique).collect()
    }

    /// A kernel's queue that is never empty for long, and a list of what has been taken from it for the event loop.
    #[derive(Default)]
    struct Queue {
        number: u64,
        waiting: VecDeque<u64>,
        taken: Vec<u64>,
    }

    impl Queue {
        fn read(&mut self) -> Option<Bytes> {
            for _ in 0..random() % 3 {
                self.number += 2;
                self.waiting.push_back(self.number);
            }
            if random().is_multiple_of(8) {
                self.number += 2;
                return Some(request(Opcode::Forget, self.number));
            }
            // The others are withdrawn by their callers, or answered by the thread.
            let number = self.waiting.pop_front().filter(|_| random().is_multiple_of(2))?;
            self.taken.push(number);
            Some(request(Opcode::Lookup, number))
        }
    }

    #[test]
    fn requests_come_out_as_they_were_queued_however_the_reads_overlap() {
        let (order, mut queue, mut taken, mut count) =
            (Order::default(), Queue::default(), VecDeque::new(), 0);
        // How far each thread has come: not begun, begun, or with the kernel's answer.
        let mut threads: [Option<Option<Option<Bytes>>>; 4] = Default::default();
        for _ in 0..200_000 {
            let thread = random() as usize % threads.len();
            threads[thread] = match threads[thread].take() {
                None => order.begin_read(thread).then_some(None),
                Some(None) => Some(Some(queue.read())),
                Some(Some(request)) => {
                    order.end_read(thread, request);
                    None
                }
            };
            order.take(&mut taken);
            for number in numbers(&std::mem::take(&mut taken)) {
                assert_eq!(number, queue.taken[count]);
                count += 1;
            }
            assert!(
                threads.iter().any(Option::is_some) || count == queue.taken.len(),
                "one is held for nothing"
            );
        }
    }

    #[test]
    fn closing_it_under_real_threads_loses_no_request_and_lets_none_be_read_afterwards() {
        for round in 0..300 {
            let (order, queue, mut taken) =
                (&Order::default(), &Mutex::new(Queue::default()), VecDeque::new());
            std::thread::scope(|scope| {
                for thread in 0..3 {
                    scope.spawn(move || {
                        while order.begin_read(thread) {
                            let request = queue.lock().unwrap().read();
                            order.end_read(thread, request);
                            std::thread::yield_now();
                        }
                    });
                }
                while taken.len() < round {
                    order.take(&mut taken);
                    std::thread::yield_now();
                }
                order.close(&mut taken);
            });
            assert_eq!(numbers(&taken), queue.lock().unwrap().taken);
        }
    }

    #[test]
    fn an_interrupt_waits_for_its_request() {
        let (order, mut taken) = (Order::default(), VecDeque::new());
        assert!(order.begin_read(0) && order.begin_read(1));
        order.end_read(1, Some(request(Opcode::Interrupt, 3)));
        order.take(&mut taken);
        assert!(taken.is_empty());
        order.end_read(0, Some(request(Opcode::Setlkw, 2)));
        order.take(&mut taken);
        assert_eq!(numbers(&taken), [2, 3]);
    }
}
