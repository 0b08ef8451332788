//! `allmend scrub`: has a node check a mounted volume, at a limited rate.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use allmend_scrub::{Damage, OUTCOME_BYTES_MAX, Outcome, Skipped, Step, Walk};
use anyhow::{Context, Result, anyhow, bail};
use indicatif::{ProgressBar, ProgressStyle};
use rustix::io::Errno;

use crate::fsck::{CANCELLED, CLEAN, DAMAGED, FAILED};
use crate::process::{complain, print, quit_signal};
use crate::size;

/// How much work a crash can cost.
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// How often progress is told where no bar can be shown.
const TELL_EVERY: Duration = Duration::from_secs(60);

/// Check a mounted volume, or a tree in it, and name each damaged file
///
/// It reads all metadata and data from the disk, past every cache, and changes nothing. Jobs go on meanwhile.
/// If it is stopped, the next run goes on from there. Run it on one node only, as root.
///
/// Exit codes: 0 sound, 4 damaged, 8 could not check all of it, 32 stopped before the end with nothing found.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  allmend scrub /mnt/farm --rate 100M --for 6h")]
pub struct Args {
    /// The mount point, or a directory or file below it.
    dir: PathBuf,
    /// The most to read in a second. A file counts as 64K at the least.
    #[arg(long, value_name = "SIZE", default_value = "200M", value_parser = parse_rate)]
    rate: u64,
    /// Stop after this long, such as 6h. The next run goes on from there.
    #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
    limit: Option<Duration>,
    /// Begin anew, though the last run did not get to the end.
    #[arg(long)]
    restart: bool,
    /// Where to keep its place.
    #[arg(long, value_name = "DIR", env = "ALLMEND_STATE_DIR", default_value = "/var/lib/allmend")]
    state_dir: PathBuf,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let code = allmend_env::block_on(scrub(&args)).unwrap_or_else(|error| {
        complain(format_args!("allmend: {error:#}"));
        FAILED
    });
    Ok(code.into())
}

async fn scrub(args: &Args) -> Result<u8> {
    let mut quit = std::pin::pin!(quit_signal()?);
    let target = match Target::open(&args.dir) {
        Err(error) if error.downcast_ref().and_then(Errno::from_io_error) == Some(Errno::IO) => {
            bail!(
                "{error:#}; it may be damaged itself, so see the node's log, and scrub its parent or run `allmend fsck`"
            )
        }
        target => target?,
    };
    let mut walk = Walk::default();
    let start = target.ask(Step::Start)?;
    let place = Place::claim(args, start.subject.as_deref().unwrap_or_default())?;
    walk.advance(start);
    if let Some(saved) = place.load().filter(|_| !args.restart) {
        walk.resume(saved);
        complain(format_args!("going on after {} files; --restart would begin anew", walk.tally.files));
    }

    let template = "{msg} {wide_bar} {human_pos}/{human_len} files {elapsed}";
    let bar = ProgressBar::no_length().with_style(ProgressStyle::with_template(template)?);
    let began = Instant::now();
    let (mut due, mut saved_at, mut told_at, mut shown) = (began, began, began, 0);
    let ending = loop {
        for damage in walk.damage[shown..].iter().filter(|_| !args.json) {
            bar.suspend(|| print(describe(&args.dir, &damage.path, &damage.detail)))?;
        }
        shown = walk.damage.len();
        let Some(step) = walk.next_step() else { break Ok(()) };
        let end = args.limit.and_then(|limit| began.checked_add(limit));
        tokio::select! {
            biased;
            () = &mut quit => break Ok(()),
            () = tokio::time::sleep_until(end.map_or(due, |end| end.min(due)).into()) => {}
        }
        if end.is_some_and(|end| end <= Instant::now()) {
            break Ok(());
        }
        let asked_at = Instant::now();
        match target.ask(step) {
            // Counted from now, so that a stall is not made up for by a burst.
            Ok(outcome) => {
                due = asked_at + Duration::from_secs_f64(walk.advance(outcome) as f64 / args.rate as f64)
            }
            Err(error) => break Err(error),
        }
        if saved_at.elapsed() > SAVE_EVERY {
            place.save(&walk)?;
            saved_at = Instant::now();
        }
        bar.set_length(walk.tally.expected_files.unwrap_or(0).max(walk.tally.files));
        bar.set_position(walk.tally.files);
        bar.set_message(size::show(walk.tally.bytes));
        if bar.is_hidden() && told_at.elapsed() > TELL_EVERY {
            complain(format_args!("so far: {}", progress(&walk)));
            told_at = Instant::now();
        }
    };
    bar.finish_and_clear();
    match walk.next_step() {
        Some(_) => place.save(&walk)?,
        None => place.clear()?,
    }
    ending.context("the scrub has stopped, and the next run will go on from here")?;
    report(args, &walk)
}

fn report(args: &Args, walk: &Walk) -> Result<u8> {
    let (is_finished, found) = (walk.next_step().is_none(), walk.damage.len());
    let is_whole = walk.skipped.is_empty();
    if args.json {
        let skipped =
            walk.skipped.iter().map(|it| Skipped { path: full_path(&args.dir, &it.path), ..it.clone() });
        let damage =
            walk.damage.iter().map(|it| Damage { path: full_path(&args.dir, &it.path), ..it.clone() });
        let report = serde_json::json!({
            "finished": is_finished,
            "sound": is_finished && is_whole && found == 0,
            "files": walk.tally.files,
            "bytes": walk.tally.bytes,
            "damage": Vec::from_iter(damage),
            "skipped": Vec::from_iter(skipped),
            "unverified_bytes": walk.tally.unverified_bytes,
        });
        print(format_args!("{report:#}"))?;
    } else {
        walk.skipped.iter().try_for_each(|it| print(describe(&args.dir, &it.path, &it.detail)))?;
        print(format_args!("checked {}", progress(walk)))?;
        if let bytes @ 1.. = walk.tally.unverified_bytes {
            print(format_args!("{} of data had no checksums, and was taken on trust", size::show(bytes)))?;
        }
        if !is_whole {
            print(format_args!("left undone: {}; scrub what is named above again", walk.skipped.len()))?;
        }
        if !is_finished {
            print("stopped before the end; the next run will go on from here")?;
        }
        if found > 0 {
            print(format_args!(
                "problems found: {found}; replace the files named above, and for damaged metadata unmount \
                 everywhere and run `allmend fsck --repair`"
            ))?;
        } else if is_finished && is_whole {
            print("no damage was found")?;
        }
    }
    Ok(match (found, is_finished) {
        (0, true) if is_whole => CLEAN,
        (0, true) => FAILED,
        (0, false) => CANCELLED,
        _ => DAMAGED,
    })
}

fn progress(walk: &Walk) -> String {
    let of = walk.tally.expected_files.filter(|_| walk.next_step().is_some());
    let of = of.map(|files| format!(" of about {files}")).unwrap_or_default();
    format!("{}{of} files, and read {}", walk.tally.files, size::show(walk.tally.bytes))
}

fn full_path(dir: &Path, below: &Option<String>) -> Option<String> {
    let below = below.as_ref()?.trim_start_matches('/');
    Some(if below.is_empty() { dir.to_owned() } else { dir.join(below) }.display().to_string())
}

fn describe(dir: &Path, below: &Option<String>, detail: &str) -> String {
    match full_path(dir, below) {
        // A name may hold anything, and this goes to terminals.
        Some(path) => format!("{}: {detail}", path.replace(char::is_control, "?")),
        None => detail.to_owned(),
    }
}

fn parse_rate(text: &str) -> Result<u64, String> {
    let rate = size::parse(text.strip_suffix("/s").unwrap_or(text))?;
    if rate < 64 << 10 { Err("give at least 64K, such as 100M".into()) } else { Ok(rate) }
}

/// The file or directory to scrub, through which its node is asked.
struct Target {
    file: File,
    path: PathBuf,
}

impl Target {
    fn open(path: &Path) -> Result<Self> {
        let kind = fs::metadata(path).with_context(|| format!("cannot find {}", path.display()))?;
        if !kind.is_dir() && !kind.is_file() {
            bail!("{} is no directory; name the one that a volume is mounted on", path.display());
        }
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file, path: path.to_owned() })
    }

    fn ask(&self, step: Step) -> Result<Outcome> {
        let (mut value, path) = (vec![0; OUTCOME_BYTES_MAX], self.path.display());
        let asked =
            rustix::io::retry_on_intr(|| rustix::fs::fgetxattr(&self.file, step.attribute(), &mut value[..]));
        match asked {
            Ok(len) => {
                Outcome::decode(&value[..len]).ok_or_else(|| anyhow!("the node's answer makes no sense"))
            }
            Err(Errno::PERM | Errno::ACCESS) => bail!("only root may scrub {path}"),
            Err(Errno::NODATA | Errno::OPNOTSUPP) => {
                bail!(
                    "{path} is not on an Allmend volume, or its node runs another release than this command"
                )
            }
            Err(errno) => bail!("cannot scrub {path}: {errno}; the node's log may say more"),
        }
    }
}

/// The file in which a scrub keeps its place. Only one run at a time has it.
struct Place {
    path: PathBuf,
    _lock: File,
}

impl Place {
    fn claim(args: &Args, subject: &str) -> Result<Self> {
        let dir = args.state_dir.clone();
        let advice =
            || format!("cannot keep the scrub's place in {}; name another with --state-dir", dir.display());
        // It holds the names of files, which not everybody may see.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&dir).with_context(advice)?;
        let path = dir.join(format!("scrub-{subject}.json"));
        let lock = File::create(path.with_extension("lock")).with_context(advice)?;
        match lock.try_lock() {
            Err(fs::TryLockError::WouldBlock) => bail!("{} is being scrubbed already", args.dir.display()),
            locked => locked.with_context(advice)?,
        }
        Ok(Self { path, _lock: lock })
    }

    /// A place that cannot be read only costs the work done so far.
    fn load(&self) -> Option<Walk> {
        serde_json::from_slice(&fs::read(&self.path).ok()?).ok()
    }

    fn save(&self, walk: &Walk) -> Result<()> {
        let write = || {
            let draft = tempfile::NamedTempFile::new_in(self.path.parent().unwrap_or(Path::new(".")))?;
            fs::write(&draft, serde_json::to_vec(walk)?)?;
            anyhow::Ok(draft.persist(&self.path).map(drop)?)
        };
        write().with_context(|| format!("cannot save the scrub's place in {}", self.path.display()))
    }

    fn clear(&self) -> Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}
