//! Reservation keys, the commands that carry them, and the eviction of a whole family of them.
//!
//! At rest all the paths of a node are registered under its one key, so that one command fences them all.
//! For a few round trips a path may have a variant of it instead: the *candidate* key while it is being
//! admitted, or its own *draining* key while it preempts the node's other paths. These are the key's *family*.

use bytes::Bytes;

use crate::queue::{Reply, Request};
use crate::wire::scsi::{APTPL, Cdb, ReservationKind, action, op};
use crate::wire::{number, put_number};
use crate::{Error, Result};

const FENCE: ReservationKind = ReservationKind::WriteExclusiveAllRegistrants;
/// The most whole keys that an allocation length can ask for: 8,190.
const KEY_LIST_BYTES: usize = 0xfff8;
const VARIANT_SHIFT: u32 = 57;
const CANDIDATE: u64 = 0xf;
/// The most paths that a session can have. Each needs a variant of the key for itself.
pub const PATHS_MAX: u8 = CANDIDATE as u8 - 1;

/// The key of which `key` is a variant, or else itself.
pub(crate) fn family(key: u64) -> u64 {
    key & !(CANDIDATE << VARIANT_SHIFT)
}

pub(crate) fn candidate(key: u64) -> u64 {
    key | CANDIDATE << VARIANT_SHIFT
}

pub(crate) fn draining(key: u64, path_number: u8) -> u64 {
    key | u64::from(path_number + 1) << VARIANT_SHIFT
}

/// Whether a list of `keys` shows that the owner of `key` has not been fenced. Anybody can register as a
/// candidate, so that proves nothing. The family's other keys can be had only while one of them stands.
pub(crate) fn vouch_for(keys: &[u64], key: u64) -> bool {
    keys.iter().any(|&listed| family(listed) == key && listed != candidate(key))
}

/// Whether a list of `keys` shows `key` itself, and no draining variant of it. A drain begins by preempting `key`, so
/// none has then taken a registration and left its writes behind.
pub(crate) fn are_at_rest(keys: &[u64], key: u64) -> bool {
    let is_draining = |listed: u64| family(listed) == key && listed != key && listed != candidate(key);
    keys.contains(&key) && !keys.iter().copied().any(is_draining)
}

/// Whether the answers to an eviction prove that the commands of the paths that had those keys have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proof {
    /// An attempt went unanswered, or the victim was itself waiting for a drain.
    None,
    /// A key was gone already. Whoever took it may still be waiting for those commands.
    UnlessTakenByAnother,
    Whole,
}

/// Preempts `victim` and its whole family, save `own_key`, until a list of the keys shows none of them.
///
/// It fails with [`Error::Fenced`] if some are left and `own_key` is gone.
pub(crate) async fn evict(send: impl AsyncFn(Request) -> Reply, own_key: u64, victim: u64) -> Result<Proof> {
    let (mut left, mut proof) = (vec![victim], Proof::Whole);
    while !left.is_empty() {
        for key in left {
            let Reply { result, reissued, .. } =
                send(reserve_out(action::PREEMPT_AND_ABORT, own_key, key)).await;
            match result {
                Ok(_) => {}
                Err(Error::Fenced) => proof = proof.min(Proof::UnlessTakenByAnother),
                Err(error) => return Err(error),
            }
            if reissued || !(key == victim || key == candidate(victim)) {
                proof = Proof::None;
            }
        }
        let keys = parse_keys(&send(read_keys()).await.result?)?;
        left = keys.iter().copied().filter(|&key| family(key) == victim && key != own_key).collect();
        left.sort_unstable();
        left.dedup();
        // A fencer that is draining a path of its own has, for the moment, only a variant of its key.
        let stands = keys.contains(&own_key) || (family(own_key) != victim && vouch_for(&keys, own_key));
        if !left.is_empty() && !stands {
            return Err(Error::Fenced);
        }
    }
    Ok(proof)
}

/// Preempts that one key, if any path has it.
pub(crate) async fn preempt(send: impl AsyncFn(Request) -> Reply, own_key: u64, key: u64) -> Result<()> {
    match send(reserve_out(action::PREEMPT_AND_ABORT, own_key, key)).await.result {
        Ok(_) | Err(Error::Fenced) => Ok(()),
        Err(error) => Err(error),
    }
}

pub(crate) fn is_preemption(request: &Request) -> bool {
    let preemption = (op::PERSISTENT_RESERVE_OUT, action::PREEMPT_AND_ABORT);
    request.cdb.is_some_and(|cdb| (cdb.op(), cdb.action()) == preemption)
}

/// Makes a change of reservations name the key that its path has: the plain one, or that of a `draining_path`.
pub(crate) fn name_sender(request: &mut Request, draining_path: Option<u8>) {
    let mut parameters = request.data_out.to_vec();
    let key = family(number(&parameters, 0, 8));
    put_number(&mut parameters, 0, 8, draining_path.map_or(key, |path_number| draining(key, path_number)));
    request.data_out = parameters.into();
}

/// Changes the path's key, if it is `old`. To change it to zero is to unregister.
pub(crate) fn change_key(old: u64, new: u64) -> Request {
    reserve_out(action::REGISTER, old, new)
}

/// Registers the path under `key`, whatever it has now.
pub(crate) fn register(key: u64) -> Request {
    reserve_out(action::REGISTER_AND_IGNORE, 0, key)
}

pub(crate) fn reserve(own_key: u64) -> Request {
    reserve_out(action::RESERVE, own_key, 0)
}

fn reserve_out(action: u8, own_key: u64, other_key: u64) -> Request {
    let mut parameters = vec![0; 24];
    put_number(&mut parameters, 0, 8, own_key);
    put_number(&mut parameters, 8, 8, other_key);
    let mut cdb = Cdb::new(op::PERSISTENT_RESERVE_OUT, action).with(5, 4, 24);
    if matches!(action, action::REGISTER | action::REGISTER_AND_IGNORE) {
        // The last REGISTER decides for everyone, even one that unregisters.
        parameters[20] = APTPL;
    } else {
        cdb = cdb.with(2, 1, FENCE as u64);
    }
    Request::writing(cdb, parameters.into())
}

pub(crate) fn reserve_in(action: u8, bytes: usize) -> Request {
    Request::reading(Cdb::new(op::PERSISTENT_RESERVE_IN, action).with(7, 2, bytes as u64), bytes)
}

pub(crate) fn read_keys() -> Request {
    reserve_in(action::READ_KEYS, KEY_LIST_BYTES)
}

/// The key of each registration in the answer to [`read_keys`].
pub(crate) fn parse_keys(list: &Bytes) -> Result<Vec<u64>> {
    // Part of a list would make a registered node look fenced.
    let keys = list.get(8..8 + number(list, 4, 4) as usize);
    let keys = keys.ok_or_else(|| Error::Protocol("its list of keys is cut short".to_owned()))?;
    Ok(keys.chunks_exact(8).map(|key| number(key, 0, 8)).collect())
}

pub(crate) fn read_reservation() -> Request {
    reserve_in(action::READ_RESERVATION, 24)
}

/// Whether the answer to [`read_reservation`] shows the reservation that fences.
pub(crate) fn is_fence(answer: &[u8]) -> bool {
    number(answer, 4, 4) != 0 && number(answer, 21, 1) & 0x0f == FENCE as u64
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::FutureExt;

    use super::*;
    use crate::wire::scsi::Sense;

    #[test]
    fn a_fencer_that_is_draining_a_path_of_its_own_goes_on_until_the_victims_last_key_is_gone() {
        let (fencer, victim) = (1, 2);
        let listed = RefCell::new(vec![draining(fencer, 0), victim, draining(victim, 1)]);
        let send = async |request: Request| {
            let mut listed = listed.borrow_mut();
            listed.retain(|key| *key != number(&request.data_out, 8, 8));
            let words = [listed.len() as u64 * 8].into_iter().chain(listed.iter().copied());
            Reply {
                result: Ok(words.flat_map(u64::to_be_bytes).collect()),
                reissued: false,
                sense: Sense::NONE,
            }
        };
        assert_eq!(evict(send, fencer, victim).now_or_never(), Some(Ok(Proof::None)));
        assert_eq!(listed.take(), [draining(fencer, 0)]);
    }
}
