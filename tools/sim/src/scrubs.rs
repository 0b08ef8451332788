//! An administrator who keeps scrubbing, amid the calls and the faults. The volume is sound, so any finding is false.

use allmend_scrub::{Walk, take_step};

use crate::dice::pick_any;
use crate::farm::Farm;

impl Farm {
    /// Has some node scrub the whole volume, until it fails or begins to leave.
    pub fn start_scrub(&self) {
        let Some(mount) = pick_any(self.running()) else { return };
        let (fs, scrubbing) = (mount.fs().expect("it is running"), mount.clone());
        tracing::info!("mount {} is to scrub", mount.number);
        mount.host.spawn(async move {
            let mut walk = Walk::default();
            while let Some(step) = walk.next_step().filter(|_| scrubbing.is_member()) {
                scrubbing.clients.update(|count| count + 1);
                let outcome = take_step(&fs, fs.root(), step).await;
                scrubbing.clients.update(|count| count - 1);
                let Ok(outcome) = outcome else { return };
                walk.advance(outcome);
                assert!(walk.damage.is_empty(), "a scrub has raised a false alarm: {:?}", walk.damage);
            }
            allmend_env::reached("a scrub has ended");
        });
    }
}
