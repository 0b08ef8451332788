//! The address of a disk: `iscsi://HOST[:PORT][,HOST[:PORT]...][/TARGET/LUN]`.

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
    /// The portals that lead to it. There is at least one.
    pub addresses: Vec<Address>,
    /// The target's name and the LUN. Without them, the portal must offer exactly one disk.
    pub unit: Option<(String, u16)>,
}

/// Where a portal listens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// A name or an IP address, without brackets.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

impl From<SocketAddr> for Url {
    fn from(portal: SocketAddr) -> Url {
        Url::from_iter([portal])
    }
}

impl FromIterator<SocketAddr> for Url {
    fn from_iter<I: IntoIterator<Item = SocketAddr>>(portals: I) -> Url {
        let address = |portal: SocketAddr| Address { host: portal.ip().to_string(), port: portal.port() };
        Url { addresses: portals.into_iter().map(address).collect(), unit: None }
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
    let (portals, path) = rest.split_once('/').unwrap_or((rest, ""));
    let addresses = portals.split(',').map(Address::parse).collect::<Option<_>>()?;
    let unit = match path {
        "" => None,
        path => {
            let (target, lun) = path.split_once('/').filter(|(target, _)| !target.is_empty())?;
            Some((target.to_owned(), lun.parse().ok().filter(|&lun| lun <= LUN_MAX)?))
        }
    };
    Some(Url { addresses, unit })
}

impl Address {
    /// Reads `HOST[:PORT]`.
    pub(crate) fn parse(text: &str) -> Option<Address> {
        let (host, port) = match text.strip_prefix('[') {
            Some(bracketed) => bracketed.split_once(']')?,
            None => text.split_at(text.find(':').unwrap_or(text.len())),
        };
        let port = if port.is_empty() { DEFAULT_PORT } else { port.strip_prefix(':')?.parse().ok()? };
        (!host.is_empty()).then(|| Address { host: host.to_owned(), port })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(f, "[{}]:{}", self.host, self.port),
            false => write!(f, "{}:{}", self.host, self.port),
        }
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let addresses: Vec<_> = self.addresses.iter().map(Address::to_string).collect();
        write!(f, "iscsi://{}", addresses.join(","))?;
        self.unit.iter().try_for_each(|(target, lun)| write!(f, "/{target}/{lun}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_prints_as_it_was_written() {
        for text in
            ["iscsi://san:3260", "iscsi://a:1,[::1]:2/t/0", "iscsi://[::1]:9/iqn.2026-01.org.allmend:disk/3"]
        {
            assert_eq!(text.parse::<Url>().unwrap().to_string(), text);
        }
        assert_eq!("iscsi://san/".parse::<Url>().unwrap().to_string(), "iscsi://san:3260");
    }

    #[test]
    fn half_a_url_is_refused() {
        for text in
            ["san:3260", "iscsi://", "iscsi://san:x", "iscsi://san,", "iscsi://san/target", "iscsi://san//0"]
        {
            assert!(text.parse::<Url>().is_err(), "{text}");
        }
    }
}
