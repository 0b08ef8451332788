//! What a run with `--rejoin` has seen, held against its promises.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Instant;

use serde::Serialize;

use super::job::{Kind, MISLED};

/// Of the renders that a fence or a kill meets, fewer than one in so many may fail. It is judged from ten times as many.
const FAILURES_ONE_IN: usize = 100;

/// What is done to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Blow {
    Kill,
    Pause,
    /// It loses the disk and its peers.
    Cut,
    /// It loses only its peers.
    Split,
    Upgrade,
    /// Nothing, and it was replaced even so.
    Unprovoked,
}

/// From a blow until the node's successor served.
pub struct Absence {
    pub node: usize,
    pub blow: Blow,
    pub during: Range<Instant>,
}

/// A job that has ended.
pub struct Outcome {
    pub name: String,
    pub kind: Kind,
    pub node: usize,
    pub during: Range<Instant>,
    /// `None` after a signal.
    pub code: Option<i32>,
    pub output: String,
    /// What is missing, if it believes that all went well.
    pub loss: Option<String>,
}

/// The result of a run with `--rejoin`.
#[derive(Default, Serialize)]
pub struct Verdict {
    /// How many nodes were replaced, by cause.
    successors: BTreeMap<Blow, usize>,
    /// How many faults of each kind a run with `--short-faults` has had.
    short_faults: BTreeMap<Blow, usize>,
    jobs: usize,
    /// How many jobs' work came back from the trash.
    undeleted: usize,
    /// For each kind, how many jobs met a fence or a kill, and how many of those failed.
    met: BTreeMap<Kind, (usize, usize)>,
    /// Each promise, with what broke it.
    promises: Vec<(&'static str, Vec<String>)>,
}

impl Verdict {
    pub(super) fn of(
        absences: &[Absence],
        outcomes: &[Outcome],
        undeleted: usize,
        troubles: Vec<String>,
    ) -> Self {
        let mut verdict = Self { jobs: outcomes.len(), undeleted, ..Self::default() };
        absences.iter().for_each(|absence| *verdict.successors.entry(absence.blow).or_default() += 1);
        let ([mut lost, mut misled, mut shared, mut needless], mut tickets) =
            (<[Vec<_>; 4]>::default(), BTreeSet::new());
        for job in outcomes {
            let Outcome { name, node, during, output, .. } = job;
            let meets = |it: &Absence| {
                it.node == *node && it.during.start < during.end && during.start < it.during.end
            };
            let has_failed = job.code != Some(0) && job.code != Some(MISLED.into());
            if absences.iter().any(|it| it.blow != Blow::Upgrade && meets(it)) {
                let (met, failed) = verdict.met.entry(job.kind).or_default();
                (*met, *failed) = (*met + 1, *failed + usize::from(has_failed));
            } else if has_failed {
                needless.push(format!("{name} on node {node} ended with {:?}: {output}", job.code));
            }
            lost.extend(
                job.loss.iter().map(|path| format!("{name} succeeded, but {path} is not as it left it")),
            );
            misled
                .extend((job.code == Some(MISLED.into())).then(|| format!("{name} on node {node} {output}")));
            let drawn = output.lines().filter(|line| line.starts_with("ticket"));
            shared.extend(
                drawn.filter(|ticket| !tickets.insert(*ticket)).map(|it| format!("{name} drew {it} again")),
            );
        }
        let (met, failed) = verdict.met.get(&Kind::Render).copied().unwrap_or_default();
        verdict.promises = vec![
            ("a job that has had no error has lost nothing", lost),
            ("nor has it seen an old page, byte or name", misled),
            ("nor has it shared a lock", shared),
            ("only a fence or a kill of its own node fails a job, and no upgrade does", needless),
            ("every mount goes on, no call hangs, and fsck finds nothing", troubles),
        ];
        // A short run cannot tell, and must not say that it was kept.
        if met >= 10 * FAILURES_ONE_IN {
            let too_many = (failed * FAILURES_ONE_IN >= met).then(|| format!("{failed} of {met}"));
            verdict.promises.push(("under 1% of the renders that meet one fail", Vec::from_iter(too_many)));
        }
        verdict
    }

    /// The same for a run that was to have so many short faults, and has `made` these.
    pub(super) fn with_short_faults(
        mut self,
        made: BTreeMap<Blow, usize>,
        wanted: usize,
        outcomes: &[Outcome],
    ) -> Self {
        let describe = |it: &Outcome| {
            let last_words = it.output.lines().rfind(|line| !line.starts_with("ticket")).unwrap_or_default();
            format!("{} on node {} ended with {:?}: {last_words}", it.name, it.node, it.code)
        };
        let failed = outcomes.iter().filter(|it| it.code != Some(0)).map(describe);
        let count = made.values().sum::<usize>();
        let too_few = (count < wanted).then(|| format!("the run ended after {count} of {wanted}"));
        self.promises.push(("no short fault fails a job", too_few.into_iter().chain(failed).collect()));
        Self { short_faults: made, ..self }
    }

    /// Whether every promise was kept.
    pub fn passed(&self) -> bool {
        self.promises.iter().all(|(_, broken)| broken.is_empty())
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (promise, broken) in &self.promises {
            writeln!(out, "{:8}{promise}", if broken.is_empty() { "kept" } else { "BROKEN" })?;
            broken.iter().take(10).try_for_each(|what| writeln!(out, "          {}", what.trim_end()))?;
        }
        writeln!(out, "\n{} jobs; successors after {:?}", self.jobs, self.successors)?;
        if !self.short_faults.is_empty() {
            writeln!(out, "Short faults: {:?}", self.short_faults)?;
        }
        if self.undeleted > 0 {
            writeln!(out, "The work of {} came back from the trash", self.undeleted)?;
        }
        for (kind, (met, failed)) in &self.met {
            writeln!(out, "{kind:?}: {failed} failed of the {met} that met a fence or a kill")?;
        }
        write!(out, "{}", if self.passed() { "PASSED" } else { "FAILED" })
    }
}
