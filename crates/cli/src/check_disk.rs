//! `allmend check-disk`: tries what fencing needs of a disk, and says what fails.

use std::net::{IpAddr, Ipv4Addr};
use std::process::ExitCode;

use allmend_cluster::Room;
use allmend_format::SLOTS_MAX;
use allmend_iscsi::{Disk, Finding, Verdict};
use allmend_luns::Luns;
use anyhow::{Context, Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

use crate::connect::{DiskArgs, reach_all};
use crate::process::{QuitSignals, complain, say};

const EXAMPLES: &str = "\
It changes no data. Its trials reset the LUN and fill its table of registrations for a moment, so they are not made
while a volume is mounted. The exit status is 0 only if all were made, from two addresses, and nothing failed.

Examples:
  allmend check-disk iscsi://san1:3260,san2:3260 --also-from 10.0.0.18
  allmend check-disk iscsi://san1:3260 --also-from 10.0.0.18 --nodes 200 --chap-file /etc/allmend/chap";

/// Unless it is told a number, it looks for room for this many nodes, and is content with two.
const NODES_TRIED: u16 = 128;
const NODES_MIN: u16 = 2;

/// Try whether a disk can fence a failed node, and how many nodes it has room for.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    /// Fail unless the disk has registrations for this many nodes. [default: count up to 128]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(SLOTS_MAX)))]
    nodes: Option<u16>,
    /// A second address of this machine that reaches the disk. An array that ties initiator names to addresses is not fit,
    /// and only shows that to two. [default for a disk on this machine: another loopback address]
    #[arg(long, value_name = "IP")]
    also_from: Option<IpAddr>,
    /// Make the trials though the disk holds other software's data. Whatever is using that would get errors.
    // It lets a used LUN be tried before it is formatted; there is nothing to measure. Off, so that a wrong URL disturbs
    // nobody. Turn it on once nothing uses the LUN. See `journal/decisions/proving-a-fence.md`.
    #[arg(long)]
    force: bool,
    /// Take the nodes for dead that neither answer nor write their heartbeats.
    // It is for a volume whose machines have lost power; there is nothing to measure. Off, since a paused node looks
    // the same. Turn it on once you know that they are off. See `journal/bugs/tools-take-a-mounted-volume.md`.
    #[arg(long)]
    assume_dead: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let is_fit = allmend_env::block_on(async {
        let first = args.disk.connect_and_warn().await?;
        // A LUN is tried by itself if its volume cannot be opened, or has no others.
        let volume = args.disk.as_volume(first.clone()).await.ok().filter(|it| Luns::several(it).is_some());
        let Some(volume) = volume else { return args.check(&first, &first).await };
        let volume = reach_all(volume).await?;
        let mut is_fit = true;
        for (index, lun) in Luns::of(&volume).into_iter().flat_map(Luns::each).enumerate() {
            say!("LUN {index}, {}:", lun.url());
            is_fit &= args.check(&lun, &first).await?;
        }
        Ok(is_fit)
    })?;
    say!("{} is {}fit for a volume.", args.disk.url, if is_fit { "" } else { "not " });
    Ok(if is_fit { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Args {
    /// Whether `disk` is fit. `first` is the first LUN of its volume.
    async fn check(&self, disk: &Disk, first: &Disk) -> Result<bool> {
        let second_address = second_address(disk.local_ip(), self.also_from)?;
        let claims_enough = show(&allmend_cluster::read_claims(disk).await?);
        let trials = async {
            if !self.assume_dead {
                allmend_fs::refuse_silent_nodes(first).await?;
            }
            check_unused(disk, first, self.force).await?;
            let trials = allmend_cluster::run_trials(disk, self.nodes.unwrap_or(NODES_TRIED).into());
            anyhow::Ok(finish_despite_a_signal(trials).await??)
        };
        let (findings, room) = trials.await.context("cannot try a fence")?;
        let fences = show(&findings);
        let has_room = !fences || show_room(room, self.nodes.unwrap_or(NODES_MIN).into());
        if !(claims_enough && fences && has_room) {
            return Ok(false);
        }
        let source = second_address.context(
            "the disk has passed all that one address can try, but may tie initiator names to addresses; give --also-from \
             with a second address of this machine, or go on to mkfs, and the second machine's mount makes that trial",
        )?;
        Ok(show(&[disk.try_second_address(source).await?]))
    }
}

/// The address to try the disk from, besides the `first`.
fn second_address(first: IpAddr, given: Option<IpAddr>) -> Result<Option<IpAddr>> {
    let Some(given) = given else {
        let loopbacks = [1, 2].map(|last| IpAddr::from(Ipv4Addr::new(127, 0, 0, last)));
        return Ok(loopbacks.into_iter().find(|it| first.is_ipv4() && first.is_loopback() && *it != first));
    };
    ensure!(
        given != first && !given.is_unspecified(),
        "the disk is reached from {first} anyway; give --also-from another address"
    );
    std::net::UdpSocket::bind((given, 0))
        .with_context(|| format!("{given} is no address of this machine; check --also-from"))?;
    Ok(Some(given))
}

/// The `trials` reserve the disk, and only their end undoes that. So they outlast a lost terminal and one request to quit.
async fn finish_despite_a_signal<T>(trials: impl Future<Output = T>) -> Result<T> {
    let (mut signals, _ignored) = (QuitSignals::new()?, signal(SignalKind::hangup())?);
    let second_signal = async {
        signals.next().await;
        complain(
            "Finishing the trials first, or their reservation would stay. Interrupt again to stop at once.",
        );
        signals.next().await;
    };
    tokio::select! {
        outcome = trials => Ok(outcome),
        () = second_signal => bail!(
            "interrupted; run this again to clear its reservation, which keeps other software from writing"
        ),
    }
}

/// Fails if the trials could disturb somebody.
async fn check_unused(disk: &Disk, first: &Disk, force: bool) -> Result<()> {
    if let Ok(superblock) = allmend_fs::read_either_place(first).await {
        // A node that mounted during the trials would take their reservation for the volume's own.
        if !disk.is_reserved().await? {
            bail!(allmend_cluster::Error::NoReservation);
        }
        return Ok(allmend_cluster::check_nobody_lives(first, &superblock).await?);
    }
    match allmend_fs::find_occupant(disk).await? {
        Some(occupant) if !force => {
            bail!("the disk holds {occupant}; check the URL, and give --force if nothing is using it")
        }
        _ => Ok(()),
    }
}

/// Prints the findings. False if the disk lacks something.
fn show(findings: &[Finding]) -> bool {
    for Finding { need, verdict } in findings {
        match verdict {
            Verdict::Met => say!("has      {need}"),
            Verdict::Unmet(why) => say!("LACKS    {need}\n         {why}."),
            Verdict::Unknown(why) => say!("may lack {need}\n         {why}."),
        }
    }
    !findings.iter().any(|finding| matches!(finding.verdict, Verdict::Unmet(_)))
}

/// Prints how many nodes fit. False if they are fewer than `nodes_min`.
fn show_room(room: Option<Room>, nodes_min: usize) -> bool {
    let Some(room) = room else {
        say!(
            "may lack room for {nodes_min} nodes\n         It admits no made-up name, so nothing could be counted."
        );
        return true;
    };
    let (Room { registrations, per_node, .. }, nodes) = (room, room.nodes());
    let bound = if room.is_limit { "" } else { "at least " };
    let count = format!(
        "room for {bound}{nodes} nodes: it takes {bound}{registrations} registrations, and a node needs {per_node}"
    );
    match nodes >= nodes_min {
        true => say!("has      {count}"),
        false => {
            say!("LACKS    room for {nodes_min} nodes\n         It has {count}. Raise the array's limit.")
        }
    }
    nodes >= nodes_min
}
