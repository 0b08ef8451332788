//! Which node was the last to give up each key that it had held exclusively. It is a hint: only the first keeper
//! notes it, and only for the keys of late.

use allmend_format::NodeId;
use rustc_hash::FxHashMap;

use crate::Key;

/// At least so many keys are remembered, and at most twice as many.
const KEYS_MIN: usize = 8 << 10;

/// The newer keys, and the older.
#[derive(Default)]
pub(crate) struct LastWriters([FxHashMap<Key, NodeId>; 2]);

impl LastWriters {
    pub(crate) fn note(&mut self, key: Key, node: NodeId) {
        if self.0[0].len() == KEYS_MIN {
            self.0.swap(0, 1);
            self.0[0].clear();
        }
        self.0[0].insert(key, node);
    }

    pub(crate) fn get(&self, key: Key) -> Option<NodeId> {
        self.0.iter().find_map(|keys| keys.get(&key).copied())
    }
}
