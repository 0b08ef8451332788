//! Hiding a file's end while its node is silent.
//!
//! At `i_size`, `splice` and an asynchronous read find an end without a request, however long ago other nodes have moved
//! it. So the [`watchdog`](super::watchdog) raises that size out of reach, and they have to ask. The node may come back,
//! and have been stopped anywhere, so the two agree on each inode through one word:
//!
//! - **The size is raised only once the inode has no pages,** or the last would show zeros past the true end. A node that
//!   looks at the word before then calls the raise off, since it may be about to fill one.
//! - **It is not raised while the node keeps it in sight,** for a call that would take it for the file's.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

// The word's lowest bits are the phase. Above them is the number of the sweep, and in the upper half that of the keepers.
const PHASE: u64 = 3;
const DROPPING: u64 = 1;
const RAISING: u64 = 2;
const RAISED: u64 = 3;
const KEEPER: u64 = 1 << 32;

/// What has become of one inode's size. Zeros are a valid one.
#[derive(Default)]
pub struct End(AtomicU64);

impl End {
    /// The watchdog's part. A `drop_pages` of an earlier `sweep` may still be blocked, and must not count for this one.
    pub fn hide(&self, sweep: u64, drop_pages: impl FnOnce(), raise_size: impl FnOnce()) {
        let dropping = (sweep << 2 | DROPPING) % KEEPER;
        let is_free = |word| word < KEEPER && word & PHASE <= DROPPING;
        let has_begun = self.0.fetch_update(SeqCst, SeqCst, |word| is_free(word).then_some(dropping)).is_ok();
        drop_pages();
        if has_begun && self.0.compare_exchange(dropping, RAISING, SeqCst, SeqCst).is_ok() {
            raise_size();
            self.0.fetch_or(RAISED, SeqCst);
        }
    }

    /// Whether the size may have been raised since the last look, or is about to be. If not, it will be only once the
    /// pages have been dropped anew.
    pub fn look(&self) -> bool {
        let clear = |word| matches!(word & PHASE, DROPPING | RAISED).then_some(word / KEEPER * KEEPER);
        let (Ok(word) | Err(word)) = self.0.fetch_update(SeqCst, SeqCst, clear);
        word & PHASE >= RAISING
    }

    /// Whether a raise may yet come that can no longer be called off.
    pub fn is_being_raised(&self) -> bool {
        self.0.load(SeqCst) & PHASE == RAISING
    }

    /// Lets no raise begin until [`End::release`].
    pub fn keep(&self) {
        self.0.fetch_add(KEEPER, SeqCst);
    }

    /// Undoes one [`End::keep`].
    pub fn release(&self) {
        self.0.fetch_sub(KEEPER, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_node_hears_of_a_raise_until_it_has_ended() {
        let end = End::default();
        end.hide(1, || {}, || assert!(end.look() && end.look() && end.is_being_raised()));
        assert_eq!([end.is_being_raised(), end.look(), end.look()], [false, true, false]);
    }

    #[test]
    fn no_raise_follows_a_drop_that_the_node_may_have_undone() {
        let (end, raise) = (End::default(), || panic!("it was raised"));
        end.hide(1, || assert!(!end.look()), raise);
        end.hide(2, || end.keep(), raise);
        end.hide(3, || {}, raise);
        end.release();
        let come_back_and_fall_silent = || {
            end.look();
            end.0.store(5 << 2 | DROPPING, SeqCst);
        };
        end.hide(4, come_back_and_fall_silent, raise);
    }
}
