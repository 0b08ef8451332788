//! The names that a job has yet to deal with.
//!
//! Users decide how many a directory has lost, and how long its path is. So the names stay with their directory until a step
//! takes them, a path shares its beginning with the one above it, and a step is measured in bytes too.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;

use allmend_env::Pace;
use allmend_format::FileId;
use allmend_format::trash::Record;

/// How many events a step may have to tell, and how long their paths may be together. It always takes one name.
const STEP_EVENTS: usize = 256;
const STEP_PATH_BYTES: usize = 1 << 20;

/// All that has had one path.
#[derive(Default)]
pub(super) struct Versions {
    /// The directory that has it now, if there may be records below.
    pub live: Option<FileId>,
    pub removed: Vec<Record>,
}

/// A path that goes on from the query's.
#[derive(Clone, Default)]
pub(super) struct Path(Option<Rc<Link>>);

struct Link {
    above: Path,
    name: Vec<u8>,
    /// The length of the whole path.
    bytes: usize,
}

/// A path that is to be dealt with. The latest of its versions comes first.
pub(super) struct Name<D> {
    pub path: Path,
    pub versions: Versions,
    /// The directory in which it is to be restored, and as what. `None` in a listing.
    pub place: Option<(D, Vec<u8>)>,
}

/// What has been found in the directories that have had one path.
#[derive(Default)]
pub(super) struct Entries {
    removed: BinaryHeap<Queued>,
    /// The directories that lead to more.
    pub live: BTreeMap<Vec<u8>, FileId>,
}

/// The greatest is the latest version of the first name.
struct Queued(Record);

/// `D` is a directory that gets names back.
pub(super) struct Pending<D> {
    first: Option<Name<D>>,
    /// The next one is last. None is empty.
    directories: Vec<(Path, Entries, Option<D>)>,
}

impl Path {
    fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |link| link.bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn join(&self, name: Vec<u8>) -> Self {
        Self(Some(Rc::new(Link { above: self.clone(), bytes: self.len() + 1 + name.len(), name })))
    }

    /// Each name follows a slash.
    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = vec![b'/'; self.len()];
        for link in std::iter::successors(self.0.as_ref(), |link| link.above.0.as_ref()) {
            bytes[link.bytes - link.name.len()..link.bytes].copy_from_slice(&link.name);
        }
        bytes
    }
}

/// A recursion would be as deep as the tree.
impl Drop for Link {
    fn drop(&mut self) {
        while let Some(mut above) = self.above.0.take().and_then(Rc::into_inner) {
            self.above = std::mem::take(&mut above.above);
        }
    }
}

impl Ord for Queued {
    fn cmp(&self, other: &Self) -> Ordering {
        let [own, other] = [&self.0, &other.0].map(|it| (Reverse(&it.removal.name), it.removal.time, it.key));
        own.cmp(&other)
    }
}

impl PartialOrd for Queued {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Queued {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Queued {}

impl Entries {
    pub fn add(&mut self, record: Record) {
        self.removed.push(Queued(record));
    }

    fn first_name(&self) -> Option<&Vec<u8>> {
        self.removed.peek().map(|it| &it.0.removal.name).into_iter().chain(self.live.keys().next()).min()
    }

    /// Takes out what has had `name`, which is the first, up to so many of its latest `versions`.
    async fn take(&mut self, name: &[u8], versions: usize, pace: &Pace) -> Versions {
        let mut removed = Vec::new();
        while removed.len() < versions && self.removed.peek().is_some_and(|it| it.0.removal.name == name) {
            pace.step().await;
            removed.extend(self.removed.pop().map(|it| it.0));
        }
        Versions { live: self.live.remove(name), removed }
    }
}

impl<D> Default for Pending<D> {
    fn default() -> Self {
        Self { first: None, directories: Vec::new() }
    }
}

impl<D: Copy> Pending<D> {
    pub fn begin_with(&mut self, name: Option<Name<D>>) {
        self.first = name;
    }

    /// Adds the `entries` below `path`, which are restored in `destination`.
    pub fn push(&mut self, path: &Path, entries: Entries, destination: Option<D>) {
        if entries.first_name().is_some() {
            self.directories.push((path.clone(), entries, destination));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none() && self.directories.is_empty()
    }

    /// Takes the names for one step. If it `tells_of_versions`, those of one name may be spread over several.
    pub async fn next_step(&mut self, tells_of_versions: bool) -> Vec<Name<D>> {
        let (mut names, pace) = (Vec::from_iter(self.first.take()), Pace::default());
        let (mut events, mut bytes) = (0, 0);
        while let Some((above, entries, destination)) = self.directories.last_mut() {
            let name = entries.first_name().expect("none is empty").clone();
            let path = above.join(name.clone());
            let room = (STEP_EVENTS - events).min(STEP_PATH_BYTES.saturating_sub(bytes) / path.len());
            if room == 0 && !names.is_empty() {
                break;
            }
            let most = if tells_of_versions { room.max(1) } else { usize::MAX };
            let versions = entries.take(&name, most, &pace).await;
            let told = if tells_of_versions { versions.removed.len().max(1) } else { 1 };
            (events, bytes) = (events + told, bytes + told * path.len());
            names.push(Name { path, versions, place: destination.map(|it| (it, name)) });
            self.directories.pop_if(|(_, entries, _)| entries.first_name().is_none());
        }
        names
    }

    /// Drops it, a little at a time.
    pub async fn abandon(self) {
        let pace = Pace::default();
        for _ in self.directories.into_iter().flat_map(|(_, entries, _)| entries.removed) {
            pace.step().await;
        }
    }
}
