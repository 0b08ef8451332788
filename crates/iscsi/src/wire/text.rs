//! The `key=value` lists of login and discovery.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;

use super::framing::Digests;

/// The most text that either end collects for one exchange.
pub const TEXT_BYTES_MAX: usize = 64 << 10;

/// Keys and values, in order. A key may repeat.
#[derive(Clone, Debug, Default)]
pub struct Keys(Vec<(String, String)>);

impl Keys {
    /// Reads a list, and skips whatever is not a pair.
    pub fn parse(text: &[u8]) -> Keys {
        let text = String::from_utf8_lossy(text);
        let pairs = text.split('\0').filter_map(|pair| pair.split_once('='));
        Keys(pairs.map(|(key, value)| (key.to_owned(), value.to_owned())).collect())
    }

    /// The list as a data segment.
    pub fn encode(&self) -> Bytes {
        self.iter().flat_map(|(key, value)| [key, "=", value, "\0"]).collect::<String>().into()
    }

    /// Adds a pair.
    pub fn push(&mut self, key: &str, value: impl Display) -> &mut Keys {
        self.0.push((key.to_owned(), value.to_string()));
        self
    }

    /// The first value of `key`.
    pub fn get(&self, key: &str) -> Option<&str> {
        self.iter().find(|&(name, _)| name == key).map(|(_, value)| value)
    }

    /// The first value of `key`, if it is a number.
    pub fn number(&self, key: &str) -> Option<usize> {
        let value = self.get(key)?;
        match value.strip_prefix("0x").or_else(|| value.strip_prefix("0X")) {
            Some(digits) => usize::from_str_radix(digits, 16).ok(),
            None => value.parse().ok(),
        }
    }

    /// Every pair.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(key, value)| (key.as_str(), value.as_str()))
    }
}

/// What a login settles about moving data.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The largest data segment that the peer accepts.
    pub segment_bytes: usize,
    /// The most data that may go out unasked for one command.
    pub first_burst_bytes: usize,
    /// The most data in one sequence.
    pub burst_bytes: usize,
    /// Whether a command may carry data.
    pub immediate_data: bool,
    /// How long to wait before a new login, if the connection breaks.
    pub time_to_wait: Duration,
    /// Which parts of a PDU carry a checksum, once the login is over.
    pub digests: Digests,
}

impl Default for Limits {
    /// What holds when nothing is said.
    fn default() -> Limits {
        Limits {
            segment_bytes: 8192,
            first_burst_bytes: 65536,
            burst_bytes: 262_144,
            immediate_data: true,
            time_to_wait: Duration::ZERO,
            digests: Digests::default(),
        }
    }
}

impl Limits {
    /// Takes in what the peer said, as far as our own limits allow.
    pub fn learn(&mut self, keys: &Keys) {
        let size = |key| keys.number(key).map(|bytes| bytes.clamp(512, super::framing::SEGMENT_BYTES_MAX));
        self.segment_bytes = size("MaxRecvDataSegmentLength").unwrap_or(self.segment_bytes);
        self.first_burst_bytes = size("FirstBurstLength").unwrap_or(self.first_burst_bytes);
        self.burst_bytes = size("MaxBurstLength").unwrap_or(self.burst_bytes);
        self.immediate_data &= keys.get("ImmediateData") != Some("No");
        let seconds = keys.number("DefaultTime2Wait").map(|seconds| seconds.min(3600) as u64);
        self.time_to_wait = seconds.map_or(self.time_to_wait, Duration::from_secs);
        // An answer has one value. Of an offer's, the first that we know is the one that we answer.
        let is_on =
            |key| Some(keys.get(key)?.split(',').find(|value| ["CRC32C", "None"].contains(value))? != "None");
        self.digests.header = is_on("HeaderDigest").unwrap_or(self.digests.header);
        self.digests.data = is_on("DataDigest").unwrap_or(self.digests.data);
    }
}
