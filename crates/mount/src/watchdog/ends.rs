//! Hiding the ends of files from a node's end until its successor has them open.
//!
//! No extender waits for this kernel meanwhile. A page fault and `copy_file_range` go by its size without asking, and would
//! find a false end. Past a huge size they send a request, and wait. That is done only once the node can never serve again,
//! since the node would not know of it. Nothing here allocates.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use allmend_fuse::LAST_SIZE;
use allmend_fuse::protocol::abi::NodeId;
use allmend_fuse::tables::Field;

use super::process::Watch;

/// After a hand-over the trustees keep extenders waiting for longer than this, so a prompt upgrade hides nothing.
const LEFT_TO_TRUSTEES: Duration = Duration::from_secs(1);

impl Watch<'_> {
    /// Whether ends are to be hidden now.
    pub(super) fn must_hide_ends(&self) -> bool {
        self.relief.is_some_and(|relief| {
            let get = |field| relief.header.word(field).load(SeqCst);
            // In this order, since a successor clears the others once it is the server.
            self.lost_at
                .get()
                .is_some_and(|since| get(Field::IsOrderly) == 0 || since.elapsed() > LEFT_TO_TRUSTEES)
                && get(Field::EndsStay) == 0
                && get(Field::Server) == self.node as u64
                && self.notices.begin_hiding()
        })
    }

    /// For the `inode` at this `place` of the board, whose pages are gone and whose attributes have expired.
    pub(super) fn hide_end_for_successor(&self, inode: NodeId, place: u64) {
        let Some(hiders) = self.relief.map(|relief| relief.header.word(Field::Hiders)) else { return };
        // `FIONREAD` asks nobody either, and goes by the low half.
        let size = LAST_SIZE - (1 << 32) + u64::from(self.notices.low_half_of_size(place));
        hiders.fetch_add(1, SeqCst);
        if self.must_hide_ends() {
            self.kernel.raise_size(inode, size);
        }
        hiders.fetch_sub(1, SeqCst);
    }
}
