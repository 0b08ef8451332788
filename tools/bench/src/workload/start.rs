//! `start`: all nodes at once start a program and a scene that the first has just published.
//!
//! The setup is the publish: the librarian writes a version under a temporary name, and renames it. Every other
//! node then starts one job, and when all of this driver's have, a second. A job makes the calls of the dynamic
//! linker, of Python and of a scene's loader. Only Python lists a directory, and none uses all that is there.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use parking_lot::RwLock;

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::content::WORD_BYTES;
use crate::file::Plain;
use crate::random::mix;
use crate::user::User;

/// Some directories, each with the same number of files.
#[derive(Clone, Copy)]
struct Part {
    name: &'static str,
    directories: usize,
    files_each: usize,
    /// Sizes are spread evenly up to this.
    largest_bytes: u64,
}

const LIBRARIES: Part = Part { name: "lib", directories: 2, files_each: 24, largest_bytes: 256 << 10 };
const MODULES: Part = Part { name: "package", directories: 30, files_each: 20, largest_bytes: 32 << 10 };
const SCENE: Part = Part { name: "set", directories: 20, files_each: 50, largest_bytes: 32 << 10 };

/// No job uses one file in so many.
const UNUSED_ONE_IN: u64 = 4;

const UNFINISHED: &str = "versions/1.part";
const PUBLISHED: &str = "versions/1";

/// Directories that are tried first for each library, and for each package.
const SEARCH_PATH: [&str; 3] = ["site0", "site1", "site2"];

const TASKS: [&str; 2] = ["start", "start, again"];

pub struct Start {
    layout: Layout,
    /// Each with the part that it belongs to.
    directories: Vec<(Part, String)>,
    /// How many of those have been written.
    written: AtomicUsize,
    /// Shared by the first jobs while they run.
    first_jobs: RwLock<()>,
}

impl Start {
    pub fn new(layout: Layout) -> Start {
        let of = |part: Part| {
            (0..layout.scaled(part.directories)).map(move |n| (part, format!("{}{n}", part.name)))
        };
        let directories = [LIBRARIES, MODULES, SCENE].into_iter().flat_map(of).collect();
        Start { layout, directories, written: 0.into(), first_jobs: RwLock::default() }
    }

    fn files(&self, version: &str, (part, directory): &(Part, String)) -> Vec<Plain> {
        let of_directory = directory.bytes().fold(self.layout.seed, |key, byte| mix(key, byte.into()));
        let file = |number: usize| {
            let key = mix(of_directory, number as u64);
            let size = (1 + key % part.largest_bytes).next_multiple_of(WORD_BYTES as u64);
            Plain { path: format!("{version}/{directory}/{number}"), key, size }
        };
        (0..part.files_each).map(file).collect()
    }

    fn directories_of(&self, part: Part) -> impl Iterator<Item = &(Part, String)> {
        self.directories.iter().filter(move |directory| directory.0.name == part.name)
    }

    /// The files that a job uses in `directories`, in an order that has nothing to do with names or places.
    fn used<'a>(&self, directories: impl IntoIterator<Item = &'a (Part, String)>) -> Vec<Plain> {
        let mut files: Vec<_> = directories.into_iter().flat_map(|it| self.files(PUBLISHED, it)).collect();
        files.retain(|file| !mix(file.key, 1).is_multiple_of(UNUSED_ONE_IN));
        files.sort_by_key(|file| mix(file.key, 2));
        files
    }

    fn start_job(&self, client: &mut Client) -> Outcome {
        let search = |client: &mut Client, name: &str| {
            SEARCH_PATH.iter().try_for_each(|site| client.expect_size(&format!("{site}/{name}"), None))
        };
        let load = |client: &mut Client, file: &Plain| file.stat(client).and_then(|()| file.read(client));
        for library in self.used(self.directories_of(LIBRARIES)) {
            search(client, &format!("{:x}.so", library.key))?;
            library.read(client)?;
        }
        for package @ (part, name) in self.directories_of(MODULES) {
            search(client, name)?;
            client.expect_names(&format!("{PUBLISHED}/{name}"), part.files_each)?;
            self.used([package]).iter().try_for_each(|module| load(client, module))?;
        }
        self.used(self.directories_of(SCENE)).iter().try_for_each(|asset| load(client, asset))
    }
}

impl Workload for Start {
    type Action = ();

    const THREADS_PER_NODE: usize = 1;
    const TASKS: &[&str] = &TASKS;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn steps_on(&self, node: usize) -> Option<u64> {
        Some((node > 0 || self.layout.all_nodes() == 1).into())
    }

    /// Everything counts as one directory.
    fn directories(&self) -> usize {
        1
    }

    fn skeleton(&self) -> Vec<String> {
        ["versions", UNFINISHED].into_iter().chain(SEARCH_PATH).map(String::from).collect()
    }

    fn units(&self) -> usize {
        self.directories.len() * self.layout.part.count
    }

    /// The first driver publishes everything, on its first node.
    fn set_up(&self, client: &mut Client, unit: usize) -> Outcome {
        if self.layout.part.index > 0 {
            return Ok(());
        }
        let directory = &self.directories[unit / self.layout.part.count];
        client.move_to(0)?;
        client.act_as(User::LIBRARIAN);
        client.mkdir(&format!("{UNFINISHED}/{}", directory.1))?;
        self.files(UNFINISHED, directory).iter().try_for_each(|file| file.write(client))?;
        match self.written.fetch_add(1, SeqCst) + 1 == self.directories.len() {
            true => client.rename(UNFINISHED, PUBLISHED),
            false => Ok(()),
        }
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: 0, action: () }
    }

    fn run(&self, client: &mut Client, _turn: Turn, (): ()) -> Outcome {
        let running = self.first_jobs.read_recursive();
        client.task(TASKS[0], |client| self.start_job(client))?;
        drop(running);
        drop(self.first_jobs.write());
        client.task(TASKS[1], |client| self.start_job(client))
    }

    /// The jobs have changed nothing. This reads also what they did not use.
    fn audit(&self, client: &mut Client, unit: usize) {
        let files = self.directories.get(unit).map(|directory| self.files(PUBLISHED, directory));
        let _counted = files.iter().flatten().try_for_each(|file| file.read(client));
    }
}
