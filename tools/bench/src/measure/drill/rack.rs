//! The loss of a rack, as seen by as many survivors.
//!
//! At the moment of the loss each survivor reads the file that one victim wrote last. It also looks at files of another
//! survivor, which no victim has touched. Their locks are not cached, so any of them may need a keeper in the rack.

use std::fs;
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;

use super::Findings;
use super::calls::{self, Call, expect, put};
use crate::measure::Options;
use crate::measure::cluster::Cluster;

const HELD_AIM: Duration = Duration::from_secs(1);
const UNTOUCHED_AIM: Duration = Duration::from_millis(150);

/// How many untouched files each survivor reads, and how many are made for each. So many in a row share their keepers.
const UNTOUCHED: usize = 4;
const FILES_APART: usize = 128;

/// Nobody is fenced early for 3 s after another rack has been, nor for up to 10 s after a crowd has joined.
const STRAIN_PER_NODE: Duration = Duration::from_millis(50);
const STRAIN_MIN: Duration = Duration::from_secs(3);
const STRAIN_MAX: Duration = Duration::from_secs(10);

pub fn lose(cluster: &mut Cluster, options: &Options, turn: usize, signal: Signal) -> Result<Findings> {
    let (nodes, size, mounts) = (cluster.nodes.len(), options.nodes_in_a_rack(), cluster.mounts.clone());
    let calm_at = Instant::now() + (STRAIN_PER_NODE * nodes as u32).clamp(STRAIN_MIN, STRAIN_MAX);
    let rack = |number: usize| Vec::from_iter((number % (nodes / size) * size..).take(size));
    let (victims, survivors) = (rack(turn), rack(turn + 1));
    let dir = |on: usize, of: usize| mounts[on].join(format!("drill{turn}/{of}"));
    let neighbours = || (0..size).map(|index| dir(survivors[index], survivors[(index + 1) % size]));

    calls::longest(survivors.iter().map(|&node| dir(node, node)).map(|own| {
        Call::start(move || {
            fs::create_dir_all(&own)?;
            (0..UNTOUCHED * FILES_APART).try_for_each(|number| match number % FILES_APART {
                0 => put(&own.join(number.to_string())),
                _ => std::os::unix::fs::symlink("0", own.join(number.to_string())),
            })
        })
    }))?;
    calls::longest(
        victims.iter().map(|&node| dir(node, node)).map(|own| Call::start(|| fs::create_dir(own))),
    )?;
    std::thread::sleep(calm_at.saturating_duration_since(Instant::now()));
    calls::longest(neighbours().map(|dir| Call::start(move || dir.metadata().map(drop))))?;
    let lives = Vec::from_iter(victims.iter().map(|&node| cluster.lives(node)));
    allmend_rig::find_nodes(&cluster.nodes);
    calls::longest(
        victims.iter().map(|&node| dir(node, node)).map(|own| Call::start(move || put(&own.join("last")))),
    )?;

    let gate = Arc::new(Barrier::new(size * (1 + UNTOUCHED) + 1));
    let read = |path: std::path::PathBuf| Call::after(gate.clone(), move || expect(&path));
    let held =
        Vec::from_iter(survivors.iter().zip(&victims).map(|(&on, &of)| read(dir(on, of).join("last"))));
    let files = |dir: std::path::PathBuf| {
        (0..UNTOUCHED).map(move |number| dir.join((number * FILES_APART).to_string()))
    };
    let untouched = Vec::from_iter(neighbours().flat_map(files).map(read));
    victims.iter().for_each(|&node| cluster.nodes[node].signal_node(signal));
    gate.wait();

    let mut findings = Findings::default();
    findings.time(&format!("files of the {size}"), calls::longest(held)?, HELD_AIM);
    let untouched = calls::times(untouched)?;
    let what = format!("untouched: median {:.1?}, longest", untouched[untouched.len() / 2]);
    findings.time(&what, untouched[untouched.len() - 1], UNTOUCHED_AIM);

    if options.rejoin {
        victims
            .iter()
            .filter(|_| signal == Signal::STOP)
            .for_each(|&node| cluster.nodes[node].signal_node(Signal::CONT));
        victims.iter().zip(lives).try_for_each(|(&node, lives)| cluster.wait_for_successor(node, lives))?;
    } else {
        cluster.restart_all(&victims)?;
    }
    Ok(Findings { victims, ..findings })
}
