//! The view on disk: who is a member, in one agreed sequence.
//!
//! A thousand members do not fit the one sector that a compare-and-write covers. So the [`Head`]
//! holds the view's number and only the recent changes, and the rest lies in [`Page`]s. Writing
//! the head is the only way to change the view. When it is full, the pages are first brought up
//! to date, which changes nothing that a reader sees, and then the head starts afresh.
//!
//! The rest of the area is the lobby, where those who have no slot write their heartbeats.

use serde::{Deserialize, Serialize};

use crate::bypass::{BYPASSES_MAX, Bypass};
use crate::slot::{Control, ReservationKey};
use crate::snapshot::Epoch;
use crate::{InSector, NodeId, SECTOR_BYTES, SLOTS_MAX, Sector, Slot, Superblock, TABLE_SLOTS, Traits};

/// The most changes that the head holds.
pub const CHANGES_MAX: usize = 48;

/// The most lingering nodes that it lists. Each is an item of at most eight bytes, and bypasses share that room.
pub const LINGERING_MAX: usize = 48;

/// The most items in all, the changes included.
const ITEMS_MAX: usize = 53;

/// How many slots one page describes.
pub const PAGE_SLOTS: usize = 64;

/// How many of a slot's earlier incarnations can be retained at a time.
const RETAINED_MAX: u32 = 6;

const LOBBY_START: u64 = 32;
const LOBBY_SECTORS: u64 = 224;

/// What the view says of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "(u32, u32)", try_from = "(u32, u32)")]
pub struct Entry {
    /// Every incarnation of an earlier generation is gone.
    pub generation: u32,
    /// How the incarnation of this generation stands.
    pub state: State,
    /// What it has said of itself.
    pub traits: Traits,
    /// Bit *n* is set while the incarnation that lies *n* + 1 generations back is retained.
    retained: u8,
}

/// On the disk the traits lie above the three bits of the state, and the retained incarnations above those. So an entry
/// that has neither has the bytes that it had before there were any.
impl From<Entry> for (u32, u32) {
    fn from(entry: Entry) -> Self {
        (
            entry.generation,
            u32::from(entry.retained) << 15 | u32::from(entry.traits.bits() << 3 | entry.state as u16),
        )
    }
}

impl TryFrom<(u32, u32)> for Entry {
    type Error = &'static str;

    fn try_from((generation, bits): (u32, u32)) -> Result<Self, Self::Error> {
        use State::*;
        let states = [Absent, Active, Leaving, Suspect, Evicted, Expired, Void];
        let state = *states.get(bits as usize & 7).ok_or("no such state")?;
        let entry =
            Self::new(generation, state, Traits::try_from(bits as u16 >> 3 & 0xfff)?).retaining(bits >> 15);
        if <(u32, u32)>::from(entry) == (generation, bits) { Ok(entry) } else { Err("too long") }
    }
}

impl Entry {
    /// An entry takes six bytes at most. A generation that needs four of them leaves no room for retention, and one that needs
    /// five none for traits.
    pub fn new(generation: u32, state: State, traits: Traits) -> Self {
        let traits = if generation < 1 << 28 { traits } else { Traits::default() };
        Self {
            generation,
            state,
            traits: traits.retaining(traits.retains() && generation < 1 << 21),
            retained: 0,
        }
    }

    fn retaining(self, retained: u32) -> Self {
        let retained = if self.generation < 1 << 21 { retained % (1 << RETAINED_MAX) } else { 0 };
        Self { retained: retained as u8, ..self }
    }

    /// Gives the slot to this `generation` or keeps it free for that. Any earlier incarnation is gone.
    pub fn pass_on(&mut self, generation: u32, state: State, traits: Traits) {
        let has_died = self.traits.retains() && !matches!(self.state, State::Absent | State::Leaving);
        let steps = generation.saturating_sub(self.generation).min(RETAINED_MAX + 1);
        let retained = (u32::from(self.retained) << 1 | u32::from(has_died)) << steps >> 1;
        *self = Self::new(generation, state, traits).retaining(retained);
    }

    /// The bit of `retained` that stands for this `generation`, if any does.
    fn bit_of(self, generation: u32) -> u8 {
        self.generation
            .checked_sub(generation)
            .filter(|back| *back <= RETAINED_MAX)
            .map_or(0, |back| 1 << back >> 1)
    }

    /// Whether `control`, which was read later than this entry, disagrees with it.
    ///
    /// The view follows the control sector: it lists a node only once that has claimed the slot, and drops
    /// it only once the slot is free. So a disagreement means that a write was lost.
    pub fn contradicts(self, control: &Control) -> bool {
        let lacks_its_tenant = self.state != State::Absent && control.tenant.is_none();
        self.generation > control.generation || (self.generation == control.generation && lacks_its_tenant)
    }
}

/// How an incarnation stands in the view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// It has not joined, and may not exist.
    #[default]
    Absent,
    /// It is a member in good standing.
    Active,
    /// It is handing over its work.
    Leaving,
    /// It has gone quiet. It may clear itself.
    Suspect,
    /// It is to be fenced, alive or not.
    Evicted,
    /// It is fenced and its lease is out.
    Expired,
    /// It is a suspect whose lease is out, and which cannot renew it without seeing this. It may clear itself.
    Void,
}

impl State {
    /// The states of a member whose fate is still open.
    pub const EVICTABLE: [Self; 4] = [Self::Active, Self::Leaving, Self::Suspect, Self::Void];

    /// Whether the member has gone quiet, and may yet clear itself.
    pub fn is_suspected(self) -> bool {
        matches!(self, Self::Suspect | Self::Void)
    }

    /// Whether the member is taken to be alive.
    pub fn is_trusted(self) -> bool {
        matches!(self, Self::Active | Self::Leaving)
    }
}

/// The first sector of the view area.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Rises by one with every write.
    pub number: u64,
    /// The key that holds the reservation when nobody else does. It is never removed.
    pub sentinel: ReservationKey,
    /// Who has the volume to itself. Nobody joins meanwhile.
    pub exclusive: Option<ReservationKey>,
    /// The number of the view that opened the survey of the network, while one is open.
    pub survey: Option<u64>,
    /// Every page is at least as new as this view.
    pub folded: u64,
    /// The slots that have changed since view `folded`. They override the pages.
    pub changes: Vec<(Slot, Entry)>,
    /// The fenced nodes whose kernels may still show pages of files. Only `Feature::StatedLeases` allows any.
    pub lingering: Vec<NodeId>,
    /// What control sectors would say if the disk could write them.
    pub bypasses: Vec<Bypass>,
    /// The current epoch of snapshots. It only rises.
    pub epoch: Epoch,
}

impl Head {
    /// How many changes fit beside the lingering nodes and the bypasses.
    pub fn room_for_changes(&self) -> usize {
        CHANGES_MAX.min(ITEMS_MAX.saturating_sub(self.extras()))
    }

    /// Whether lingering nodes and bypasses may take so many more `items`. A lingering node takes one.
    pub fn has_room_for(&self, items: usize) -> bool {
        self.extras() + items <= LINGERING_MAX
    }

    fn extras(&self) -> usize {
        self.lingering.len() + self.bypasses.iter().map(|bypass| bypass.stage.items()).sum::<usize>()
    }
}

impl InSector for Head {
    const MAGIC: [u8; 4] = *b"AmVh";

    fn is_sound(&self) -> bool {
        self.number < u64::MAX
            && self.epoch <= Epoch::MAX
            && self.exclusive != Some(ReservationKey(0))
            && self.has_room_for(0)
            && self.bypasses.len() <= BYPASSES_MAX
            && self.bypasses.iter().all(Bypass::is_sound)
            && self.lingering.iter().all(|node| node.slot.0 < SLOTS_MAX)
            && self.changes.len() <= self.room_for_changes()
            && self.changes.iter().all(|(slot, _)| slot.0 < SLOTS_MAX)
    }
}

/// The entries of [`PAGE_SLOTS`] slots as they were in one view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// That view's number.
    pub number: u64,
    /// The entries, by slot. The last page may have fewer.
    pub entries: Vec<Entry>,
}

impl InSector for Page {
    const MAGIC: [u8; 4] = *b"AmVp";

    fn is_sound(&self) -> bool {
        self.entries.len() <= PAGE_SLOTS
    }
}

/// One whole view: the head, with the entry of every slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    /// The head that defines it.
    pub head: Head,
    /// The entries, by slot.
    pub entries: Vec<Entry>,
}

impl Roster {
    /// The view of a new volume.
    pub fn empty(superblock: &Superblock, sentinel: ReservationKey) -> Self {
        let (changes, lingering, bypasses) = Default::default();
        let head = Head {
            number: 0,
            sentinel,
            exclusive: None,
            survey: None,
            folded: 0,
            changes,
            lingering,
            bypasses,
            epoch: Epoch::default(),
        };
        Self { head, entries: vec![Entry::default(); superblock.slots_max.into()] }
    }

    /// How many sectors the head and the pages take.
    pub fn sectors(superblock: &Superblock) -> usize {
        1 + usize::from(superblock.slots_max).div_ceil(PAGE_SLOTS)
    }

    /// Reads the head and the pages. `None` if they are damaged, or if they do not belong together
    /// because the read overlapped a write.
    pub fn decode(sectors: &[Sector], superblock: &Superblock) -> Option<Self> {
        let (head, pages) = sectors.split_first()?;
        let head = Head::decode(head, superblock.volume, 0)?;
        let mut entries = Vec::with_capacity(superblock.slots_max.into());
        for (index, page) in (0..).zip(pages) {
            let page = Page::decode(page, superblock.volume, index)?;
            if !(head.folded..=head.number).contains(&page.number) {
                return None;
            }
            entries.extend(page.entries);
        }
        for (slot, entry) in &head.changes {
            *entries.get_mut(usize::from(slot.0))? = *entry;
        }
        (entries.len() == superblock.slots_max.into()).then_some(Self { head, entries })
    }

    /// The view that `head` defines, unless some changes since this view are only in the pages.
    pub fn under(&self, head: Head) -> Option<Self> {
        let mut entries = (head.folded <= self.head.number).then(|| self.entries.clone())?;
        for (slot, entry) in &head.changes {
            *entries.get_mut(usize::from(slot.0))? = *entry;
        }
        Some(Self { head, entries })
    }

    /// The pages as they are once brought up to this view.
    pub fn pages(&self, superblock: &Superblock) -> Vec<Sector> {
        let page = |(index, entries): (u16, &[Entry])| {
            Page { number: self.head.number, entries: entries.to_vec() }.encode(superblock.volume, index)
        };
        (0..).zip(self.entries.chunks(PAGE_SLOTS)).map(page).collect()
    }

    /// How `node` stands: `None` once it is gone, and `Absent` while it has yet to join.
    pub fn state(&self, node: NodeId) -> Option<State> {
        let entry = self.entries.get(usize::from(node.slot.0))?;
        match entry.generation.cmp(&node.generation) {
            std::cmp::Ordering::Less => Some(State::Absent),
            std::cmp::Ordering::Equal => Some(entry.state),
            std::cmp::Ordering::Greater => None,
        }
    }

    /// Whether `node` is a member that is taken to be alive.
    pub fn trusts(&self, node: NodeId) -> bool {
        self.state(node).is_some_and(State::is_trusted)
    }

    /// Whether `node` is expired or gone. That never changes back.
    pub fn is_over(&self, node: NodeId) -> bool {
        matches!(self.state(node), None | Some(State::Expired))
    }

    /// Moves `node` to the state `to`, if it stands in one of the states `from`.
    pub fn shift(&mut self, node: NodeId, from: &[State], to: State) {
        if self.state(node).is_some_and(|state| state != State::Absent && from.contains(&state)) {
            self.entries[usize::from(node.slot.0)].state = to;
        }
    }

    /// Makes `node` a member, unless it has been one or somebody has the volume to itself. This also drops an
    /// earlier incarnation, which is over since `node` found the slot free.
    pub fn admit(&mut self, node: NodeId, traits: Traits) {
        if self.head.exclusive.is_none() && self.state(node) == Some(State::Absent) {
            self.entries[usize::from(node.slot.0)].pass_on(node.generation, State::Active, traits);
        }
    }

    /// Makes `node` a suspect, if it is trusted.
    pub fn distrust(&mut self, node: NodeId) {
        self.shift(node, &[State::Active, State::Leaving], State::Suspect);
    }

    /// Marks `node` as gone, whether or not it ever joined.
    pub fn remove(&mut self, node: NodeId) {
        if self.state(node).is_some() {
            let generation = node.generation.saturating_add(1);
            self.entries[usize::from(node.slot.0)].pass_on(generation, State::Absent, Traits::default());
        }
    }

    /// The dead nodes whose successors have yet to take up their advisory locks. Each is listed from the very view in which it
    /// is expired or gone, and once it is off the list it stays so.
    pub fn retained(&self) -> impl Iterator<Item = NodeId> {
        (0..).zip(&self.entries).flat_map(|(slot, entry)| {
            let has_expired = entry.state == State::Expired && entry.traits.retains();
            let set = entry.retained << 1 | u8::from(has_expired);
            let listed = (0..u8::BITS - set.leading_zeros()).filter(move |back| set >> back & 1 != 0);
            listed.filter_map(move |back| {
                Some(NodeId { slot: Slot(slot), generation: entry.generation.checked_sub(back)? })
            })
        })
    }

    /// Whether the member `node` will be on that list if it dies.
    pub fn retains(&self, node: NodeId) -> bool {
        self.entries
            .get(usize::from(node.slot.0))
            .is_some_and(|it| it.generation == node.generation && it.traits.retains())
    }

    /// Takes `node` off that list, if it is gone.
    pub fn release(&mut self, node: NodeId) {
        if let Some(entry) = self.entries.get_mut(usize::from(node.slot.0)) {
            entry.retained &= !entry.bit_of(node.generation);
        }
    }

    /// Every member, in the order of slots.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, State)> {
        let present = (0..).zip(&self.entries).filter(|(_, entry)| entry.state != State::Absent);
        present.map(|(slot, entry)| (NodeId { slot: Slot(slot), generation: entry.generation }, entry.state))
    }
}

/// The number and the offset of the lobby sector where `key` beats. Several keys may share one.
pub fn lobby_sector(superblock: &Superblock, key: ReservationKey) -> (u16, u64) {
    let index = key.0 % LOBBY_SECTORS;
    // Numbered past the slots, whose heartbeats have the same form.
    let first = if superblock.is_wide() { SLOTS_MAX } else { TABLE_SLOTS };
    (first + index as u16, superblock.view_area().start + (LOBBY_START + index) * SECTOR_BYTES as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Plan;
    use crate::bypass::Stage;
    use crate::slot::Writer;

    fn superblock() -> Superblock {
        Superblock::plan(1 << 40, Plan { slots: Some(SLOTS_MAX), journal_bytes: None }, || 1).unwrap()
    }

    fn sectors(head: &Roster, pages: &Roster) -> Vec<Sector> {
        [vec![head.head.encode(superblock().volume, 0)], pages.pages(&superblock())].concat()
    }

    #[test]
    fn the_largest_view_fits_and_stays_clear_of_the_lobby() {
        let (superblock, key) = (superblock(), ReservationKey(u64::MAX));
        let entry = Entry::new(u32::MAX, State::Expired, Traits::new(Some("z"), true));
        let number = u64::MAX - 1;
        let node = NodeId { slot: Slot(SLOTS_MAX - 1), generation: u32::MAX };
        let recoverer = Some(Writer { key, node: Some(node) });
        for stage in [Stage::Tenant { fenced: true, recoverer }, Stage::Over] {
            postcard::to_slice(&Bypass { node, stage }, &mut vec![0; 8 * stage.items()]).unwrap();
        }
        let changes = vec![(Slot(SLOTS_MAX - 1), entry); CHANGES_MAX];
        let head = Head {
            number,
            sentinel: key,
            exclusive: Some(key),
            survey: Some(number),
            folded: number,
            changes,
            lingering: vec![node; ITEMS_MAX - CHANGES_MAX],
            bypasses: Vec::new(),
            epoch: Epoch::MAX,
        };
        let roster = Roster { head, entries: vec![entry; SLOTS_MAX.into()] };
        assert_eq!(Roster::decode(&sectors(&roster, &roster), &superblock), Some(roster));
        let lobby = lobby_sector(&superblock, ReservationKey(0)).1..superblock.view_area().end;
        assert!(
            (0..Roster::sectors(&superblock)).all(|index| !lobby.contains(&superblock.view_offset(index)))
        );
        let (_, last) = lobby_sector(&superblock, ReservationKey(LOBBY_SECTORS - 1));
        assert_eq!(last + SECTOR_BYTES as u64, superblock.view_area().end);
    }

    #[test]
    fn an_entry_takes_six_bytes_at_most_and_the_same_as_ever_without_traits() {
        let bytes = |entry: &Entry| postcard::to_slice(entry, &mut [0; 6]).unwrap().to_vec();
        let largest = Entry::new((1 << 28) - 1, State::Void, Traits::try_from(2047).unwrap());
        assert_eq!(postcard::from_bytes(&bytes(&largest)), Ok(largest));
        assert_eq!(bytes(&Entry::new(9, State::Void, Traits::default())), [9, 6]);
        for generation in [(1 << 21) - 1, 1 << 21] {
            let entry =
                Entry::new(generation, State::Void, Traits::try_from(4095).unwrap()).retaining(u32::MAX);
            assert_eq!(postcard::from_bytes(&bytes(&entry)), Ok(entry));
        }
    }

    #[test]
    fn a_node_is_retained_from_its_expiry_to_its_release_whoever_has_its_slot_meanwhile() {
        let mut roster = Roster::empty(&superblock(), ReservationKey(1));
        let (node, traits) =
            (|generation| NodeId { slot: Slot(3), generation }, Traits::default().retaining(true));
        let listed = |roster: &Roster| Vec::from_iter(roster.retained().map(|it| it.generation));
        roster.admit(node(1), traits);
        assert!(listed(&roster).is_empty());
        roster.shift(node(1), &[State::Active], State::Expired);
        roster.release(node(1));
        assert_eq!(listed(&roster), [1]);
        roster.remove(node(1));
        roster.admit(node(2), traits);
        // The third never joins, and the view has missed the end of the second.
        roster.admit(node(4), traits);
        assert_eq!(listed(&roster), [2, 1]);
        roster.release(node(1));
        roster.shift(node(4), &[State::Active], State::Leaving);
        roster.remove(node(4));
        assert_eq!(listed(&roster), [2]);
        roster.admit(node(3 + RETAINED_MAX), traits);
        assert!(listed(&roster).is_empty());
    }

    #[test]
    fn pages_from_before_the_fold_or_after_the_head_are_refused() {
        let at = |number, folded| {
            let mut roster = Roster::empty(&superblock(), ReservationKey(1));
            (roster.head.number, roster.head.folded) = (number, folded);
            roster
        };
        let accepted = |page| Roster::decode(&sectors(&at(9, 5), &at(page, 0)), &superblock()).is_some();
        assert_eq!([4, 5, 9, 10].map(accepted), [false, true, true, false]);
    }
}
