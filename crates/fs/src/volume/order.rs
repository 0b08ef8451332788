//! The two rules that keep space out of the order of locks, checked wherever either could be broken.
//!
//! 1. Nobody waits for space, or for an allocation group, while holding an inode.
//! 2. Nobody waits for any lock while using a group.
//!
//! Breaking one would deadlock only on a volume that is nearly full. So work that may hold inodes or a group
//! is marked as such, and the check is made whenever a wait *could* follow, whether or not one does.

tokio::task_local! {
    static HELD: Held;
}

/// What the running work may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Held {
    Inodes,
    Group,
}

impl Held {
    /// Runs `work` as holding this. Tasks that it spawns hold nothing.
    pub fn during<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        HELD.scope(self, work)
    }
}

#[track_caller]
pub(crate) fn assert_may_wait_for_space() {
    assert_eq!(HELD.try_get().ok(), None, "this could wait for space, and so must hold nothing");
}

#[track_caller]
pub(crate) fn assert_may_wait_for_lock() {
    assert_ne!(HELD.try_get().ok(), Some(Held::Group), "this could wait for a lock while it uses a group");
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    #[should_panic = "must hold nothing"]
    fn waiting_for_space_with_an_inode_held_fails_at_once() {
        Held::Inodes.during(async { assert_may_wait_for_space() }).now_or_never();
    }
}
