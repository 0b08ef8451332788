//! Reading a file's data, and holding it against its checksums. Nothing can mend what this finds.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use allmend_format::item::{CONTENT, Mapping};
use allmend_format::mixes::Mixes;
use allmend_format::snapshot::Epoch;
use allmend_format::sums::Sums;
use allmend_format::{BLOCK_BYTES, Block, Superblock};
use futures::{StreamExt, TryStreamExt, stream};

use crate::contents::Layout;
use crate::tree::{self, Visitor};
use crate::volume::{Volume, pieces};
use crate::{Findings, Problem, Result};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// How much of a file a check of all of it takes at a time, and in how many reads at once.
const PART_BLOCKS: u64 = 16 * 1024;
const PART_READS_IN_FLIGHT: usize = 8;

/// A scrub's reads share the node's connection with its jobs.
const SCRUB_READS_IN_FLIGHT: usize = 2;

/// Who reads.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reader {
    Fsck,
    /// It ends a part at the first sectors that cannot be read, since each such place takes seconds.
    Scrub,
    /// A scrub that holds the file, so that jobs wait for it.
    Holder,
}

/// What the reading of a part of a file's data has shown.
#[derive(Default)]
pub struct Data {
    /// What is wrong with it.
    pub findings: Findings,
    /// The stretches of the file's blocks that those are about, in order. One read has covered each.
    pub failed: Vec<Range<u64>>,
    /// Whether the tree was flawed, so that blocks may have been left out.
    pub has_met_flaw: bool,
    /// Stretches of the file's blocks in which some have no checksum.
    pub unsummed: Vec<Range<u64>>,
    /// The block of the file at which to go on, if there is more.
    pub next: Option<u64>,
    /// How many blocks were read.
    pub blocks_read: u64,
    /// How many of those have no checksum.
    pub blocks_unsummed: u64,
}

/// What is wrong with all the data of a file, if the check of `volume` is to read that.
pub(crate) async fn check_all(volume: &Volume, inode: &Block) -> Result<Findings> {
    check_all_since(volume, inode, Epoch::default()).await
}

/// The same for the data that was written `since` that epoch.
pub(crate) async fn check_all_since(volume: &Volume, inode: &Block, since: Epoch) -> Result<Findings> {
    // A file that is deleted, and only waits to be freed, has nothing to lose.
    let is_deleted = inode.inode().links == 0 && !inode.inode().is_kept();
    let (mut findings, mut next) = (Findings::default(), (volume.reads_data && !is_deleted).then_some(0));
    while let Some(from) = next {
        let data = Box::pin(check_part(volume, inode, since, from, PART_BLOCKS, Reader::Fsck)).await?;
        findings.absorb(data.findings);
        next = data.next;
    }
    Ok(findings)
}

/// Reads up to `blocks` of the blocks of a file that were written `since` that epoch, from its block number `from` on.
pub(crate) async fn check_part(
    volume: &Volume,
    inode: &Block,
    since: Epoch,
    from: u64,
    blocks: u64,
    reader: Reader,
) -> Result<Data> {
    let part = Part::find(volume, inode, since, from..u64::MAX, blocks).await?;
    read_part(volume, inode, part, reader).await
}

/// Reads the written blocks of a file that lie in `stretches`, which are in order.
pub(crate) async fn check_stretches(
    volume: &Volume,
    inode: &Block,
    stretches: &[Range<u64>],
) -> Result<Data> {
    let Some((first, last)) = stretches.first().zip(stretches.last()) else { return Ok(Data::default()) };
    let mut part = Part::find(volume, inode, Epoch::default(), first.start..last.end, u64::MAX).await?;
    let within = |piece: Mapping| stretches.iter().filter_map(move |it| piece.clip(it.start, it.end));
    part.found = part.found.into_iter().flat_map(within).collect();
    read_part(volume, inode, part, Reader::Holder).await
}

async fn read_part(volume: &Volume, inode: &Block, part: Part<'_>, reader: Reader) -> Result<Data> {
    let mut expected = Expected(part.found.iter().map(|it| Sums::unknown(it.index..it.end())).collect());
    tree::walk(volume, inode, &mut expected).await?;

    let (file, size) = (inode.owner().as_file(), inode.inode().size.get());
    let read = async |(piece, sums): (&Mapping, &Sums)| {
        let (offset, mut findings) = (piece.extent.start.offset(), Findings::default());
        let is_sound = |bytes: &[u8]| sums.mismatches(bytes, size).next().is_none();
        let stretch = volume.read(offset, (piece.extent.blocks * BLOCK) as usize, is_sound).await?;
        if let [first, ..] = stretch.unreadable[..] {
            let (sectors, at) = (stretch.unreadable.len(), piece.index * BLOCK + (first - offset));
            let detail = format_args!("the disk cannot read {sectors} of its sectors, from byte {at} on");
            findings.note(Problem::BadData, file, detail);
        } else if let bad @ [(first, _), ..] = &Vec::from_iter(sums.mismatches(&stretch.bytes, size))[..] {
            let (count, at) = (bad.len(), first * BLOCK);
            let detail = format_args!("the checksum fails for {count} of its blocks, from byte {at} on");
            findings.note(Problem::BadData, file, detail);
        }
        Result::<_>::Ok((findings, stretch.unreadable.is_empty()))
    };
    let in_flight = if reader == Reader::Scrub { SCRUB_READS_IN_FLIGHT } else { PART_READS_IN_FLIGHT };
    let mut reads = stream::iter(part.found.iter().zip(&expected.0)).map(read).buffered(in_flight);
    let (mut data, mut count) = (Data { has_met_flaw: part.has_met_flaw, ..Data::default() }, 0);
    while let Some((findings, is_readable)) = reads.try_next().await? {
        data.failed.extend((!findings.is_empty()).then(|| expected.0[count].blocks()));
        data.findings.absorb(findings);
        count += 1;
        if !is_readable && reader == Reader::Scrub {
            break;
        }
    }
    data.next = part.found.get(count).map(|piece| piece.index).or(part.next);
    for sums in &expected.0[..count] {
        data.blocks_read += sums.blocks().count() as u64;
        data.blocks_unsummed += sums.blocks().filter(|block| !sums.covers(*block)).count() as u64;
    }
    for blocks in expected.0[..count].iter().filter(|sums| !sums.knows_all()).map(Sums::blocks) {
        match data.unsummed.last_mut().filter(|last| last.end == blocks.start) {
            Some(last) => last.end = blocks.end,
            None => data.unsummed.push(blocks),
        }
    }
    Ok(data)
}

/// Collects the written blocks of a part of a file, in the pieces that one read each should cover.
struct Part<'a> {
    superblock: &'a Superblock,
    since: Epoch,
    from: u64,
    until: u64,
    /// How many more blocks to take.
    room: u64,
    found: Vec<Mapping>,
    next: Option<u64>,
    has_met_flaw: bool,
}

impl<'a> Part<'a> {
    async fn find(
        volume: &'a Volume,
        inode: &Block,
        since: Epoch,
        blocks: Range<u64>,
        room: u64,
    ) -> Result<Self> {
        let (superblock, from, until) = (&volume.superblock, blocks.start, blocks.end);
        let mut part =
            Self { superblock, since, from, until, room, found: vec![], next: None, has_met_flaw: false };
        if Layout::of(inode.inode()) == Layout::Mappings {
            tree::walk(volume, inode, &mut part).await?;
        }
        Ok(part)
    }
}

impl Visitor for Part<'_> {
    fn flaw(&mut self, _: Problem, _: fmt::Arguments<'_>) {
        self.has_met_flaw = true;
    }

    fn wants(&self, keys: &RangeInclusive<u64>) -> bool {
        self.next.is_none() && *keys.end() >= self.from && CONTENT.contains(keys.start())
    }

    fn item(&mut self, key: u64, value: &[u8]) {
        if self.wants(&(key..=key))
            && let Ok(mapping @ Mapping { written: true, .. }) = Mapping::decode(key, value, self.superblock)
            && mapping.born >= self.since
        {
            let start = mapping.index.max(self.from);
            let end = mapping.end().min(start.saturating_add(self.room)).min(self.until.max(start));
            for extent in mapping.clip(start, end).into_iter().flat_map(|it| pieces(it.extent)) {
                let index = mapping.index + (extent.start.0 - mapping.extent.start.0);
                self.found.push(Mapping { index, extent, ..mapping });
            }
            (self.from, self.room) = (end, self.room - (end - start));
            self.next = (end < mapping.end()).then_some(end);
        }
    }
}

/// Fills in the sums and mixes of some stretches of a file, which are in order.
struct Expected(Vec<Sums>);

impl Visitor for Expected {
    fn wants(&self, keys: &RangeInclusive<u64>) -> bool {
        self.0.first().zip(self.0.last()).is_some_and(|(first, last)| {
            let blocks = first.blocks().start..last.blocks().end;
            let wanted = [Sums::keys(&blocks), Mixes::keys(&blocks)];
            wanted.iter().any(|wanted| keys.start() <= wanted.end() && wanted.start() <= keys.end())
        })
    }

    fn item(&mut self, key: u64, value: &[u8]) {
        if let Ok(stored) = Sums::decode(key, value) {
            self.among(stored.blocks()).for_each(|sums| sums.set(&stored));
        } else if let Ok(mixes) = Mixes::decode(key, value) {
            let blocks = Mixes::blocks_under(key);
            self.among(blocks.clone()).for_each(|sums| sums.set_mixes(blocks.clone(), &mixes));
        }
    }
}

impl Expected {
    fn among(&mut self, blocks: Range<u64>) -> impl Iterator<Item = &mut Sums> {
        let first = self.0.partition_point(|sums| sums.blocks().end <= blocks.start);
        self.0[first..].iter_mut().take_while(move |it| it.blocks().start < blocks.end)
    }
}
