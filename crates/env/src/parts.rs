//! Switches for the prototype of the data path, so that each part can be measured by itself.
//!
//! `ALLMEND_DATAPATH=cache,ahead` chooses those two, `usual` the default, and an empty value none. They are to go
//! once the parts have landed.

use std::sync::OnceLock;

/// One change to the data path.
#[derive(Clone, Copy, Debug)]
pub enum Part {
    /// The node keeps what it has read.
    Cache,
    /// It reads ahead into that cache.
    Ahead,
    /// A quiet file that is opened for reading uses the kernel's page cache.
    Pages,
    /// Each such `read` checks the timeout of the attributes, and a change waits for those under way.
    Gate,
    /// A large write's request becomes the file's buffer, and freed memory is used again.
    NoCopy,
    /// A stream's new blocks start for the disk while its calls return.
    Behind,
    /// Other threads copy large replies to the kernel.
    Senders,
    /// Large reads take sessions and threads of their own.
    Readers,
    /// Another thread sends large writes to the disk.
    Pump,
    /// A small file's data is written beside its commit. It changes the format, so it is off unless it is named.
    OneWrite,
    /// For tests of the gate: a file counts as quiet at once. It is off unless it is named.
    Eager,
}

const NAMES: [&str; 11] = [
    "cache", "ahead", "pages", "gate", "nocopy", "behind", "senders", "readers", "pump", "onewrite", "eager",
];

/// Whether `part` is switched on.
pub fn uses(part: Part) -> bool {
    static CHOSEN: OnceLock<[bool; NAMES.len()]> = OnceLock::new();
    let choose = || {
        let list = std::env::var("ALLMEND_DATAPATH").unwrap_or_else(|_| "usual".into());
        let has = |name| list.split(',').any(|chosen| chosen == name);
        NAMES.map(|name| has(name) || has("usual") && !matches!(name, "onewrite" | "eager"))
    };
    CHOSEN.get_or_init(choose)[part as usize]
}
