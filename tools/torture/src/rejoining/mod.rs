//! `torture --rejoin`: nodes are replaced under running jobs, again and again, and several at a time.
//!
//! The clients of an ordinary run are threads of one process, which would all be killed together. So this run has a load
//! of its own, in which each `job` is a process group. Most nodes are never hit, and node 0 reads back what each job left.

pub mod job;
mod short_faults;
mod verdict;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use allmend_rig::network::{Network, address, disk_path};
use allmend_rig::{Cluster, MOUNTED, Process, Program, until};
use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use self::job::{Job, Kind, put};
use self::short_faults::ShortFaults;
pub use self::verdict::Verdict;
use self::verdict::{Absence, Blow, Outcome};
use crate::options::Options;
use crate::rig::PATIENCE;
use crate::sys::leave_shared_descriptors;

const JOBS_PER_NODE: usize = 6;
const JOBS_PER_LOG: usize = 20;
const BLOWS: [Blow; 8] = {
    use Blow::*;
    [Kill, Kill, Pause, Pause, Cut, Cut, Split, Upgrade]
};

/// Under load one job can meet a dozen blows, and wait behind others' locks through as many.
const JOB_MAX: Duration = Duration::from_secs(180);

struct Run<'a> {
    options: &'a Options,
    dir: &'a Path,
    cluster: Cluster,
    nodes: Vec<Arc<Process>>,
    network: Network,
    /// The nodes that are cut off just now.
    cuts: Mutex<BTreeMap<usize, Blow>>,
    end: Instant,
    /// If set, the run has these in place of the usual faults, and of an end in time.
    short_faults: Option<ShortFaults>,
    is_interrupted: Arc<AtomicBool>,
    jobs_begun: AtomicUsize,
    absences: Mutex<Vec<Absence>>,
    outcomes: Mutex<Vec<Outcome>>,
    /// How many jobs' work has come back from the trash.
    undeleted: Mutex<usize>,
}

/// Returns the verdict, and where the logs were kept.
pub fn run(options: &Options, short_faults: Option<usize>) -> Result<(Verdict, Option<PathBuf>)> {
    let dir = options.make_dir()?;
    // The thread enters a network namespace, which the caller's should not.
    let verdict = thread::scope(|scope| {
        scope.spawn(|| record(options, short_faults, &dir)).join().expect("it does not panic")
    })?;
    if verdict.passed() && !options.keep {
        fs::remove_dir_all(&dir)?;
        return Ok((verdict, None));
    }
    Ok((verdict, Some(dir)))
}

fn record(options: &Options, short_faults: Option<usize>, dir: &Path) -> Result<Verdict> {
    let (logs, binary, is_interrupted) = (dir.join("logs"), options.copy_program(dir)?, Arc::default());
    for signal in [libc::SIGINT, libc::SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
    }
    fs::create_dir_all(&logs)?;
    eprintln!("seed {}, {} nodes, in {}", options.seed, options.nodes, dir.display());
    let (nodes, cuts, jobs_begun, absences, outcomes, undeleted) = Default::default();
    let (network, cluster, end) =
        (Network::enter()?, Cluster::new(Program { binary, logs }, dir), Instant::now());
    let mut run = Run {
        options,
        dir,
        cluster,
        nodes,
        network,
        cuts,
        end,
        short_faults: short_faults.map(ShortFaults::new),
        is_interrupted,
        jobs_begun,
        absences,
        outcomes,
        undeleted,
    };
    let troubles = match run.start() {
        Ok(()) => run.torture(),
        Err(error) => vec![error],
    };
    run.cluster.tear_down();
    let undeleted = *run.undeleted.lock().unwrap();
    let untried = (options.trash && undeleted == 0).then(|| "nothing came back from the trash".to_owned());
    let troubles = troubles.iter().map(|error| format!("{error:#}")).chain(untried).collect();
    let outcomes = run.outcomes.lock().unwrap();
    let verdict = Verdict::of(&run.absences.lock().unwrap(), &outcomes, undeleted, troubles);
    Ok(match &run.short_faults {
        Some(faults) => verdict.with_short_faults(faults.made(), faults.wanted, &outcomes),
        None => verdict,
    })
}

fn url_at(ip: Ipv4Addr) -> String {
    format!("iscsi://{ip}:3260")
}

impl Run<'_> {
    fn root(&self, node: usize) -> PathBuf {
        self.dir.join(format!("mnt/{node}"))
    }

    fn is_over(&self) -> bool {
        self.short_faults.as_ref().map_or(Instant::now() >= self.end, ShortFaults::are_over)
            || self.is_interrupted.load(Relaxed)
    }

    fn start(&mut self) -> Result<()> {
        let Options { nodes, journal_size, .. } = *self.options;
        let mut serve = self.cluster.disk_command("serve");
        serve.args(["--listen", "0.0.0.0:3260", "--size", &(4 * self.options.size_bytes()).to_string()]);
        serve.args(["--preset", &self.options.disk_preset]).args(&self.options.disk_args);
        self.cluster.start_disk(serve)?;
        self.cluster.wait_for_disk(PATIENCE)?;
        self.cluster.format(&url_at(Ipv4Addr::LOCALHOST), 2 * nodes, &journal_size.to_string(), PATIENCE)?;
        for node in 0..nodes {
            fs::create_dir_all(self.root(node))?;
            let (url, name) = (url_at(disk_path(node)), format!("node{node}"));
            // An odd-numbered node comes back on the port that it had.
            let listen = format!("{}:{}", address(node), node % 2 * 7260);
            self.nodes.push(self.cluster.start_node(&url, &self.root(node), &name, &name, |command| {
                self.options.adjust_mount(node, command.args(["--rejoin", "--listen", &listen]));
            })?);
        }
        (0..nodes).try_for_each(|node| self.await_lives(node, 1))?;
        if self.options.quotas {
            self.administer(&["quota", "set", "--bytes", "1000T"], &self.root(0))?;
        }
        if self.options.trash {
            // A long run sees files expire too.
            self.administer(&["trash", "enable", "--min-age", "0", "--keep", "3m"], &self.root(0))?;
        }
        ["hot", "logs"].iter().try_for_each(|name| fs::create_dir(self.root(0).join(name)))?;
        let files = ["asset", "clock", "lock", "tickets"].map(|name| self.root(0).join(name));
        files.iter().chain([&self.dir.join("clock")]).try_for_each(|path| put(path, &[0; 8]))?;
        self.end = Instant::now() + self.options.duration;
        Ok(())
    }

    fn administer(&self, order: &[&str], path: &Path) -> Result<()> {
        self.cluster.administer(order, path, PATIENCE).map(drop)
    }

    /// Returns what has kept it from going on.
    fn torture(&self) -> Vec<anyhow::Error> {
        let troubles = Mutex::new(Vec::new());
        let note = |outcome: Result<()>| {
            if let Err(error) = outcome {
                self.is_interrupted.store(true, Relaxed);
                // That lets every call return.
                self.cluster.kill_nodes();
                troubles.lock().unwrap().push(error);
            }
        };
        let apart = |work: &dyn Fn() -> Result<()>| {
            note(leave_shared_descriptors().map_err(Into::into).and_then(|()| work()))
        };
        thread::scope(|scope| {
            scope.spawn(|| apart(&|| self.keep_changing()));
            for node in 0..self.options.nodes {
                // The others are most of the cluster, and so win each partition.
                let is_victim = 2 * node > self.options.nodes;
                match &self.short_faults {
                    Some(faults) if is_victim => {
                        scope.spawn(move || apart(&|| self.keep_jolting(node, faults)))
                    }
                    _ => scope.spawn(move || apart(&|| self.keep_striking(node, is_victim))),
                };
                (0..JOBS_PER_NODE)
                    .for_each(|_| _ = scope.spawn(move || apart(&|| self.keep_running_jobs(node))));
            }
        });
        if troubles.lock().unwrap().is_empty() {
            note(self.unmount_and_check());
        }
        troubles.into_inner().unwrap()
    }

    fn keep_changing(&self) -> Result<()> {
        let open = |path: PathBuf| File::options().write(true).open(path);
        let (root, local) = (self.root(0), open(self.dir.join("clock"))?);
        for time in (1u64..).take_while(|_| !self.is_over()).map(u64::to_le_bytes) {
            let change = || {
                open(root.join("clock"))?.write_all_at(&time, 0)?;
                put(&root.join("next"), &time)?;
                fs::rename(root.join("next"), root.join("asset"))
            };
            change().context("a change on node 0 failed")?;
            local.write_all_at(&time, 0)?;
            sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    fn keep_running_jobs(&self, node: usize) -> Result<()> {
        while !self.is_over() {
            let number = self.jobs_begun.fetch_add(1, Relaxed);
            let kind = match number % 20 {
                _ if self.short_faults.is_some() => Kind::Logger,
                0 => Kind::Locker,
                1 if self.options.writable_mappings.contains(node) => Kind::Mapper,
                _ => Kind::Render,
            };
            let (name, began) = (format!("job{number}"), Instant::now());
            let job = Job {
                name: name.clone(),
                kind,
                root: self.root(node),
                clock: self.dir.join("clock"),
                log: number / JOBS_PER_LOG,
            };
            let mut command = Command::new("/proc/self/exe");
            command.args(["torture", "--job", &serde_json::to_string(&job)?]);
            let process = self.cluster.start(&name, command)?;
            let status =
                process.wait_for_exit(JOB_MAX).with_context(|| format!("{name} hangs on node {node}"))?;
            let (during, output) = (began..Instant::now(), process.log());
            let loss = status
                .success()
                .then(|| job.loss(&self.root(0)))
                .flatten()
                .map(|it| it.display().to_string());
            if loss.is_none() {
                job.clear_away(&self.root(0));
            }
            if self.options.trash && status.success() && loss.is_none() {
                self.undelete(&job)?;
            }
            if status.success() {
                fs::remove_file(process.log_path())?;
            }
            self.outcomes.lock().unwrap().push(Outcome {
                name,
                kind,
                node,
                during,
                code: status.code(),
                output,
                loss,
            });
        }
        Ok(())
    }

    /// Brings back the work of a job that has been cleared away, unless another's is being brought back.
    fn undelete(&self, job: &Job) -> Result<()> {
        let (Ok(mut undeleted), root) = (self.undeleted.try_lock(), self.root(0)) else { return Ok(()) };
        job.work(&root).try_for_each(|path| self.administer(&["trash", "restore"], &path))?;
        if let Some(path) = job.loss(&root) {
            bail!("{} did not come back from the trash as it was", path.display());
        }
        job.clear_away(&root);
        *undeleted += 1;
        Ok(())
    }

    /// Hits `node` again and again if it `is_victim`, and notes each of its successors.
    fn keep_striking(&self, node: usize, is_victim: bool) -> Result<()> {
        let (process, mut rng) =
            (&self.nodes[node], SmallRng::seed_from_u64(self.options.seed ^ node as u64));
        let mut lives = 1;
        while !self.is_over() {
            let began = Instant::now();
            sleep(Duration::from_millis(rng.random_range(200..2000)));
            let (blow, began) = match *BLOWS.choose(&mut rng).expect("there are some") {
                _ if self.lives(node) > lives => (Blow::Unprovoked, began - Duration::from_secs(1)),
                _ if !is_victim => continue,
                blow => (blow, Instant::now()),
            };
            let (first, has_ended) = (process.node_process(), |first| process.node_process() != first);
            match blow {
                Blow::Kill => process.signal_node(Signal::KILL),
                Blow::Upgrade => process.signal(Signal::HUP),
                Blow::Pause => {
                    let recoveries = self.recoveries(node);
                    process.signal_node(Signal::STOP);
                    until(PATIENCE, || self.recoveries(node) > recoveries || has_ended(first));
                    sleep(Duration::from_millis(rng.random_range(0..300)));
                    process.signal_node(Signal::CONT);
                }
                Blow::Cut | Blow::Split => {
                    let recoveries = self.recoveries(node);
                    self.set_cut(node, Some(blow))?;
                    until(PATIENCE, || self.recoveries(node) > recoveries);
                    self.set_cut(node, None)?;
                }
                Blow::Unprovoked => {}
            }
            self.await_lives(node, lives + 1)?;
            lives += 1;
            // A fence may have come between, or in the place of the hand-over.
            let is_fenced = blow == Blow::Upgrade && !self.has_handed_over(node);
            let blow = if is_fenced { Blow::Unprovoked } else { blow };
            self.absences.lock().unwrap().push(Absence { node, blow, during: began..Instant::now() });
        }
        Ok(())
    }

    fn set_cut(&self, node: usize, cut: Option<Blow>) -> Result<()> {
        let mut cuts = self.cuts.lock().unwrap();
        _ = match cut {
            Some(cut) => cuts.insert(node, cut),
            None => cuts.remove(&node),
        };
        let ends = |(node, cut): (&usize, &Blow)| {
            let own = [address(*node)].into_iter().chain((*cut == Blow::Cut).then(|| disk_path(*node)));
            let others = (0..self.options.nodes).filter(|it| it != node).map(address);
            (Vec::from_iter(own.clone()), Vec::from_iter(others.chain(own.skip(1))))
        };
        let ends = Vec::from_iter(cuts.iter().map(ends));
        self.network
            .cut(&Vec::from_iter(ends.iter().flat_map(|(own, others)| [(&**own, &**others), (others, own)])))
    }

    fn lives(&self, node: usize) -> usize {
        self.nodes[node].log().matches(MOUNTED).count()
    }

    /// Whether the predecessor of its last life did.
    fn has_handed_over(&self, node: usize) -> bool {
        self.nodes[node].log().rsplit(MOUNTED).nth(1).is_some_and(|life| life.contains("has handed over"))
    }

    /// How often others have fenced it.
    fn recoveries(&self, node: usize) -> usize {
        sleep(Duration::from_millis(50));
        self.nodes.iter().map(|it| it.log().matches(&format!("(node{node}) is fenced")).count()).sum()
    }

    fn await_lives(&self, node: usize, lives: usize) -> Result<()> {
        let process = &self.nodes[node];
        until(PATIENCE, || self.lives(node) >= lives || process.exit_status().is_some());
        ensure!(self.lives(node) >= lives, "nobody serves node {node}'s mount:\n{}", process.last_words());
        Ok(())
    }

    fn unmount_and_check(&self) -> Result<()> {
        self.nodes.iter().for_each(|node| node.signal(Signal::TERM));
        for node in &self.nodes {
            let has_left = node.wait_for_exit(PATIENCE).is_some_and(|status| status.success());
            ensure!(has_left, "a node did not leave cleanly:\n{}", node.last_words());
            ensure!(!node.log().contains("panicked"), "a node panicked; see {}", node.log_path().display());
        }
        let fsck = self.cluster.volume_command("fsck", &url_at(Ipv4Addr::LOCALHOST), &[]);
        let (status, output) = self.cluster.run("fsck", fsck, 10 * PATIENCE)?;
        ensure!(status.success(), "fsck failed: {output}");
        Ok(())
    }
}
