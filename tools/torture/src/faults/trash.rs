//! A tree is removed by all nodes while one dies, and restored while another does. It must come back the same.

use anyhow::{Context, Result};

use super::Nemesis;
use crate::promise::Promise;
use crate::rig::PATIENCE;

impl Nemesis<'_> {
    pub(super) fn undelete(&mut self) -> Result<()> {
        let (mounts, top) = (self.mounts.clone(), format!("trash.{}", self.rig.timeline.faults.len()));
        let (survivor, [planted, read]) = (&mounts[mounts.len() - 1], [(); 2].map(|()| top.clone()));
        let before =
            self.rig.errand(survivor, move |client| client.plant(&planted))?.context("cannot make a tree")?;
        self.rig.administer(&["trash", "enable", "--min-age", "0"], &survivor.root().join(&top))?;

        let start = |(share, mount)| {
            let (top, shares) = (top.clone(), mounts.len());
            self.rig.load.errand(mount, move |client| client.fell(&top, share, shares))
        };
        let mut removers: Vec<_> = mounts.iter().enumerate().map(start).collect();
        self.kill_soon("remove a tree, and kill", 0)?;
        self.rig.wait(std::time::Duration::MAX, |_| removers.iter_mut().all(|remover| remover.is_done()))?;
        let emptied = top.clone();
        self.rig.errand(survivor, move |client| client.empty(&emptied))?;
        if mounts.len() > 2 {
            let command =
                self.rig.start_administering(&["trash", "restore"], &mounts[1].root().join(&top))?;
            self.kill_soon("restore it, and kill", 1)?;
            self.rig.wait(PATIENCE, |_| command.exit_status().is_some())?;
        }
        // It fails if the first has left nothing to do.
        let command = self.rig.start_administering(&["trash", "restore"], &survivor.root().join(&top))?;
        self.rig.await_recoveries()?;
        self.rig.wait(PATIENCE, |_| command.exit_status().is_some())?;

        let after = self.rig.errand(survivor, move |client| client.survey(&read))?.unwrap_or_default();
        self.rig.remark(Promise::ComesBack, after == before, |_| {
            let differs = before.symmetric_difference(&after).next();
            format!("{top} differs in {differs:?} after `trash restore`\n{}", command.last_words())
        });
        self.rig.administer(&["trash", "disable"], &survivor.root().join(&top))?;
        self.rig
            .errand(survivor, move |client| {
                client.empty(&top)?;
                client.remove(&top, rustix::fs::AtFlags::REMOVEDIR)
            })
            .map(drop)
    }

    fn kill_soon(&mut self, what: &str, mount: usize) -> Result<()> {
        let victim = [self.mounts[mount].life];
        self.idle_some_ms(0..300)?;
        self.announce(what, &victim);
        self.rig.kill(&victim);
        self.rig.await_exits(&victim, Promise::NoHang)
    }
}
