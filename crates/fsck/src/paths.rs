//! Paths for the files that findings are about, since nobody knows a file by its inode.
//!
//! The walk keeps no names. The few directories above damaged files are read again, each once.

use std::collections::BTreeMap;

use allmend_format::item::{CONTENT, DirEntry};
use allmend_format::{BlockAddr, FileId};
use rustc_hash::FxHashMap;

use crate::census::FileNumber;
use crate::finding::Findings;
use crate::survey::Survey;
use crate::tree::{self, Visitor};
use crate::volume::Volume;
use crate::{Result, Subject};

/// Files that lie deeper get no path.
const DEPTH_MAX: usize = 64;

/// The survey's findings, with a path for each file that the root leads to.
pub(crate) async fn findings_with_paths(volume: &Volume, survey: &Survey) -> Result<Findings> {
    let (census, mut findings) = (&survey.census, survey.census.findings.clone());
    let mut chains: FxHashMap<BlockAddr, Vec<FileNumber>> = (findings.described.iter())
        .filter_map(
            |finding| if let Subject::Inode(addr) = finding.subject { Some((addr, vec![])) } else { None },
        )
        .collect();
    let mut directories: BTreeMap<FileNumber, Names> = BTreeMap::new();
    for (number, file) in census.all() {
        let Some(chain) = chains.get_mut(&file.id.block()) else { continue };
        let ancestry: Vec<_> = survey.namespace.ancestry(number).take(DEPTH_MAX).collect();
        if ancestry.last() == Some(&FileNumber::ROOT) {
            for pair in ancestry.windows(2) {
                directories.entry(pair[1]).or_default().0.insert(census[pair[0]].id, String::new());
            }
            *chain = ancestry;
        }
    }
    for (directory, names) in &mut directories {
        tree::walk(volume, &volume.fetch_known(census[*directory].id).await?, names).await?;
    }
    for finding in &mut findings.described {
        if let Subject::Inode(addr) = finding.subject
            && !chains[&addr].is_empty()
        {
            let name = |pair: &[FileNumber]| directories[&pair[1]].0[&census[pair[0]].id].as_str();
            finding.path =
                Some(format!("/{}", chains[&addr].windows(2).rev().map(name).collect::<Vec<_>>().join("/")));
        }
    }
    Ok(findings)
}

/// The files whose names in one directory are wanted.
#[derive(Default)]
struct Names(FxHashMap<FileId, String>);

impl Visitor for Names {
    fn item(&mut self, key: u64, value: &[u8]) {
        if CONTENT.contains(&key)
            && let Ok(entry) = DirEntry::decode(value)
            && let Some(name) = self.0.get_mut(&entry.file)
        {
            *name = String::from_utf8_lossy(entry.name).into_owned();
        }
    }
}
