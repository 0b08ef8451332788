//! Paths for the files that findings are about, since nobody knows a file by its inode.
//!
//! The walk keeps no names. The few directories above damaged files are read again, each once.

use std::collections::BTreeMap;

use allmend_format::item::{CONTENT, DirEntry};
use allmend_format::{BlockAddr, FileId};
use rustc_hash::FxHashMap;

use crate::census::FileNumber;
use crate::finding::{Finding, Findings, Mention};
use crate::survey::Survey;
use crate::tree::{self, Visitor};
use crate::volume::Volume;
use crate::{Result, Subject};

/// Files that lie deeper get no path.
const DEPTH_MAX: usize = 64;

/// The survey's findings, with a path for each file that the root leads to.
pub(crate) async fn findings_with_paths(volume: &Volume, survey: &Survey) -> Result<Findings> {
    let (census, mut findings) = (&survey.census, survey.census.findings.clone());
    let mut chains: FxHashMap<BlockAddr, Vec<FileNumber>> =
        findings.described.iter().flat_map(inodes_of).map(|addr| (addr, vec![])).collect();
    let mut directories: BTreeMap<FileNumber, Names> = BTreeMap::new();
    for (number, file) in census.all() {
        let Some(chain) = chains.get_mut(&file.id.block()) else { continue };
        let ancestry: Vec<_> = survey.namespace.ancestry(number).take(DEPTH_MAX).collect();
        if ancestry.last() == Some(&FileNumber::ROOT) {
            for pair in ancestry.windows(2) {
                directories.entry(pair[1]).or_default().want(census[pair[0]].id);
            }
            *chain = ancestry;
        }
    }
    for finding in &findings.described {
        if let Mention::Name { directory, file } = finding.mention
            && let Some(number) = chains[&directory.block()].first()
        {
            directories.entry(*number).or_default().want(file);
        }
    }
    for (directory, names) in directories.iter_mut().filter(|(number, _)| census[**number].kind.is_some()) {
        tree::walk(volume, &volume.fetch_known(census[*directory].id).await?, names).await?;
    }
    // The root's is empty.
    let path_of = |addr: BlockAddr| {
        let chain = Some(&chains[&addr]).filter(|chain| !chain.is_empty())?;
        let name = |pair: &[FileNumber]| directories[&pair[1]].get(census[pair[0]].id, 0).unwrap_or_default();
        Some(chain.windows(2).rev().flat_map(|pair| ["/", name(pair)]).collect::<String>())
    };
    let mut names_told = FxHashMap::default();
    for finding in &mut findings.described {
        if let Subject::Inode(addr) = finding.subject {
            finding.path = path_of(addr).map(|path| if path.is_empty() { "/".to_owned() } else { path });
        }
        let mut mentioned = Vec::new();
        match finding.mention {
            Mention::Nothing => {}
            Mention::Rivals(files) => {
                mentioned.extend(files.into_iter().filter_map(|file| path_of(file?.block())))
            }
            Mention::Name { directory, file } => {
                let told = names_told.entry((directory, file)).or_insert(0);
                let path = path_of(directory.block()).and_then(|above| {
                    Some(format!("{above}/{}", directories[&chains[&directory.block()][0]].get(file, *told)?))
                });
                *told += 1;
                match finding.subject == file.into() {
                    true => finding.path = path,
                    false => mentioned.extend(path),
                }
            }
        }
        if !mentioned.is_empty() {
            finding.detail += &format!(" ({})", mentioned.join(" and ").escape_debug());
        }
    }
    Ok(findings)
}

/// The inodes whose paths `finding` needs.
fn inodes_of(finding: &Finding) -> impl Iterator<Item = BlockAddr> {
    let own = if let Subject::Inode(addr) = finding.subject { Some(addr) } else { None };
    let mentioned = match finding.mention {
        Mention::Nothing => [None; 2],
        Mention::Name { directory, .. } => [Some(directory), None],
        Mention::Rivals(files) => files,
    };
    own.into_iter().chain(mentioned.into_iter().flatten().map(|file| file.block()))
}

/// The files whose names in one directory are wanted.
#[derive(Default)]
struct Names(FxHashMap<FileId, Vec<String>>);

impl Names {
    fn want(&mut self, file: FileId) {
        self.0.entry(file).or_default();
    }

    fn get(&self, file: FileId, nth: usize) -> Option<&str> {
        Some(self.0.get(&file)?.get(nth)?)
    }
}

impl Visitor for Names {
    fn item(&mut self, key: u64, value: &[u8]) {
        if CONTENT.contains(&key)
            && let Ok(entry) = DirEntry::decode(value)
            && let Some(names) = self.0.get_mut(&entry.file)
        {
            names.push(String::from_utf8_lossy(entry.name).into_owned());
        }
    }
}
