//! The bytes on the wire (RFC 7143, SPC-4, SBC-3), shared by the initiator and the target.
//!
//! Error recovery level 0, one connection to a session. No input makes this module panic.

pub mod chap;
pub mod framing;
pub mod pdu;
pub mod scsi;
pub mod text;

/// Reads the big-endian number of `width` bytes at `at`. Bytes past the end count as zeros, which is
/// what SCSI means by a reply that was cut short.
pub fn number(bytes: &[u8], at: usize, width: usize) -> u64 {
    (at..at + width).fold(0, |value, index| value << 8 | u64::from(bytes.get(index).copied().unwrap_or(0)))
}

/// Writes the low `width` bytes of `value` at `at`, big-endian.
pub fn put_number(bytes: &mut [u8], at: usize, width: usize, value: u64) {
    bytes[at..at + width].copy_from_slice(&value.to_be_bytes()[8 - width..]);
}

/// The error for a peer that breaks the protocol.
pub fn violation(what: impl Into<String>) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, what.into())
}
