//! Allowances: how a node keeps within a limit without asking anybody at each call.
//!
//! A node may let its own use of a quota rise to a *ceiling*. To raise that, it notes the ceiling that it seeks, then
//! learns of every member's, and takes only what fits beside those. Of two nodes that do so at once, at least one
//! sees what the other seeks. So **the ceilings never add up to more than the limit.**
//!
//! A silent node is not waited for, and counts with the use that it last told. The limit can therefore be overshot by
//! that node's allowance, which is kept small.
//!
//! A call is refused only if what is *used* leaves it no room. If other nodes' allowances or deleted files are in the
//! way, it recalls those and polls again. A silent node may have freed any amount, so **nothing is refused on an estimate:**
//! the call waits until that node has answered or has been recovered. Nor is anything refused on a sum that has a gap,
//! nor granted while the gap may close: the call fails with the disk's error.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use allmend_cluster::Blockage;
use allmend_env::{self as env, Instant};
use allmend_format::BLOCK_BYTES;
use allmend_format::quota::{Amount, Limits, QuotaId};
use futures::future::join;
use tokio::sync::Mutex;

use super::Quotas;
use super::book::Depth;
use super::poll::QuotaShare;
use super::stores::Stores;
use crate::certainty::Partial;
use crate::{Error, Result, interrupt};

/// All allowances together are at most this part of a limit, unless the two floors below are more.
const PARTS_OF_LIMIT: i64 = 64;
/// For all nodes together.
const BLOCKS_FLOOR: i64 = (1 << 30) / BLOCK_BYTES as i64;
/// For each node.
const FILES_FLOOR: i64 = 32;

/// How long what was granted for a waiting call is safe from recalls. It is not for ever, since the call may have to
/// wait for a lock whose holder needs an allowance before it can let go.
const PROMISE: Duration = Duration::from_millis(100);

/// How often a call asks again while a node is silent.
const SILENCE_POLL: Duration = Duration::from_millis(100);

/// A call waits for deleted files for as long as they take, unless they may be waiting for it: the kernel gives no file back
/// while a call holds one of its pages. So it gives up if none has been freed, and a recall has been stuck, for this long.
const STUCK: Duration = Duration::from_secs(5);
/// How often it looks.
const FREEING_POLL: Duration = Duration::from_millis(20);

/// Pauses between polls are in units of this times the number of members, which bounds the polls that a node must answer.
const PAUSE: Duration = Duration::from_millis(1);

/// The limit where none is set.
const UNLIMITED: i64 = i64::MAX;

/// This node's use of one quota, those within it included, and its allowance.
pub(super) struct Account {
    pub used: Amount,
    /// How much of that is in orphans that may be about to be freed.
    pub dying: Amount,
    limit: Amount,
    /// How far `used` may rise.
    ceiling: Amount,
    /// How far it may lie above `used`, besides what is promised. What is freed beyond that is given up.
    allowance: Amount,
    /// What has been granted for calls that have yet to come back for it, and until when.
    promised: (Amount, Instant),
    /// The raise that is being polled for.
    raise: Option<Raise>,
    /// What the last poll found to be left under the limit.
    pub(super) room: Amount,
    /// The same once deleted files have been freed.
    room_to_come: Amount,
    /// When the last poll that ended in a refusal began, and when it ended.
    refusal: Option<(Instant, Instant)>,
    pub(super) stores: Stores,
    /// Held by whoever is raising the ceiling.
    turn: Arc<Mutex<()>>,
}

#[derive(Clone, Copy)]
struct Raise {
    ceiling: Amount,
    /// What a call is waiting for.
    need: Amount,
}

/// What a poll means for a call.
enum Verdict {
    Granted,
    /// There is room, but other nodes have claimed it.
    Contended,
    /// There will be room once deleted files have been freed.
    Freeing,
    /// There is none, unless a silent node has made some.
    Unsure,
    Refused,
}

/// Whether `room` is enough for `need`. A tree that has too many files may still gain blocks.
fn covers(room: Amount, need: Amount) -> bool {
    need.blocks <= room.blocks.max(0) && need.files <= room.files.max(0)
}

impl Account {
    pub fn new(limits: Limits) -> Self {
        let limit = |limit: Option<u64>| limit.and_then(|it| it.try_into().ok()).unwrap_or(UNLIMITED);
        let limit = Amount { blocks: limit(limits.blocks), files: limit(limits.files) };
        Self {
            used: Amount::ZERO,
            dying: Amount::ZERO,
            limit,
            ceiling: Amount { blocks: i64::MIN, files: i64::MIN },
            allowance: Amount::ZERO,
            promised: (Amount::ZERO, Instant::ZERO),
            raise: None,
            room: limit,
            room_to_come: limit,
            refusal: None,
            stores: Stores::default(),
            turn: Arc::default(),
        }
    }

    /// What this node tells the others.
    pub fn share(&mut self) -> QuotaShare {
        self.spare();
        let ceiling = self.raise.map_or(self.ceiling, |raise| raise.ceiling.max(self.ceiling));
        QuotaShare {
            used: self.used,
            dying: self.dying,
            ceiling: ceiling.max(self.used),
            is_estimated: false,
        }
    }

    /// Gives up all that no call is waiting for.
    pub fn recall(&mut self) {
        self.allowance = Amount::ZERO;
        if let Some(raise) = &mut self.raise {
            raise.ceiling = raise.ceiling.min(self.used + raise.need);
        }
    }

    /// What may still be taken without a poll.
    pub(super) fn spare(&mut self) -> Amount {
        if self.promised.0 != Amount::ZERO && self.promised.1 <= env::now() {
            self.promised.0 = Amount::ZERO;
        }
        self.ceiling = self.ceiling.min(self.used + self.allowance + self.promised.0);
        self.limit
            .zip(self.ceiling - self.used, |limit, spare| if limit == UNLIMITED { limit } else { spare })
    }

    /// The allowance for one of so many `nodes`. It shrinks with the room, so that few need recalling at the end.
    fn fair_allowance(&self, nodes: i64) -> Amount {
        let part = |amount: Amount, parts: i64| amount.zip(amount, |it, _| it / parts);
        let floor = Amount { blocks: BLOCKS_FLOOR / nodes, files: FILES_FLOOR };
        let fair = part(self.limit, PARTS_OF_LIMIT * nodes).max(floor).min(part(self.room, 2 * nodes));
        self.limit.zip(fair, |limit, fair| if limit == UNLIMITED { 0 } else { fair.max(0) })
    }

    /// Whether there is room for all of the raise, and for the call that is waiting.
    fn fits_beside(&self, others: QuotaShare) -> bool {
        let room = self.limit - (others.ceiling + self.used).max(Amount::ZERO);
        self.raise.is_none_or(|raise| covers(room, raise.need.max(raise.ceiling - self.used)))
    }

    /// Takes as much of the raise that was sought as fits beside the sum of the `others`' shares.
    fn conclude(&mut self, others: QuotaShare, nodes: i64) -> Verdict {
        // The quota has changed since the poll began.
        let Some(Raise { ceiling: sought, need }) = self.raise.take() else { return Verdict::Contended };
        self.room = self.limit - (others.used + self.used);
        self.room_to_come = self.room + others.dying + self.dying;
        let wanted = self.used + need + self.fair_allowance(nodes);
        self.ceiling = self.ceiling.max(sought.min(wanted).min(self.limit - others.ceiling));
        self.allowance = (self.ceiling.min(wanted) - self.used - need).max(Amount::ZERO);
        self.promised = (self.promised.0.max(need), env::now() + PROMISE);
        if covers(self.spare(), need) {
            return Verdict::Granted;
        }
        self.promised.0 = Amount::ZERO;
        if covers(self.room, need) {
            Verdict::Contended
        } else if others.is_estimated {
            Verdict::Unsure
        } else if covers(self.room_to_come, need) {
            Verdict::Freeing
        } else {
            Verdict::Refused
        }
    }
}

/// Blocks and files that count as used ahead of the transaction that uses them. It is to be dropped once that has been
/// appended, and before any wait.
#[derive(Default)]
pub(crate) struct Charge(Option<(Rc<Quotas>, QuotaId, Amount)>);

impl Charge {
    /// Takes over `other`, which is for the same file.
    pub fn absorb(&mut self, mut other: Self) {
        match (&mut self.0, other.0.take()) {
            (Some((_, label, amount)), Some((_, other_label, more))) => {
                assert_eq!(*label, other_label, "a file is written back before it is relabelled");
                *amount += more;
            }
            (None, other) => self.0 = other,
            (_, None) => {}
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some((quotas, label, amount)) = &self.0 {
            quotas.accounts.borrow_mut().add_uncommitted(*label, -*amount);
        }
    }
}

impl Quotas {
    /// Takes `amount` for a file with `label`, out of the allowance of every quota around it. After `NoAllowance` the
    /// call drops its locks, turns to [`Quotas::raise_allowance`] and starts again.
    pub fn charge(self: &Rc<Self>, label: Option<QuotaId>, amount: Amount) -> Result<Charge> {
        let Some(label) = label.filter(|_| amount != Amount::ZERO) else { return Ok(Charge::default()) };
        let (table, mut accounts) = (self.table(), self.accounts.borrow_mut());
        if table.version == 0 {
            return Err(Error::NoPolicy);
        }
        for quota in table.around(Some(label)).map(|quota| quota.id) {
            let account = accounts.get(quota).expect("every quota has an account");
            let spare = account.spare();
            if !covers(spare, amount) {
                return Err(Error::NoAllowance { quota, need: amount });
            }
            // An allowance is topped up when half of it is gone, so that no call need wait.
            if !covers(spare + spare, account.allowance)
                && let Ok(turn) = account.turn.clone().try_lock_owned()
            {
                let quotas = self.clone();
                env::spawn(async move { drop((quotas.try_raise(quota, Amount::ZERO, false).await, turn)) });
            }
        }
        for quota in table.around(Some(label)) {
            let (promised, _) = &mut accounts.get(quota.id).expect("every quota has an account").promised;
            *promised = (*promised - amount).max(Amount::ZERO);
        }
        drop(accounts);
        Ok(self.overdraw(label, amount))
    }

    /// The same, with no regard for the allowance.
    pub(super) fn overdraw(self: &Rc<Self>, label: QuotaId, amount: Amount) -> Charge {
        self.accounts.borrow_mut().add_uncommitted(label, amount);
        Charge(Some((self.clone(), label, amount)))
    }

    /// Gets this node an allowance of at least `need` in `quota`, or fails with `OverQuota`. The caller holds no lock.
    pub async fn raise_allowance(&self, quota: QuotaId, need: Amount) -> Result<()> {
        let raised = self.raise_in_turn(quota, need).await;
        if matches!(raised, Err(Error::OverQuota)) {
            self.volume.counters.quota_refusals.update(|count| count + 1);
        }
        raised
    }

    pub(super) async fn raise_in_turn(&self, quota: QuotaId, need: Amount) -> Result<()> {
        let came = env::now();
        let Some(turn) = self.with_account(quota, |account| account.turn.clone()) else { return Ok(()) };
        let _turn = turn.lock().await;
        let state =
            self.with_account(quota, |account| (account.spare(), account.room_to_come, account.refusal));
        match state {
            None => return Ok(()),
            Some((spare, ..)) if covers(spare, need) => return Ok(()),
            // One poll answers all the calls that were waiting when it began.
            Some((_, room, Some((began, _)))) if began > came && !covers(room, need) => {
                return Err(Error::OverQuota);
            }
            Some((.., Some((_, ended)))) => env::sleep_until(ended + self.pause()).await,
            Some(_) => {}
        }
        // When the wait for deleted files began or last bore fruit, and the most room that there has been.
        let (mut hoped, mut most) = (env::now(), None);
        for tries in 0u32.. {
            interrupt::check()?;
            let began = env::now();
            let verdict = self.try_raise(quota, need, tries > 0).await?;
            let room = self.with_account(quota, |account| account.room).unwrap_or_default().min(need);
            let best = most.map_or(room, |most: Amount| most.max(room));
            let is_disk_away = self.volume.cluster.lease_end() <= env::now();
            if most.replace(best) != Some(best) || is_disk_away || matches!(verdict, Verdict::Unsure) {
                hoped = env::now();
            }
            match verdict {
                Verdict::Unsure
                    if self
                        .volume
                        .members()
                        .into_iter()
                        .any(|it| self.volume.cluster.is_blocked(Blockage::Recovery(it))) =>
                {
                    return Err(Error::Blocked);
                }
                Verdict::Unsure => {
                    env::reached("a call at a limit waited for a silent node");
                    env::sleep(SILENCE_POLL.max(self.pause())).await;
                }
                Verdict::Granted => break,
                Verdict::Contended if tries == 0 => env::reached("allowances were recalled"),
                // Nodes that seek the last of the room together must take turns.
                Verdict::Contended => {
                    env::sleep(self.pause() * tries.min(8) * (env::random() % 16) as u32 / 16).await;
                }
                Verdict::Freeing if hoped.elapsed().min(self.longest_recall()) < STUCK => {
                    env::reached("a call waited for deleted files to leave a quota");
                    env::sleep(FREEING_POLL.max(self.pause()) * tries.min(1)).await;
                }
                Verdict::Freeing | Verdict::Refused => {
                    self.with_account(quota, |account| account.refusal = Some((began, env::now())));
                    return Err(Error::OverQuota);
                }
            }
        }
        Ok(())
    }

    /// Polls once for `need` and an allowance on top of it. The caller has the account's turn.
    async fn try_raise(&self, quota: QuotaId, need: Amount, recalls: bool) -> Result<Verdict> {
        let nodes = self.nodes().into();
        let seek = |account: &mut Account| {
            // A node that expects a refusal only looks, and so is in nobody's way.
            let more =
                if covers(account.room, need) { need + account.fair_allowance(nodes) } else { Amount::ZERO };
            account.raise = Some(Raise { ceiling: account.used + more, need });
            account.refusal = None;
            account.turn.clone()
        };
        let Some(turn) = self.with_account(quota, seek) else { return Ok(Verdict::Granted) };
        let mut polled = self.poll_for_raise(quota, recalls).await;
        env::failpoint("fs.quota.after_poll").await;
        polled.iter_mut().for_each(|others| others.found.dying += self.dying_unknown());
        let conclude = |account: &mut Account| match polled {
            // A new account is another caller's to raise.
            _ if !Arc::ptr_eq(&account.turn, &turn) => Ok(Verdict::Granted),
            Ok(Partial { found, gap: None }) => Ok(account.conclude(found, nodes)),
            // What a corrupt page held is lost until a repair, and must not stop the tree meanwhile.
            Ok(Partial { found, gap: Some(error) }) if error.is_corrupt() => {
                match account.conclude(found, nodes) {
                    Verdict::Refused => Err(error),
                    verdict => Ok(verdict),
                }
            }
            Err(error) | Ok(Partial { gap: Some(error), .. }) => {
                account.raise = None;
                Err(error)
            }
        };
        self.with_account(quota, conclude).unwrap_or(Ok(Verdict::Granted))
    }

    /// The sum of the others' shares. It is exact, unless all that is sought fits beside it.
    async fn poll_for_raise(&self, quota: QuotaId, recalls: bool) -> Result<Partial<QuotaShare>> {
        let poll = async {
            match self.others_share(quota, if recalls { Depth::Recalling } else { Depth::Recent }).await? {
                (others, Depth::Recent)
                    if self.with_account(quota, |it| it.fits_beside(others.found)) == Some(false) =>
                {
                    Ok(self.others_share(quota, Depth::Exact).await?.0)
                }
                (others, _) => Ok(others),
            }
        };
        join(poll, self.tell_witnesses(quota)).await.0
    }

    /// `None` if the quota is gone.
    pub(super) fn with_account<T>(&self, quota: QuotaId, work: impl FnOnce(&mut Account) -> T) -> Option<T> {
        self.accounts.borrow_mut().get(quota).map(work)
    }

    fn longest_recall(&self) -> Duration {
        self.sweep.upgrade().map_or(Duration::MAX, |sweep| sweep.longest_recall())
    }

    fn nodes(&self) -> u32 {
        self.volume.cluster.view().members.len().max(1) as u32
    }

    fn pause(&self) -> Duration {
        PAUSE * self.nodes()
    }
}
