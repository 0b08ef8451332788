//! `allmend status`: who has the volume mounted, and how the last recoveries went.

use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use allmend_cluster::{SlotState, SlotStatus, Status};
use allmend_luns::LunStatus;
use allmend_monitor::Capacity;
use serde_json::json;

use crate::connect::DiskArgs;
use crate::process::print;

const RECOVERIES_SHOWN: usize = 10;

/// Show the free space, who has each slot, and the last recoveries
///
/// It only reads the disk, so it works from any machine, whether or not the volume is mounted.
///
/// A slot is free, joining, active, leaving, suspect (the others doubt it), silent (its heartbeat has
/// stopped, and nobody has acted yet), fenced, recovering or damaged. Its generation rises each time
/// that a mount of it ends. Logs name a node as SLOT.GENERATION.
///
/// PATHS counts the paths on which the node is registered with the disk.
///
/// With --json the output is one object: volume, capacity, view, reserved, keys, registrations, paths, exclusive,
/// exclusive_is_silent, and slots, a list with slot, state, generation, name, address, protocols, key, paths, recoverer, recoveries and
/// last_recovery for every slot.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend status /mnt/farm
  allmend status iscsi://127.0.0.1:3260 --json | jq '.slots[] | select(.state != \"free\")'")]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    /// Print JSON, with every slot.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (status, capacity, luns) = allmend_env::block_on(async {
        let (disk, superblock) = args.disk.open_volume().await?;
        let status = allmend_cluster::status(&disk, &superblock).await?;
        anyhow::Ok((status, Capacity::read(&disk).await, crate::lun::survey(&disk, &superblock).await))
    })?;
    if args.json {
        let mut object = json!(status);
        object["capacity"] = json!(capacity);
        if luns.len() > 1 {
            object["luns"] = json!(luns);
        }
        print(format_args!("{object:#}"))?;
    } else {
        print(describe(&status, capacity, &luns).join("\n"))?;
    }
    Ok(ExitCode::SUCCESS)
}

fn describe(status: &Status, capacity: Option<Capacity>, luns: &[LunStatus]) -> Vec<String> {
    let Status { volume, view, keys, registrations, slots, .. } = status;
    let taken = slots.iter().filter(|slot| slot.state != SlotState::Free).count();
    let mut lines = vec![format!(
        "volume {volume}: {taken} of {} slots taken, view {view}, {keys} keys in {registrations} registrations",
        slots.len()
    )];
    lines.extend(capacity.map(|capacity| capacity.to_string()));
    if !status.reserved {
        lines.push("The disk has lost its reservation. Stop every node and run `allmend fsck`.".to_owned());
    }
    if status.exclusive_is_silent {
        lines.push(
            "`allmend fsck` or `allmend mkfs` has gone silent. The next mount or tool takes over.".to_owned(),
        );
    } else if status.exclusive {
        lines.push("`allmend fsck` or `allmend mkfs` has the volume to itself.".to_owned());
    }

    lines.extend(slots_table(slots));
    let paths =
        status.paths.iter().map(|path| [path.portal.clone(), format!("{:?}", path.state).to_lowercase()]);
    lines.extend(table(["PORTAL", "FROM HERE"], paths));
    if luns.len() > 1 {
        lines.extend(crate::lun::describe(luns));
    }
    lines.extend(recoveries_table(slots));
    lines
}

fn slots_table(slots: &[SlotStatus]) -> Vec<String> {
    let was_ever_used = |slot: &&SlotStatus| slot.state != SlotState::Free || slot.generation > 1;
    table(
        ["SLOT", "NAME", "STATE", "GENERATION", "ADDRESS", "RECOVERIES", "PATHS", "PROTOCOLS"],
        slots.iter().filter(was_ever_used).map(|slot| {
            let recoverer = slot.recoverer.as_ref().map_or(String::new(), |by| format!(" (by {by})"));
            [
                slot.slot.to_string(),
                slot.name.clone(),
                format!("{:?}{recoverer}", slot.state).to_lowercase(),
                slot.generation.to_string(),
                slot.address.map_or("-".to_owned(), |address| address.to_string()),
                slot.recoveries.to_string(),
                slot.paths.to_string(),
                slot.protocols.map_or("-".to_owned(), |protocols| protocols.to_string()),
            ]
        }),
    )
}

/// The last recovery of each slot, newest first.
fn recoveries_table(slots: &[SlotStatus]) -> Vec<String> {
    let mut recoveries: Vec<_> =
        slots.iter().filter_map(|slot| Some((slot.slot, slot.last_recovery.as_ref()?))).collect();
    recoveries.sort_by_key(|(_, recovery)| std::cmp::Reverse(recovery.ended_unix_ms));
    table(
        ["RECOVERED AT", "WHO DIED", "REPLAYED BY", "SILENCE", "FENCE", "SLOT LOCK", "REPLAY", "LEASE"],
        recoveries.into_iter().take(RECOVERIES_SHOWN).map(|(slot, it)| {
            // The disk may hold any number, and only years of four digits can be printed.
            let ended = UNIX_EPOCH + Duration::from_millis(it.ended_unix_ms.min(1 << 47));
            let ms = |count| format!("{count} ms");
            [
                humantime::format_rfc3339_seconds(ended).to_string(),
                format!("{} ({slot}.{})", it.dead, it.generation),
                it.recoverer.clone(),
                ms(it.silence_ms),
                ms(it.fence_ms),
                ms(it.lock_ms),
                ms(it.replay_ms),
                ms(it.lease_ms),
            ]
        }),
    )
}

/// A blank line and aligned columns, or nothing if there are no rows.
pub fn table<const N: usize>(heading: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Vec<String> {
    let rows: Vec<_> = [heading.map(str::to_owned)].into_iter().chain(rows).collect();
    if rows.len() == 1 {
        return Vec::new();
    }
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    [String::new()].into_iter().chain(rows.iter().map(line)).collect()
}
