//! `cold`: one user's tasks, on the last node, on files that other nodes made.
//!
//! Each task makes the calls of the program that it is named for, on a tree of its own, so it finds
//! nothing cached. Those that only read are done twice. Before them, every node but the one that made
//! the library does the imports at once. The run lasts until the tasks are done.

use std::sync::Arc;

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::content::WORD_BYTES;
use crate::file::Plain;
use crate::random::mix;

/// A directory of directories, each with the same number of files.
#[derive(Clone, Copy)]
struct Tree {
    name: &'static str,
    directories: usize,
    files_each: usize,
    /// Sizes are spread evenly up to this.
    largest_bytes: u64,
}

const fn tree(name: &'static str, directories: usize, files_each: usize, largest_bytes: u64) -> Tree {
    Tree { name, directories, files_each, largest_bytes }
}

const CROWDS_LIBRARY: Tree = tree("python-a", 30, 20, 32 << 10);
const LIBRARY: Tree = tree("python-b", 30, 20, 32 << 10);
const DU: Tree = tree("du", 500, 100, 256);
const LS: Tree = tree("ls", 1, 10_000, 256);
const ORIGINAL: Tree = tree("original", 100, 20, 32 << 10);
const DOOMED: Tree = tree("doomed", 100, 50, 8 << 10);
const SET_UP: [Tree; 6] = [CROWDS_LIBRARY, LIBRARY, DU, LS, ORIGINAL, DOOMED];

const COPY: Tree = Tree { name: "copy", ..ORIGINAL };
const UNPACKED: Tree = tree("unpacked", 250, 20, 32 << 10);

/// Directories that each import tries first.
const SEARCH_PATH: [&str; 3] = ["site0", "site1", "site2"];

const TASKS: [&str; 10] = [
    "imports, all nodes",
    "du",
    "du, again",
    "ls -l",
    "ls -l, again",
    "imports",
    "imports, again",
    "rsync -a",
    "untar",
    "rm -r",
];

pub struct Cold {
    layout: Layout,
    /// A job that is doing the first imports holds a clone.
    importing: Arc<()>,
}

impl Cold {
    pub fn new(layout: Layout) -> Cold {
        Cold { layout, importing: Arc::default() }
    }

    /// The tree's directories, each with its number of files. The scale shrinks the larger of the two.
    fn directories_of(&self, tree: Tree) -> impl Iterator<Item = (String, usize)> + use<> {
        let (directories, files) = match tree.directories > tree.files_each {
            true => (self.layout.scaled(tree.directories), tree.files_each),
            false => (tree.directories, self.layout.scaled(tree.files_each)),
        };
        (0..directories).map(move |number| (format!("{}/d{number:03}", tree.name), files))
    }

    fn file(&self, tree: Tree, directory: &str, number: usize) -> Plain {
        let place =
            directory[tree.name.len()..].bytes().fold(number as u64, |key, byte| mix(key, byte.into()));
        let key = mix(self.layout.seed, place);
        let size = (1 + key % tree.largest_bytes).next_multiple_of(WORD_BYTES as u64);
        Plain { path: format!("{directory}/{number}"), key, size }
    }

    /// Lists each directory, visits its files in the order listed, and then calls `leave` on it.
    fn walk(
        &self,
        client: &mut Client,
        tree: Tree,
        visit: impl Fn(&mut Client, Plain) -> Outcome,
        leave: impl Fn(&mut Client, &str) -> Outcome,
    ) -> Outcome {
        client.expect_names(tree.name, self.directories_of(tree).count())?;
        for (directory, files) in self.directories_of(tree) {
            let mut listed = Vec::new();
            client.list(&directory, |name| {
                listed.push(str::from_utf8(name).ok().and_then(|n| n.parse().ok()))
            })?;
            let mut sorted = listed.clone();
            sorted.sort();
            if !sorted.into_iter().eq((0..files).map(Some)) {
                return Err(
                    client.wrong(&directory, format_args!("does not list its {files} files once each"))
                );
            }
            listed.into_iter().flatten().try_for_each(|n| visit(client, self.file(tree, &directory, n)))?;
            leave(client, &directory)?;
        }
        Ok(())
    }

    fn import(&self, client: &mut Client, library: Tree) -> Outcome {
        let import = |client: &mut Client, module: Plain| {
            for directory in SEARCH_PATH {
                client.expect_size(&format!("{directory}/{:x}.py", module.key), None)?;
            }
            module.stat(client)?;
            module.read(client)
        };
        self.walk(client, library, import, stay)
    }

    fn copy(&self, client: &mut Client) -> Outcome {
        client.mkdir(COPY.name)?;
        self.directories_of(COPY).try_for_each(|(directory, _)| client.mkdir(&directory))?;
        let copy = |client: &mut Client, original: Plain| {
            let path = original.path.replacen(ORIGINAL.name, COPY.name, 1);
            original.stat(client)?;
            client.expect_size(&path, None)?;
            original.read(client)?;
            let temporary = Plain { path: format!("{path}.part"), ..original };
            write_with_attributes(client, &temporary)?;
            client.rename(&temporary.path, &path)
        };
        self.walk(client, ORIGINAL, copy, stay)
    }

    fn unpack(&self, client: &mut Client) -> Outcome {
        client.mkdir(UNPACKED.name)?;
        self.directories_of(UNPACKED).try_for_each(|(directory, files)| {
            client.mkdir(&directory)?;
            (0..files)
                .try_for_each(|n| write_with_attributes(client, &self.file(UNPACKED, &directory, n)))?;
            client.set_times(&directory)
        })
    }

    fn do_task(&self, client: &mut Client, task: &str) -> Outcome {
        let describe = |client: &mut Client, file: Plain| {
            file.stat(client)?;
            client.look_for_attribute(&file.path, "security.selinux")?;
            client.look_for_attribute(&file.path, "system.posix_acl_access")
        };
        match task.trim_end_matches(", again") {
            "imports, all nodes" => self.import(client, CROWDS_LIBRARY),
            "du" => self.walk(client, DU, |client, file| file.stat(client), stay),
            "ls -l" => self.walk(client, LS, describe, stay),
            "imports" => self.import(client, LIBRARY),
            "rsync -a" => self.copy(client),
            "untar" => self.unpack(client),
            _ => self.walk(client, DOOMED, |client, file| client.unlink(&file.path), |c, path| c.rmdir(path)),
        }
    }

    fn pieces(&self) -> impl Iterator<Item = (Tree, (String, usize))> {
        SET_UP.into_iter().flat_map(|tree| self.directories_of(tree).map(move |directory| (tree, directory)))
    }

    fn is_users(&self, node: usize) -> bool {
        node + 1 == self.layout.all_nodes()
    }
}

fn stay(_client: &mut Client, _directory: &str) -> Outcome {
    Ok(())
}

fn write_with_attributes(client: &mut Client, file: &Plain) -> Outcome {
    file.write(client)?;
    client.set_times(&file.path)?;
    client.chmod(&file.path, 0o644)
}

impl Workload for Cold {
    type Action = ();

    const THREADS_PER_NODE: usize = 1;
    const TASKS: &[&str] = &TASKS;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn steps_on(&self, node: usize) -> Option<u64> {
        Some((node > 0 || self.is_users(node)).into())
    }

    /// Everything counts as one directory.
    fn directories(&self) -> usize {
        1
    }

    fn skeleton(&self) -> Vec<String> {
        SET_UP.iter().map(|tree| tree.name).chain(SEARCH_PATH).map(String::from).collect()
    }

    fn units(&self) -> usize {
        self.pieces().count() * self.layout.part.count
    }

    /// The first driver makes everything: the libraries on its first node, and nothing on the user's.
    fn set_up(&self, client: &mut Client, unit: usize) -> Outcome {
        let piece = self.pieces().nth(unit / self.layout.part.count).filter(|_| self.layout.part.index == 0);
        let Some((tree, (directory, files))) = piece else { return Ok(()) };
        if tree.name.starts_with("python") || self.is_users(client.me().node.into()) {
            client.move_to(0)?;
        }
        client.mkdir(&directory)?;
        (0..files).try_for_each(|number| self.file(tree, &directory, number).write(client))
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: 0, action: () }
    }

    fn run(&self, client: &mut Client, _turn: Turn, (): ()) -> Outcome {
        let importing = self.importing.clone();
        client.task(TASKS[0], |client| self.do_task(client, TASKS[0]))?;
        drop(importing);
        if !self.is_users(client.me().node.into()) {
            return Ok(());
        }
        while Arc::strong_count(&self.importing) > 1 {
            std::thread::sleep(crate::run::POLL_INTERVAL);
        }
        TASKS[1..].iter().try_for_each(|task| client.task(task, |client| self.do_task(client, task)))
    }

    fn audit(&self, client: &mut Client, unit: usize) {
        let read = |client: &mut Client, file: Plain| file.read(client);
        if unit == 0 && self.layout.part.index == 0 {
            let _counted = [COPY, UNPACKED]
                .into_iter()
                .try_for_each(|tree| self.walk(client, tree, read, stay))
                .and_then(|()| client.expect_names(DOOMED.name, 0));
        }
    }
}
