//! What a thousand logs say of one drill, in a page: each kind of line, how often it came, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use std::fs;
use std::time::SystemTime;

use anyhow::Result;

use crate::measure::cluster::Cluster;

/// How many bytes of each node's log have been digested.
#[derive(Default)]
pub struct Logs(BTreeMap<usize, usize>);

#[derive(Default)]
pub struct Digest {
    /// When each line came, by its text without the numbers.
    kinds: BTreeMap<String, Vec<SystemTime>>,
    /// The incarnations that were fenced, by their node's name.
    fenced: BTreeMap<String, BTreeSet<String>>,
}

impl Logs {
    /// Digests what has been logged since the last call.
    pub fn read_on(&mut self, cluster: &Cluster) -> Result<Digest> {
        let mut digest = Digest::default();
        for node in 0..cluster.nodes.len() {
            let (log, read) = (fs::read(cluster.log(node))?, self.0.entry(node).or_default());
            let whole = log.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
            String::from_utf8_lossy(&log[std::mem::replace(read, whole)..whole])
                .lines()
                .for_each(|line| digest.add(line));
        }
        Ok(digest)
    }
}

impl Digest {
    fn add(&mut self, line: &str) {
        let timed =
            line.split_once(' ').and_then(|(time, text)| Some((humantime::parse_rfc3339(time).ok()?, text)));
        let (time, text) = timed.unwrap_or((SystemTime::now(), line));
        let words = Vec::from_iter(text.split_whitespace());
        if let [_, "node", incarnation, name, "is", "fenced;", ..] = words[..] {
            self.fenced.entry(name.trim_matches(['(', ')']).into()).or_default().insert(incarnation.into());
        }
        let plain =
            words.iter().map(|word| if word.contains(|it: char| it.is_ascii_digit()) { "#" } else { word });
        self.kinds.entry(Vec::from_iter(plain).join(" ")).or_default().push(time);
    }

    /// How often the cluster was disturbed without need.
    pub fn alarms(&self) -> String {
        let count = |phrase: &str| -> usize {
            self.kinds.iter().filter(|(text, _)| text.contains(phrase)).map(|(_, times)| times.len()).sum()
        };
        format!(
            "{} false alarms, {} resets",
            count("has cleared itself"),
            count("resetting the logical unit")
        )
    }

    /// The nodes that were fenced, leaving out one fence of each of the `victims`.
    pub fn fenced_but_for(&self, victims: &[usize]) -> Vec<&str> {
        let victims = BTreeSet::from_iter(victims.iter().map(|&node| Cluster::name(node)));
        let healthy =
            self.fenced.iter().filter(|(name, fenced)| fenced.len() > victims.contains(*name).into());
        healthy.map(|(name, _)| name.as_str()).collect()
    }
}

impl Display for Digest {
    /// Each kind with its count, and its first, median and last time in seconds after the first line of all.
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let mut kinds = Vec::from_iter(self.kinds.iter().map(|(text, times)| (times.clone(), text)));
        kinds.iter_mut().for_each(|(times, _)| times.sort_unstable());
        kinds.sort_unstable();
        for (times, text) in &kinds {
            let [first, median, last] = [0, times.len() / 2, times.len() - 1]
                .map(|index| times[index].duration_since(kinds[0].0[0]).unwrap_or_default().as_secs_f64());
            writeln!(f, "{:>6} {first:6.2} {median:6.2} {last:6.2} {text}", times.len())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_victim_may_be_fenced_once_and_nobody_else_at_all() {
        let mut digest = Digest::default();
        for fenced in ["0.1 (node0)", "0.1 (node0)", "1.1 (node1)", "1.2 (node1)", "2.1 (node2)"] {
            digest
                .add(&format!("2026-01-01T00:00:00.1Z  INFO node {fenced} is fenced; replaying its journal"));
        }
        assert_eq!(digest.fenced_but_for(&[0, 1]), ["node1", "node2"]);
    }
}
