//! Which processes ask most of this node, and of which files.
//!
//! Nothing is counted unless somebody has lately asked, so an unwatched node pays one branch for a request.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::ops::AddAssign;
use std::time::Duration;

use allmend_env::{Instant, now, timeout};
use allmend_fs::{FileId, Lock};
use futures::future::join_all;
use rustc_hash::FxHashMap;
use serde_json::{Value, json};

use crate::calls::Adapter;
use crate::kernel::Program;
use crate::protocol::abi::NodeId;

/// Counting ends if nobody has asked for this long.
const WATCH_MAX: Duration = Duration::from_secs(30);
/// Or once this many threads have been seen, each of which costs a look into `/proc`.
const THREADS_MAX: usize = 4096;
/// A process with more files has all their counts halved, so that the busy ones are left.
const FILES_MAX: usize = 256;
/// So many are reported by their calls, and so many more by their bytes.
const JOBS_SHOWN: usize = 5;
const FILES_SHOWN: usize = 3;
/// A command line is in its process's memory, and to read it can wait for a page of this very mount.
const COMMAND_PATIENCE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Busiest(RefCell<Option<Window>>);

struct Window {
    began: Instant,
    ends: Instant,
    /// The process of each thread.
    processes: FxHashMap<u32, u32>,
    jobs: FxHashMap<u32, Job>,
}

#[derive(Default)]
struct Job {
    program: Program,
    demand: Demand,
    files: FxHashMap<FileId, File>,
}

/// The path is taken while the kernel has it, since a temporary file is soon gone.
#[derive(Default)]
struct File {
    demand: Demand,
    path: Option<String>,
}

/// Requests, and the bytes that they read or wrote.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    pub calls: u64,
    pub bytes: u64,
}

impl AddAssign for Demand {
    fn add_assign(&mut self, more: Self) {
        *self = Self { calls: self.calls + more.calls, bytes: self.bytes + more.bytes };
    }
}

impl Demand {
    fn rates(self, seconds: f64) -> Value {
        json!({"calls_per_second": self.calls as f64 / seconds, "bytes_per_second": self.bytes as f64 / seconds})
    }
}

impl Job {
    fn file(&mut self, id: FileId) -> &mut File {
        while self.files.len() >= FILES_MAX {
            self.files.retain(|_, File { demand, .. }| {
                *demand = Demand { calls: demand.calls / 2, bytes: demand.bytes / 2 };
                demand.calls > 0
            });
        }
        self.files.entry(id).or_default()
    }

    fn take_over(&mut self, child: Self) {
        self.demand += child.demand;
        for (id, File { demand, path }) in child.files {
            let file = self.file(id);
            file.demand += demand;
            file.path = file.path.take().or(path);
        }
    }
}

impl Window {
    fn job_of(&mut self, program: Program) -> &mut Job {
        self.jobs.entry(program.process).or_insert_with(|| Job { program, ..Job::default() })
    }
}

impl Adapter {
    /// Counts what `thread` asks of `inode`. It comes before the answer, after which the thread may be gone.
    pub(in crate::calls) fn count_for_job(&self, thread: u32, inode: NodeId, demand: Demand) {
        let mut window = self.busiest.0.borrow_mut();
        let Some(window) = window.as_mut().filter(|window| now() < window.ends) else {
            return self.offers.watch(false);
        };
        if !window.processes.contains_key(&thread) {
            let kernel = &self.cache.kernel;
            let program = kernel.program_of(thread).filter(|_| !kernel.is_ours(thread));
            let process = program.map_or(0, |program| window.job_of(program).program.process);
            window.processes.insert(thread, process);
            if window.processes.len() >= THREADS_MAX {
                window.ends = now();
            }
        }
        let Some(job) = window.jobs.get_mut(&window.processes[&thread]) else { return };
        job.demand += demand;
        if let Some(id) = self.file_of(inode) {
            let file = job.file(id);
            file.demand += demand;
            file.path = file.path.take().or_else(|| self.fs.path_of_lock(Lock::File(id)));
        }
    }

    /// The busiest processes since this was last called, with their commands and files. It is for administrators only.
    #[allmend_env::boxed]
    pub async fn take_busiest_jobs(&self) -> Value {
        self.count_answers_from_offers();
        self.offers.watch(true);
        let (processes, jobs) = Default::default();
        let next = Window { began: now(), ends: now() + WATCH_MAX, processes, jobs };
        let Some(mut window) = self.busiest.0.replace(Some(next)) else { return json!([]) };
        let (kernel, seconds) = (&self.cache.kernel, (window.ends.min(now()) - window.began).as_secs_f64());

        // What a script's short commands have asked for counts for the script.
        let ended =
            Vec::from_iter(window.jobs.extract_if(|process, _| kernel.program_of(*process).is_none()));
        let parents = FxHashMap::from_iter(ended.iter().map(|(process, job)| (*process, job.program.parent)));
        for (process, job) in ended {
            let ancestors = std::iter::successors(Some(process), |it| parents.get(it).copied());
            let heir = ancestors.take(parents.len() + 1).last().filter(|heir| *heir > 1);
            let known = heir.and_then(|heir| Some(window.jobs.get(&heir)?.program.clone()));
            let program = known.or_else(|| kernel.program_of(heir?)).unwrap_or_else(|| job.program.clone());
            window.job_of(program).take_over(job);
        }

        let mut jobs = Vec::from_iter(window.jobs.into_values());
        jobs.sort_by_key(|job| Reverse(job.demand.calls));
        if let Some(rest) = jobs.get_mut(JOBS_SHOWN..) {
            rest.sort_by_key(|job| Reverse(job.demand.bytes));
        }
        let describe = async |Job { program, demand, files }| {
            let mut files = Vec::from_iter(files.into_values().filter(|file| file.path.is_some()));
            files.sort_by_key(|file| Reverse((file.demand.calls, file.demand.bytes)));
            let mut job = demand.rates(seconds);
            job["files"] =
                Value::from_iter(files.into_iter().take(FILES_SHOWN).map(|File { demand, path }| {
                    let mut file = demand.rates(seconds);
                    file["path"] = json!(path);
                    file
                }));
            let command = timeout(COMMAND_PATIENCE, kernel.command_of(program.process)).await.ok().flatten();
            job["command"] = json!(command.unwrap_or(program.name));
            (job["pid"], job["uid"]) = (json!(program.process), json!(program.uid));
            job
        };
        json!(join_all(jobs.into_iter().take(2 * JOBS_SHOWN).map(describe)).await)
    }
}
