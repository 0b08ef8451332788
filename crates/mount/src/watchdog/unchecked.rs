//! The open files whose sizes have yet to be checked, after a lapse of the lease. Only their reads wait at the [`gate`](super::gate).
//!
//! A killed job on another node has not waited for this one to hear of its extension.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, spawn, timeout};
use allmend_fs::{FileId, Fs};
use futures::{StreamExt, stream};

/// How long a read waits for its file's size. The lock may be with a dead node.
const CHECK_MAX: Duration = Duration::from_secs(3);

const AT_ONCE: usize = 64;

/// Those files, by their numbers.
#[derive(Default)]
pub struct Unchecked(RefCell<HashMap<u64, FileId>>);

impl Unchecked {
    /// All that are open. They are checked one after another, for as long as the result lives.
    pub fn all(fs: &Rc<Fs>) -> Rc<Self> {
        let files = HashMap::from_iter(fs.files_in_use().into_iter().map(|file| (file.block().0, file)));
        let numbers = stream::iter(Vec::from_iter(files.keys().copied()));
        let (unchecked, fs) = (Rc::new(Self(files.into())), fs.clone());
        let this = unchecked.clone();
        spawn(async move {
            let wanted = numbers.take_while(|_| std::future::ready(Rc::strong_count(&this) > 1));
            wanted.for_each_concurrent(AT_ONCE, |ino| this.check(&fs, ino)).await
        });
        unchecked
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn contains(&self, ino: u64) -> bool {
        self.0.borrow().contains_key(&ino)
    }

    /// Returns once that file is no longer among them.
    pub async fn check(&self, fs: &Rc<Fs>, ino: u64) {
        let Some(file) = self.0.borrow().get(&ino).copied() else { return };
        failpoint("fuse.gate.before_check").await;
        let fs = fs.clone();
        if timeout(CHECK_MAX, spawn(async move { fs.catch_up_on_file(file).await })).await.is_err() {
            tracing::info!("reads of inode {file} go on before its size has been checked");
        }
        self.0.borrow_mut().remove(&ino);
    }
}
