//! Work that one node has made and another is to read and remove.
//!
//! The taker does so in a step of its own, so no job ever calls into another node's mount, and a
//! stopped node captures only its own jobs. Each parcel is taken at most once.

use std::collections::VecDeque;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::node::{DirId, Incarnation};

/// Names and contents follow from the `id`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub maker: Incarnation,
    pub directory: DirId,
    pub id: u64,
}

#[derive(Default)]
pub struct Inbox(Mutex<VecDeque<Parcel>>);

impl Inbox {
    pub fn put(&self, parcel: Parcel) {
        self.0.lock().push_back(parcel);
    }

    pub fn take(&self) -> Option<Parcel> {
        self.0.lock().pop_front()
    }
}
