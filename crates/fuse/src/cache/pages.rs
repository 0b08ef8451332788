//! Drops a file's pages from the kernel without waiting for the requests that wait for us.
//!
//! Dropping a page waits for its lock, which an unanswered `READ` or `WRITE` may hold; and that
//! request may be waiting for the very cluster lock that is being given up. But a page locked for
//! a request holds nothing yet, and will be filled under a later lock. So pages are dropped
//! *around* the unanswered requests, starting again whenever another arrives.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use allmend_env::timeout;
use futures::future::join_all;
use tokio::sync::Notify;

use crate::kernel::abi::Inode;
use crate::kernel::notifier::Notifier;

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// How long dropping one page may take before we conclude that its request has it locked.
const PATIENCE: Duration = Duration::from_millis(50);

/// The pages that one file's unanswered requests may have locked.
#[derive(Default)]
pub struct LockedPages {
    claims: RefCell<Vec<Claim>>,
    arrival: Notify,
}

#[derive(Clone, PartialEq, Eq)]
struct Claim {
    bytes: Range<u64>,
    /// Otherwise it is either locked and empty, or unlocked and in need of dropping.
    certain: bool,
}

/// Held for as long as a request is unanswered.
pub struct Locked<'a>(&'a LockedPages, Claim);

impl LockedPages {
    /// A read locks every page that it fills.
    pub fn reading(&self, bytes: Range<u64>) -> Locked<'_> {
        self.claim(bytes, true)
    }

    /// A write keeps at most its last page locked: if it fills only part of it, and the rest was not cached.
    pub fn writing(&self, bytes: Range<u64>) -> Locked<'_> {
        self.claim(bytes.end.saturating_sub(1)..bytes.end, false)
    }

    fn claim(&self, bytes: Range<u64>, certain: bool) -> Locked<'_> {
        let page = rustix::param::page_size() as u64;
        let claim = Claim { bytes: bytes.start / page * page..bytes.end.next_multiple_of(page), certain };
        self.claims.borrow_mut().push(claim.clone());
        self.arrival.notify_waiters();
        Locked(self, claim)
    }

    /// Returns once no page of the file holds anything. Relies on no request being answered meanwhile.
    pub async fn drop_all_others(&self, notifier: &Notifier, inode: Inode) {
        loop {
            let arrival = self.arrival.notified();
            let claims = self.claims.borrow().clone();
            let pass = async {
                let around = gaps(claims.iter().map(|claim| claim.bytes.clone()).collect());
                join_all(around.into_iter().map(|bytes| notifier.drop_pages(inode, bytes))).await;
                for claim in claims.iter().filter(|claim| !claim.certain) {
                    let _ = timeout(PATIENCE, notifier.drop_pages(inode, claim.bytes.clone())).await;
                }
            };
            // A pass that is left blocked ends, harmlessly, when its request is answered.
            tokio::select! {
                biased;
                () = pass => return,
                () = arrival => {}
            }
        }
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        let mut claims = self.0.claims.borrow_mut();
        let index = claims.iter().position(|claim| *claim == self.1).expect("a claim is removed once");
        claims.swap_remove(index);
    }
}

/// The parts of a file that none of `taken` covers.
fn gaps(mut taken: Vec<Range<u64>>) -> Vec<Range<u64>> {
    taken.sort_by_key(|range| range.start);
    let mut gaps = Vec::new();
    let mut next = 0;
    for range in taken {
        if range.start > next {
            gaps.push(next..range.start);
        }
        next = next.max(range.end);
    }
    gaps.push(next..WHOLE_FILE.end);
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_avoid_every_request_and_cover_everything_else() {
        assert_eq!(gaps(vec![]), [WHOLE_FILE]);
        assert_eq!(gaps(vec![20..30, 0..4, 8..40, 40..44]), [4..8, 44..u64::MAX]);
    }
}
