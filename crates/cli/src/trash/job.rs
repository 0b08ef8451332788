//! Having the node list or restore a path that may no longer exist.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use allmend_fs::{TrashAction, TrashEvent, TrashQuery};
use allmend_fuse::{TRASH_ATTRIBUTE, TRASH_FROM_ABOVE};
use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;

use super::Period;

/// As many as the kernel follows.
const SYMLINKS_MAX: u32 = 40;

/// How often one job is begun.
const RUNS_MAX: u32 = 100;

/// A path in a volume.
pub struct Place {
    /// The highest directory above it that is on the same mount.
    pub mount: PathBuf,
    /// The names on the way from there.
    pub names: Vec<Vec<u8>>,
}

impl Place {
    /// Finds `path`. A symbolic link at its end is followed only if it leads to a directory.
    pub fn of(path: &Path) -> Result<Self> {
        ensure!(
            !path.to_string_lossy().contains("://"),
            "give a path where the volume is mounted, and not the disk's URL"
        );
        let absolute = if path.is_absolute() { path.to_owned() } else { working_directory()?.join(path) };
        let whole = resolve(&absolute, absolute.is_dir(), &mut 0)?;
        let existing = whole.ancestors().find(|above| above.is_dir()).unwrap_or(Path::new("/"));
        ensure!(crate::mounts::is_in_a_volume(existing)?, "it is not in an Allmend volume");
        let device = existing.metadata()?.dev();
        let on_mount =
            existing.ancestors().take_while(|above| above.metadata().is_ok_and(|it| it.dev() == device));
        let mount = on_mount.last().unwrap_or(existing);
        let names = whole.strip_prefix(mount)?.iter().map(|name| name.as_bytes().to_vec()).collect();
        Ok(Self { mount: mount.to_owned(), names })
    }

    /// Runs a job to its end, and tells `hear` of each of its events. If the node forgets the job, as an upgraded one does,
    /// it is begun again, and `hear` is told `None`.
    pub fn run(
        &self,
        action: TrashAction,
        period: Period,
        mut hear: impl FnMut(Option<TrashEvent>),
    ) -> Result<()> {
        let query = TrashQuery {
            path: self.names.clone(),
            since: period.since,
            before: period.before,
            trusts_clocks: period.trusts_clocks || period.before.is_some(),
            action,
        };
        let way = query.destination().iter().scan(self.mount.clone(), |path, name| {
            path.push(OsStr::from_bytes(name));
            path.symlink_metadata().is_ok_and(|it| it.is_dir()).then(|| path.clone())
        });
        let deepest = way.last().unwrap_or(self.mount.clone());
        let (query, mut runs) = (serde_json::to_vec(&query)?, 1);
        loop {
            match self.run_once(&deepest, &query, |event| hear(Some(event))) {
                Ok(TrashEvent::End) => return Ok(()),
                Ok(_) => bail!("it has no trash; root can give it one with `allmend trash enable DIR`"),
                Err(Errno::NODATA) if runs < RUNS_MAX => hear(None),
                Err(errno) => return Err(explain(errno)),
            }
            runs += 1;
        }
    }

    /// Returns the event that has ended the job. It is set on the `deepest` directory on its way, since the root may be busy.
    fn run_once(
        &self,
        deepest: &Path,
        query: &[u8],
        mut hear: impl FnMut(TrashEvent),
    ) -> rustix::io::Result<TrashEvent> {
        let job = format!("{TRASH_ATTRIBUTE}.{}", allmend_env::random());
        setxattr(deepest, &job, &[TRASH_FROM_ABOVE, query].concat(), XattrFlags::empty())
            .or_else(|_| setxattr(&self.mount, &job, query, XattrFlags::empty()))?;
        let (mut stream, mut piece) = (Vec::new(), vec![0; 64 << 10]);
        loop {
            let length = getxattr(&self.mount, &job, &mut piece[..])?;
            stream.extend_from_slice(&piece[..length]);
            for event in TrashEvent::decode(&mut stream) {
                match event {
                    TrashEvent::End | TrashEvent::NoTrash => return Ok(event),
                    event => hear(event),
                }
            }
        }
    }
}

/// The path of an event, beginning with what was `typed`.
pub fn below(typed: &Path, rest: &[u8]) -> PathBuf {
    let rest = Path::new(OsStr::from_bytes(rest)).components().skip(1);
    typed.components().chain(rest).collect()
}

/// A name may hold anything, and this goes to terminals.
pub fn printable(path: &Path) -> String {
    path.to_string_lossy().replace(char::is_control, "?")
}

/// The shell still knows where it is if that has been removed.
fn working_directory() -> Result<PathBuf> {
    let of_shell = || std::env::var_os("PWD").map(PathBuf::from).filter(|path| path.is_absolute());
    std::env::current_dir()
        .ok()
        .or_else(of_shell)
        .context("the working directory has been removed; give a whole path")
}

/// The absolute `path` without dots and symbolic links. What does not exist of it is taken as it is written.
fn resolve(path: &Path, follows_last: bool, followed: &mut u32) -> Result<PathBuf> {
    let (mut resolved, mut components) = (PathBuf::new(), path.components().peekable());
    while let Some(component) = components.next() {
        if component == Component::ParentDir {
            resolved.pop();
            continue;
        }
        resolved.push(component);
        match resolved.read_link() {
            Ok(target) if follows_last || components.peek().is_some() => {
                *followed += 1;
                ensure!(*followed <= SYMLINKS_MAX, "its symbolic links lead in a circle");
                resolved.pop();
                resolved = resolve(&resolved.join(target), true, followed)?;
            }
            Err(error)
                if !matches!(
                    error.kind(),
                    ErrorKind::InvalidInput | ErrorKind::NotFound | ErrorKind::NotADirectory
                ) =>
            {
                return Err(error.into());
            }
            _ => {}
        }
    }
    Ok(resolved)
}

fn explain(errno: Errno) -> anyhow::Error {
    match errno {
        Errno::NODATA | Errno::INTR | Errno::STALE => anyhow!("the work was interrupted; run this again"),
        Errno::DQUOT => {
            anyhow!("the tree's quota has no room for it; free some or raise it, and run this again")
        }
        Errno::NOSPC => anyhow!("the volume is full; delete files or grow it, and run this again"),
        Errno::FBIG => anyhow!(
            "the node has too much of the trash in hand; take one subdirectory at a time, or give --since"
        ),
        Errno::NAMETOOLONG | Errno::TOOBIG => anyhow!("the path, or a name in it, is too long"),
        Errno::PERM => std::io::Error::from(errno).into(),
        other => super::policy::explain(other),
    }
}
