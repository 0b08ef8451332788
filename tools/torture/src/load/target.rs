//! The shared objects as one population, and the turns that clients take at changing them.
//!
//! Any number of clients may read an object, but only a few may change it at once. That is enough for every
//! race, and it keeps the number of orders that the checker must consider small.

use std::sync::atomic::{AtomicU8, Ordering};

use rand::Rng;

use super::client::{Client, Step};

/// How many clients may change one object at once.
const RACERS: u8 = 3;
/// Targets come in rows of this many: one overwritten file, one attribute, two grown files and two groups of
/// names.
const KINDS: u32 = 6;

/// One of the shared objects. The first are the hottest.
#[derive(Clone, Copy)]
pub struct Target(pub u32);

enum Kind {
    Overwritten(u32),
    Attribute(u32),
    Grown(u32),
    Names(u32),
}

impl Target {
    /// How many objects a cluster of `nodes` shares.
    pub fn count(nodes: usize) -> u32 {
        KINDS * (16 + 4 * nodes as u32)
    }

    fn kind(self) -> Kind {
        let row = self.0 / KINDS;
        match self.0 % KINDS {
            0 => Kind::Overwritten(row),
            1 => Kind::Attribute(row),
            column @ (2 | 3) => Kind::Grown(2 * row + column - 2),
            column => Kind::Names(2 * row + column - 4),
        }
    }

    /// A group of names that changes often.
    pub fn busy_names(rng: &mut impl Rng) -> u32 {
        rng.random_range(0..2)
    }

    /// An object that grows, from the cooler half.
    pub fn cool_grown(count: u32, rng: &mut impl Rng) -> Self {
        Self(rng.random_range(count / KINDS / 2..count / KINDS) * KINDS + 2 + rng.random_range(0..2))
    }

    /// The share of visits that change it. Some are fought over, and some stay cached for long.
    pub fn change_share(self) -> f64 {
        [0.5, 0.04, 0.2, 0.4, 0.1][(self.0 / KINDS) as usize % 5]
    }
}

/// Counts the clients that are changing one object.
#[derive(Default)]
pub struct Turns(AtomicU8);

impl Turns {
    /// Takes `count` of the turns, if so many are free.
    pub fn take(&self, count: u8) -> Option<Turn<'_>> {
        let take = |taken| (taken + count <= RACERS).then_some(taken + count);
        self.0.fetch_update(Ordering::AcqRel, Ordering::Acquire, take).ok()?;
        Some(Turn { of: self, count })
    }
}

/// The right to change an object, until it is dropped.
pub struct Turn<'a> {
    of: &'a Turns,
    count: u8,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.of.0.fetch_sub(self.count, Ordering::AcqRel);
    }
}

impl Client {
    pub fn make(&mut self, target: Target) -> Step {
        match target.kind() {
            Kind::Overwritten(index) => self.make_overwritten(index),
            Kind::Attribute(index) => self.make_attribute(index),
            Kind::Grown(index) => self.make_grown(index),
            Kind::Names(index) => self.make_names(index),
        }
    }

    /// Reads `target`. The same `way` takes the same path through the caches.
    pub fn look(&mut self, target: Target, way: u32) -> Step {
        match target.kind() {
            Kind::Overwritten(index) => self.read_overwritten(index, way),
            Kind::Attribute(index) => self.read_attribute(index, way),
            Kind::Grown(index) => self.read_grown(index, way),
            Kind::Names(index) => self.look_up(index, way),
        }
    }

    /// Changes `target`, unless too many others are doing so.
    pub fn change(&mut self, target: Target) -> Step {
        let load = self.load.clone();
        let turns = &load.turns[target.0 as usize];
        let wants_all = matches!(target.kind(), Kind::Grown(_)) && self.rng.random();
        let all = if wants_all { turns.take(RACERS) } else { None };
        let alone = all.is_some();
        let Some(_turn) = all.or_else(|| turns.take(1)) else { return Ok(()) };
        match target.kind() {
            Kind::Overwritten(index) => self.overwrite(index),
            Kind::Attribute(index) => self.set_attribute(index),
            Kind::Grown(index) => self.resize(index, alone),
            Kind::Names(index) => self.change_name(index),
        }
    }
}
