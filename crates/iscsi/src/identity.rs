//! What answers at a portal: which LUN, through which target port, on which controller.
//!
//! All three come from the LUN's page of designators (VPD 0x83). An address proves nothing, since it can be mistyped
//! or given to another machine. Nor does a portal group tag: some arrays give the same one to every portal.

use std::fmt;

use bytes::Bytes;

use crate::queue::Request;
use crate::wire::number;
use crate::wire::scsi::{Cdb, op};

const SERIAL_PAGE: u64 = 0x80;
const DESIGNATOR_PAGE: u64 = 0x83;
const PAGE_BYTES_MAX: usize = 4096;
/// The first byte of an answer to INQUIRY, if the target has no such LUN.
const NO_DEVICE: u8 = 0x7f;

/// The designators that name a LUN, by their association and type. Those that are most surely unique come first.
const LUN_NAMES: [(u8, &str); 5] =
    [(0x03, "naa."), (0x02, "eui."), (0x0a, "uuid."), (0x08, ""), (0x01, "t10.")];
const RELATIVE_TARGET_PORT: u8 = 0x14;
const TARGET_PORT_GROUP: u8 = 0x15;
/// The kinds that LIO gives, in its order, whatever it is set to call itself (`spc_emulate_evpd_83`): the vendor's name for the
/// LUN, those two, a logical unit group, and the port's name.
const LIOS_DESIGNATORS: [u8; 5] = [0x01, RELATIVE_TARGET_PORT, TARGET_PORT_GROUP, 0x06, 0x18];

/// What a portal says of one LUN.
#[derive(Clone, Default)]
pub(crate) struct Identity {
    pub has_lun: bool,
    /// The LUN's names, the best first.
    pub names: Vec<String>,
    /// The number by which the array knows the target port.
    pub relative_port: Option<u16>,
    /// The port's ALUA group. Ports that fail over together share one, so it stands for the controller.
    pub controller: Option<u16>,
    /// Whether the page is laid out as Linux's LIO does it.
    pub is_like_lios: bool,
}

impl Identity {
    /// Finds it out through `ask`, which gives no bytes for a page that the disk lacks.
    pub async fn read<E>(mut ask: impl AsyncFnMut(Request) -> Result<Bytes, E>) -> Result<Identity, E> {
        let mut identity = Identity::parse(&ask(page_request(DESIGNATOR_PAGE)).await?);
        if identity.has_lun && identity.names.is_empty() {
            let page = ask(page_request(SERIAL_PAGE)).await?;
            identity.names.extend(page.get(4..).map(|serial| format!("serial number {}", text(serial))));
        }
        Ok(identity)
    }

    fn parse(page: &[u8]) -> Identity {
        if page.first() == Some(&NO_DEVICE) {
            return Identity::default();
        }
        let of_kind = |kind: u8| designators(page).filter(move |designator| designator[1] & 0x3f == kind);
        let number_of = |kind| of_kind(kind).next().map(|designator| number(designator, 6, 2) as u16);
        let names_of = |(kind, prefix)| of_kind(kind).map(move |it| format!("{prefix}{}", spell(it)));
        let kinds = Vec::from_iter(designators(page).map(|designator| designator[1] & 0x3f));
        Identity {
            has_lun: true,
            is_like_lios: kinds.windows(LIOS_DESIGNATORS.len()).any(|kinds| kinds == LIOS_DESIGNATORS),
            names: LUN_NAMES.into_iter().flat_map(names_of).collect(),
            relative_port: number_of(RELATIVE_TARGET_PORT),
            controller: number_of(TARGET_PORT_GROUP),
        }
    }

    /// Whether `other` describes the same LUN. It may have further names, as after an upgrade of the array.
    pub fn is_same_lun(&self, other: &Identity) -> bool {
        other.has_lun && self.names.first().map_or(other.names.is_empty(), |best| other.names.contains(best))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let nameless = if self.has_lun { "a LUN without a name" } else { "no LUN of that number" };
        f.write_str(self.names.first().map_or(nameless, String::as_str))
    }
}

fn page_request(page: u64) -> Request {
    let cdb = Cdb::new(op::INQUIRY, 1).with(2, 1, page).with(3, 2, PAGE_BYTES_MAX as u64);
    Request::reading(cdb, PAGE_BYTES_MAX)
}

/// The whole designators in a page, each with its four bytes of header.
fn designators(page: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = page.get(4..page.len().min(4 + number(page, 2, 2) as usize)).unwrap_or_default();
    std::iter::from_fn(move || rest.split_off(..4 + number(rest, 3, 1) as usize))
}

fn spell(designator: &[u8]) -> String {
    const BINARY: u8 = 1;
    match designator[0] & 0x0f {
        BINARY => designator[4..].iter().map(|byte| format!("{byte:02x}")).collect(),
        _ => text(&designator[4..]),
    }
}

fn text(padded: &[u8]) -> String {
    let unpadded: Vec<u8> = padded.iter().copied().filter(|&byte| byte != 0).collect();
    unpadded.trim_ascii().escape_ascii().to_string()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const NAA: &[u8] = b"\x01\x03\0\x08\x60\x01\x40\x51\x22\x33\x44\x55";
    const VENDORS_NAME: &[u8] = b"\x02\x01\0\x0cACME    17\0\0";
    const PORTS_NAME: &[u8] = b"\x51\x93\0\x08\x50\0\0\0\0\0\0\x01";

    fn page(designators: &[&[u8]]) -> Vec<u8> {
        let list = designators.concat();
        [&[0, 0x83, 0, list.len() as u8], &list[..]].concat()
    }

    #[test]
    fn a_lun_is_known_by_its_best_name_and_not_by_its_ports() {
        let port: [&[u8]; 3] = [PORTS_NAME, b"\x51\x94\0\x04\0\0\0\x07", b"\x51\x95\0\x04\0\0\x03\xe8"];
        let lun = Identity::parse(&page(&[&port.concat(), VENDORS_NAME, NAA]));
        assert_eq!(lun.to_string(), "naa.6001405122334455");
        assert_eq!((lun.relative_port, lun.controller), (Some(7), Some(1000)));
        assert!(lun.is_same_lun(&Identity::parse(&page(&[NAA]))));
        assert!(!lun.is_same_lun(&Identity::parse(&page(&[PORTS_NAME, VENDORS_NAME]))));
        assert!(!lun.is_same_lun(&Identity::parse(&page(&[&NAA[..9]]))));
    }

    #[test]
    fn a_lun_without_a_designator_is_known_by_its_serial_number() {
        let mut pages = [Bytes::new(), Bytes::from_static(b"\0\x80\0\x04 A17")].into_iter();
        let lun = Identity::read(async |_| pages.next().ok_or(())).now_or_never().unwrap().unwrap();
        assert_eq!(lun.to_string(), "serial number A17");
    }
}
