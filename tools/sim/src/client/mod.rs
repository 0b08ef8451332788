//! A program on a node, making random calls and recording what it asked and what it was told.

mod advisory;
mod audit;
mod call;
mod files;
mod hogs;
mod names;

use std::rc::Rc;

use allmend_env::{sleep, yield_now};
use allmend_fs::{Fs, Handle};

pub use self::advisory::LockRequest;
pub use self::call::is_unanswered;
pub use self::files::{XATTR_NAMES, xattr_name};
use crate::dice::{self, below, one_in};
use crate::farm::Farm;
use crate::mount::Mount;
use crate::registry::Known;

const OPEN_FILES_MAX: usize = 3;

/// How seldom a seed has the work that fills a ledger, which costs as much as many seeds.
const HEAVY_ONE_IN: u64 = 100;

#[derive(Clone, Copy, Debug)]
pub enum Activity {
    Lookup,
    List,
    /// Goes through a listing in order, as `du`, `tar` and `rm -r` do, which has files prefetched.
    Walk,
    Create,
    Mkdir,
    MakeOther,
    Link,
    Remove,
    Rename,
    /// Creates, writes, closes and renames, as a renderer does with a frame.
    Publish,
    Sync,

    Getattr,
    Setattr,
    Xattr,
    Open,
    Close,
    Read,
    Write,
    /// Writes many blocks with holes between, to give a file a tree and its changes several transactions.
    Scatter,
    Truncate,
    Allocate,
    Seek,
    Flush,
    Fsync,
    Lock,

    Statfs,
    /// Preallocates much of the space that is left.
    Hog,
    /// Unlinks what a hog took.
    Reap,
    /// Deletes more files at once than a ledger can list.
    Churn,
    /// Frees more extents at once than a ledger can hold.
    Shred,
}

/// With `is_hot`, most of the work is on names.
pub fn draw_activities(is_hot: bool, free_blocks: Option<u64>) -> Vec<(u64, Activity)> {
    use Activity::*;
    let names = [
        (10, Lookup),
        (4, List),
        (1, Walk),
        (8, Create),
        (4, Mkdir),
        (1, MakeOther),
        (3, Link),
        (8, Remove),
        (10, Rename),
    ];
    let names =
        names.into_iter().chain([(4, Publish)]).map(|(weight, it)| (weight * if is_hot { 8 } else { 1 }, it));
    let files = [(6, Getattr), (4, Setattr), (6, Xattr), (6, Open), (5, Close), (16, Read), (24, Write)];
    let others =
        [(6, Truncate), (4, Allocate), (2, Seek), (3, Flush), (3, Fsync), (3, Lock), (2, Sync), (1, Statfs)];
    let mut activities = dice::skewed(&names.chain(files).chain(others).collect::<Vec<_>>());
    activities.extend([(3, Create), (3, Lookup), (u64::from(!is_hot && one_in(6)), Scatter)]);
    if free_blocks.is_none() && one_in(HEAVY_ONE_IN) {
        activities.push((8, dice::pick(&[Churn, Shred])));
    }
    if free_blocks.is_some_and(|blocks| blocks > 1000) {
        let weight = activities.iter().map(|(weight, _)| weight).sum::<u64>() / 12;
        activities.extend([(weight, Hog), (weight * 2, Reap)]);
    }
    activities
}

pub struct Client {
    farm: Rc<Farm>,
    mount: Rc<Mount>,
    fs: Rc<Fs>,
    /// The plot that it is working in.
    plot: usize,
    open: Vec<Rc<Open>>,
    hog: Option<(Handle, Rc<()>)>,
}

struct Open {
    handle: Handle,
    known: Known,
}

impl Client {
    pub fn new(farm: &Rc<Farm>, mount: &Rc<Mount>, fs: &Rc<Fs>) -> Self {
        let plot = below(farm.scenario.plots);
        Self { farm: farm.clone(), mount: mount.clone(), fs: fs.clone(), plot, open: Vec::new(), hog: None }
    }

    pub async fn run(mut self) {
        let farm = self.farm.clone();
        let mut rests = farm.layout.get().is_none();
        while !farm.is_calm.get() && !self.mount.is_leaving() {
            if rests {
                farm.rush_begins.notified().await;
                rests = farm.layout.get().is_none();
                continue;
            }
            if one_in(6) {
                self.plot = below(farm.scenario.plots);
            }
            self.act(dice::weighted(&farm.scenario.activities)).await;
            if one_in(4) {
                sleep(dice::up_to_ms(&[1, 1, 4])).await
            } else {
                yield_now().await
            }
            rests = one_in(farm.scenario.rush_length);
        }
        self.mount.clients.update(|clients| clients - 1);
    }

    /// `None` if it came to nothing.
    async fn act(&mut self, activity: Activity) -> Option<()> {
        match activity {
            Activity::Lookup if one_in(4) => self.resolve(self.any_name()).await,
            Activity::Lookup => self.lookup(self.any_name()).await.map(drop),
            Activity::List => self.list(self.any_dir()).await.map(drop),
            Activity::Walk => self.walk().await,
            Activity::Create => self.create(self.any_name()).await.map(drop),
            Activity::Mkdir => self.mkdir().await,
            Activity::MakeOther => self.make_other().await,
            Activity::Link => self.link().await,
            Activity::Remove => self.remove().await,
            Activity::Rename => self.rename(self.any_name()).await,
            Activity::Publish => self.publish().await,
            Activity::Sync => self.sync().await,
            Activity::Getattr => self.getattr(self.any_file().await?).await.map(drop),
            Activity::Setattr => self.setattr().await,
            Activity::Xattr => self.xattr().await,
            Activity::Open => self.open_another().await.map(drop),
            Activity::Close => self.close().await,
            Activity::Read => self.read().await,
            Activity::Write => self.write().await,
            Activity::Scatter => self.scatter().await,
            Activity::Truncate => self.truncate().await,
            Activity::Allocate => self.allocate().await,
            Activity::Seek => self.seek().await,
            Activity::Flush => {
                let open = self.any_open().await?;
                self.flush(&open).await
            }
            Activity::Fsync if one_in(2) => self.fsync_directory().await,
            Activity::Fsync => self.fsync().await,
            Activity::Lock => self.lock().await,
            Activity::Statfs => self.statfs().await,
            Activity::Hog => self.hog().await,
            Activity::Churn => self.churn().await,
            Activity::Shred => self.shred().await,
            Activity::Reap => self.reap().await,
        }
    }

    fn keep_open(&mut self, handle: Handle, known: Known) -> Rc<Open> {
        if self.open.len() == OPEN_FILES_MAX {
            self.open.remove(0);
        }
        let open = Rc::new(Open { handle, known });
        self.open.push(open.clone());
        open
    }

    async fn publish(&mut self) -> Option<()> {
        let name = self.any_name();
        let open = self.create(name).await?;
        self.write_to(&open).await?;
        self.flush(&open).await?;
        self.open.pop();
        drop(open);
        self.rename(name).await
    }
}
