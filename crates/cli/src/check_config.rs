//! `allmend check-config`: finds the lines of a unit's file that would silently do nothing.
//!
//! systemd drops a line that it cannot read, and passes on any name. Either way a mount would go without the setting, and
//! without `ALLMEND_VOLUME` it takes any volume.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::CommandFactory;

use crate::connect::parse_volume;
use crate::process::{LOG_FILTER, say};

/// What the units read, and the variables that belong to no option.
const OTHER_NAMES: [&str; 6] = ["URL", "DIR", "OPTIONS", "SCRUB_OPTIONS", LOG_FILTER, "ALLMEND_STATE_DIR"];
const PREFIX: &str = "ALLMEND_";

/// A name that is so much like a known one is taken for a misspelling. Others, such as `TZ`, are the operator's business.
const LIKENESS_MIN: f64 = 0.7;

/// Check the file that describes a mount to systemd. The unit does so before it mounts.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  allmend check-config /etc/allmend/farm.conf")]
pub struct Args {
    /// The file, such as /etc/allmend/NAME.conf.
    file: PathBuf,
}

pub fn run(Args { file }: Args) -> Result<ExitCode> {
    let shown = file.display();
    let bytes = std::fs::read(&file).with_context(|| format!("cannot read {shown}"))?;
    check(&String::from_utf8_lossy(&bytes)).with_context(|| shown.to_string())?;
    say!("systemd reads each setting in {shown}.");
    Ok(ExitCode::SUCCESS)
}

fn check(text: &str) -> Result<()> {
    ensure!(!text.contains('\0'), "systemd cannot read its encoding; save it as UTF-8");
    let (known, text) = (known_names(), text.replace("\r\n", "\n"));
    let mut value = Value::Ended;
    for (number, line) in (1..).zip(text.split(['\n', '\r'])) {
        value = check_line(line, value, &known).with_context(|| format!("line {number}"))?;
    }
    Ok(())
}

fn known_names() -> Vec<String> {
    let cli = crate::Cli::command();
    let options = cli.get_subcommands().flat_map(clap::Command::get_arguments);
    options.filter_map(|it| it.get_env()?.to_str()).chain(OTHER_NAMES).map(str::to_owned).collect()
}

/// `before` is how the last line has left its value.
fn check_line(line: &str, before: Value, known: &[String]) -> Result<Value> {
    let setting = line.split_once('=').map(|(name, value)| (name.trim_ascii(), value));
    let is_known = setting.is_some_and(|(name, _)| known.iter().any(|it| it == name));
    if before != Value::Ended {
        ensure!(
            !is_known,
            "it counts as part of the line above; close that line's quote, or take away its last \\"
        );
        return Ok(before.after(line));
    }
    if !line.trim_start_matches('\u{feff}').trim().starts_with(|first| !"#;".contains(first)) {
        // Before systemd 254 a comment can be continued too.
        return Ok(if line.ends_with('\\') { Value::Bare } else { Value::Ended });
    }
    let (name, value) = setting.context("systemd ignores it; write NAME=VALUE, or put # before it")?;
    if !is_known {
        check_other_name(name, value, known)?;
    }
    if let Some(glued) = known.iter().filter(|it| value.contains(&format!("{it}="))).max_by_key(|it| it.len())
    {
        bail!("{glued} counts as part of the value of {name}; give it a line of its own");
    }
    Ok(Value::Starting.after(value))
}

fn check_other_name(name: &str, value: &str, known: &[String]) -> Result<()> {
    let is_like = strsim::normalized_damerau_levenshtein;
    // The prefix would make any two names alike.
    let bare = |name: &str| match name.to_uppercase().split_once(['_', '-']) {
        Some((start, rest)) if is_like(start, PREFIX) >= LIKENESS_MIN => rest.to_owned(),
        _ => name.to_uppercase(),
    };
    let likeness = |it: &String| is_like(&bare(it), &bare(name));
    let meant = known.iter().max_by(|one, other| likeness(one).total_cmp(&likeness(other)));
    match meant.filter(|it| likeness(it) >= LIKENESS_MIN) {
        _ if name.starts_with('\u{feff}') => {
            bail!("systemd ignores it; save the file without a byte-order mark")
        }
        _ if name.split_whitespace().next() == Some("export") => {
            bail!("systemd ignores it; take away `export`")
        }
        Some(meant) => bail!("nothing reads {name:?}; write {meant}"),
        None if parse_volume(value.trim().trim_matches(['"', '\''])).is_ok() => {
            bail!("nothing reads {name:?}; for a volume's ID, write {PREFIX}VOLUME")
        }
        None if name.to_uppercase().starts_with(PREFIX) => {
            bail!(
                "nothing reads {name:?}; `allmend mount --help` names the variables, and other options go in OPTIONS"
            )
        }
        None if name.contains(|it: char| !it.is_ascii_alphanumeric() && it != '_') => {
            bail!("systemd ignores {name:?}; a name has only letters, digits and _")
        }
        None => Ok(()),
    }
}

/// Where systemd is in reading a value. A quote counts only at the start, or after another quoted part.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Value {
    Starting,
    Quoted(char),
    Bare,
    Ended,
}

impl Value {
    fn after(mut self, line: &str) -> Self {
        let mut rest = line.chars();
        while let Some(next) = rest.next() {
            self = match (self, next) {
                (Self::Quoted(quote), _) if quote == next => Self::Starting,
                (Self::Starting, '"' | '\'') => Self::Quoted(next),
                (Self::Quoted(_), _) | (Self::Starting, ' ' | '\t') => self,
                _ => Self::Bare,
            };
            if next == '\\' && self != Self::Quoted('\'') && rest.next().is_none() {
                return self;
            }
        }
        if matches!(self, Self::Quoted(_)) { self } else { Self::Ended }
    }
}
