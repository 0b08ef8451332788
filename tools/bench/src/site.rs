//! Where a run takes place: its directory, opened on every node, and the other drivers that share it.
//!
//! A run never starts in a directory that an earlier one left, and every mount must show the new one.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, chown};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};

use crate::config::Config;
use crate::news::{Item, News};
use crate::node::{Incarnation, Node};
use crate::recorder::Recorder;
use crate::run::{CHORE_PATIENCE, POLL_INTERVAL};
use crate::user::{GROUP, User};
use crate::workload::Workload;

const OPEN_FILES_MAX: u64 = 1 << 15;

/// What all the threads of a run share.
pub struct Site {
    /// This driver's nodes, which are numbered from `first_node` on.
    pub nodes: Vec<Arc<Node>>,
    pub first_node: usize,
    pub all_nodes: usize,
    /// `None` if this is the only driver.
    pub news: Option<Arc<News>>,
    pub recorder: Recorder,
    /// Whether calls are made as the farm's users, which takes root.
    pub ordinary_users: bool,
}

impl Site {
    /// The node with this number among all drivers' nodes, if it is one of this driver's.
    pub fn node(&self, node: usize) -> Option<&Arc<Node>> {
        self.nodes.get(node.checked_sub(self.first_node)?)
    }

    pub fn node_of(&self, mount: Incarnation) -> Option<&Arc<Node>> {
        self.node(mount.node.into())
    }

    /// Whether this driver reads back what `writer` wrote. Its own does, and the next one.
    pub fn audits(&self, writer: Incarnation) -> bool {
        self.news.as_ref().is_none_or(|news| self.node_of(writer).is_some() || news.audits(writer))
    }

    /// Tells the other drivers, if there are any.
    pub fn announce(&self, item: Item) {
        self.news.as_ref().inspect(|news| news.announce(item));
    }

    /// Judges another machine's answer that lacks a change by `writer`, a mount of this one.
    pub fn judge_lack(&self, writer: Incarnation, answer: &str) {
        match self.node_of(writer).is_some_and(|node| node.known_crashed(writer.mount)) {
            true => self.recorder.count(|counts| counts.excused_answers += 1),
            false => self.recorder.wrong(answer.into()),
        }
    }
}

/// Each time the kernel grows a process's descriptor table, every open in every thread waits about
/// 20 ms for a grace period. That would be charged to the file system, so grow it once, now.
pub fn make_room_for_files() -> rustix::io::Result<()> {
    let limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?;
    let highest = limit.map_or(OPEN_FILES_MAX, |limit| limit.min(OPEN_FILES_MAX)) - 1;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32).ok();
    Ok(())
}

/// Makes the run's directory and its upper levels, and opens it on every node.
pub fn open_site<W: Workload>(config: &Config, workload: &W) -> Result<Site> {
    let root = config.mounts[0].join(&config.name);
    let ordinary_users = !config.one_user && User::can_be_chosen();
    // The users work in each other's directories.
    umask(Mode::from(0o002));
    let make_directory = |path: &Path| {
        fs::DirBuilder::new().mode(0o775).create(path)?;
        if ordinary_users { chown(path, Some(User::COORDINATOR.0), Some(GROUP)) } else { Ok(()) }
    };
    if config.part.index == 0 {
        match make_directory(&root) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                bail!("{} is left from an earlier run: remove it, or give another --name", root.display())
            }
            made => {
                made.with_context(|| format!("cannot make {}: is it mounted and writable?", root.display()))?
            }
        }
        workload.skeleton().iter().try_for_each(|path| make_directory(&root.join(path)))?;
    }
    let news = (config.part.count > 1).then(|| News::open(config).map(Arc::new)).transpose()?;

    let (mut nodes, first_node) = (Vec::new(), config.part.index * config.mounts.len());
    for (index, mount) in config.mounts.iter().enumerate() {
        let node = Node::new(first_node + index, mount.join(&config.name), workload.directories());
        node.attach(false).with_context(|| {
            format!("{} does not show {}: name mounts of one file system", mount.display(), root.display())
        })?;
        nodes.push(node);
    }
    Ok(Site {
        all_nodes: nodes.len() * config.part.count,
        nodes,
        first_node,
        news,
        recorder: Recorder::new(config.duration, W::TASKS),
        ordinary_users,
    })
}

/// Waits for all the drivers to get this far, and returns the word that each has left. They meet in the
/// file system under test.
pub fn meet(config: &Config, stage: &str, word: &str) -> Result<Vec<String>> {
    if config.part.count == 1 {
        return Ok(vec![word.into()]);
    }
    let root = config.mounts[0].join(&config.name);
    wait_for(&root, || root.exists().then_some(()))?;
    fs::File::create_new(root.join(format!("{stage}.{}", config.part.index)))
        .and_then(|mut file| file.write_all(format!("{word}\n").as_bytes()))
        .with_context(|| format!("cannot join the run in {}: give all parts a new --name", root.display()))?;
    let word_of = |part| {
        let path = root.join(format!("{stage}.{part}"));
        wait_for(&path, || Some(fs::read_to_string(&path).ok()?.strip_suffix('\n')?.into()))
    };
    (0..config.part.count).map(word_of).collect()
}

fn wait_for<T>(path: &Path, look: impl Fn() -> Option<T>) -> Result<T> {
    let deadline = Instant::now() + CHORE_PATIENCE;
    while Instant::now() < deadline {
        match look() {
            Some(found) => return Ok(found),
            None => thread::sleep(4 * POLL_INTERVAL),
        }
    }
    bail!("{} never appeared: start every --part of the run", path.display())
}
