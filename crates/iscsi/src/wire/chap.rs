//! CHAP (RFC 1994) with MD5, the one login method that every array has.

use std::fs::File;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fmt, io};

use md5::{Digest, Md5};

/// The number by which `CHAP_A` names MD5.
pub const MD5: &str = "5";

/// The `TargetAlias` by which the stand-in disk says that it needs no secret, as it admits only its owner.
pub const PRIVATE_ALIAS: &str = "Allmend private disk";

/// A user's name and secret.
#[derive(Clone, PartialEq, Eq)]
pub struct Chap {
    /// The name, which is sent in the clear.
    pub user: String,
    /// The secret, which is never sent or printed.
    pub secret: Vec<u8>,
}

impl Chap {
    /// Reads a file that holds one line, `USER:SECRET`, and that only its owner can use.
    pub fn from_file(path: &Path) -> io::Result<Chap> {
        let file = File::open(path)?;
        // With an ACL, the group's bits are the most that any of its entries grants.
        if file.metadata()?.permissions().mode() & 0o066 != 0 {
            return Err(io::Error::other("other users can read or change it, so `chmod 600` it"));
        }
        let text = io::read_to_string(file)?;
        match text.trim_end_matches(['\r', '\n']).split_once(':') {
            Some((user, secret)) if !user.is_empty() && secret.len() >= 12 => {
                Ok(Chap { user: user.to_owned(), secret: secret.into() })
            }
            _ => Err(super::violation("write one line, USER:SECRET, with a secret of 12 characters or more")),
        }
    }

    /// The answer to a challenge.
    pub fn respond(&self, id: u8, challenge: &[u8]) -> [u8; 16] {
        Md5::new().chain_update([id]).chain_update(&self.secret).chain_update(challenge).finalize().into()
    }
}

impl fmt::Debug for Chap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Chap").field("user", &self.user).finish_non_exhaustive()
    }
}

/// Writes a binary value for a key.
pub fn encode_binary(bytes: &[u8]) -> String {
    bytes.iter().fold("0x".to_owned(), |text, byte| text + &format!("{byte:02x}"))
}

/// Reads a key's binary value, written in hexadecimal.
pub fn decode_binary(text: &str) -> Option<Vec<u8>> {
    let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"))?;
    let digits: Vec<u32> = digits.chars().map(|digit| digit.to_digit(16)).collect::<Option<_>>()?;
    // From the right, since a leading zero may be left out.
    Some(digits.rchunks(2).rev().map(|pair| pair.iter().fold(0, |byte, &d| byte << 4 | d as u8)).collect())
}
