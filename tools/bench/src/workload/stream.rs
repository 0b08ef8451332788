//! `stream`: each node writes 64 MiB frames, a MiB at a time, and another node reads and removes each one.

use super::relay::Goods;
use super::{Layout, Turn};
use crate::client::{Client, Outcome};
use crate::content::WORD_BYTES;
use crate::file::Plain;
use crate::node::DirId;

const FRAME_BYTES: usize = 64 << 20;

pub struct Stream(pub Layout);

impl Stream {
    fn frame(&self, directory: &str, id: u64) -> Plain {
        let size = self.0.scaled(FRAME_BYTES).next_multiple_of(WORD_BYTES) as u64;
        Plain { path: format!("{directory}/{id:016x}.exr"), key: id, size }
    }
}

impl Goods for Stream {
    const THREADS_PER_NODE: usize = 1;
    const TASKS: &[&str] = &["write a frame", "read a frame"];

    fn directories(&self) -> Vec<String> {
        (0..self.0.all_nodes()).map(|node| format!("node{node:03}")).collect()
    }

    fn directory_for(&self, turn: Turn) -> DirId {
        turn.job
    }

    fn operations(&self) -> usize {
        4
    }

    fn make(&self, client: &mut Client, directory: &str, id: u64) -> Outcome {
        client.task("write a frame", |client| self.frame(directory, id).write(client))
    }

    fn take(&self, client: &mut Client, directory: &str, id: u64) -> Outcome {
        let frame = self.frame(directory, id);
        client.task("read a frame", |client| frame.read(client))?;
        client.unlink(&frame.path)
    }
}
