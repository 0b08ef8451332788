//! CHAP (RFC 1994) with MD5, the one login method that every array has.

use std::path::Path;
use std::{fmt, io};

use md5::{Digest, Md5};

/// The number by which `CHAP_A` names MD5.
pub const MD5: &str = "5";

/// A user's name and secret.
#[derive(Clone, PartialEq, Eq)]
pub struct Chap {
    /// The name, which is sent in the clear.
    pub user: String,
    /// The secret, which is never sent or printed.
    pub secret: Vec<u8>,
}

impl Chap {
    /// Reads a file that holds one line, `USER:SECRET`.
    pub fn from_file(path: &Path) -> io::Result<Chap> {
        let text = std::fs::read_to_string(path)?;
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
