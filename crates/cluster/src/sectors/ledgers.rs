//! A look at a free slot's ledger, without which its tenant could not mount.

use allmend_device::{Disk, Error};
use allmend_format::{BLOCK_BYTES, Block, BlockKind, Slot, Superblock};

use crate::sectors::remap::RemappedDisk;

/// A bit that flips on the way is no damage.
const READS_MAX: usize = 3;

/// It is only a hint: no lock is held, and a node that is taking over the slot's free space may be writing the pages.
pub(crate) async fn looks_damaged(disk: &Disk, superblock: &Superblock, slot: Slot) -> bool {
    let disk = RemappedDisk::private(disk, superblock);
    let (mut page, mut last, mut reads) = (0, 0, 0);
    while page <= last && reads < READS_MAX {
        let addr = superblock.ledger_page(slot, page);
        let block = match disk.read(addr.offset(), BLOCK_BYTES).await {
            Ok(bytes) => Block::verify(&bytes, superblock.seal_key, addr).ok(),
            Err(Error::Medium(_)) => None,
            // That is not this slot's fault.
            Err(_) => return false,
        };
        reads += 1;
        if let Some(block) = block.filter(|block| block.is(BlockKind::Ledger, slot)) {
            if page == 0 {
                last = block.ledger().summary.further_pages.get().min(superblock.ledger_pages - 1);
            }
            (page, reads) = (page + 1, 0);
        }
    }
    page <= last
}
