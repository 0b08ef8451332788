//! The calls on names.

use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_env::{Instant, yield_now};
use allmend_fs::{Entry, Error, FileId, IfExists, Listed, Lock, Lookup, Rename, Result};

use super::call::{Span, is_unanswered};
use super::{Client, Open};
use crate::dice::{below, one_in, pick, pick_any, weighted};
use crate::history::Op;
use crate::kernel::RestsOn;
use crate::model::names::{Name, Op as Names};
use crate::model::{Kind, file};
use crate::registry::{Known, recipe};

/// A name of one plot, in a directory that this node knows.
#[derive(Clone, Copy)]
pub struct Place {
    pub dir: Known,
    pub plot: usize,
    pub number: u8,
}

impl Place {
    fn name(self) -> Name {
        Name { dir: self.dir.ident, number: self.number }
    }

    fn op(self, op: Names) -> Op {
        Op::Names(self.plot, op)
    }
}

impl Client {
    pub(super) fn any_dir(&self) -> Known {
        let known = self.mount.known.borrow();
        let dirs = known.iter().filter(|it| it.plot == Some(self.plot) && it.ident.kind == Kind::Directory);
        let commons = &self.farm.layout().commons;
        pick_any(dirs.rev().take(4).copied())
            .filter(|_| one_in(2))
            .unwrap_or(commons[below(commons.len())].known)
    }

    pub(super) fn any_name(&self) -> Place {
        Place {
            dir: self.any_dir(),
            plot: self.plot,
            number: below(self.farm.scenario.names_per_dir.into()) as u8,
        }
    }

    fn spell(&self, place: Place) -> Vec<u8> {
        self.farm.scenario.spell(place.plot, place.number)
    }

    pub(super) async fn lookup(&self, place: Place) -> Option<Known> {
        self.lookup_entry(place).await?.1
    }

    /// A lookup does not wait long for its file's attributes, so like a kernel this asks if it brought none.
    pub(super) async fn stat(&self, place: Place) -> Option<Known> {
        let (id, known) = self.lookup_entry(place).await?;
        if known.is_some() {
            return known;
        }
        let (span, attr) = self.call(("getattr", place.name()), self.fs.getattr(id)).await?;
        Some(self.saw_attr(span, &attr.expect("a file that nobody removes is there")))
    }

    async fn lookup_entry(&self, place: Place) -> Option<(FileId, Option<Known>)> {
        let name = self.spell(place);
        let lookup = self.fs.lookup(place.dir.id, &name);
        let (span, answer) = self.call(("lookup", place.name()), lookup).await?;
        match answer {
            Ok(Lookup::Found(entry)) => return Some((entry.file, self.saw_entry(span, place, &entry))),
            Ok(Lookup::Absent { valid_until }) => self.saw_name(span, place, None, valid_until),
            refused => self.record_change(span, place, Names::Sees(place.name(), None), &refused),
        }
        None
    }

    pub(super) async fn resolve(&self, place: Place) -> Option<()> {
        let name = self.spell(place);
        let (span, answer) =
            self.call(("resolve", place.name()), self.fs.resolve(place.dir.id, &name)).await?;
        match answer {
            Ok((found, valid_until)) => self.saw_name(span, place, found, valid_until),
            refused => self.record_change(span, place, Names::Sees(place.name(), None), &refused),
        }
        Some(())
    }

    fn sees(&self, place: Place, found: Option<FileId>) -> Op {
        place.op(Names::Sees(place.name(), found.map(|id| self.farm.registry.alias(id))))
    }

    fn saw_name(&self, span: Span, place: Place, found: Option<FileId>, valid_until: Instant) {
        self.saw_and_cache(span, self.sees(place, found), RestsOn::Entries(place.dir.id), valid_until);
        self.farm.checked_holders(Lock::File(place.dir.id));
    }

    fn saw_entry(&self, span: Span, place: Place, entry: &Entry) -> Option<Known> {
        self.saw_name(span, place, Some(entry.file), entry.valid_until);
        assert!(
            entry.attr.is_none_or(|attr| (attr.file, attr.kind) == (entry.file, entry.kind)),
            "{entry:?}"
        );
        entry.attr.map(|attr| self.saw_attr(span, &attr))
    }

    /// Lists `dir`, perhaps in several calls, and returns the names of the plots.
    pub(super) async fn list(&self, dir: Known) -> Option<Vec<Place>> {
        let (mut names, mut valid_until) = (BTreeMap::new(), Instant::ZERO);
        let batch = pick(&[3, 8, usize::MAX, usize::MAX]);
        let list = async {
            let mut from = 0;
            for round in 0.. {
                let (start, before) = (from, names.len());
                let take = |listed: Listed<'_>| {
                    let has_room = names.len() - before < batch;
                    if has_room {
                        let earlier = names.insert(listed.name.to_vec(), listed.file);
                        assert!(earlier.is_none(), "a listing showed {listed:?} twice");
                        from = listed.next;
                    }
                    has_room
                };
                let until = self.fs.list(dir.id, start, take).await?;
                if names.len() - before < batch {
                    valid_until = if round == 0 { until } else { Instant::ZERO };
                    break;
                }
                yield_now().await;
            }
            Ok(())
        };
        let (span, answer) = self.call(("list", dir.ident), list).await?;
        if answer.is_err() {
            let place = Place { dir, plot: dir.plot.unwrap_or(0), number: 0 };
            self.record_change(span, place, Names::Sees(place.name(), None), &answer);
            return None;
        }
        assert_eq!(names.remove(&b"."[..]), Some(dir.id), "a listing lacks its dot");
        let parent =
            self.farm.registry.alias(names.remove(&b".."[..]).expect("a listing lacks its two dots"));
        let plots = dir.plot.map_or(0..self.farm.scenario.plots, |plot| plot..plot + 1);
        if let Some(plot) = dir.plot {
            let seen = Op::Names(plot, Names::SeesParent(dir.ident, parent));
            self.saw_and_cache(span, seen, RestsOn::Entries(dir.id), valid_until);
        }
        let mut present = Vec::new();
        for place in plots.flat_map(|plot| {
            (0..self.farm.scenario.names_per_dir).map(move |number| Place { dir, plot, number })
        }) {
            let found = names.remove(&self.spell(place));
            self.saw_and_cache(span, self.sees(place, found), RestsOn::Entries(dir.id), valid_until);
            present.extend(found.map(|_| place));
        }
        let fixed =
            self.farm.layout().commons.iter().filter(|it| it.known == dir).flat_map(|it| &it.fixed_names);
        assert!(names.keys().eq(fixed), "a listing of {dir:?} has the wrong names outside the plots");
        Some(present)
    }

    fn record_change<T>(&self, span: Span, place: Place, op: Names, answer: &Result<T>) {
        self.record(span, place.op(op), answer);
        if answer.as_ref().is_err_and(|error| matches!(error, Error::Stale)) {
            self.mount.known.borrow_mut().retain(|known| *known != place.dir);
        }
    }

    async fn change<T>(
        &self,
        place: Place,
        op: Names,
        call: impl Future<Output = Result<T>>,
    ) -> Option<(Span, T)> {
        let (span, answer) = self.attempt(place.op(op.clone()), 0, call).await?;
        self.record_change(span, place, op, &answer);
        Some((span, answer.ok()?))
    }

    pub(super) async fn create(&mut self, place: Place) -> Option<Rc<Open>> {
        let ident = self.farm.registry.new_ident(Kind::Regular, Some(place.plot));
        let truncates = one_in(8);
        let if_exists = if one_in(2) && !truncates {
            IfExists::Fail
        } else {
            IfExists::Open { rights: 0, truncate: truncates }
        };
        let make = Names::Make(place.name(), ident);
        let (kernel, name) = (&self.mount.kernel, self.spell(place));
        let create = async {
            let truncation = (place.plot, self.farm.history.now());
            if truncates {
                kernel.clear();
                kernel.truncating.borrow_mut().push(truncation);
            }
            let opened = self.fs.create(place.dir.id, &name, recipe(ident), if_exists).await;
            if !opened.as_ref().is_err_and(is_unanswered) {
                kernel.truncating.borrow_mut().retain(|other| *other != truncation);
            }
            opened
        };
        let (span, answer) = self.attempt(place.op(make.clone()), 0, create).await?;
        let (entry, handle) = match answer {
            Ok(opened) => opened,
            Err(Error::Stale) if if_exists != IfExists::Fail => {
                self.record(span, place.op(Names::SeesIrregular(place.name())), &Ok(()));
                return None;
            }
            refused => {
                assert!(
                    if_exists == IfExists::Fail || !matches!(refused, Err(Error::Exists)),
                    "EEXIST without O_EXCL"
                );
                self.record_change(span, place, make, &refused);
                return None;
            }
        };
        let known = self.saw_entry(span, place, &entry).expect("what is opened has attributes");
        if known.ident == ident {
            self.saw(span, place.op(make));
        } else if truncates {
            self.saw(span, Op::File(known.ident, file::Op::Truncate(0)));
        } else {
            assert!(if_exists != IfExists::Fail, "an exclusive create opened {known:?}");
        }
        Some(self.keep_open(handle, known))
    }

    pub(super) async fn mkdir(&self) -> Option<()> {
        self.make(Kind::Directory).await
    }

    pub(super) async fn make_other(&self) -> Option<()> {
        self.make(pick(&[Kind::Symlink, Kind::Symlink, Kind::Fifo, Kind::Regular])).await
    }

    async fn make(&self, kind: Kind) -> Option<()> {
        let place = self.any_name();
        let (ident, name) = (self.farm.registry.new_ident(kind, Some(place.plot)), self.spell(place));
        let make = self.fs.make(place.dir.id, &name, recipe(ident));
        let (span, entry) = self.change(place, Names::Make(place.name(), ident), make).await?;
        self.saw_entry(span, place, &entry).map(drop)
    }

    pub(super) async fn link(&self) -> Option<()> {
        let file = self.any_file().await.filter(|file| !file.ident.is_directory())?;
        let place = self.any_name();
        let name = self.spell(place);
        let link = self.fs.link(file.id, place.dir.id, &name);
        let (span, entry) = self.change(place, Names::Link(place.name(), file.ident), link).await?;
        self.saw_entry(span, place, &entry).map(drop)
    }

    /// A kernel looks a name up before it removes it, but what it saw may be old.
    pub(super) async fn remove(&self) -> Option<()> {
        let place = self.any_name();
        let is_directory = if one_in(2) { self.lookup(place).await?.ident.is_directory() } else { one_in(4) };
        let (dir, name) = (place.dir.id, &self.spell(place));
        match is_directory {
            true => self.change(place, Names::Rmdir(place.name()), self.fs.rmdir(dir, name)).await,
            false => self.change(place, Names::Unlink(place.name()), self.fs.unlink(dir, name)).await,
        }
        .map(drop)
    }

    /// Looks up every name of a directory in the order of its listing, and perhaps reads or unlinks its files.
    pub(super) async fn walk(&self) -> Option<()> {
        let (dir, purpose, mut names) = (self.any_dir(), below(3), Vec::new());
        let (removes, reads) = (purpose == 0, purpose == 1);
        let places = self.list(dir).await?;
        let list = self.fs.list(dir.id, 0, |listed| {
            names.push(listed.name.to_vec());
            true
        });
        self.call(("list to walk", dir.ident), list).await?.1.ok()?;
        for name in names.iter().filter(|name| !name.starts_with(b".")) {
            let Some(&place) = places.iter().find(|place| self.spell(**place) == *name) else {
                _ = self.call("pass a name", self.fs.lookup(dir.id, name)).await?;
                continue;
            };
            let found = self.lookup(place).await?;
            if found.ident.kind == Kind::Regular && reads {
                self.read_from_start(found).await?;
            }
            if !found.ident.is_directory() && removes {
                _ = self.change(place, Names::Unlink(place.name()), self.fs.unlink(dir.id, name)).await?;
            }
        }
        Some(())
    }

    pub(super) async fn rename(&self, from: Place) -> Option<()> {
        let to = self.any_name();
        if one_in(3) {
            self.lookup(from).await;
            self.lookup(to).await;
        }
        let rule = weighted(&[(5, Rename::Replace), (1, Rename::NoReplace), (2, Rename::Exchange)]);
        let names = (self.spell(from), self.spell(to));
        let rename = self.fs.rename(from.dir.id, &names.0, to.dir.id, &names.1, rule);
        self.change(from, Names::Rename(from.name(), to.name(), rule), rename).await.map(drop)
    }

    pub(super) async fn sync(&self) -> Option<()> {
        let (span, answer) = self.call("sync", self.fs.sync()).await?;
        answer.expect("a sync failed");
        for plot in 0..self.farm.scenario.plots {
            self.saw(span, Op::Names(plot, Names::Confirm(None)));
        }
        let known = self.mount.known.borrow().clone();
        known.iter().for_each(|file| self.saw(span, Op::File(file.ident, file::Op::Confirm)));
        Some(())
    }
}
