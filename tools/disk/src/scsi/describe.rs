//! The commands with which the disk describes itself.

use allmend_iscsi::wire::framing::SEGMENT_BYTES_MAX;
use allmend_iscsi::wire::put_number;
use allmend_iscsi::wire::scsi::{Cdb, HAS_UNIT_RESET, Sense, action, op};

use super::blocks::{UNMAP_RANGES_MAX, UNMAP_SECTORS_MAX};
use super::{Done, Failure, Outcome};
use crate::controller::{self, Controller};
use crate::store::Store;
use crate::{Faults, SECTOR};

/// A block of `bytes` zeros, save for the given fields: offset, width and value.
fn fields(bytes: usize, fields: &[(usize, usize, u64)]) -> Vec<u8> {
    let mut data = vec![0; bytes];
    fields.iter().for_each(|&(at, width, value)| put_number(&mut data, at, width, value));
    data
}

/// `controller` is the one that is asked, if there are several.
pub(super) fn inquiry(
    cdb: Cdb,
    store: &dyn Store,
    vendor: &[u8; 8],
    lun_exists: bool,
    controller: Option<usize>,
    faults: &Faults,
) -> Outcome {
    const NO_DEVICE: u8 = 0x7f;
    let mut data = match (cdb.0[1], cdb.0[2]) {
        (0, 0) => standard_inquiry(vendor, controller.is_some()),
        (1, page) => {
            let is_other_lun = controller.is_some_and(|index| faults.other_lun_at.contains(&index));
            let serial = if is_other_lun { !store.serial() } else { store.serial() };
            let mut data = product_page(page, serial, faults).ok_or(Sense::INVALID_FIELD)?;
            let is_like_lios = faults.renames_lio && page == 0x83;
            if is_like_lios {
                // The vendor's name for the LUN.
                data.extend([b"\x02\x01\0\x18", &vendor[..], format!("{serial:016x}").as_bytes()].concat());
            }
            if let Some(index) = controller.or(is_like_lios.then_some(0)).filter(|_| page == 0x83) {
                // Two more designators: the target port's number, and its group's.
                let (port, group) =
                    (controller::tag(index).into(), controller::port_group(index, faults).into());
                data.extend(fields(
                    16,
                    &[(0, 4, 0x0114_0004), (6, 2, port), (8, 4, 0x0115_0004), (14, 2, group)],
                ));
            }
            if is_like_lios {
                // A logical unit group, and the port's name.
                data.extend(b"\x01\x06\0\x04\0\0\0\0\x53\x98\0\x08iqn.a\0\0\0");
            }
            let length = data.len() as u64 - 4;
            data[1] = page;
            put_number(&mut data, 2, 2, length);
            data
        }
        _ => return Err(Sense::INVALID_FIELD.into()),
    };
    if !lun_exists {
        data[0] = NO_DEVICE;
    }
    Ok(Done::giving(data, cdb.field(3, 2)))
}

fn standard_inquiry(vendor: &[u8; 8], has_alua: bool) -> Vec<u8> {
    const IMPLICIT_ALUA_AND_SEVERAL_PORTS: u64 = 0x1010;
    let mut data = fields(
        74,
        &[
            (2, 1, 6),      // SPC-4
            (3, 1, 0x12),   // hierarchical LUNs; the usual response format
            (4, 1, 74 - 5), // what follows
            (5, 2, if has_alua { IMPLICIT_ALUA_AND_SEVERAL_PORTS } else { 0 }),
            (7, 1, 0x02),    // commands may be queued
            (58, 2, 0x00a0), // conforms to SAM-5,
            (60, 2, 0x0960), // iSCSI,
            (62, 2, 0x0460), // SPC-4
            (64, 2, 0x04c0), // and SBC-3
        ],
    );
    data[8..16].copy_from_slice(vendor);
    data[16..36].copy_from_slice(b"SHARED DISK     0001");
    data
}

/// A page of vital product data, with room left for its header.
fn product_page(page: u8, serial: u64, faults: &Faults) -> Option<Vec<u8>> {
    const LOCAL_NAME: u64 = 3 << 60;
    let transfer_sectors_max =
        if faults.buffers_like_lio { 8 << 20 } else { SEGMENT_BYTES_MAX as u64 } / SECTOR;
    Some(match page {
        0x00 if faults.declares_volatile_cache => vec![0, 0, 0, 0, 0x00, 0x80, 0x83, 0x86, 0xb0, 0xb1, 0xb2],
        0x00 => vec![0, 0, 0, 0, 0x00, 0x80, 0x83, 0xb0, 0xb1, 0xb2],
        0x80 => format!("\0\0\0\0{serial:016x}").into_bytes(),
        // One binary designator, of the NAA kind.
        0x83 => fields(16, &[(4, 4, 0x0103_0008), (8, 8, LOCAL_NAME | serial >> 4)]),
        0x86 if faults.declares_volatile_cache => fields(64, &[(6, 1, 1)]),
        0xb0 => fields(
            64,
            &[
                (5, 1, 1), // the most sectors in a COMPARE AND WRITE
                (6, 2, 8), // the best granularity of transfers
                (8, 4, transfer_sectors_max),
                (12, 4, transfer_sectors_max),
                (20, 4, UNMAP_SECTORS_MAX),
                (24, 4, UNMAP_RANGES_MAX),
                (28, 4, 8), // the best granularity of unmapping
            ],
        ),
        // It does not rotate.
        0xb1 => fields(64, &[(4, 2, 1)]),
        // It has UNMAP, what is unmapped reads as zeros, and it is thin.
        0xb2 => fields(8, &[(5, 1, 0x84), (6, 1, 2)]),
        _ => return None,
    })
}

pub(super) fn port_groups(cdb: Cdb, controllers: &[Controller], faults: &Faults) -> Done {
    const STATES_IN_USE: u64 = 0x8f;
    let (mut data, indices) = (vec![0; 4], Vec::from_iter(0..controllers.len()));
    for ports in indices.chunks(faults.portals_per_port_group.get().into()) {
        // A group is as well as its best port.
        let state = ports.iter().map(|&index| controllers[index].state().access_state()).min();
        let (state, group) =
            (state.unwrap_or_default().into(), controller::port_group(ports[0], faults).into());
        data.extend(fields(
            8,
            &[(0, 1, state), (1, 1, STATES_IN_USE), (2, 2, group), (7, 1, ports.len() as u64)],
        ));
        data.extend(ports.iter().flat_map(|&index| u32::from(controller::tag(index)).to_be_bytes()));
    }
    let length = data.len() as u64 - 4;
    put_number(&mut data, 0, 4, length);
    Done::giving(data, cdb.field(6, 4))
}

pub(super) fn task_management(cdb: Cdb, faults: &Faults) -> Done {
    Done::giving(vec![if faults.refuses_resets { 0 } else { HAS_UNIT_RESET }, 0, 0, 0], cdb.field(6, 4))
}

pub(super) fn luns(cdb: Cdb) -> Outcome {
    match cdb.0[2] {
        0 | 2 => Ok(Done::giving(fields(16, &[(0, 4, 8)]), cdb.field(6, 4))),
        1 => Ok(Done::giving(vec![0; 8], cdb.field(6, 4))),
        _ => Err(Sense::INVALID_FIELD.into()),
    }
}

pub(super) fn capacity(cdb: Cdb, store: &dyn Store, sector_bytes: u64) -> Done {
    const SECTORS_IN_A_PAGE_LOG2: u64 = 3;
    const THIN_AND_ZEROED: u64 = 0xc0;
    let last = store.capacity_bytes() / SECTOR - 1;
    if cdb.op() == op::READ_CAPACITY_10 {
        return Done::giving(fields(8, &[(0, 4, last.min(u32::MAX.into())), (4, 4, sector_bytes)]), 8);
    }
    let data = fields(
        32,
        &[(0, 8, last), (8, 4, sector_bytes), (13, 1, SECTORS_IN_A_PAGE_LOG2), (14, 1, THIN_AND_ZEROED)],
    );
    Done::giving(data, cdb.field(10, 4))
}

pub(super) fn modes(cdb: Cdb, faults: &Faults) -> Outcome {
    const CHANGEABLE: u8 = 1;
    const SAVED: u8 = 3;
    const HAS_FUA: u8 = 0x10;
    let (values, page, subpage) = (cdb.0[2] >> 6, cdb.0[2] & 0x3f, cdb.0[3]);
    let set = |bits| if values == CHANGEABLE { 0 } else { bits };
    // Writes are cached.
    let caching = fields(20, &[(0, 2, 0x0812), (2, 1, set(0x04))]);
    // Commands may be reordered, and those that another initiator aborts are answered. There is no limit
    // on being busy.
    let control = fields(12, &[(0, 2, 0x0a0a), (3, 1, set(0x10)), (5, 1, set(0x40)), (8, 2, set(0xffff))]);
    let pages = match (page, subpage) {
        _ if values == SAVED => return Err(Sense::CANNOT_SAVE.into()),
        (0x08, 0 | 0xff) => caching,
        (0x0a, 0 | 0xff) => control,
        (0x3f, 0 | 0xff) => [caching, control].concat(),
        _ => return Err(Sense::INVALID_FIELD.into()),
    };
    let abilities = if faults.lacks_fua { 0 } else { HAS_FUA };
    Ok(Done::giving([vec![3 + pages.len() as u8, 0, abilities, 0], pages].concat(), cdb.field(4, 1)))
}

/// A command that is served: its code, its service actions, and the bits that it heeds in the bytes after
/// the code.
struct Operation(u8, &'static [u8], &'static [u8]);

const X: u8 = 0xff;
const DPO_FUA: u8 = 0x18;

const OPERATIONS: [Operation; 18] = [
    Operation(op::TEST_UNIT_READY, &[], &[0, 0, 0, 0, 0]),
    Operation(op::REQUEST_SENSE, &[], &[0, 0, 0, X, 0]),
    Operation(op::INQUIRY, &[], &[1, X, X, X, 0]),
    Operation(op::MODE_SENSE_6, &[], &[0, X, X, X, 0]),
    Operation(op::READ_CAPACITY_10, &[], &[0; 9]),
    Operation(op::READ_10, &[], &[DPO_FUA, X, X, X, X, 0, X, X, 0]),
    Operation(op::WRITE_10, &[], &[DPO_FUA, X, X, X, X, 0, X, X, 0]),
    Operation(op::SYNCHRONIZE_CACHE_10, &[], &[0, X, X, X, X, 0, X, X, 0]),
    Operation(op::UNMAP, &[], &[0, 0, 0, 0, 0, 0, X, X, 0]),
    Operation(op::PERSISTENT_RESERVE_IN, &[0, 1, 2, 3], &[0, 0, 0, 0, 0, 0, X, X, 0]),
    Operation(op::PERSISTENT_RESERVE_OUT, &[0, 1, 2, 3, 4, 5, 6], &[0, X, 0, 0, X, X, X, X, 0]),
    Operation(op::READ_16, &[], &[DPO_FUA, X, X, X, X, X, X, X, X, X, X, X, X, 0, 0]),
    Operation(op::COMPARE_AND_WRITE, &[], &[DPO_FUA, X, X, X, X, X, X, X, X, 0, 0, 0, X, 0, 0]),
    Operation(op::WRITE_16, &[], &[DPO_FUA, X, X, X, X, X, X, X, X, X, X, X, X, 0, 0]),
    Operation(op::SYNCHRONIZE_CACHE_16, &[], &[0, X, X, X, X, X, X, X, X, X, X, X, X, 0, 0]),
    Operation(
        op::SERVICE_ACTION_IN,
        &[action::READ_CAPACITY_16],
        &[0, 0, 0, 0, 0, 0, 0, 0, 0, X, X, X, X, 0, 0],
    ),
    Operation(op::REPORT_LUNS, &[], &[0, X, 0, 0, 0, X, X, X, X, 0, 0]),
    Operation(
        op::MAINTENANCE_IN,
        &[action::REPORT_SUPPORTED_OPERATIONS],
        &[0, 0x87, X, X, X, X, X, X, X, 0, 0],
    ),
];

pub(super) fn operations(cdb: Cdb) -> Outcome {
    let has_timeouts = cdb.0[2] & 0x80 != 0;
    // We promise no time, which a descriptor of zeros says.
    let timeouts = if has_timeouts { fields(12, &[(0, 2, 10)]) } else { Vec::new() };
    let (code, wanted) = (cdb.0[3], cdb.field(4, 2));
    let data = match (cdb.0[2] & 7, OPERATIONS.iter().find(|operation| operation.0 == code)) {
        (0, _) => all_operations(&timeouts),
        (1, Some(Operation(_, [_, ..], _))) | (2, Some(Operation(_, [], _))) | (4.., _) => {
            return Err(Failure::Check(Sense::INVALID_FIELD, Some(2)));
        }
        (_, Some(Operation(_, actions, usage)))
            if actions.is_empty() || actions.iter().any(|&a| wanted == u64::from(a)) =>
        {
            let supported = 3 | u8::from(has_timeouts) << 7;
            let mut data = [&[0, supported, 0, 1 + usage.len() as u8, code], *usage, &timeouts].concat();
            data[5] |= if actions.is_empty() { 0 } else { wanted as u8 };
            data
        }
        _ => vec![0, 1, 0, 0],
    };
    Ok(Done::giving(data, cdb.field(6, 4)))
}

fn all_operations(timeouts: &[u8]) -> Vec<u8> {
    let mut list = Vec::new();
    for &Operation(code, actions, usage) in &OPERATIONS {
        let flags = u8::from(!timeouts.is_empty()) << 1 | u8::from(!actions.is_empty());
        for &action in if actions.is_empty() { &[0] } else { actions } {
            list.extend([code, 0, 0, action, 0, flags, 0, 1 + usage.len() as u8]);
            list.extend(timeouts);
        }
    }
    [(list.len() as u32).to_be_bytes().into(), list].concat()
}
