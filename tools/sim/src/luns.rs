//! A volume on several LUNs, each of which is struck by itself. One may be added amid the calls.

use std::rc::Rc;

use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_fs::{Fs, Plan, VolumeError};
use allmend_iscsi::Options;
use allmend_luns::Connect;

use crate::dice::pick_any;
use crate::farm::Farm;

impl Farm {
    /// Every LUN, be it of the volume yet or not.
    pub fn disks(&self) -> impl Iterator<Item = &SimDisk> {
        [&self.disk].into_iter().chain(&self.further)
    }

    /// One to strike.
    pub fn any_disk(&self) -> SimDisk {
        let several = (!self.further.is_empty()).then(|| pick_any(self.disks())).flatten();
        several.unwrap_or(&self.disk).clone()
    }

    /// How the initiator called `name` reaches a LUN.
    pub fn connector(&self, name: &str) -> Connect {
        let (name, paths) = (name.to_owned(), self.scenario.paths);
        Rc::new(move |_, url| {
            let options = Options { initiator_name: name.clone(), paths, ..Options::default() };
            Box::pin(async move { allmend_iscsi::connect(&url.parse()?, options).await })
        })
    }

    /// Has `fs` take all the room that there is, and `slots`.
    pub async fn grow(&self, fs: &Fs, slots: Option<u16>) -> Result<(), VolumeError> {
        match self.newcomer.get() {
            Some(newcomer) => fs.add_lun(newcomer, slots).await,
            None => fs.grow(slots).await,
        }
    }

    /// Makes the volume. If it is to grow, the last LUN is only made ready for that.
    pub async fn make_volume(&self, plan: Plan) {
        const NAME: &str = "iqn.2027-01.sim:mkfs";
        let mut urls = Vec::from_iter(self.disks().map(|disk| disk.url().to_string()));
        // A node refuses to add one of LIO's, since it has one name for all its sessions here.
        let Faults { preempts_like_lio, restarts_like_lio, .. } = self.scenario.calm_disk;
        let adds = self.scenario.growths > 0 && !preempts_like_lio && !restarts_like_lio;
        let later = urls.pop_if(|_| adds && !self.further.is_empty());
        if urls.len() > 1 {
            let made = allmend_fs::mkfs_on(self.connector(NAME), &urls, plan, (false, false), (0, 0));
            made.await.expect("mkfs failed");
        } else {
            let disk = self.connect(NAME).await.expect("the disk is up");
            allmend_fs::mkfs(&disk, plan, false).await.expect("mkfs failed");
            disk.close();
        }
        if let Some(url) = later {
            let disk = self.connect(NAME).await.expect("the disk is up");
            let newcomer = allmend_fs::prepare_lun(&disk, &url, None, false, false).await;
            self.newcomer.get_or_init(|| newcomer.expect("the LUN is blank"));
        }
    }
}
