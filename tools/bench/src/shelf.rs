//! A directory of versioned files: the calls that change and read them, checked against a [`Ledger`].
//!
//! A name has one writer at a time, and the ledger is never locked across a call.

use std::os::fd::OwnedFd;

use parking_lot::Mutex;

use crate::client::{Client, Outcome, wrong_answer};
use crate::file::{Sizes, is_piece_of, open_file, read_file, write_file};
use crate::ledger::{Change, Entry, FIRST_VERSION, Ledger, Seen, Version};
use crate::news::Item;
use crate::node::{DirId, Incarnation};
use crate::random::mix;

/// A directory of its own for each node, from which files are renamed to a shelf.
#[derive(Clone, Copy)]
pub struct Staging {
    /// The number of node 0's.
    pub first: DirId,
}

impl Staging {
    pub fn path(node: usize) -> String {
        format!("node{node:03}")
    }

    pub fn directory_of(self, mount: Incarnation) -> (DirId, String) {
        (self.first + usize::from(mount.node), Staging::path(mount.node.into()))
    }
}

pub struct Shelf {
    pub id: DirId,
    pub path: String,
    key: u64,
    sizes: Sizes,
    staging: Option<Staging>,
    ledger: Mutex<Ledger>,
}

impl Shelf {
    pub fn new(id: DirId, path: String, seed: u64, sizes: Sizes, entries: Vec<Entry>) -> Shelf {
        Shelf {
            id,
            path,
            key: mix(seed, id as u64),
            sizes,
            staging: None,
            ledger: Mutex::new(Ledger::new(entries)),
        }
    }

    /// Has half of all versions written in their node's own directory.
    pub fn staged(self, staging: Staging) -> Shelf {
        Shelf { staging: Some(staging), ..self }
    }

    pub fn name(&self, index: usize) -> String {
        format!("{}/f{index:04}.exr", self.path)
    }

    /// The directory and the path of a version before its rename.
    fn part(&self, index: usize, version: Version, writer: Incarnation) -> (DirId, String) {
        let staging = self.staging.filter(|_| mix(self.key(index), version.into()).is_multiple_of(2));
        let (directory, path) = staging.map_or((self.id, self.path.clone()), |s| s.directory_of(writer));
        (directory, format!("{path}/f{index:04}.{}.{version}.part", self.id))
    }

    fn key(&self, index: usize) -> u64 {
        mix(self.key, index as u64)
    }

    fn write(&self, client: &mut Client, path: &str, index: usize, version: Version) -> Outcome {
        write_file(client, path, self.key(index), version, self.sizes.of(self.key(index), version))
    }

    /// Writes the first version of these names, into a directory that exists.
    pub fn stock(&self, client: &mut Client, mut indexes: impl Iterator<Item = usize>) -> Outcome {
        client.directory = self.id;
        client.touch(self.id, true);
        indexes.try_for_each(|index| self.write(client, &self.name(index), index, FIRST_VERSION))
    }

    pub fn latest(&self) -> usize {
        self.ledger.lock().latest
    }

    /// The first name from `start` on that is thought to hold a file.
    pub fn present_from(&self, start: usize) -> usize {
        self.ledger.lock().find(start, Entry::present).unwrap_or(start)
    }

    /// Starts a change of the first idle name from `start` on that is `wanted`.
    fn claim(
        &self,
        client: &Client,
        start: usize,
        wanted: fn(&Entry) -> bool,
        present: bool,
    ) -> Option<(usize, Entry, Version)> {
        let mut ledger = self.ledger.lock();
        let index = ledger.find(start, |entry| entry.idle() && wanted(entry))?;
        Some((index, ledger.entries[index], ledger.start(index, present, client.me())))
    }

    /// Ends the change that [`Shelf::claim`] started.
    fn finish(&self, client: &Client, index: usize, before: &Entry, outcome: Outcome) -> Outcome {
        // Replacing another node's version counts as seeing it, which makes it safe, unless that node died first.
        let writer = before.completed_by;
        let shown = writer != client.me()
            && client.site.node_of(writer).is_some_and(|node| !node.known_crashed(writer.mount));
        match outcome {
            Ok(()) => self.complete(client, index, shown.then_some(before.completed)),
            Err(_) => self.ledger.lock().abandon(index),
        }
        outcome
    }

    fn complete(&self, client: &Client, name: usize, safe: Option<Version>) {
        let mut ledger = self.ledger.lock();
        ledger.complete(name, safe);
        let entry = &ledger.entries[name];
        let change =
            Change { version: entry.completed, present: entry.present(), writer: entry.completed_by };
        client.site.announce(Item::Changed { directory: self.id, name, change });
    }

    /// Takes note of a change on another machine.
    pub fn hear(&self, index: usize, change: Change) {
        self.ledger.lock().hear(index, change);
    }

    /// Holds an answer against a change that was heard of before its call began.
    fn compare_with(&self, client: &Client, name: usize, change: Change, seen: Seen, in_listing: bool) {
        if let Some(news) = &client.site.news
            && !change.accounts_for(seen, self.sizes.of(self.key(name), change.version))
        {
            let doubt =
                Item::Doubt { directory: self.id, name, change, seen, in_listing, reader: client.me() };
            news.tell(change.writer.node.into(), doubt);
        }
    }

    /// Describes another driver's answer, unless a change that came after `change` explains it.
    pub fn settle(
        &self,
        index: usize,
        change: Change,
        seen: Seen,
        in_listing: bool,
        reader: Incarnation,
    ) -> Option<String> {
        let entry = self.ledger.lock().entries[index];
        let size_of = |version| self.sizes.of(self.key(index), version);
        let may_have_moved = in_listing && entry.started > change.version;
        (!may_have_moved && entry.explain(seen, change.version, size_of).is_none()).then(|| {
            let (state, writer) = (if change.present { "written" } else { "unlinked" }, change.writer.node);
            let what =
                format_args!("shows {seen:?} after version {} was {state} by node {writer}", change.version);
            wrong_answer(reader, &self.name(index), what)
        })
    }

    /// Writes a `.part` file, closes it, perhaps sets its mode, and renames it to a `wanted` name.
    pub fn publish(
        &self,
        client: &mut Client,
        start: usize,
        wanted: fn(&Entry) -> bool,
        chmod: bool,
    ) -> Outcome<Option<usize>> {
        let Some((index, before, version)) = self.claim(client, start, wanted, true) else { return Ok(None) };
        let (directory, part) = self.part(index, version, client.me());
        let outcome =
            client.within(directory, |client| self.write(client, &part, index, version)).and_then(|()| {
                if chmod {
                    client.chmod(&part, 0o644)?;
                }
                client.rename(&part, &self.name(index))
            });
        self.finish(client, index, &before, outcome).map(|()| Some(index))
    }

    /// Writes a file under a name that is surely free, and stats it. Readers must keep away meanwhile.
    /// If it fails the name is never used again, since it may hold part of a file.
    pub fn create(&self, client: &mut Client, start: usize) -> Outcome {
        let free = |entry: &Entry| !entry.present() && entry.started == entry.completed;
        let Some((index, before, version)) = self.claim(client, start, free, true) else { return Ok(()) };
        let name = self.name(index);
        if before.completed_by != client.me() && before.safe < before.completed {
            client.try_unlink(&name)?; // A crash may have undone the last unlink of this name.
        }
        self.write(client, &name, index, version)?;
        let outcome = client.expect_size(&name, Some(self.sizes.of(self.key(index), version)));
        self.complete(client, index, Some(version));
        outcome
    }

    /// Unlinks the first idle file from `start` on.
    pub fn remove(&self, client: &mut Client, start: usize) -> Outcome {
        let Some((index, before, _)) = self.claim(client, start, Entry::present, false) else {
            return Ok(());
        };
        let outcome = client.try_unlink(&self.name(index)).and_then(|existed| match existed {
            true => Ok(()),
            false => self.judge(client, index, &before, &before, Seen::Absent).map(drop),
        });
        self.finish(client, index, &before, outcome)
    }

    pub fn stat(&self, client: &mut Client, index: usize) -> Outcome {
        self.look(client, index, |client, name| Ok(client.stat(name)?.map_or(Seen::Absent, Seen::Size)))
    }

    pub fn read(&self, client: &mut Client, index: usize) -> Outcome {
        self.look(client, index, |client, name| {
            Ok(read_file(client, name, self.key(index), self.sizes)?.map_or(Seen::Absent, Seen::Version))
        })
    }

    /// Opens a name that always has a file, and says which version that is.
    pub fn open(&self, client: &mut Client, index: usize) -> Outcome<(OwnedFd, Version)> {
        let mut opened = None;
        self.look(client, index, |client, name| {
            opened = open_file(client, name)?;
            Ok(opened.as_ref().map_or(Seen::Absent, |(_, version)| Seen::Version(*version)))
        })?;
        opened.ok_or_else(|| client.missing(&self.name(index)))
    }

    /// Reads and checks a piece of what [`Shelf::open`] has opened.
    pub fn read_piece(
        &self,
        client: &mut Client,
        (index, version): (usize, Version),
        file: &OwnedFd,
        offset: u64,
        length: usize,
    ) -> Outcome {
        let bytes = client.read(&self.path, file, offset, length)?;
        if bytes.len() == length && is_piece_of(self.key(index), version, offset, bytes) {
            return Ok(());
        }
        let what =
            format_args!("is not version {version}, which was opened, in the {length} bytes at {offset}");
        Err(client.wrong(&self.name(index), what))
    }

    fn look(
        &self,
        client: &mut Client,
        index: usize,
        ask: impl FnOnce(&mut Client, &str) -> Outcome<Seen>,
    ) -> Outcome {
        let (before, heard) = {
            let ledger = self.ledger.lock();
            (ledger.entries[index], ledger.heard.get(index).copied().flatten())
        };
        let seen = ask(client, &self.name(index))?;
        if let Some(change) = heard {
            client.site.recorder.count(|counts| counts.answers_across_machines += 1);
            self.compare_with(client, index, change, seen, false);
        }
        let after = self.ledger.lock().entries[index];
        let version = self.judge(client, index, &before, &after, seen)?;
        if version > after.safe {
            self.ledger.lock().entries[index].shown(version, client.me());
        }
        Ok(())
    }

    /// Checks `seen` against the entry as it was `before` the call and is `after` it. Returns a version that
    /// the name has surely reached.
    fn judge(
        &self,
        client: &mut Client,
        index: usize,
        before: &Entry,
        after: &Entry,
        seen: Seen,
    ) -> Outcome<Version> {
        let explain = |floor| after.explain(seen, floor, |version| self.sizes.of(self.key(index), version));
        let at_least = explain(before.safe);
        match (explain(before.floor()), at_least) {
            (Some(_), Some(version)) => Ok(version),
            (None, Some(version)) if client.excuse(before.completed_by) => {
                if before.present() {
                    // The rename may be lost, but the file was closed before it.
                    let size = self.sizes.of(self.key(index), before.completed);
                    client.expect_size(
                        &self.part(index, before.completed, before.completed_by).1,
                        Some(size),
                    )?;
                }
                Ok(version)
            }
            _ => {
                let (version, writer) = (before.floor(), before.completed_by.node);
                let state = if before.present() { "written" } else { "unlinked" };
                let by = if version == FIRST_VERSION { "the setup".into() } else { format!("node {writer}") };
                let what = format_args!("shows {seen:?} after version {version} was {state} by {by}");
                Err(client.wrong(&self.name(index), what))
            }
        }
    }

    pub fn list(&self, client: &mut Client) -> Outcome {
        let (since, names, heard) = {
            let ledger = self.ledger.lock();
            (ledger.clock, ledger.entries.len(), ledger.heard.clone())
        };
        let (mut times_listed, mut stranger) = (vec![0u8; names], None);
        client.list(&self.path, |name| {
            match index_of(name).and_then(|index| times_listed.get_mut(index)) {
                Some(times) => *times = times.saturating_add(1),
                None if name.ends_with(b".part") => {}
                None => stranger = Some(String::from_utf8_lossy(name).into_owned()),
            }
        })?;
        if let Some(name) = stranger {
            return Err(client.wrong(&self.path, format_args!("lists {name}, which nobody made")));
        }
        for (index, change) in
            heard.into_iter().enumerate().filter_map(|(index, change)| Some((index, change?)))
        {
            self.compare_with(
                client,
                index,
                change,
                if times_listed[index] > 0 { Seen::Listed } else { Seen::Absent },
                true,
            );
        }
        let surprises = self.ledger.lock().compare(&times_listed, since, client.me());
        for (index, entry) in surprises {
            match times_listed[index] {
                0 => self.judge(client, index, &entry, &entry, Seen::Absent)?,
                1 => self.judge(client, index, &entry, &entry, Seen::Listed)?,
                _ => return Err(client.wrong(&self.name(index), format_args!("is listed twice"))),
            };
        }
        Ok(())
    }

    /// Reads every name that the run changed, each on another node than its last writer's.
    pub fn audit(&self, client: &mut Client) {
        client.directory = self.id;
        let (entries, heard) = {
            let ledger = self.ledger.lock();
            (ledger.entries.clone(), ledger.heard.clone())
        };
        for (index, entry) in entries.iter().enumerate() {
            let own = (entry.idle() && entry.started > FIRST_VERSION).then_some(entry.completed_by);
            if let Some(writer) = own.or(heard.get(index).copied().flatten().map(|change| change.writer))
                && client.site.audits(writer)
                && client.move_past(writer).is_ok()
            {
                let _counted = self.read(client, index);
            }
        }
    }
}

fn index_of(name: &[u8]) -> Option<usize> {
    let digits = name.strip_prefix(b"f")?.strip_suffix(b".exr").filter(|digits| digits.len() == 4)?;
    digits.iter().try_fold(0, |index, &digit| Some(index * 10 + char::from(digit).to_digit(10)? as usize))
}
