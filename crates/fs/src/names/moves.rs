//! Telling the other nodes that a directory has moved, and finding out where one is.
//!
//! A kernel resolves `..` and `getcwd` by where it last saw a directory, and never asks. No lock says which nodes
//! have a program working in one, so all are told, and a rename returns once each has put its kernel right. A node
//! that is slow to answer is not waited for, since it may be dead and never have touched the directory. The message
//! still reaches it if it lives.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, reached, spawn, timeout};
use allmend_format::{FileId, NodeId, Protocols};
use futures::future::join_all;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{Error, Fs, Result, peers};

/// How long a node may take to say whether its kernel has followed.
const PATIENCE: Duration = Duration::from_millis(500);

/// How often one that is still at it is asked.
const ASKS_MAX: usize = 10;

/// A directory, and a name that it has had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// The directory.
    pub dir: FileId,
    /// The one that it is in.
    pub parent: FileId,
    /// Its name there.
    pub name: Vec<u8>,
}

/// The nodes that have left an announcement unanswered for too long, and still have.
#[derive(Default)]
pub(crate) struct Overdue(Rc<RefCell<FxHashSet<NodeId>>>);

impl Fs {
    /// Tells the other nodes that a directory has come to `place`. The caller must hold no lock, since they will look.
    /// False if one of them was silent or slow.
    pub async fn announce_move(&self, place: &Place) -> bool {
        let (view, question) = (self.cluster.view(), peers::encode(place));
        let overdue = &self.directories.overdue.0;
        let tell = async |node: NodeId| {
            let is_heard = view.standing(node).is_some_and(|standing| !standing.is_silent());
            for _ in 0..ASKS_MAX {
                let mut answer = Box::pin(self.cluster.call(node, peers::MOVED, question.clone()));
                if !is_heard || overdue.borrow().contains(&node) {
                    return false;
                }
                match timeout(PATIENCE, &mut answer).await {
                    Ok(Ok(answer)) if postcard::from_bytes(&answer) == Ok(false) => {}
                    Ok(_) => return true,
                    Err(_) => {
                        reached("a node was slow to hear that a directory had moved");
                        overdue.borrow_mut().insert(node);
                        let overdue = overdue.clone();
                        spawn(async move {
                            _ = answer.await;
                            overdue.borrow_mut().remove(&node);
                        });
                        return false;
                    }
                }
            }
            false
        };
        let understands = |node| self.cluster.protocol_with(node).is_none_or(|it| it >= Protocols::MOVES);
        let others = view
            .members
            .iter()
            .map(|member| member.node)
            .filter(|node| *node != self.cluster.me() && understands(*node));
        !join_all(others.map(tell)).await.contains(&false)
    }

    /// Hears of moves elsewhere, and answers whether there is any point in waiting longer.
    pub(crate) fn serve_moves(&self) {
        self.serve(peers::MOVED, async |fs, _, place: Place| {
            failpoint("fs.moved.begin").await;
            match fs.kernel_cache() {
                Some(kernel) => kernel.moved(place).await,
                None => true,
            }
        });
    }

    /// Where `dir` is. `guess` spares a search of its parent if it is right. `None` for the root, and
    /// [`Error::NotFound`] if it has no name or has just been moved again.
    pub async fn place_of(&self, dir: FileId, guess: Option<Place>) -> Result<Option<Place>> {
        if dir == self.root() {
            return Ok(None);
        }
        if let Some(guess) = guess.filter(|guess| self.could_be_directory(guess.parent))
            && self.resolve(guess.parent, &guess.name).await.is_ok_and(|(found, _)| found == Some(dir))
        {
            return Ok(Some(guess));
        }
        let (mut parent, mut name) = (dir, None);
        self.list(dir, 0, |listed| {
            parent = listed.file;
            listed.name == b"."
        })
        .await?;
        if parent != dir {
            failpoint("fs.place.before_search").await;
            self.list(parent, 0, |listed| {
                name = (listed.file == dir).then(|| listed.name.to_vec());
                name.is_none()
            })
            .await?;
        }
        Ok(Some(Place { dir, parent, name: name.ok_or(Error::NotFound)? }))
    }
}
