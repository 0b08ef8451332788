//! The two sectors that say who uses a slot: its control sector and its heartbeat.
//!
//! The control sector changes only by compare-and-write. The heartbeat is replaced by the
//! slot's owner alone, and may be marked by another.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{InSector, NodeId, Protocols, SLOTS_MAX, Slot, TABLE_SLOTS, Traits};

/// The longest name that a node can have.
pub const NAME_BYTES_MAX: usize = 64;

/// A SCSI reservation key. Each run of a program that writes to the volume draws its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReservationKey(pub u64);

/// In a key that states a patience, bits 42 to 55 hold this number, and the six bits below them the patience.
const STATES_PATIENCE: u64 = 0x2fa7;
const PATIENCE_SHIFT: u32 = 36;
const PATIENCE_STEPS: u64 = 64;

/// In a key of a disk's trials, bits 36 to 55 hold this number.
const OF_TRIALS: u64 = 0x3_71a1;

/// The upper half of the mark that is kept for a successor. No key that is registered begins with a zero byte.
const FOR_SUCCESSOR: u64 = 0x0053_7563;

impl ReservationKey {
    /// What the view has for its [holder](crate::view::Head::exclusive) while the only node, which has this `name`, is being reloaded.
    pub fn for_successor_of(name: &str) -> Self {
        Self(FOR_SUCCESSOR << 32 | u64::from(crate::checksum(name.as_bytes())))
    }

    /// See [`Self::for_successor_of`].
    pub fn is_for_a_successor(self) -> bool {
        self.0 >> 32 == FOR_SUCCESSOR
    }

    /// This key, made to say for how long its owner may be silent, or to say nothing. The disk lists its keys
    /// however damaged the volume is, and to a release that knows nothing of this it is a key like any other.
    #[must_use]
    pub fn with_patience(self, patience: Option<Duration>) -> Self {
        let Some(patience) = patience else {
            return if self.patience().is_some() || self.is_of_trials() {
                Self(self.0 ^ 1 << 55)
            } else {
                self
            };
        };
        let step = (0..PATIENCE_STEPS).find(|step| patience_at(*step) >= patience);
        let field = STATES_PATIENCE * PATIENCE_STEPS + step.unwrap_or(PATIENCE_STEPS - 1);
        Self(self.0 & !(0xf_ffff << PATIENCE_SHIFT) | field << PATIENCE_SHIFT)
    }

    /// This key, made to say that it only serves to try a disk. No write depends on such a key, so anybody may remove it.
    #[must_use]
    pub fn for_trials(self) -> Self {
        Self(self.0 & !(0xf_ffff << PATIENCE_SHIFT) | OF_TRIALS << PATIENCE_SHIFT)
    }

    /// See [`Self::for_trials`].
    pub fn is_of_trials(self) -> bool {
        self == self.for_trials()
    }

    /// The patience that it states, rounded up by at most a quarter.
    pub fn patience(self) -> Option<Duration> {
        let field = self.0 >> PATIENCE_SHIFT & 0xf_ffff;
        (field / PATIENCE_STEPS == STATES_PATIENCE).then(|| patience_at(field % PATIENCE_STEPS))
    }
}

/// 4, 5, 6, 7, 8, 10, 12, 14, 16, 20 seconds, and so on.
fn patience_at(step: u64) -> Duration {
    Duration::from_secs((4 + step % 4) << (step / 4))
}

impl fmt::Display for ReservationKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#018x}", self.0)
    }
}

/// Who owns a slot, and how far the recovery of a dead owner has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Control {
    /// The recovery generation. It rises in the write that frees the slot, and at no other time.
    pub generation: u32,
    /// The name of the owner, or of the last one while the slot is free.
    pub name: String,
    /// The incarnation that has the slot, if one does.
    pub tenant: Option<Tenant>,
    /// How many of the slot's incarnations ended in a recovery.
    pub recoveries: u32,
    /// The last of those recoveries.
    pub last_recovery: Option<Recovery>,
    /// Whether the tenant is waiting for the writes of a lost path. It comes last, where a sector without it has zeros.
    pub drains: Drains,
    /// What the view is to say of the tenant, whoever admits it.
    pub traits: Traits,
}

/// Counts a tenant's marks: it is odd while that is draining a lost path, and even otherwise. Zero says nothing, and is
/// all that a volume without [`Feature::DrainMarks`](crate::Feature::DrainMarks) has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drains(u32);

impl Drains {
    /// `None` if the tenant keeps no mark.
    pub fn is_draining(self) -> Option<bool> {
        (self.0 != 0).then_some(self.0 % 2 == 1)
    }

    /// The next count that says so.
    #[must_use]
    pub fn next(self, is_draining: bool) -> Self {
        Self(self.0.wrapping_add(if (self.0 % 2 == 1) == is_draining { 2 } else { 1 }))
    }
}

/// The incarnation that has a slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    /// What lets it write.
    pub key: ReservationKey,
    /// Where its peers reach it.
    pub address: SocketAddr,
    /// What it can speak with them.
    pub protocols: Protocols,
    /// Its key is gone and its last write has landed or never will.
    pub fenced: bool,
    /// The slot lock: who is replaying its journal. Only ever taken once it is fenced.
    pub recoverer: Option<Writer>,
    /// Who has set out to fence it.
    pub fencers: Fencers,
}

impl Tenant {
    /// One of which nothing is known but that it cannot write. Only a recovery frees its slot.
    pub const FENCED: Self = Self {
        key: ReservationKey(0),
        address: SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0),
        protocols: Protocols::SPOKEN,
        fenced: true,
        recoverer: None,
        fencers: Fencers::None,
    };
}

/// The attempts that have been made to fence a tenant. Each is noted before it sends a preemption.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fencers {
    /// There has been none.
    #[default]
    None,
    /// There has been one, which drew this number.
    One(u64),
    /// There have been more, so none of them has seen all the disk's answers.
    Several,
}

/// Someone who may write to the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    /// What lets it write.
    pub key: ReservationKey,
    /// Its incarnation, unless it has no slot: `fsck`, or a mount that has yet to claim one.
    pub node: Option<NodeId>,
}

/// What happened in a recovery, for people to read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The generation of the incarnation that died.
    pub generation: u32,
    /// Its name.
    pub dead: String,
    /// The name of the node that replayed its journal.
    pub recoverer: String,
    /// When it ended, by the recoverer's clock.
    pub ended_unix_ms: u64,
    /// How long the recoverer watched the heartbeat stand still.
    pub silence_ms: u32,
    /// How long fencing took.
    pub fence_ms: u32,
    /// How long it took to get the slot lock.
    pub lock_ms: u32,
    /// How long the replay took.
    pub replay_ms: u32,
    /// How much longer than the replay the dead node's lease lasted.
    pub lease_ms: u32,
}

impl Control {
    /// The incarnation that has `slot`, whose sector this is, or that will have it next.
    pub fn node_in(&self, slot: Slot) -> NodeId {
        NodeId { slot, generation: self.generation }
    }

    /// Whether `node` has the slot, and nobody has set out to fence it.
    pub fn is_unfenced(&self, node: NodeId) -> bool {
        self.tenant_if(node).is_some_and(|tenant| !tenant.fenced && tenant.fencers == Fencers::None)
    }

    /// The slot's tenant, if that is still the incarnation `node`.
    pub fn tenant_if(&self, node: NodeId) -> Option<&Tenant> {
        self.tenant.as_ref().filter(|_| self.generation == node.generation)
    }
}

impl InSector for Control {
    const MAGIC: [u8; 4] = *b"AmSc";

    fn is_sound(&self) -> bool {
        let names = self.last_recovery.iter().flat_map(|last| [&last.dead, &last.recoverer]);
        let recoverer = self.tenant.as_ref().and_then(|tenant| tenant.recoverer?.node);
        self.generation < u32::MAX
            && names.chain([&self.name]).all(|name| name.len() <= NAME_BYTES_MAX)
            && self.tenant.as_ref().is_none_or(|tenant| {
                // To preempt key zero is to fence everyone.
                (tenant.fenced || tenant.key.0 != 0)
                    && tenant.recoverer.is_none_or(|writer| writer.key.0 != 0)
            })
            && recoverer.is_none_or(|node| node.slot.0 < SLOTS_MAX)
    }
}

/// A sign of life. Every write of it differs from all earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Whose it is.
    pub key: ReservationKey,
    /// Counts the writer's heartbeats.
    pub count: u64,
    /// Whom of all members the writer reaches, while a survey is open on a volume that allows no `sample`.
    pub reach: Option<Reach>,
    /// Set by another node, which is about to declare the writer's lease void. It is no sign of life.
    pub is_marked: bool,
    /// The newest view that the writer knows.
    pub view: u64,
    /// What the layers above want known if the writer falls silent. At most [`NOTE_BYTES_MAX`].
    pub note: Vec<u8>,
    /// What the others must wait out if this is the writer's last heartbeat.
    pub terms: Terms,
    /// Whom of some members it reaches, while a survey is open. Only [`Feature::EarlyFences`](crate::Feature) allows it.
    pub sample: Option<Sample>,
}

/// What a heartbeat states of its writer's timing.
///
/// Zeros state nothing. They are also what pads a sector, so a field can be added at a heartbeat's end. A release that lacks the
/// field takes a heartbeat that uses it for damage, so each needs a [`Feature`](crate::Feature).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// For how long after sending this the writer may answer from its caches. Zero stands for 500.
    pub lease_ms: u16,
    /// How much longer its kernel may show pages. Zero if they are so few that the lease's margin covers them.
    pub drop_ms: u16,
    /// Whom to ask whether they have gone sooner.
    pub watchdog: Option<WatchdogContact>,
    /// For how long it may be silent before it is fenced, if a successor will take its place. Zero leaves that to its guardian.
    pub patience_ms: u16,
    /// The most by which its heartbeats have lately been late. Many high values are a sign of overload.
    pub late_ms: u16,
}

/// How to hear from the process that drops a silent node's pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchdogContact {
    /// Where it accepts connections.
    pub address: SocketAddr,
    /// What it sends on them while the pages are gone. Whatever else may come to listen there cannot know this.
    pub token: [u8; 16],
}

/// The longest note in a heartbeat.
pub const NOTE_BYTES_MAX: usize = 64;

impl InSector for Heartbeat {
    const MAGIC: [u8; 4] = *b"AmHb";

    fn is_sound(&self) -> bool {
        self.note.len() <= NOTE_BYTES_MAX
            && self.sample.as_ref().is_none_or(|Sample { heard, unheard, .. }| {
                self.reach.is_none()
                    && heard.len() + unheard.len() <= SAMPLE_MAX
                    && heard.iter().chain(unheard).all(|slot| slot.0 < SLOTS_MAX)
            })
    }
}

/// The most members that one [`Sample`] names.
pub const SAMPLE_MAX: usize = 128;

/// One node's answer to a survey of the network, for the members that it has called.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The number of the view that opened the survey.
    pub survey: u64,
    /// How long the node has waited.
    pub maturity: Maturity,
    /// Those that have answered it since the survey opened.
    pub heard: Vec<Slot>,
    /// Those that have not.
    pub unheard: Vec<Slot>,
}

/// What a missing answer means.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Maturity {
    /// Nothing yet.
    #[default]
    Begun,
    /// A sound network would have brought it.
    Early,
    /// A cut.
    Final,
}

/// One node's answer to a survey of the network, for all members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The number of the view that opened the survey.
    pub survey: u64,
    /// The node has tried for long enough that silence means a cut.
    pub is_final: bool,
    /// The peers that have answered it since the survey opened.
    pub answered: SlotSet,
}

/// A set of the lower slots. A wide volume has no use for it, since it allows a [`Sample`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotSet([u64; TABLE_SLOTS as usize / 64]);

impl SlotSet {
    /// Adds `slot`.
    pub fn insert(&mut self, slot: Slot) {
        self.0.get_mut(usize::from(slot.0 / 64)).into_iter().for_each(|word| *word |= 1 << (slot.0 % 64));
    }

    /// Whether `slot` is in the set.
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.get(usize::from(slot.0 / 64)).is_some_and(|word| word >> (slot.0 % 64) & 1 == 1)
    }

    /// How many slots are in the set.
    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::VolumeId;

    const VOLUME: VolumeId = VolumeId([7; 16]);

    fn largest_control() -> Control {
        let name = "n".repeat(NAME_BYTES_MAX);
        let key = ReservationKey(u64::MAX);
        let node = NodeId { slot: Slot(SLOTS_MAX - 1), generation: u32::MAX };
        let ms = u32::MAX;
        Control {
            generation: u32::MAX - 1,
            name: name.clone(),
            tenant: Some(Tenant {
                fencers: Fencers::One(u64::MAX),
                key,
                address: "[fe80::1]:65535".parse().unwrap(),
                protocols: Protocols { oldest: u16::MAX, newest: u16::MAX },
                fenced: true,
                recoverer: Some(Writer { key, node: Some(node) }),
            }),
            recoveries: u32::MAX,
            drains: Drains(u32::MAX),
            traits: Traits::new(Some("z"), true),
            last_recovery: Some(Recovery {
                generation: u32::MAX,
                dead: name.clone(),
                recoverer: name,
                ended_unix_ms: u64::MAX,
                silence_ms: ms,
                fence_ms: ms,
                lock_ms: ms,
                replay_ms: ms,
                lease_ms: ms,
            }),
        }
    }

    #[test]
    fn the_largest_values_fit_their_sectors() {
        let control = largest_control();
        assert_eq!(Control::decode(&control.encode(VOLUME, 3), VOLUME, 3), Some(control));
        let reach = Reach { survey: u64::MAX, is_final: true, answered: SlotSet([u64::MAX; _]) };
        let beat = Heartbeat {
            key: ReservationKey(u64::MAX),
            count: u64::MAX,
            reach: Some(reach),
            is_marked: true,
            view: u64::MAX,
            note: vec![u8::MAX; NOTE_BYTES_MAX],
            terms: Terms {
                lease_ms: u16::MAX,
                drop_ms: u16::MAX,
                patience_ms: u16::MAX,
                late_ms: u16::MAX,
                watchdog: Some(WatchdogContact {
                    address: "[fe80::1]:65535".parse().unwrap(),
                    token: [9; _],
                }),
            },
            sample: None,
        };
        let slots = vec![Slot(SLOTS_MAX - 1); SAMPLE_MAX / 2];
        let sample =
            Sample { survey: u64::MAX, maturity: Maturity::Final, heard: slots.clone(), unheard: slots };
        for beat in [Heartbeat { reach: None, sample: Some(sample), ..beat.clone() }, beat] {
            assert_eq!(Heartbeat::decode(&beat.encode(VOLUME, 3), VOLUME, 3), Some(beat));
        }
    }

    #[test]
    fn a_heartbeat_that_states_no_terms_has_the_bytes_of_one_from_before_there_were_any() {
        #[derive(Serialize, Deserialize)]
        struct Earlier(ReservationKey, u64, Option<Reach>, bool, u64, Vec<u8>);
        impl InSector for Earlier {
            const MAGIC: [u8; 4] = Heartbeat::MAGIC;
            fn is_sound(&self) -> bool {
                true
            }
        }
        let sector = Earlier(ReservationKey(1), 2, None, true, 3, vec![4]).encode(VOLUME, 3);
        assert_eq!(Heartbeat::decode(&sector, VOLUME, 3).map(|beat| beat.terms), Some(Terms::default()));
    }

    #[test]
    fn a_key_states_a_patience_only_if_it_is_meant_to() {
        let key = ReservationKey(0xa1ff_ffff_ffff_ffff).with_patience(Some(Duration::from_secs(60)));
        assert_eq!((key.0 >> 56, key.patience()), (0xa1, Some(Duration::from_secs(64))));
        assert_eq!(key.with_patience(None).patience(), None);
    }

    #[test]
    fn a_sector_that_is_damaged_or_belongs_elsewhere_is_refused() {
        let sector = largest_control().encode(VOLUME, 3);
        assert_eq!(Control::decode(&sector, VOLUME, 4), None);
        assert_eq!(Control::decode(&sector, VolumeId([8; 16]), 3), None);
        assert_eq!(Heartbeat::decode(&sector, VOLUME, 3), None);
        for index in 0..sector.len() {
            let mut damaged = sector;
            damaged[index] ^= 1;
            assert_eq!(Control::decode(&damaged, VOLUME, 3), None);
        }
    }
}
