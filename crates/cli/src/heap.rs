//! The allocator: mimalloc, and in front of it the blocks that the event loop has just freed.
//!
//! A node is woken for a few microseconds at a time, and mostly waits for memory. mimalloc keeps the heap in huge pages, and uses
//! large buffers again. But it hands out every other block of a page before one that has been freed, so each allocation misses the
//! caches, and a request makes about ten. See `journal/decisions/cold-caches.md`.
//!
//! **A small block is always asked for with the size of its class,** on any thread. So each can stand for any other of that class.

#![allow(unsafe_code, reason = "an allocator cannot be safe code")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{copy_nonoverlapping, null_mut};

use mimalloc::MiMalloc;

/// The alignment of every small block, and the step between the smallest classes.
const ALIGNMENT: usize = 16;
const SMALL_BYTES_MAX: usize = 16 << 10;
const CLASSES: usize = 36;

/// With their count they fill two lines of the cache. The spares of all classes take 1.6 MiB at most.
const SPARES_MAX: usize = 15;

#[global_allocator]
static HEAP: Heap = Heap;

struct Heap;

/// The freed blocks of one class, the latest last.
#[repr(C, align(64))]
struct Spares {
    count: Cell<u32>,
    /// Zero on a thread that keeps none.
    room: Cell<u32>,
    blocks: [Cell<*mut u8>; SPARES_MAX],
}

thread_local! {
    static SPARES: [Spares; CLASSES] = const {
        [const { Spares { count: Cell::new(0), room: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; SPARES_MAX] } };
            CLASSES]
    };
}

/// Has this thread keep spares. It must last as long as the process, since nothing frees them.
pub fn keep_spares() {
    SPARES.with(|all| all.iter().for_each(|spares| spares.room.set(SPARES_MAX as u32)));
}

/// A size of small blocks. There are four for each doubling from 64 bytes on, as in mimalloc, so the rounding wastes nothing more.
#[derive(Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let last = layout.size().wrapping_sub(1);
        (last < SMALL_BYTES_MAX && layout.align() <= ALIGNMENT).then(|| {
            let doublings = (last | 64).ilog2() as usize - 6;
            let steps = last / (ALIGNMENT << doublings);
            Self { index: 4 * doublings + steps, bytes: (steps + 1) * (ALIGNMENT << doublings) }
        })
    }

    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.bytes, ALIGNMENT) }
    }

    #[inline(never)]
    fn take(self) -> *mut u8 {
        let spare = SPARES.with(|all| {
            let spares = &all[self.index];
            spares.count.set(spares.count.get().checked_sub(1)?);
            Some(spares.blocks[spares.count.get() as usize].get())
        });
        // SAFETY: no class is of zero bytes.
        spare.unwrap_or_else(|| unsafe { MiMalloc.alloc(self.layout()) })
    }

    /// # Safety
    /// `block` is of this class, and is not used again.
    #[inline(never)]
    unsafe fn give_back(self, block: *mut u8) {
        SPARES.with(|all| {
            let (spares, count) = (&all[self.index], all[self.index].count.get());
            if count < spares.room.get() {
                spares.blocks[count as usize].set(block);
                spares.count.set(count + 1);
            } else {
                // SAFETY: mimalloc has made it with this layout.
                unsafe { MiMalloc.dealloc(block, self.layout()) }
            }
        });
    }
}

// SAFETY: a block is at least as large and as aligned as any layout of its class, and a spare is handed out once.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller vouches for the layout.
        Class::of(layout).map_or_else(|| unsafe { MiMalloc.alloc(layout) }, Class::take)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block was allocated with this layout, and so is of its class.
        unsafe {
            match Class::of(layout) {
                Some(class) => class.give_back(block),
                None => MiMalloc.dealloc(block, layout),
            }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for both sizes. A new block overlaps no other.
        unsafe {
            let new = Layout::from_size_align_unchecked(bytes, old.align());
            match (Class::of(old), Class::of(new)) {
                (None, None) => MiMalloc.realloc(block, old, bytes),
                (old_class, new_class) if old_class == new_class => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        copy_nonoverlapping(block, moved, bytes.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_small_size_has_the_least_class_that_holds_it() {
        let class = |bytes| Class::of(Layout::from_size_align(bytes, 1).unwrap());
        let mut last = class(1).unwrap();
        for bytes in 1..=SMALL_BYTES_MAX {
            let next = class(bytes).unwrap();
            assert!(next.bytes >= bytes && next.bytes.is_multiple_of(ALIGNMENT));
            assert!(next == last || (next.index, bytes) == (last.index + 1, last.bytes + 1));
            last = next;
        }
        assert_eq!(last.index + 1, CLASSES);
        assert!(class(SMALL_BYTES_MAX + 1).is_none());
        assert!(Class::of(Layout::from_size_align(64, 2 * ALIGNMENT).unwrap()).is_none());
    }

    #[test]
    fn the_block_that_was_freed_last_is_used_first() {
        keep_spares();
        let block = std::hint::black_box(Vec::<u8>::with_capacity(1000));
        let place = block.as_ptr().addr();
        drop(block);
        let next = std::hint::black_box(Vec::<u8>::with_capacity(1001));
        assert_eq!(next.as_ptr().addr(), place);
    }

    #[test]
    fn blocks_keep_their_bytes_while_others_are_freed_resized_and_made_on_other_threads() {
        keep_spares();
        let size = |step: usize| 1 + step * 7919 % (2 << (step % 16));
        let make = move || Vec::from_iter((0..200).map(|place| vec![place as u8; size(place)]));
        let mut blocks = std::thread::spawn(make).join().unwrap();
        for step in 0..20_000 {
            let place = step * 31 % blocks.len();
            let block = &mut blocks[place];
            assert!(block.iter().all(|byte| *byte == place as u8));
            if step.is_multiple_of(3) {
                *block = vec![place as u8; size(step)];
            } else {
                block.resize(size(step), place as u8);
                block.shrink_to_fit();
            }
        }
    }
}
