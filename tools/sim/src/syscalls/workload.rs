//! What a seed draws for its programs and their kernels.

use std::time::Duration;

use allmend_fuse::Mappings;
use allmend_kernel_model::{File, Release, Settings};
use libc::{O_APPEND, O_RDONLY, O_RDWR, O_WRONLY};

use super::record::Reading;
use crate::Kills;
use crate::dice::{one_in, pick, skewed};

/// One on each side of every change that the model knows of.
const RELEASES: &[Release] = &[
    Release(5, 14),
    Release(6, 1),
    Release(6, 6),
    Release(6, 13),
    Release(6, 18),
    Release(7, 3),
    Release(7, 3),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Stat,
    Access,
    Mkdir,
    Link,
    Unlink,
    Rmdir,
    Rename,
    /// Creates, writes, closes and renames.
    Publish,
    /// Opens a directory, from which later paths may start.
    Enter,
    List,
    Chmod,
    Chown,
    Touch,
    Truncate,
    Open,
    Close,
    Fstat,
    SeekEnd,
    Read(Reading),
    Write,
    Allocate,
    Fsync,
    Load,
    Store,
    Msync,
    Munmap,
}

impl Activity {
    pub fn suits(self, file: &File) -> bool {
        match self {
            Self::Read(_) => file.is_readable(),
            Self::Write | Self::Allocate => file.is_writable(),
            _ => true,
        }
    }
}

#[derive(Debug)]
pub struct Workload {
    pub activities: Vec<(u64, Activity)>,
    /// If so, times of modification are not judged: a page is stamped whenever it is written back.
    pub has_stores: bool,
    /// How many of the plot's directories a path may lead through.
    pub depths: &'static [usize],
    pub open_modes: &'static [i32],
    pub pauses_ms: [u64; 4],
    /// The calls in which programs are killed, and how seldom one is singled out.
    pub kills: Option<(Kills, u64)>,
    /// The nodes' kernels are drawn from these.
    releases: [Release; 2],
    preempt_one_in: u64,
    preempt_max: Duration,
}

impl Workload {
    pub fn draw(is_about_names: bool, kills: Option<Kills>) -> Self {
        use Activity::*;
        let names = [
            (10, Stat),
            (6, Mkdir),
            (3, Link),
            (4, Unlink),
            (3, Rmdir),
            (10, Rename),
            (3, Publish),
            (3, Enter),
            (3, List),
        ];
        let rights = [(4, Chmod), (3, Chown), (4, Access)];
        let reads =
            [(12, Read(Reading::Plain)), (4, Read(Reading::Async)), (4, Read(Reading::Splice)), (6, Load)];
        let others = [
            (3, Close),
            (6, Fstat),
            (2, SeekEnd),
            (12, Write),
            (5, Truncate),
            (2, Allocate),
            (2, Fsync),
            (1, Munmap),
        ];
        let is_hot = super::is_asked("hot");
        let releases = &RELEASES[if super::is_asked("new") { 2 } else { 0 }..];
        let releases = if super::is_asked("newest") { &RELEASES[4..] } else { releases };
        let (has_stores, has_rights) = (!is_about_names && (one_in(2) || is_hot && one_in(2)), one_in(3));
        let has_stores = has_stores && !super::is_asked("cached");
        let (for_names, for_data) = if is_about_names { (10, 1) } else { (pick(&[0, 1]), 5) };
        let groups: [(u64, &[(u64, Activity)]); 6] = [
            (for_names, &names),
            (if has_rights { 5 } else { 0 }, &rights),
            (for_data, &reads),
            (for_data, &others),
            (if has_stores { for_data } else { 0 }, &[(16, Store), (2, Msync)]),
            (if has_stores { 0 } else { for_data }, &[(3, Touch)]),
        ];
        let scaled = groups
            .iter()
            .flat_map(|(factor, group)| group.iter().map(move |(weight, it)| (factor * weight, *it)));
        let mut activities = skewed(&Vec::from_iter(scaled));
        activities.extend([(20, Open), (5, Stat), (pick(&[0, 3]), Link)]);
        Self {
            activities,
            has_stores,
            depths: if is_about_names { pick(&[&[0][..], &[0, 0, 1], &[0, 1, 1, 2]]) } else { &[0] },
            open_modes: pick(&[
                &[O_RDONLY, O_RDWR][..],
                &[O_RDONLY, O_RDWR, O_RDWR, O_WRONLY, O_WRONLY | O_APPEND],
                if has_stores { &[O_RDWR] } else { &[O_RDONLY, O_RDONLY, O_WRONLY, O_WRONLY | O_APPEND] },
            ]),
            pauses_ms: [1, 1, 4, pick(&[4, 60, 300])],
            kills: kills.map(|kills| (kills, pick(&[1, 3, 10]))),
            releases: [pick(releases), pick(releases)],
            preempt_one_in: pick(if is_hot { &[3, 3, 10, 10] } else { &[0, 3, 10, 50] }),
            preempt_max: Duration::from_micros(pick(&[300, 3000, 30_000, 100_000])),
        }
    }

    /// Both kinds of mount meet in one cluster. A kernel before Linux 6.6 offers no writable mappings.
    pub fn draw_mappings(&self) -> Mappings {
        let is_writable = self.has_stores != one_in(6) && !super::is_asked("cached");
        if is_writable { Mappings::AsOffered } else { Mappings::ReadOnly }
    }

    pub fn draw_kernel(&self) -> Settings {
        let stalls = super::is_asked("stalls");
        Settings {
            jiffy: Duration::from_millis(pick(&[1, 4, 10])),
            preempt_one_in: if stalls { 30 } else { self.preempt_one_in },
            preempt_max: if stalls { Duration::from_secs(3) } else { self.preempt_max },
            tears_attributes: true,
            splits_splices: super::is_asked("splits"),
            ..Settings::idle(pick(&self.releases), false)
        }
    }
}
