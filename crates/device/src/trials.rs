//! Trying on a disk what fencing will ask of it, before a volume depends on that. No trial changes a sector that is in use.

use std::net::IpAddr;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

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

impl Verdict {
    /// [`Self::Met`], or else unmet for the reason `otherwise`.
    pub fn of(is_met: bool, otherwise: &str) -> Self {
        if is_met { Self::Met } else { Self::Unmet(otherwise.to_owned()) }
    }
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

/// A session that is open only so that another machine can try to end it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decoy {
    /// The name under which it has logged in.
    pub initiator_name: String,
    /// What tells it from other sessions of that name.
    pub isid: u64,
    /// The portal group's tag, and the target port's number.
    pub port: (usize, Option<u16>),
    /// The address from which it reaches the disk.
    pub source: IpAddr,
}

/// How a login under the name of a [`Decoy`] has fared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Login {
    /// The disk has let it in.
    Granted,
    /// It has not, for this reason.
    Refused(String),
    /// None from another address has reached the disk.
    NotTried,
}

/// Somebody who may reach the disk from another address.
#[async_trait(?Send)]
pub trait OtherMachine {
    /// Has him log in under the name and ISID of `decoy`.
    async fn log_in_as(&self, decoy: &Decoy) -> Login;
}

/// What `allmend check-disk`, `mkfs` and a mount ask of a disk.
#[async_trait(?Send)]
pub trait Trials: OtherMachine {
    /// Judges the disk's cache and its other settings. It only asks the disk to describe itself.
    async fn examine_settings(&self) -> Result<Vec<Finding>>;

    /// Makes those trials of a fence that disturb no node, with the help of `other` if he can give it. If this node
    /// `is_alone`, a disk that does not say whether it can be reset is also reset. This handle must be registered.
    async fn try_beside_nodes(&self, other: &dyn OtherMachine, is_alone: bool) -> Result<Vec<Finding>>;

    /// Whether only one of several compare-and-writes wins, if they take no turns. It leaves random bytes in the sector at `scratch_offset`, which
    /// others may use for the same at the same time. This handle must be registered. If it takes turns, that matters only where it
    /// `has_rival_out_of_turn`.
    async fn try_swaps(&self, scratch_offset: u64, has_rival_out_of_turn: bool) -> Result<Finding>;

    /// Whether a login from `source`, which is a second address of this machine, ends a session that came from the first.
    async fn try_second_address(&self, source: IpAddr) -> Result<Finding>;

    /// Registers a second initiator under `victim_key`, fences that, and resets the disk, which disturbs all who use
    /// it. This handle must be registered, and the reservation must stand.
    async fn try_fence(&self, victim_key: u64, doubt: Doubt) -> Result<Vec<Finding>>;

    /// How many more registrations the disk takes, up to `most`. They are made under `key` and removed again, and
    /// meanwhile nobody else may find room. This handle must be registered.
    async fn count_free_registrations(&self, key: u64, most: usize) -> Result<usize>;
}
