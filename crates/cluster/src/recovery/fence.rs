//! Fencing: making sure that a node's writes have ended for good.
//!
//! That a key is missing from the list does not prove it: the disk may still be draining the commands sent
//! under it, and in a failover that can take a minute. There are two proofs, and no timeout is one of them.
//!
//! The usual one is the GOOD status of PREEMPT AND ABORT. It counts only for a sole fencer, since two may each
//! take some of the victim's paths. So a fencer first leaves a note in the victim's slot. Afterwards it records
//! the fence there, and the others go by that record.
//!
//! If no record comes and the fencer no longer beats (see `fencer`), or the answers were not clean, or the key has no slot, the proof is a reset of the disk. So it
//! is if the victim has marked its slot as draining, or keeps no such mark and lacks a path.
//! A second fencer that finds no key left to take spoils nothing, so the first one's record still ends its wait.

use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_device::{Disk, Preempt};
use allmend_env::{Bug, failpoint, planted, random, reached, sleep};
use allmend_format::slot::{Control, Fencers, ReservationKey, Tenant};
use allmend_format::{NodeId, Slot};
use allmend_luns::Luns;
use futures::future::{join_all, try_join_all};

use crate::Result;
use crate::liveness::registrant::{Registrant, our_keys};
use crate::recovery::fencer::{draw_note, sign_of_life};
use crate::sectors::slots::Reading;

/// How soon a fencer that came second looks again for the first one's record. Each pause doubles the last.
const RECORD_POLL: Duration = Duration::from_millis(10);
/// How long it waits for that record before it fences the victim itself.
const RECORD_PATIENCE: Duration = Duration::from_secs(1);
/// And how long while the first one beats. It may have given up.
const LIVE_FENCER_PATIENCE: Duration = Duration::from_secs(10);

/// Among fencers that all need a reset, the number of those who have stopped waiting doubles in this time.
const RESET_SPACING: Duration = Duration::from_millis(200);
const RESETS_AWAITED_MAX: u32 = 8;

/// Proof that an incarnation will never write again. No journal is replayed without one.
#[derive(Clone, Debug)]
pub struct Fenced {
    node: NodeId,
    key: ReservationKey,
    /// Who is replaying its journal, in the proof that a replay is given.
    pub(super) recoverer: Weak<Registrant>,
}

impl Fenced {
    fn new(node: NodeId, key: ReservationKey) -> Self {
        Self { node, key, recoverer: Weak::new() }
    }

    pub(super) fn for_replay_by(&self, me: &Rc<Registrant>) -> Self {
        Self { recoverer: Rc::downgrade(me), ..*self }
    }

    /// The incarnation that was fenced.
    pub fn node(&self) -> NodeId {
        self.node
    }

    pub(crate) fn key(&self) -> ReservationKey {
        self.key
    }

    /// A proof that proves nothing, for a test that has stopped `node` by other means.
    #[cfg(feature = "testing")]
    pub fn for_testing(node: NodeId) -> Self {
        Self::new(node, ReservationKey(0))
    }
}

/// Fences `node` and records that in its slot. `None` if the incarnation is already over.
#[allmend_env::boxed]
pub(crate) async fn fence(me: &Registrant, node: NodeId) -> Result<Option<Fenced>> {
    let sole = Fencers::One(draw_note(me));
    let note = |tenant: &mut Tenant| {
        if !tenant.fenced && tenant.fencers == Fencers::None {
            tenant.fencers = sole;
        }
    };
    let noted = edit_slot(me, node, note).await?;
    let Some(mut tenant) = noted.tenant_if(node).cloned() else { return Ok(None) };
    // A victim that finds the note changes its mark no more, and begins no drain.
    let is_draining = noted.drains.is_draining();
    let key = tenant.key;
    // A fencer of an earlier release knows only the first LUN.
    if tenant.fenced && Luns::several(&me.disk).is_some() && is_listed(&me.disk, key).await? {
        reached("a fenced key was found on another LUN");
        fence_key(&me.disk, key).await?;
    }
    if !tenant.fenced && tenant.fencers != sole {
        reached("another fencer was first");
        let is_recorded = await_fencer(me, node, tenant.fencers).await?;
        if !is_recorded && !is_listed(&me.disk, key).await? {
            reached("a fence was never recorded");
            me.check_reservation().await?;
            tokio::select! {
                biased;
                proved = prove_by_reset(me, node) => proved?,
                recorded = await_record(me, node, Duration::MAX) => recorded.map(drop)?,
            }
            let tenant = edit_tenant(me, node, |tenant| tenant.fenced = true).await?;
            return Ok(tenant.map(|_| Fenced::new(node, key)));
        }
        let contest = |tenant: &mut Tenant| {
            if !tenant.fenced {
                reached("a fence was never recorded");
                tenant.fencers = Fencers::Several;
            }
        };
        let Some(contested) = edit_tenant(me, node, contest).await? else { return Ok(None) };
        tenant = contested;
    }
    if !tenant.fenced {
        // The victim's next login finds the note. Its names are listed only while its key is, so after the
        // preemption no other fencer could do this in our place.
        if !planted(Bug::NoFencing) {
            me.disk.end_sessions(key.0).await?;
        }
        let may_hide_a_write = match is_draining {
            Some(is_draining) => is_draining,
            None => me.disk.may_hide_a_write(key.0).await?,
        };
        let is_proved = shut_out(&me.disk, key).await? && !may_hide_a_write;
        // Without it, the victim can write with no key.
        me.check_reservation().await?;
        me.count(|stats| stats.fences += u64::from(is_proved));
        failpoint("cluster.fence.before_record").await;
        let record = |tenant: &mut Tenant| tenant.fenced |= is_proved && tenant.fencers == sole;
        if edit_tenant(me, node, record).await?.is_some_and(|tenant| !tenant.fenced) {
            reached("a fence was proved by a reset");
            prove_by_reset(me, node).await?;
            edit_tenant(me, node, |tenant| tenant.fenced = true).await?;
        }
    }
    Ok(Some(Fenced::new(node, key)))
}

/// Changes what the slot says of `node`, and gives what is then durable. `None` if the incarnation is over.
async fn edit_tenant(me: &Registrant, node: NodeId, change: impl Fn(&mut Tenant)) -> Result<Option<Tenant>> {
    Ok(edit_slot(me, node, change).await?.tenant_if(node).cloned())
}

/// The same, but it gives the whole control sector.
async fn edit_slot(me: &Registrant, node: NodeId, change: impl Fn(&mut Tenant)) -> Result<Control> {
    let change = |control: &mut Control| match &mut control.tenant {
        Some(tenant) if control.generation == node.generation => change(tenant),
        _ => {}
    };
    me.edit_control(node.slot, change).await
}

/// Gives those who have begun to fence `node` time to finish, and more while a sole one beats. Says whether they have.
async fn await_fencer(me: &Registrant, node: NodeId, fencers: Fencers) -> Result<bool> {
    let look = async || match fencers {
        Fencers::One(note) => sign_of_life(me, note).await,
        _ => Ok(None),
    };
    let (began, mut last) = (me.clock.now(), look().await?);
    while !await_record(me, node, RECORD_PATIENCE.mul_f64(me.stretch().sqrt())).await? {
        let before = std::mem::replace(&mut last, look().await?);
        if last.is_none() || last == before || me.clock.since(began) >= LIVE_FENCER_PATIENCE {
            return Ok(false);
        }
        reached("a slow fencer was waited for");
    }
    Ok(true)
}

/// Returns once no write of `node` can land any more. Its key is gone.
///
/// One reset proves every fence whose key had gone before it. So where many wait for one, a single fencer sends it, and
/// records the fences of the others. Suspects count among those, since nodes that die together are found dead milliseconds apart.
async fn prove_by_reset(me: &Registrant, node: NodeId) -> Result<()> {
    let mut others = unrecorded_but_for(me, node).await?;
    let roster = me.views.roster();
    let suspects = roster.members().filter(|(other, state)| *other != node && state.is_suspected());
    let rivals = others.len().max(suspects.count());
    if rivals > 0 {
        if await_anothers_reset(me, node, rivals).await? {
            reached("another node's reset proved a fence");
            return Ok(());
        }
        others = unrecorded_but_for(me, node).await?;
        let keys = keys_with_own(&me.disk).await?;
        others.retain(|(_, key)| !keys.contains(&key.0));
        me.check_reservation().await?;
    }
    me.disk.drain().await?;
    // Whoever's record fails here has a fencer of its own.
    join_all(others.iter().map(|(other, _)| edit_tenant(me, *other, |tenant| tenant.fenced = true))).await;
    Ok(())
}

/// The other tenants whose fences have been begun and not recorded, and their keys.
async fn unrecorded_but_for(me: &Registrant, node: NodeId) -> Result<Vec<(NodeId, ReservationKey)>> {
    let unrecorded = |(slot, control): (Slot, Control)| {
        let tenant = control.tenant.as_ref().filter(|it| !it.fenced && it.fencers != Fencers::None)?;
        Some((control.node_in(slot), tenant.key)).filter(|(other, _)| *other != node)
    };
    Ok(me.controls().await?.into_iter().filter_map(unrecorded).collect())
}

/// Waits for a random time, drawn so that few of so many `rivals` are early, and anew whenever the disk seems to have
/// been reset meanwhile. Says whether the fence of `node` has been recorded.
async fn await_anothers_reset(me: &Registrant, node: NodeId, rivals: usize) -> Result<bool> {
    let doublings = (rivals as f64 + 1.0).log2();
    for round in 0..RESETS_AWAITED_MAX {
        let (session, draw) = (me.disk.session(), (1 + random() % (1 << 20)) as f64 / f64::from(1 << 20));
        let wait = RESET_SPACING.mul_f64((doublings + draw.log2()).max(0.0));
        if await_record(me, node, if round == 0 { wait } else { wait + RECORD_PATIENCE }).await? {
            return Ok(true);
        }
        if me.disk.session() == session {
            break;
        }
    }
    Ok(false)
}

/// Gives the first fencer of `node` this much `time` to finish, and says whether it has.
///
/// That is on the watch clock. A reset stops everybody for a while, and would otherwise be the reason for the next.
async fn await_record(me: &Registrant, node: NodeId, time: Duration) -> Result<bool> {
    let (began, mut pause) = (me.clock.now(), RECORD_POLL);
    while me.control(node.slot, Reading::Hint).await?.tenant_if(node).is_some_and(|tenant| !tenant.fenced) {
        let left = time.saturating_sub(me.clock.since(began));
        if left.is_zero() {
            return Ok(false);
        }
        sleep(pause.min(left.max(RECORD_POLL))).await;
        pause = (pause * 2).min(RECORD_PATIENCE);
    }
    Ok(true)
}

/// Whether any path has `key`. It fails if this node has been fenced itself.
async fn is_listed(disk: &Disk, key: ReservationKey) -> Result<bool> {
    Ok(keys_with_own(disk).await?.contains(&key.0))
}

async fn keys_with_own(disk: &Disk) -> Result<Vec<u64>> {
    let keys = disk.read_keys().await?;
    if !disk.registered_key().is_some_and(|own| keys.contains(&own)) {
        reached("a fencer found itself fenced");
        return Err(allmend_device::Error::Fenced.into());
    }
    Ok(keys)
}

/// Removes `key` from all its paths. True if the disk's answers show that its writes have ended.
async fn shut_out(disk: &Disk, key: ReservationKey) -> Result<bool> {
    if planted(Bug::NoFencing) || disk.preempt_and_abort(key.0).await? == Preempt::Done {
        return Ok(true);
    }
    while is_listed(disk, key).await? {
        sleep(RECORD_POLL).await;
        let _ = disk.preempt_and_abort(key.0).await?;
    }
    Ok(false)
}

/// Returns once no write can land any more under `key`, whose owner has no slot.
pub(crate) async fn fence_key(disk: &Disk, key: ReservationKey) -> Result<()> {
    fence_keys(disk, &[key]).await
}

/// The same, for all of Allmend's keys but the `spared`.
pub(crate) async fn fence_all_but(disk: &Disk, spared: &[ReservationKey]) -> Result<()> {
    let mut keys = our_keys(disk).await?;
    keys.retain(|key| !spared.contains(key));
    fence_keys(disk, &keys).await
}

/// The same, for these `keys`.
pub(crate) async fn fence_keys(disk: &Disk, keys: &[ReservationKey]) -> Result<()> {
    let were_proved = try_join_all(keys.iter().map(|key| shut_out(disk, *key))).await?;
    // On LIO the proof is our own logins, of which no second fencer can take a part. And a reset can hang that target.
    if were_proved.into_iter().any(|is_proved| !(is_proved && disk.takes_turns())) {
        disk.drain().await?;
    }
    Ok(())
}
