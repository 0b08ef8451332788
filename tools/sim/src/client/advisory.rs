//! `flock` and `fcntl` locks. Two that conflict are held at once only if one's node is past its lease
//! for good, and one is refused only while another that conflicts is held or wanted.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{reached, sleep, timeout};
use allmend_fs::{Claim, FileId, Locker};
use allmend_locks::Mode;

use super::Client;
use crate::dice::{self, below, between, one_in, pick};
use crate::model::search::Tick;
use crate::mount::Mount;

/// Deadlocks are not detected, and the holder may be paused, so a wait is interrupted after this long.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// One lock, from when it is asked for.
pub struct LockRequest {
    mount: Rc<Mount>,
    file: FileId,
    claim: Claim,
    is_held: Cell<bool>,
    was_overridden: Cell<bool>,
    ended: Cell<Option<Tick>>,
}

impl LockRequest {
    fn conflicts_with(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.claim, &other.claim);
        self.file == other.file
            && ours.locker != theirs.locker
            && matches!(ours.locker, Locker::Flock(_)) == matches!(theirs.locker, Locker::Flock(_))
            && ours.bytes.start.max(theirs.bytes.start) < ours.bytes.end.min(theirs.bytes.end)
            && ours.mode.max(theirs.mode) == Mode::Exclusive
    }

    fn lasted_until(&self, tick: Tick) -> bool {
        self.ended
            .get()
            .or(self.mount.buried.get().map(|buried| buried.tick))
            .is_none_or(|ended| tick < ended)
    }
}

impl Client {
    /// Takes a lock, keeps it for a while, and gives it up.
    pub(super) async fn lock(&mut self) -> Option<()> {
        // Mostly on the one file that every node knows, so that they meet.
        let file = if one_in(4) { self.open_another().await?.known.id } else { self.farm.layout().ballast };
        let (farm, fs) = (&self.farm, &self.fs);
        let (handle, _) = &self.call("open", fs.open(file)).await?.1.expect("it is open or has a name");
        let (began, start) = (farm.history.now().tick, between(0..=3));
        let (locker, bytes) = match one_in(2) {
            true => (Locker::Flock(began), Claim::WHOLE_FILE),
            false => (Locker::Fcntl(began), start..start + between(1..=3)),
        };
        let claim = Claim {
            locker,
            mode: pick(&[Mode::Shared, Mode::Exclusive, Mode::Exclusive]),
            bytes,
            pid: 1,
            uid: 0,
        };
        let request = Rc::new(LockRequest {
            mount: self.mount.clone(),
            file,
            claim: claim.clone(),
            is_held: Cell::new(false),
            was_overridden: Cell::new(false),
            ended: Cell::new(None),
        });
        farm.lock_requests.borrow_mut().push(request.clone());
        let lock = async {
            Ok(match below(3) {
                0 => fs.test_lock(handle, &claim).await?.map(|_| false),
                1 => Some(fs.try_lock(handle, &claim).await?),
                _ => timeout(WAIT_MAX, fs.lock(handle, &claim)).await.ok().transpose()?.map(|()| true),
            })
        };
        let is_granted = self.call((&claim, request.file), lock).await?.1.expect("a lock failed");
        let rivals: Vec<_> =
            farm.lock_requests.borrow().iter().filter(|it| it.conflicts_with(&request)).cloned().collect();
        if is_granted == Some(false) {
            reached("an advisory lock was refused");
            assert!(rivals.iter().any(|it| it.lasted_until(began)), "nothing was in the way of {claim:?}");
        } else if is_granted == Some(true) {
            for rival in rivals.iter().filter(|rival| rival.is_held.get()) {
                assert!(!rival.mount.has_lease(), "conflicting locks: {claim:?} and {:?}", rival.claim);
                rival.was_overridden.set(true);
            }
            request.is_held.set(true);
            sleep(dice::up_to_ms(&[2, 20, 20, 700])).await;
            let is_sound = !(request.was_overridden.get() && self.mount.has_lease());
            assert!(is_sound, "conflicting locks: {claim:?} was lost by a node that went on");
            fs.unlock(handle, locker, claim.bytes).expect("no client nears its quota");
        }
        request.is_held.set(false);
        request.ended.set(Some(farm.history.now().tick));
        Some(())
    }
}
