//! A large tree of assets that every node reads and few change, as a render farm's is.
//!
//! The other clients fight over a few objects, and so spend their time waiting. These make up the rest of the
//! rate that was asked for. Each asset has two names: its own, which is replaced by `rename`, and an override
//! that a search path tries first and that is nearly always absent. Every answer is judged for order.

use rand::Rng;
use rustix::fs::AtFlags;

use super::Share;
use super::client::{Client, Step};
use super::posix::done;
use super::stamped::{read_stamp, stat_stamp, to_answer};
use crate::history::{Call, Object};

const DIRS_PER_NODE: u32 = 8;
const ASSETS_PER_DIR: u32 = 16;
const PUBLISHED: u8 = 0;
const OVERRIDE: u8 = 1;

#[derive(Clone, Copy)]
struct Asset {
    index: u32,
    /// Popular assets are in different directories.
    dir: u32,
}

/// How many assets a cluster of `nodes` has.
pub fn count(nodes: usize) -> u32 {
    nodes as u32 * DIRS_PER_NODE * ASSETS_PER_DIR
}

impl Asset {
    fn base(self) -> String {
        format!("library/{}/{}/{}", self.dir % 4, self.dir / 4 % 4, self.dir / 16)
    }

    fn dir(self, name: u8) -> String {
        let published = ["publish/v1", "publish/v1/maps", "publish/v1/maps/tiles"][self.dir as usize % 3];
        format!("{}/{}", self.base(), if name == OVERRIDE { "local" } else { published })
    }

    fn path(self, name: u8) -> String {
        format!("{}/asset.{}", self.dir(name), self.index)
    }
}

impl Client {
    fn asset(&self, index: u32) -> Asset {
        Asset { index, dir: index % (self.load.assets() / ASSETS_PER_DIR) }
    }

    /// Draws an asset, about as Zipf's law does.
    fn popular_asset(&mut self) -> Asset {
        let rank = f64::from(self.load.assets()).powf(self.rng.random());
        self.asset(rank as u32 - 1)
    }

    /// The first asset of each directory in `share`.
    fn first_assets(&self, share: Share) -> Vec<Asset> {
        share.of(self.load.assets() / ASSETS_PER_DIR).map(|index| self.asset(index)).collect()
    }

    pub fn make_library(&mut self, share: Share) -> Step {
        for first in self.first_assets(share) {
            self.make_dirs(&first.dir(PUBLISHED))?;
            self.make_dirs(&first.dir(OVERRIDE))?;
            let dirs = self.load.assets() / ASSETS_PER_DIR;
            for row in 0..ASSETS_PER_DIR {
                self.publish_asset(self.asset(first.index + row * dirs), PUBLISHED)?;
            }
        }
        Ok(())
    }

    pub fn audit_library(&mut self, share: Share) {
        for index in share.of(self.load.assets()) {
            let asset = self.asset(index);
            self.visit(|client| {
                client.find_asset(asset, PUBLISHED, true)?;
                client.find_asset(asset, OVERRIDE, true)
            });
        }
    }

    pub fn empty_library(&mut self, share: Share) -> Step {
        self.first_assets(share).into_iter().try_for_each(|first| self.empty(&first.base()))
    }

    /// Makes one call: a stat, an open and a read, or a lookup that is likely to fail.
    pub fn read_asset(&mut self) -> Step {
        let asset = self.popular_asset();
        match self.rng.random_range(0..17) {
            0..8 => self.find_asset(asset, PUBLISHED, false),
            8..13 => self.find_asset(asset, PUBLISHED, true),
            way => self.find_asset(asset, OVERRIDE, way % 2 == 0),
        }
    }

    /// Replaces an asset, or overrides it for the length of `rest`.
    pub fn change_asset(&mut self, rest: impl FnOnce()) -> Step {
        let (asset, load, root) = (self.popular_asset(), self.load.clone(), self.root.clone());
        let Some(_turn) = load.asset_turns[asset.index as usize].take(1) else { return Ok(()) };
        if self.rng.random_ratio(3, 4) {
            return self.publish_asset(asset, PUBLISHED);
        }
        self.publish_asset(asset, OVERRIDE)?;
        rest();
        let remove = || done(rustix::fs::unlinkat(&root, asset.path(OVERRIDE), AtFlags::empty()));
        self.call(Object::Asset(asset.index), Call::Remove { name: OVERRIDE }, remove).map(drop)
    }

    fn publish_asset(&mut self, asset: Asset, name: u8) -> Step {
        let (stamp, root) = (self.load.stamp(), self.root.clone());
        let part = format!("{}/{stamp}.part", asset.dir(name));
        self.write_stamped(&part, stamp)?;
        let rename = || done(rustix::fs::renameat(&root, &part, &root, asset.path(name)));
        self.call(Object::Asset(asset.index), Call::Publish { name, stamp }, rename).map(drop)
    }

    fn find_asset(&mut self, asset: Asset, name: u8, by_reading: bool) -> Step {
        let (path, root) = (asset.path(name), self.root.clone());
        self.call_reading(Object::Asset(asset.index), Call::Lookup { name }, |excuse| {
            to_answer(if by_reading { read_stamp(&root, &path, excuse) } else { stat_stamp(&root, &path) })
        })
    }
}
