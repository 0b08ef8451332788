//! The walk of one file's tree, which yields its items in rising order of keys whatever the damage.
//!
//! It ends on any input. A node is entered only if it is this file's, one level down, not empty, and
//! within the keys that its parent gives it. Those ranges are disjoint, so no node is entered twice.

use std::fmt;
use std::ops::RangeInclusive;

use allmend_format::node::Child;
use allmend_format::{Block, BlockAddr, BlockKind};

use crate::volume::{Fetched, RUN_BLOCKS_MAX, Volume, expect};
use crate::{Problem, Result};

/// What the walk tells.
pub(crate) trait Visitor {
    /// Whether the node that has `keys` is worth reading. The wanted keys must be one range.
    fn wants(&self, _keys: &RangeInclusive<u64>) -> bool {
        true
    }

    /// A node below the root has been entered.
    fn node(&mut self, _addr: BlockAddr) {}

    /// The node that has `keys` is not the version that it should be.
    fn outdated(&mut self, _keys: &RangeInclusive<u64>) {}

    /// The next item.
    fn item(&mut self, key: u64, value: &[u8]);

    /// Something is wrong with the tree itself.
    fn flaw(&mut self, _problem: Problem, _detail: fmt::Arguments<'_>) {}
}

/// Shows `visitor` all that can be reached from `inode`.
pub(crate) async fn walk(volume: &Volume, inode: &Block, visitor: &mut impl Visitor) -> Result<()> {
    descend(volume, inode, u64::MAX, visitor).await
}

async fn descend(volume: &Volume, block: &Block, last_key: u64, visitor: &mut impl Visitor) -> Result<()> {
    let node = block.node();
    if node.level() == 0 {
        node.items(0).for_each(|(key, value)| visitor.item(key, value));
        return Ok(());
    }
    let mut children = Vec::with_capacity(node.len());
    for index in 0..node.len() {
        let last_key = if index + 1 < node.len() { node.item(index + 1).0 - 1 } else { last_key };
        let child = node.child(index);
        if volume.superblock.group_of(child.addr().into()).is_some() {
            children.push((child, node.item(index).0..=last_key));
        } else {
            visitor.flaw(Problem::BadBlock, format_args!("its tree points to block {}", child.addr()));
        }
    }
    children.retain(|(_, keys)| visitor.wants(keys));
    for some in children.chunks(RUN_BLOCKS_MAX as usize) {
        if !visitor.wants(&some[0].1) {
            break;
        }
        let fetched = volume.fetch(some.iter().map(|(child, _)| child.addr())).await?;
        for ((child, keys), fetched) in some.iter().zip(fetched) {
            if let Some(below) = admit(block, *child, keys, fetched, visitor) {
                visitor.node(below.addr());
                Box::pin(descend(volume, &below, *keys.end(), visitor)).await?;
            }
        }
    }
    Ok(())
}

/// The fetched child of `parent`, if it may be entered.
fn admit(
    parent: &Block,
    child: Child,
    keys: &RangeInclusive<u64>,
    fetched: Fetched,
    visitor: &mut impl Visitor,
) -> Option<Block> {
    let addr = child.addr();
    let block = expect(fetched, BlockKind::Node, parent.owner())
        .inspect_err(|fault| visitor.flaw(Problem::BadBlock, format_args!("tree node {addr}: {fault}")))
        .ok()?;
    let node = block.node();
    let in_place = node.level() + 1 == parent.node().level()
        && !node.is_empty()
        && [0, node.len() - 1].iter().all(|index| keys.contains(&node.item(*index).0));
    if !in_place {
        visitor.flaw(Problem::TreeOrder, format_args!("tree node {addr} is out of order or empty"));
        return None;
    }
    // A node of another version is still the best account of its keys that there is.
    let (found, wanted, above) = (block.version(), child.version(), parent.version());
    if found != wanted || found > above {
        visitor.outdated(keys);
        visitor.flaw(
            Problem::TreeVersion,
            format_args!("tree node {addr} has version {found}; its parent, at {above}, expects {wanted}"),
        );
    }
    Some(block)
}
