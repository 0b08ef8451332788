//! Programs that make system calls, through a model of the kernel and the real FUSE adapter.
//!
//! Each node's `machine` has a kernel of its own, which runs on while the node's process is paused or dead. Every call
//! of a `program` becomes a `record`. When all is over, each record's `meaning` goes into the history, where it is
//! held to the same model as a call of the file system, with the allowances for `overlap`.

mod dead_mappers;
mod famine;
mod machine;
mod meaning;
mod overlap;
mod program;
mod record;
mod rivals;
mod workload;

use std::cell::RefCell;
use std::collections::BTreeMap;

use allmend_format::FileId;
use rustix::io::Errno;

pub use self::famine::{end_famine, fill_volume, starve};
pub use self::machine::{Machine, Speed};
use self::meaning::{Fault, Meaning};
use self::overlap::Part;
use self::program::Program;
use self::record::{Answer, Call, Reading, Record};
use self::rivals::Rivals;
pub use self::workload::Workload;
use crate::farm::Farm;
use crate::history::{Event, Subject};
use crate::model::rights::Terms;
use crate::model::{Ident, Kind, Outcome, Role};

/// The mode that every file and directory starts with.
pub const FIRST_MODE: u32 = 0o777;

const LATE_SIZE: &str =
    "known issue: a mapping or a splice went by the kernel just after a change was abandoned";

/// See `journal/bugs/new-owner-cannot-set-an-acl.md`.
const DEAD_OWNER: &str = "known issue: a dead mount's kernel said EPERM to a change through a descriptor";

const SECTOR: u64 = 512;

/// Whether the environment variable `ALLMEND_SIM` has this word. `hot` draws only programs that share one or two files
/// on kernels that often preempt, `new` only Linux 6.6 and later, and `newest` 6.18 and later. `splits` turns
/// `splits_splices` on, and `stalls` keeps threads off the processor for longer than a node waits for them. `cached`
/// gives no mount writable mappings.
// All six are off, so that a campaign draws every kind of program and kernel, and fails only for what can be
// mended. Turn `hot`, `new` and `stalls` on after a change of `fuse/src/cache`: together they failed 2 seeds of
// 1,500 for `journal/bugs/a-thread-that-runs-late-undoes-news.md`. Turn `newest` on for code that needs that kernel,
// `cached` after a change of `fuse/src/cache/reading.rs`,
// and `splits` to see `journal/bugs/reads-gave-zeros-past-the-end.md`. What each gains alone was not measured.
pub fn is_asked(word: &str) -> bool {
    static WORDS: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("ALLMEND_SIM").unwrap_or_default());
    WORDS.split(',').any(|it| it == word)
}

/// All that programs have done.
#[derive(Default)]
pub struct Syscalls {
    records: RefCell<Vec<Record>>,
    census: RefCell<Census>,
}

/// Which file of the model each file on the volume is. A program gives a new file its serial as its group.
#[derive(Default)]
struct Census {
    /// By serial: every file that a program has tried to make, with its plot and its first owner.
    made: BTreeMap<u32, (Ident, usize, u32)>,
    idents: BTreeMap<FileId, Ident>,
    names_per_dir: u8,
    /// Whether any file may have had two names.
    has_links: bool,
    rivals: Rivals,
}

impl Census {
    fn ident(&self, file: FileId) -> Option<Ident> {
        self.idents.get(&file).copied()
    }

    /// Identifies each open file that lookups have given only a placeholder, by the group that `fstat` has shown.
    fn recognise_open_files(&mut self, records: &[Record]) {
        for record in records {
            if let (Some(file), Ok(Answer::Attr(attr))) = (record.file, &record.result)
                && let Some((ident, ..)) = self.made.get(&attr.gid)
                && !self.idents.values().any(|known| known == ident)
            {
                self.idents.entry(file).or_insert(*ident);
            }
        }
    }

    /// Identifies each file that a lookup has found and whose group no reply has shown: its maker got no answer.
    /// A wrong choice among several makers can only fail the seed, since the history must still have an order.
    fn infer_idents(&mut self, records: &[Record]) {
        for finder in records {
            for step in finder.walks.iter().flatten() {
                let Some(file) = step.found.flatten().filter(|file| !self.idents.contains_key(file)) else {
                    continue;
                };
                let makers = records.iter().filter_map(|maker| {
                    let (Call::Open(_, Some(made)) | Call::Mkdir(made)) = maker.call else { return None };
                    let may_have_made = maker.plot == finder.plot
                        && maker.sent_change
                        && maker.result.is_err()
                        && (maker.has_stopped || maker.was_killed)
                        && maker.began.tick < finder.ended.tick
                        && made.is_directory() == file.is_directory()
                        && !self.idents.values().any(|known| *known == made);
                    let place = maker.walks[0].last().map(|last| (last.directory, last.number));
                    may_have_made.then_some((place == Some((step.directory, step.number)), made))
                });
                if let Some((_, made)) = makers.max_by_key(|(has_same_name, _)| *has_same_name) {
                    allmend_env::reached("a file was identified by its unanswered maker");
                    self.idents.insert(file, made);
                }
            }
        }
    }

    /// A common directory belongs to the user that its serial names.
    fn first_terms(&self, file: Ident) -> Terms {
        Terms {
            owner: self.made.get(&file.serial).map_or(file.serial, |(.., owner)| *owner),
            mode: FIRST_MODE,
        }
    }

    fn regular_files(&self, plot: usize) -> impl Iterator<Item = Ident> {
        self.idents
            .values()
            .copied()
            .filter(move |it| it.kind == Kind::Regular && self.made[&it.serial].1 == plot)
    }
}

impl Syscalls {
    fn add(&self, record: Record) {
        self.records.borrow_mut().push(record);
    }

    fn new_file(&self, farm: &Farm, kind: Kind, plot: usize, owner: u32) -> Ident {
        let ident = farm.registry.new_ident(kind, Some(plot));
        self.census.borrow_mut().made.insert(ident.serial, (ident, plot, owner));
        ident
    }

    /// Notes the group that a reply has shown a file to have.
    fn recognise(&self, file: FileId, gid: u32) {
        let census = &mut *self.census.borrow_mut();
        if let Some((ident, ..)) = census.made.get(&gid) {
            assert_eq!(census.idents.entry(file).or_insert(*ident), ident, "two files have one id");
        }
    }

    /// Moves what the records mean into the history.
    pub fn interpret(&self, farm: &Farm) -> Result<(), String> {
        let (Some(workload), Some(layout)) = (&farm.scenario.workload, farm.layout.get()) else {
            return Ok(());
        };
        let mut census = self.census.take();
        census.names_per_dir = farm.scenario.names_per_dir;
        census.rivals = Rivals::among(&self.records.borrow());
        census.has_links =
            self.records.borrow().iter().any(|it| matches!(it.call, Call::Link) && it.sent_change);
        census.idents.extend(layout.commons.iter().map(|common| (common.known.id, common.known.ident)));
        census.idents.insert(layout.root, Ident { serial: 0, kind: Kind::Common });
        census.recognise_open_files(&self.records.borrow());
        census.infer_idents(&self.records.borrow());
        let mut subjects = BTreeMap::<Subject, Vec<Part>>::new();
        for record in self.records.take() {
            let Record { mount, began, ended, .. } = record;
            // Nothing can keep a program from storing to its page, or a kernel from knowing that it has removed a directory.
            let needs_no_node = match record.call {
                Call::Store(..) => true,
                Call::List => record.result.is_err(),
                _ => record.is_relative && record.result.is_err(),
            };
            let is_buried = farm.mounts.borrow()[mount].buried.get().is_some_and(|it| it.tick < began.tick);
            if needs_no_node && is_buried {
                continue;
            }
            let is_disowned = record.file.is_some()
                && record.is_unasked
                && matches!((&record.call, &record.result), (Call::Change(_), Err(Errno::PERM)));
            if is_disowned && (is_buried || record.has_stopped) {
                allmend_env::reached(DEAD_OWNER);
                continue;
            }
            let is_bus_error = matches!(record.result, Ok(Answer::BusError));
            // A kill can cut a read short, or turn a fault into a bus error, and nobody lives to see it.
            if record.was_killed
                && (is_bus_error || matches!(record.call, Call::Read(..) | Call::Load(_) | Call::List))
            {
                continue;
            }
            if record.follows_kill
                && (is_bus_error || matches!(record.call, Call::Load(_) | Call::Read(Reading::Splice, ..)))
            {
                allmend_env::reached(LATE_SIZE);
                continue;
            }
            let (Record { call, result, walks, .. }, time) = (&record, ended.time);
            let ops = Meaning::of(&record, &census, !workload.has_stores).map_err(|fault| {
                let why = match fault {
                    Fault::Wrong(why) => format!("wrong answer: {why}"),
                    Fault::Nameless => "undecided: no call is known to have made its file".into(),
                };
                format!("{why}: {call:?} gave {result:?}\non mount {mount} at {time:?}, by {walks:?}")
            })?;
            let released = ended.tick;
            let goes_by_kernel = matches!(
                call,
                Call::Load(_) | Call::Store(..) | Call::Read(Reading::Splice | Reading::Async, ..)
            );
            for (op, outcome) in ops {
                let ended =
                    Some(ended).filter(|_| record.was_cut_short() || !matches!(outcome, Outcome::Unanswered));
                let event = Event { mount, op, began, ended, outcome };
                subjects.entry(event.op.subject()).or_default().push(Part {
                    event,
                    released,
                    goes_by_kernel,
                    earliest: Default::default(),
                    follows_kill: record.follows_kill,
                });
            }
        }
        for parts in subjects.into_values() {
            let changes = Vec::from_iter(parts.iter().filter(|part| part.event.role() == Role::Change));
            let allowances = Vec::from_iter(parts.iter().map(|part| overlap::allowance(part, &changes)));
            for (Part { event, .. }, (began, follows)) in parts.into_iter().zip(allowances) {
                farm.history.add_after(Event { began, ..event }, follows);
            }
        }
        Ok(())
    }
}
