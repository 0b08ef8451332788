//! Revoking an owner's blocks before its lock is handed on, so that no replay of this journal touches them again.
//!
//! It takes up to three round trips to the disk, each of which is skipped when it has nothing to do: the
//! commit, the homes, the revoke record. None may overlap the next. A home written before its commit could
//! be half of a transaction, and a revoke logged before its homes could disown a torn block.

use std::rc::Rc;

use allmend_env::failpoint;
use allmend_format::BlockOwner;

use crate::Result;
use crate::state::Writer;

impl Writer {
    /// Commits the changes to `owner` and writes them home. Returns the bound that covers them, or `None`
    /// if the ring has no record of that owner.
    pub(crate) async fn write_home(self: &Rc<Self>, owner: BlockOwner) -> Result<Option<u64>> {
        let (changed_before, forgotten_before) = {
            let dirty = &self.state.borrow().dirty;
            (dirty.holdings.get(&owner).map(|holding| holding.changed_before), dirty.clean_forgotten_before)
        };
        self.commit(forgotten_before.max(changed_before.unwrap_or(0))).await?;
        let Some(before) = changed_before else { return Ok(None) };
        failpoint("journal.revoke.before_home").await;
        let addrs = self.state.borrow().dirty.addrs_of(owner);
        self.send_home(&addrs, before).await?;
        Ok(Some(before))
    }

    /// Writes the blocks of `owner` home, and makes durable the record that voids their chains.
    pub(crate) async fn revoke(self: &Rc<Self>, owner: BlockOwner) -> Result<()> {
        let Some(before) = self.write_home(owner).await? else {
            self.state.borrow_mut().stats.free_revokes += 1;
            return Ok(());
        };
        failpoint("journal.revoke.before_record").await;
        self.until(&self.made_room, |state| self.may_add(state)).await?;
        let Some(logged_before) = self.log_revoke(owner, before) else { return Ok(()) };
        self.commit(logged_before).await?;
        failpoint("journal.revoke.after_record").await;

        let holdings = &mut self.state.borrow_mut().dirty.holdings;
        if holdings.get(&owner).is_some_and(|holding| holding.revoked_before == Some(logged_before)) {
            holdings.remove(&owner);
        }
        Ok(())
    }

    /// Adds a revoke record to the batch, unless one is logged already. Returns the bound that covers the
    /// record, or `None` if a checkpoint or another revoke has made it needless.
    fn log_revoke(&self, owner: BlockOwner, before: u64) -> Option<u64> {
        let state = &mut *self.state.borrow_mut();
        assert!(state.dirty.allows_revoke(owner, before), "a revoke would disown a block that is not home");
        let holding = state.dirty.holdings.get_mut(&owner)?;
        if holding.revoked_before.is_some() {
            return holding.revoked_before;
        }
        // What was changed after the revoke began stays this node's.
        if holding.changed_before == before {
            holding.revoked_before = Some(state.open + 1);
        }
        state.batch.revokes.push((owner, before));
        state.stats.revokes += 1;
        self.batch_grew(state);
        Some(state.end())
    }
}
