//! Who else has a file open, as `data/size_notice.rs` has found.

use std::cell::{Cell, RefCell};

use allmend_format::NodeId;

/// The other nodes that may have a file open. None can be added while its lock stays here exclusively.
pub(crate) struct Openers {
    pub nodes: RefCell<Vec<NodeId>>,
    /// The size that all of them are known to have reached. It lags while an announcement is on its way, and
    /// after a call that extended the file has failed.
    pub size: Cell<u64>,
}
