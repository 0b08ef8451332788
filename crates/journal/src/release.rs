//! Giving an owner's blocks away, so that no replay of this journal touches them again.
//!
//! It takes up to three round trips to the disk, each of which is skipped when it has nothing to do: the
//! commit, the homes, the release record. None may overlap the next. A home written before its commit could
//! be half of a transaction, and a release logged before its homes could disown a torn block.

use std::rc::Rc;

use allmend_env::failpoint;
use allmend_format::Owner;

use crate::Result;
use crate::state::Shared;

impl Shared {
    /// Commits the changes to `owner` and writes them home. Returns the bound that covers them, or `None`
    /// if the ring has no record of that owner.
    pub(crate) async fn write_home(self: &Rc<Self>, owner: Owner) -> Result<Option<u64>> {
        let (changed_before, forgotten_before) = {
            let dirty = &self.state.borrow().dirty;
            (dirty.holdings.get(&owner).map(|holding| holding.changed_before), dirty.clean_forgotten_before)
        };
        self.commit(forgotten_before.max(changed_before.unwrap_or(0))).await?;
        let Some(before) = changed_before else { return Ok(None) };
        failpoint("journal.release.before_home").await;
        let addrs = self.state.borrow().dirty.addrs_of(owner);
        self.send_home(&addrs, before).await?;
        Ok(Some(before))
    }

    /// Writes the blocks of `owner` home, and makes durable the record that voids their chains.
    pub(crate) async fn release(self: &Rc<Self>, owner: Owner) -> Result<()> {
        let Some(before) = self.write_home(owner).await? else {
            self.state.borrow_mut().stats.free_releases += 1;
            return Ok(());
        };
        failpoint("journal.release.before_record").await;
        self.until(&self.made_room, |state| self.may_add(state)).await?;
        let Some(logged_before) = self.log_release(owner, before) else { return Ok(()) };
        self.commit(logged_before).await?;
        failpoint("journal.release.after_record").await;

        let holdings = &mut self.state.borrow_mut().dirty.holdings;
        if holdings.get(&owner).is_some_and(|holding| holding.released_before == Some(logged_before)) {
            holdings.remove(&owner);
        }
        Ok(())
    }

    /// Adds a release record to the batch, unless one is logged already. Returns the bound that covers the
    /// record, or `None` if a checkpoint or another release has made it needless.
    fn log_release(&self, owner: Owner, before: u64) -> Option<u64> {
        let state = &mut *self.state.borrow_mut();
        let holding = state.dirty.holdings.get_mut(&owner)?;
        if holding.released_before.is_some() {
            return holding.released_before;
        }
        // What was changed after the release began stays this node's.
        if holding.changed_before == before {
            holding.released_before = Some(state.open + 1);
        }
        state.batch.releases.push((owner, before));
        state.stats.releases += 1;
        self.batch_grew(state);
        Some(state.end())
    }
}
