//! Trying on a disk what fencing will ask of it, before a volume depends on that. No trial changes a sector.

use async_trait::async_trait;

use crate::Result;

/// One thing that nodes need of their disk, and whether it has that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// What is needed, in words that can follow "it lacks".
    pub need: &'static str,
    /// How it fared.
    pub verdict: Verdict,
}

/// The text says what was seen, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The disk has it.
    Met,
    /// It does not.
    Unmet(String),
    /// There is no telling from here.
    Unknown(String),
}

/// Whether a trial includes what a disk's maker is known to get right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It does.
    Everything,
    /// `allmend disk serve` is only asked whether it takes a preemption, and nobody is preempted there. It counts every
    /// victim, and operators take that count for the nodes that have been fenced.
    WhatCanVary,
}

/// What `allmend check-disk` and `mkfs` ask of a disk.
#[async_trait(?Send)]
pub trait Trials {
    /// Whether a flush can succeed when the disk's storage is full. It only asks the disk to describe itself.
    async fn examine_cache(&self) -> Result<Finding>;

    /// Registers a second initiator under `victim_key`, fences that, and resets the disk, which disturbs all who use
    /// it. This handle must be registered, and the reservation must stand.
    async fn try_fence(&self, victim_key: u64, doubt: Doubt) -> Result<Vec<Finding>>;

    /// How many more registrations the disk takes, up to `most`. They are made under `key` and removed again, and
    /// meanwhile nobody else may find room. This handle must be registered.
    async fn count_free_registrations(&self, key: u64, most: usize) -> Result<usize>;
}
