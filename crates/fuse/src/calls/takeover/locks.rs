//! The copy of the advisory locks in the tables, and how a successor takes them back.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_format::NodeId;
use allmend_fs::{Bequest, Claim, LockObserver, LockedFile, Locker, Mode};

use super::Succession;
use super::descriptors::Descriptor;
use crate::calls::Adapter;
use crate::tables::{Note, Record, Tables};

/// A lock's handle, the flags below, its owner, its start and end, and its process and user. The next word of its record
/// says whether its file is a WAL index.
type Words = [u64; 6];

const IS_FLOCK: u64 = 1;
const IS_EXCLUSIVE: u64 = 2;

fn to_words(handle: u64, claim: &Claim) -> Words {
    let (kind, owner) = match claim.locker {
        Locker::Flock(owner) => (IS_FLOCK, owner),
        Locker::Fcntl(owner) => (0, owner),
    };
    let flags = kind | if claim.mode == Mode::Exclusive { IS_EXCLUSIVE } else { 0 };
    [
        handle,
        flags,
        owner,
        claim.bytes.start,
        claim.bytes.end,
        u64::from(claim.pid) << 32 | u64::from(claim.uid),
    ]
}

/// The handle, its lock, and whether that is in a WAL index.
fn read(record: Record) -> (u64, Claim, bool) {
    let [handle, flags, owner, start, end, who, is_wal_index] = std::array::from_fn(|word| record.get(word));
    let claim = Claim {
        locker: if flags & IS_FLOCK != 0 { Locker::Flock(owner) } else { Locker::Fcntl(owner) },
        mode: if flags & IS_EXCLUSIVE != 0 { Mode::Exclusive } else { Mode::Shared },
        bytes: start..end,
        pid: (who >> 32) as u32,
        uid: who as u32,
    };
    (handle, claim, is_wal_index != 0)
}

/// This node's records in the table of locks.
pub(super) struct LockRecords {
    tables: Rc<Tables>,
    /// A lock that is replaced by an equal one has two for a moment.
    records: RefCell<BTreeMap<Words, Vec<Record>>>,
}

impl LockRecords {
    pub fn new(tables: Rc<Tables>) -> Rc<Self> {
        Rc::new(Self { tables, records: RefCell::default() })
    }

    /// Removes those of a descriptor that has been closed.
    pub fn remove_all_of(&self, handle: u64) {
        let (mut all, first) = (self.records.borrow_mut(), |handle| [handle, 0, 0, 0, 0, 0]);
        let own = all.extract_if(first(handle)..first(handle + 1), |_, _| true);
        own.flat_map(|(_, records)| records).for_each(|record| self.tables.locks.remove(record));
    }
}

impl LockObserver for LockRecords {
    fn added(&self, handle: u64, claim: &Claim, is_wal_index: bool) {
        let words = to_words(handle, claim);
        let record = self.tables.locks.add(&[&words[..], &[is_wal_index.into()]].concat());
        self.records.borrow_mut().entry(words).or_default().push(record);
    }

    fn removed(&self, handle: u64, claim: &Claim) {
        let (mut all, words) = (self.records.borrow_mut(), to_words(handle, claim));
        let Some(records) = all.get_mut(&words) else { return };
        records.pop().inspect(|record| self.tables.locks.remove(*record));
        if records.is_empty() {
            all.remove(&words);
        }
    }
}

fn note_holders(tables: &Tables, nodes: &[NodeId]) {
    tables.write_servers_note(Note::LockHolders, &serde_json::to_vec(nodes).expect("it has no map"));
}

impl Adapter {
    /// Puts this node's locks in place of its predecessor's, and keeps them up to date. A crash in between loses them.
    pub(super) fn record_locks(&self, succession: &Succession) {
        let tables = &succession.tables;
        tables.write_note(Note::LockHolders, &[]);
        tables.locks.records().for_each(|record| tables.locks.remove(record));
        self.fs.observe_locks(succession.locks.clone());
        note_holders(tables, &[self.fs.cluster().me()]);
        self.fs.cluster().release(succession.predecessors.clone());
        let (fs, predecessors) = (self.fs.clone(), succession.predecessors.clone());
        if !predecessors.is_empty() {
            allmend_env::spawn(async move { fs.tell_of_return(predecessors).await });
        }
    }

    /// For a successor that has opened the files again. Returns the descriptors whose locks, if they had any, are lost.
    pub(super) async fn take_locks_back(
        &self,
        succession: &Succession,
    ) -> allmend_fs::Result<Vec<Descriptor>> {
        let open = self.open_by_number(succession);
        let handle = |number| open.get(&number).map(|file| &file.handle);
        let lost =
            if let Ok(bequest) = serde_json::from_slice::<Bequest>(&succession.tables.note(Note::Bequest)) {
                let (lost, were_kept) = self.fs.inherit(&bequest, handle).await?;
                if were_kept {
                    succession.note_trust_kept();
                }
                lost
            } else {
                self.fs.reopened();
                match succession.predecessors.split_first() {
                    Some((holder, heirs)) => {
                        self.fs.reclaim(*holder, heirs, &self.recorded_locks(succession), handle).await?
                    }
                    None => succession.descriptors.borrow().keys().copied().collect(),
                }
            };
        self.end_locks_of_dismissed(succession);
        Ok(lost.iter().filter_map(|number| succession.descriptors.borrow().get(number).copied()).collect())
    }

    /// Those of the descriptors through which some program has been told of a lock.
    fn recorded_locks(&self, succession: &Succession) -> Vec<LockedFile> {
        let (mut files, descriptors) = (BTreeMap::new(), succession.descriptors.borrow());
        for (handle, claim, is_wal_index) in succession.tables.locks.records().map(read) {
            let descriptor = descriptors.get(&handle).filter(|it| it.locker().is_some());
            let Some(file) = descriptor.and_then(|it| self.file_of(it.inode())) else { continue };
            let locked = files.entry(file).or_insert(LockedFile { file, is_wal_index, claims: Vec::new() });
            locked.is_wal_index |= is_wal_index;
            locked.claims.push((handle, claim));
        }
        files.into_values().collect()
    }
}

/// See [`Note::LockHolders`]. There are none if the last node has kept no copy.
pub(super) fn holders(tables: &Tables) -> Vec<NodeId> {
    serde_json::from_slice(&tables.servers_note(Note::LockHolders)).unwrap_or_default()
}

impl Succession {
    /// Lets the next successor know that `heir` has granted no lock, should it end before it serves.
    pub(super) fn note_heir(&self, heir: NodeId) {
        if !self.predecessors.is_empty() {
            note_holders(&self.tables, &[&self.predecessors[..], &[heir]].concat());
        }
    }
}
