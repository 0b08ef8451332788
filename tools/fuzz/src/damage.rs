//! Turning a fuzzer's bytes into damage to a volume that gets past the checksums.
//!
//! An input is a list of edits, eight bytes each. They aim at the bytes that are in use and copy
//! fields from one block to another, since chance would never hit on a file's id.

use std::collections::BTreeMap;

use allmend_format::{BLOCK_BYTES, Block, BlockAddr, SECTOR_BYTES, SealKey, Slot, Superblock, checksum};
use allmend_specimen::Specimen;

const EDITS_MAX: usize = 32;

/// What lies before this in a metadata block only says which block it is.
const HEADER_BYTES: usize = 56;

/// An edit whose action has this as its upper four bits damages the control sector of a spare slot, which
/// is one that `allmend grow` could add.
const SPARE: u8 = 0xe;

/// A structure with a checksum of its own.
#[derive(Clone, Copy)]
struct Place {
    offset: u64,
    seal: Seal,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Seal {
    /// A block that starts with the seal of the rest.
    Block,
    /// A sector that starts with the checksum of the rest.
    SectorStart,
    /// A sector that ends with the checksum of the rest.
    SectorEnd,
    /// A sector whose checksums are left as they are.
    None,
}

/// Damages `specimen` as `input` says.
pub(crate) fn apply(specimen: &Specimen, input: &[u8]) {
    let classes = places(specimen);
    let pick = |class: u8, number: u8| {
        let class = &classes[usize::from(class) % classes.len()];
        class[usize::from(number) % class.len()]
    };
    for &[class, number, action, at_low, at_high, a, b, c] in input.as_chunks().0.iter().take(EDITS_MAX) {
        let place = if action / 16 == SPARE { spare_control(specimen, number) } else { pick(class, number) };
        let mut bytes = place.read(specimen);
        let old = bytes.clone();
        let at = aim(&bytes, place.seal, u16::from_le_bytes([at_low, at_high]));
        let other = pick(a, b);
        let source = other.read(specimen);
        match action % 16 {
            0..=3 => bytes[at] = a,
            4..=5 => bytes[at] ^= 1 << (a % 8),
            6..=7 => bytes[at] = bytes[at].wrapping_add(a % 9).wrapping_sub(4),
            8 => overwrite(&mut bytes, at, &vec![a; 1 << (b % 5)]),
            9 => overwrite(&mut bytes, at, &source[aim(&source, other.seal, u16::from(c) * 3)..][..8]),
            10 => overwrite(&mut bytes, at, &(other.offset / BLOCK_BYTES as u64).to_le_bytes()[..6]),
            11..=13 => redirect(specimen, &mut bytes, at, &source),
            14 => overwrite(&mut bytes, HEADER_BYTES, &source[HEADER_BYTES..]),
            _ => bytes[at] = !bytes[at],
        }
        log(specimen, place, &old, &bytes);
        if action % 16 < 15 {
            place.seal.renew(specimen.superblock().seal_key, &mut bytes);
        }
        specimen.disk.poke(place.offset, &bytes);
    }
}

/// With `ALLMEND_SIM_LOG=info`, this tells what an input does.
fn log(specimen: &Specimen, place: Place, old: &[u8], new: &[u8]) {
    let (block, sector) =
        (place.offset / BLOCK_BYTES as u64, place.offset as usize % BLOCK_BYTES / SECTOR_BYTES);
    tracing::info!(
        "block {block} ({}), sector {sector}: (offset, old, new) = {:?}",
        specimen
            .image
            .tree
            .iter()
            .find(|(_, seen)| seen.file.block().0 == block)
            .map_or("no file", |(path, _)| path),
        (0..old.len())
            .filter(|at| old[*at] != new[*at])
            .map(|at| (at, old[at], new[at]))
            .take(16)
            .collect::<Vec<_>>()
    );
}

/// Everything that can be damaged, by kind, so that rare kinds get their share.
fn places(specimen: &Specimen) -> Vec<Vec<Place>> {
    let superblock = specimen.superblock();
    let mut classes: BTreeMap<_, Vec<Place>> = BTreeMap::new();
    for (&addr, bytes) in &specimen.image.blocks {
        if let Ok(block) = Block::verify(bytes, superblock.seal_key, addr) {
            let kind = block.kind().map(|kind| kind as u8);
            let variety = match block.kind() {
                Some(allmend_format::BlockKind::Inode) => {
                    (block.inode().kind() as u8, block.inode().blocks != 0)
                }
                _ => (0, bytes[HEADER_BYTES + 8..].iter().any(|byte| *byte != 0)),
            };
            let place = Place { offset: addr.offset(), seal: Seal::Block };
            classes.entry((Seal::Block, kind, variety)).or_default().push(place);
        } else if let Some(seal) = seal_of_sectors(superblock, addr) {
            let sectors = (addr.offset()..).step_by(SECTOR_BYTES).zip(bytes.chunks(SECTOR_BYTES));
            // The slots that the volume could grow to have would crowd out the others, so they have their own share.
            let spare =
                superblock.control_offset(Slot(superblock.slots))..superblock.heartbeat_offset(Slot(0));
            let used =
                sectors.filter(|(offset, sector)| sector[..] != [0; SECTOR_BYTES] && !spare.contains(offset));
            classes
                .entry((seal, None, (0, true)))
                .or_default()
                .extend(used.map(|(offset, _)| Place { offset, seal }));
        }
    }
    classes.into_values().collect()
}

fn spare_control(specimen: &Specimen, number: u8) -> Place {
    let superblock = specimen.superblock();
    let slot = Slot(superblock.slots + u16::from(number) % (superblock.slots_max - superblock.slots));
    Place { offset: superblock.control_offset(slot), seal: Seal::SectorEnd }
}

/// How the sectors of the block at `addr` are checksummed, or `None` if the block holds a file's data.
fn seal_of_sectors(superblock: &Superblock, addr: BlockAddr) -> Option<Seal> {
    if superblock.group_of(addr.into()).is_some() {
        None
    } else if addr.offset() == superblock.journal_head_offset(Slot(0)) {
        Some(Seal::SectorStart)
    } else if addr > BlockAddr(0) && addr < superblock.ledger_page(Slot(0), 0) {
        Some(Seal::SectorEnd)
    } else {
        Some(Seal::None)
    }
}

/// Picks the offset of a byte that is in use or near one that is, and has at least eight more after it.
fn aim(bytes: &[u8], seal: Seal, choice: u16) -> usize {
    let first = if seal == Seal::Block && choice < 0xf000 { HEADER_BYTES } else { 0 };
    // Long names and inline bytes would otherwise take most of the edits.
    let is_text =
        |at: usize| bytes[at.saturating_sub(3)..at + 3].iter().all(|byte| (b' '..=b'~').contains(byte));
    let in_use =
        |at: &usize| bytes[at.saturating_sub(7)..at + 2].iter().any(|byte| *byte != 0) && !is_text(*at);
    let candidates: Vec<_> = (first..bytes.len() - 8).filter(in_use).collect();
    candidates.get(usize::from(choice) % candidates.len().max(1)).copied().unwrap_or(first)
}

/// Makes the first reference to a file from `at` on refer to the owner of `source`.
fn redirect(specimen: &Specimen, bytes: &mut [u8], at: usize, source: &[u8]) {
    let ids: Vec<_> =
        specimen.image.tree.values().map(|seen| allmend_format::Owner::from(seen.file).0).collect();
    if let Some(found) = bytes[at..].windows(16).position(|window| ids.iter().any(|id| id == window)) {
        overwrite(bytes, at + found, &source[HEADER_BYTES - 16..HEADER_BYTES]);
    }
}

fn overwrite(bytes: &mut [u8], at: usize, with: &[u8]) {
    bytes[at..].iter_mut().zip(with).for_each(|(byte, new)| *byte = *new);
}

impl Place {
    fn read(self, specimen: &Specimen) -> Vec<u8> {
        specimen.disk.peek(self.offset, if self.seal == Seal::Block { BLOCK_BYTES } else { SECTOR_BYTES })
    }
}

impl Seal {
    fn renew(self, key: SealKey, bytes: &mut [u8]) {
        let (sum, covered) = match self {
            Self::Block => {
                let seal = key.seal_of_rest(bytes);
                return overwrite(bytes, 0, &seal);
            }
            Self::SectorStart => bytes.split_at_mut(4),
            Self::SectorEnd => {
                let (covered, sum) = bytes.split_at_mut(SECTOR_BYTES - 4);
                (sum, covered)
            }
            Self::None => return,
        };
        sum.copy_from_slice(&checksum(covered).to_le_bytes());
    }
}
