//! The keyed checksum that tells metadata from a user's imitation of it.
//!
//! Users choose the bytes of data blocks, which later lie where an old file id points or where `fsck`
//! searches, and many bytes of journal records, which stay in the ring after their time. An ordinary
//! checksum is no defence, since anyone can compute it. Nor is a secret in the header: a torn write can
//! put a true header in front of a user's sectors, and a CRC is easily made to fit. So whatever can share a
//! place with a user's bytes, which is every metadata block and every commit, is accepted only with a
//! message authentication code over all of it.

use std::fmt;

use siphasher::sip::SipHasher24;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// The length of a seal.
pub const SEAL_BYTES: usize = 8;

/// Vouches for some bytes. It finds accidental damage as well as any checksum does.
pub type Seal = [u8; SEAL_BYTES];

/// Drawn by `mkfs` and kept in the superblock. Nothing prints it.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub struct SealKey(pub [u8; 16]);

impl SealKey {
    /// The seal of `bytes`: their SipHash-2-4.
    pub fn seal(self, bytes: &[u8]) -> Seal {
        SipHasher24::new_with_key(&self.0).hash(bytes).to_le_bytes()
    }

    /// The seal of a structure that begins with its own: that of all that follows it.
    pub fn seal_of_rest(self, structure: &[u8]) -> Seal {
        self.seal(&structure[SEAL_BYTES..])
    }
}

impl fmt::Debug for SealKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SealKey(..)")
    }
}
