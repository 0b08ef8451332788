//! The address of a disk: `iscsi://HOST[:PORT][/TARGET/LUN]`.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use crate::Error;

const DEFAULT_PORT: u16 = 3260;
/// The highest number that flat LUN addressing can express.
const LUN_MAX: u16 = 0x3fff;

/// Where a disk is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Url {
    /// A name or an IP address, without brackets.
    pub host: String,
    /// The TCP port.
    pub port: u16,
    /// The target's name and the LUN. Without them, the portal must offer exactly one disk.
    pub unit: Option<(String, u16)>,
}

impl From<SocketAddr> for Url {
    fn from(portal: SocketAddr) -> Url {
        Url { host: portal.ip().to_string(), port: portal.port(), unit: None }
    }
}

impl FromStr for Url {
    type Err = Error;

    fn from_str(text: &str) -> Result<Url, Error> {
        parse(text).ok_or_else(|| Error::NotAUrl(text.to_owned()))
    }
}

fn parse(text: &str) -> Option<Url> {
    let rest = text.strip_prefix("iscsi://")?;
    let (portal, path) = rest.split_once('/').unwrap_or((rest, ""));
    let (host, port) = match portal.strip_prefix('[') {
        Some(bracketed) => bracketed.split_once(']')?,
        None => portal.split_at(portal.find(':').unwrap_or(portal.len())),
    };
    let port = if port.is_empty() { DEFAULT_PORT } else { port.strip_prefix(':')?.parse().ok()? };
    let unit = match path {
        "" => None,
        path => {
            let (target, lun) = path.split_once('/').filter(|(target, _)| !target.is_empty())?;
            Some((target.to_owned(), lun.parse().ok().filter(|&lun| lun <= LUN_MAX)?))
        }
    };
    (!host.is_empty()).then(|| Url { host: host.to_owned(), port, unit })
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.host.contains(':') {
            write!(f, "iscsi://[{}]:{}", self.host, self.port)?;
        } else {
            write!(f, "iscsi://{}:{}", self.host, self.port)?;
        }
        self.unit.iter().try_for_each(|(target, lun)| write!(f, "/{target}/{lun}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_prints_as_it_was_written() {
        for text in ["iscsi://san:3260", "iscsi://[::1]:9/iqn.2026-01.org.allmend:disk/3"] {
            assert_eq!(text.parse::<Url>().unwrap().to_string(), text);
        }
        assert_eq!("iscsi://san/".parse::<Url>().unwrap().to_string(), "iscsi://san:3260");
    }

    #[test]
    fn half_a_url_is_refused() {
        for text in ["san:3260", "iscsi://", "iscsi://san:x", "iscsi://san/target", "iscsi://san//0"] {
            assert!(text.parse::<Url>().is_err(), "{text}");
        }
    }
}
