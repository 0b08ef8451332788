//! CHAP (RFC 1994) with MD5, the one login method that every array has. Either end may challenge the other.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fmt, io};

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use md5::{Digest, Md5};

use super::text::Keys;
use super::violation;

/// The number by which `CHAP_A` names MD5.
pub const MD5: &str = "5";

/// The `TargetAlias` by which the stand-in disk says that it needs no secret, as it admits only its owner.
pub const PRIVATE_ALIAS: &str = "Allmend private disk";

const SECRET_BYTES_MIN: usize = 12;

/// The secrets of a login.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chap {
    /// What the initiator proves itself with.
    pub initiator: Credentials,
    /// What the target proves itself with, if it must.
    pub target: Option<Credentials>,
}

/// A user's name and secret.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    /// It is sent in the clear.
    user: String,
    /// It is never sent or printed.
    secret: String,
}

impl Chap {
    /// Reads a file that only its owner can use. See [`Self::parse`].
    pub fn from_file(path: &Path) -> io::Result<Chap> {
        let mut file = File::open(path)?;
        // With an ACL, the group's bits are the most that any of its entries grants.
        if file.metadata()?.permissions().mode() & 0o066 != 0 {
            return Err(io::Error::other("other users can read or change it, so `chmod 600` it"));
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        // This heeds the byte-order mark with which Windows begins UTF-8 and UTF-16.
        match encoding_rs::UTF_8.decode(&bytes) {
            (text, _, false) => Chap::parse(&text),
            _ => Err(violation("its encoding is unknown, so save it as UTF-8")),
        }
    }

    /// Reads the initiator's line, `USER:SECRET`, and the target's if there is a second. `#` begins a line of comment.
    pub fn parse(text: &str) -> io::Result<Chap> {
        let mut lines = text.split(['\r', '\n']).filter(|line| line.trim().starts_with(|first| first != '#'));
        let initiator = Credentials::parse(lines.next().unwrap_or_default())?;
        let target = lines.next().map(Credentials::parse).transpose()?;
        if lines.next().is_some() {
            return Err(violation("write at most two lines: the nodes' USER:SECRET, and then the disk's"));
        }
        // Or a stranger could have a node work out the answer to its own challenge (RFC 7143, 9.2.1).
        let is_shared = |it: Credentials| initiator.readings().iter().any(|own| own.secret == it.secret);
        if target.iter().flat_map(Credentials::readings).any(is_shared) {
            return Err(violation("the disk's secret, in the second line, must differ from the nodes'"));
        }
        Ok(Chap { initiator, target })
    }
}

impl Credentials {
    fn parse(line: &str) -> io::Result<Credentials> {
        let credentials = Self::readings_of(line).into_iter().next().ok_or_else(|| {
            violation(
                "write one line, USER:SECRET, with no # before it and a secret of 12 characters or more, \
                 and for mutual CHAP a second such line with the disk's",
            )
        })?;
        // It is not cut off, since the array may have it too.
        if [&credentials.user, &credentials.secret].iter().any(|part| part.trim() != *part) {
            tracing::warn!("a CHAP user or secret begins or ends with a space, which counts as part of it");
        }
        Ok(credentials)
    }

    /// All that its line can mean, the likeliest first. An IQN may have colons, and so may a secret, so only the other end
    /// knows where such a user ends. Any other ends at the first.
    pub(crate) fn readings(&self) -> Vec<Credentials> {
        Self::readings_of(&format!("{}:{}", self.user, self.secret))
    }

    fn readings_of(line: &str) -> Vec<Credentials> {
        let is_iqn = line.trim_start().get(..4).is_some_and(|start| start.eq_ignore_ascii_case("iqn."));
        let colons =
            line.rmatch_indices(':').map(|(at, _)| at).filter(|at| is_iqn || line.find(':') == Some(*at));
        let readings =
            colons.map(|at| Credentials { user: line[..at].to_owned(), secret: line[at + 1..].to_owned() });
        readings.filter(|it| !it.user.is_empty() && it.secret.len() >= SECRET_BYTES_MIN).collect()
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Credentials").field("user", &self.user).finish_non_exhaustive()
    }
}

/// What one end asks the other to hash together with its secret.
#[derive(PartialEq, Eq)]
pub struct Challenge {
    id: u8,
    bytes: Vec<u8>,
}

impl Challenge {
    /// Draws a new one, and adds it to `keys`.
    pub fn make(keys: &mut Keys) -> Challenge {
        let id = allmend_env::random() as u8;
        let bytes = [allmend_env::random(), allmend_env::random()].map(u64::to_le_bytes).concat();
        keys.push("CHAP_I", id).push("CHAP_C", encode_hex(&bytes));
        Challenge { id, bytes }
    }

    /// The same in base64, the other way that iSCSI has to write bytes.
    pub fn make_in_base64(keys: &mut Keys) -> Challenge {
        let challenge = Challenge::make(&mut Keys::default());
        let text = base64::engine::general_purpose::STANDARD.encode(&challenge.bytes);
        keys.push("CHAP_I", challenge.id).push("CHAP_C", format_args!("0b{text}"));
        challenge
    }

    /// The peer's challenge in `keys`.
    pub fn parse(keys: &Keys) -> Option<Challenge> {
        Some(Challenge { id: keys.number("CHAP_I")? as u8, bytes: decode_binary(keys.get("CHAP_C")?)? })
    }

    /// Adds the response of `user` to `keys`.
    pub fn respond(&self, user: &Credentials, keys: &mut Keys) {
        keys.push("CHAP_N", &user.user).push("CHAP_R", encode_hex(&self.hash(user)));
    }

    /// Whether `keys` hold the response of `user`.
    pub fn is_met(&self, user: &Credentials, keys: &Keys) -> bool {
        let (name, response) = (keys.get("CHAP_N"), keys.get("CHAP_R").and_then(decode_binary));
        user.readings().iter().any(|it| name == Some(&it.user) && response == Some(self.hash(it)))
    }

    fn hash(&self, user: &Credentials) -> Vec<u8> {
        Md5::new()
            .chain_update([self.id])
            .chain_update(&user.secret)
            .chain_update(&self.bytes)
            .finalize()
            .to_vec()
    }
}

fn encode_hex(bytes: &[u8]) -> String {
    bytes.iter().fold("0x".to_owned(), |text, byte| text + &format!("{byte:02x}"))
}

/// Reads a key's binary value: hexadecimal after `0x`, or base64 after `0b`.
fn decode_binary(text: &str) -> Option<Vec<u8>> {
    match text.split_at_checked(2)? {
        ("0x" | "0X", digits) => {
            let digits: Vec<u32> = digits.chars().map(|digit| digit.to_digit(16)).collect::<Option<_>>()?;
            // From the right, since a leading zero may be left out.
            Some(
                digits
                    .rchunks(2)
                    .rev()
                    .map(|pair| pair.iter().fold(0, |byte, &d| byte << 4 | d as u8))
                    .collect(),
            )
        }
        ("0b" | "0B", digits) => STANDARD_NO_PAD.decode(digits.trim_end_matches('=')).ok(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_binary_value_is_read_in_either_notation() {
        for text in ["0x01fbff00", "0X1FBFF00", "0bAfv/AA==", "0BAfv/AA"] {
            assert_eq!(decode_binary(text), Some(vec![1, 0xfb, 0xff, 0]), "{text}");
        }
        assert_eq!(["", "17", "0xg", "0b!", "0é"].map(decode_binary), [None, None, None, None, None]);
    }

    #[test]
    fn a_user_may_be_an_iqn_and_a_line_may_be_a_comment() {
        for user in
            ["iqn.2026-01.com.example", "iqn.2026-01.com.example:render17", "iqn.1993-08.org.debian:01:5f2a"]
        {
            let chap =
                Chap::parse(&format!("# old:open barley!\n{user}:open sesame!\n  #san:open millet!\n"))
                    .unwrap();
            assert_eq!(
                (&*chap.initiator.user, &*chap.initiator.secret, chap.target),
                (user, "open sesame!", None)
            );
        }
        assert!(Chap::parse("#farm:open sesame!").is_err());
    }

    #[test]
    fn a_file_of_secrets_has_one_line_or_two_that_differ() {
        assert_eq!(Chap::parse("farm:open: sesame!\r\n\n").unwrap().target, None);
        let both = Chap::parse("farm:open sesame!\r\n\r\nsan:open barley!").unwrap();
        assert_eq!([both.initiator.secret, both.target.unwrap().secret], ["open sesame!", "open barley!"]);
        for rest in ["san:open sesame!", "san:short", "san:open barley!\nsan:open millet!"] {
            assert!(Chap::parse(&format!("farm:open sesame!\n{rest}")).is_err(), "{rest}");
        }
    }
}
