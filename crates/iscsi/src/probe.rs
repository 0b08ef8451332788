//! Finding the disk behind a target, and learning its size and limits.

use std::cell::Cell;

use bytes::Bytes;

use crate::identity::Identity;
use crate::queue::{Lane, Request};
use crate::session::Session;
use crate::vendor::Vendor;
use crate::wire::framing::SEGMENT_BYTES_MAX;
use crate::wire::number;
use crate::wire::scsi::{Cdb, HAS_UNIT_RESET, action, encode_lun, op};
use crate::{Error, Result, SECTOR_BYTES};

/// Unmapping more than this in one command could keep an array busy past the command's timeout.
const UNMAP_BYTES_MAX: u64 = 1 << 30;

/// A logical unit, as it describes itself.
pub(crate) struct Unit {
    pub lun: u64,
    pub capacity_bytes: Cell<u64>,
    pub transfer_bytes_max: usize,
    /// Zero if it cannot unmap.
    pub unmap_bytes_max: u64,
    pub compares_and_writes: bool,
    pub durability: Durability,
    /// Whether it fails to tell sessions of one name apart when it checks a write, as LIO does.
    pub fences_by_name: bool,
}

/// What it takes to make a write durable.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Durability {
    /// The write must have FUA set.
    Fua,
    /// Nothing, since the disk has no volatile cache. LIO then rejects FUA.
    Nothing,
    /// The write must be followed by a flush, since the disk has a cache and no FUA.
    #[default]
    Flush,
}

async fn ask(session: &Session, lun: u64, cdb: Cdb, bytes: usize) -> Result<Bytes> {
    session.submit(lun, Lane::Urgent, Request::reading(cdb, bytes)).await.result
}

async fn inquire(session: &Session, lun: u64) -> Result<Bytes> {
    ask(session, lun, Cdb::new(op::INQUIRY, 0).with(3, 2, 36), 36).await
}

async fn ask_limits(session: &Session, lun: u64) -> Result<Bytes> {
    const BLOCK_LIMITS_PAGE: u64 = 0xb0;
    let cdb = Cdb::new(op::INQUIRY, 1).with(2, 1, BLOCK_LIMITS_PAGE).with(3, 2, 64);
    match ask(session, lun, cdb, 64).await {
        Err(Error::Rejected(_)) => Ok(Bytes::new()),
        other => other,
    }
}

async fn ask_capacity(session: &Session, lun: u64) -> Result<Bytes> {
    ask(session, lun, Cdb::new(op::SERVICE_ACTION_IN, action::READ_CAPACITY_16).with(10, 4, 32), 32).await
}

pub(crate) async fn read_capacity(session: &Session, lun: u64) -> Result<u64> {
    let capacity = ask_capacity(session, lun).await?;
    let sector_bytes = number(&capacity, 8, 4);
    if sector_bytes != SECTOR_BYTES as u64 {
        return Err(Error::SectorSize(sector_bytes));
    }
    Ok(number(&capacity, 0, 8).saturating_add(1).saturating_mul(sector_bytes))
}

/// Tells the session which unit is meant: the given LUN, or else the target's only disk. Even a controller
/// in standby answers these questions.
pub(crate) async fn identify(session: &Session, lun: Option<u16>) -> Result<()> {
    let lun = match lun {
        Some(lun) => encode_lun(lun),
        None => only_disk(session).await?,
    };
    let ask = async |request| match session.submit(lun, Lane::Urgent, request).await.result {
        Err(Error::Rejected(_)) => Ok(Bytes::new()),
        other => other,
    };
    session.adopt(lun, Identity::read(ask).await?);
    Ok(())
}

impl Unit {
    /// Describes the unit that the session has [identified](identify).
    pub async fn probe(session: &Session) -> Result<Unit> {
        let lun = session.lun();
        let capacity_bytes = read_capacity(session, lun).await?.into();
        let limits = ask_limits(session, lun).await?;
        session.vendor.set(Vendor::of(&inquire(session, lun).await?, session.identity.get().map(|it| &it.1)));
        Ok(Unit {
            lun,
            capacity_bytes,
            transfer_bytes_max: match number(&limits, 8, 4) as usize {
                0 => SEGMENT_BYTES_MAX,
                sectors => SEGMENT_BYTES_MAX.min(sectors * SECTOR_BYTES),
            },
            unmap_bytes_max: UNMAP_BYTES_MAX.min(number(&limits, 20, 4) * SECTOR_BYTES as u64),
            compares_and_writes: number(&limits, 5, 1) > 0,
            durability: durability(session, lun).await?,
            fences_by_name: session.vendor.get() == Vendor::Lio,
        })
    }
}

async fn durability(session: &Session, lun: u64) -> Result<Durability> {
    Ok(match Caching::probe(session, lun).await? {
        Caching { has_fua: true, .. } => Durability::Fua,
        Caching { may_cache_writes: false, .. } => Durability::Nothing,
        _ => Durability::Flush,
    })
}

/// What the disk's caching page says. One that will not say is taken to need a flush, which is always right.
struct Caching {
    has_fua: bool,
    may_cache_writes: bool,
}

impl Caching {
    async fn probe(session: &Session, lun: u64) -> Result<Caching> {
        const CACHING_PAGE: u64 = 0x08;
        const HAS_FUA: u64 = 0x10;
        const CACHES_WRITES: u64 = 0x04;
        let cdb = Cdb::new(op::MODE_SENSE_6, 0).with(2, 1, CACHING_PAGE).with(4, 1, 255);
        let modes = match ask(session, lun, cdb, 255).await {
            Err(Error::Rejected(_) | Error::Fenced) => Bytes::new(),
            other => other?,
        };
        let page = modes.get(4 + number(&modes, 3, 1) as usize..).unwrap_or_default();
        let is_caching_page = page.len() > 2 && number(page, 0, 1) & 0x3f == CACHING_PAGE;
        Ok(Caching {
            has_fua: number(&modes, 2, 1) & HAS_FUA != 0,
            may_cache_writes: !is_caching_page || number(page, 2, 1) & CACHES_WRITES != 0,
        })
    }
}

/// Whether the disk is thin and has its volatile write cache on. `None` if it does not say what kind its cache is.
pub(crate) async fn is_thin_behind_a_volatile_cache(session: &Session, lun: u64) -> Result<Option<bool>> {
    const IS_THIN: u64 = 0x80;
    const EXTENDED_INQUIRY_PAGE: u64 = 0x86;
    const VOLATILE: u64 = 0x01;
    const NON_VOLATILE: u64 = 0x02;
    let is_thin = number(&ask_capacity(session, lun).await?, 14, 1) & IS_THIN != 0;
    if !is_thin || !Caching::probe(session, lun).await?.may_cache_writes {
        return Ok(Some(false));
    }
    let cdb = Cdb::new(op::INQUIRY, 1).with(2, 1, EXTENDED_INQUIRY_PAGE).with(3, 2, 64);
    match ask(session, lun, cdb, 64).await {
        Err(Error::Rejected(_)) => Ok(None),
        page => Ok(Some(number(&page?, 6, 1) & (VOLATILE | NON_VOLATILE) == VOLATILE)),
    }
}

/// Whether a disk of LIO's is a `fileio` store with its write cache on. That drops the result of a FUA write's sync.
///
/// targetcli has the store's name stand for the product. A `fileio` is then known by the most that it moves in one command.
pub(crate) async fn is_lios_fileio_with_a_cache(session: &Session) -> Result<bool> {
    const FILEIO_TRANSFER_BYTES: u64 = 8 << 20;
    let lun = session.lun();
    let is_fileio = match inquire(session, lun).await?.get(16..32).map(<[u8]>::trim_ascii) {
        Some(b"FILEIO") => true,
        Some(b"IBLOCK") => false,
        _ => number(&ask_limits(session, lun).await?, 8, 4) * SECTOR_BYTES as u64 == FILEIO_TRANSFER_BYTES,
    };
    Ok(is_fileio && Caching::probe(session, lun).await?.may_cache_writes)
}

/// Whether the disk says that it has LOGICAL UNIT RESET. `None` if it does not list its task management functions.
pub(crate) async fn claims_resets(session: &Session) -> Result<Option<bool>> {
    let cdb = Cdb::new(op::MAINTENANCE_IN, action::REPORT_TASK_MANAGEMENT).with(6, 4, 4);
    match ask(session, session.lun(), cdb, 4).await {
        Err(Error::Rejected(_) | Error::Fenced) => Ok(None),
        functions => Ok(functions?.first().map(|functions| functions & HAS_UNIT_RESET != 0)),
    }
}

/// The LUN of the target's one disk.
async fn only_disk(session: &Session) -> Result<u64> {
    const LIST_BYTES: usize = 4096;
    let cdb = Cdb::new(op::REPORT_LUNS, 0).with(6, 4, LIST_BYTES as u64);
    let list = ask(session, 0, cdb, LIST_BYTES).await?;
    let mut disks = Vec::new();
    for entry in list.chunks_exact(8).skip(1).take(number(&list, 0, 4) as usize / 8) {
        let lun = number(entry, 0, 8);
        // Some targets list their controller as a LUN. A connected disk's device type is zero.
        if inquire(session, lun).await?.first() == Some(&0) {
            disks.push(lun);
        }
    }
    match disks[..] {
        [lun] => Ok(lun),
        _ => Err(Error::Invalid(format!("the target has {} disks; add /TARGET/LUN to the URL", disks.len()))),
    }
}
