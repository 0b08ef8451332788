//! The file through which whoever injects faults tells the driver of them.
//!
//! Each line is `UNIX_SECONDS EVENT NODE`, where a node is numbered by its place on the command
//! line, or `UNIX_SECONDS note TEXT`. Lines are only ever appended.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result};

#[derive(Debug, PartialEq)]
pub enum Event {
    /// `kill` or `stop`, written just after the signal: the node may lose unconfirmed work.
    Crash { cause: String, node: usize },
    /// Written before unmounting: the driver lets go of the mount, and nothing may be lost.
    Leave(usize),
    /// The node has a new mount, or with `resume` the same one again.
    Up { node: usize, same_mount: bool },
    /// Only drawn on the timeline.
    Note(String),
}

pub struct Marks {
    reader: BufReader<File>,
    line: String,
    nodes: usize,
}

impl Marks {
    /// Follows `path` from its present end, creating it if need be.
    pub fn follow(path: &Path, nodes: usize) -> Result<Marks> {
        let file = File::options().read(true).append(true).create(true).open(path);
        let mut file = file.with_context(|| format!("cannot open the marks file {}", path.display()))?;
        file.seek(SeekFrom::End(0))?;
        Ok(Marks { reader: BufReader::new(file), line: String::new(), nodes })
    }

    /// The next whole line, if there is one yet, with its time in Unix seconds.
    pub fn poll(&mut self) -> Result<Option<(f64, Event)>> {
        self.reader.read_line(&mut self.line)?;
        if !self.line.ends_with('\n') {
            return Ok(None);
        }
        let line = std::mem::take(&mut self.line);
        self.parse(line.trim()).map(Some).with_context(|| {
            format!(
                "bad mark {line:?}: write `UNIX_SECONDS kill|stop|leave|up|resume NODE` or `.. note TEXT`"
            )
        })
    }

    fn parse(&self, line: &str) -> Option<(f64, Event)> {
        let (time, rest) = line.split_once(' ')?;
        let (word, subject) = rest.split_once(' ')?;
        let node = subject.parse().ok().filter(|&node| node < self.nodes);
        let event = match word {
            "kill" | "stop" => Event::Crash { cause: word.into(), node: node? },
            "leave" => Event::Leave(node?),
            "up" | "resume" => Event::Up { node: node?, same_mount: word == "resume" },
            "note" => Event::Note(subject.into()),
            _ => return None,
        };
        Some((time.parse().ok()?, event))
    }
}
