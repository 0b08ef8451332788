//! One incarnation of one node: a real `allmend mount`.

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::mount::{UnmountFlags, unmount};
use serde_json::Value;

use super::{Process, Signal, wait_for, wait_until};

/// Keeps a node from starting write-backs by the clock.
const NO_SAVING: &str = "fuse.stores.before_round hold";

pub struct Node {
    pub(super) process: Process,
    pub(super) mount: PathBuf,
    pub(super) failpoints: PathBuf,
}

impl Deref for Node {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

impl Node {
    /// Where it is mounted.
    pub fn root(&self) -> &Path {
        &self.mount
    }

    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.mount.join(path)
    }

    #[track_caller]
    pub fn wait_until_mounted(&self) {
        self.wait_for_log(allmend_rig::MOUNTED);
    }

    /// Replaces its failpoints with these lines of `name kill|stop|hold|sleep:MS [skip-count]`.
    pub fn set_failpoints(&self, table: &str) {
        self.load_failpoints(table, || {});
    }

    /// The same only for the successors that its supervisor will start.
    pub fn set_later_failpoints(&self, table: &str) {
        fs::write(&self.failpoints, table).unwrap();
    }

    /// Removes its failpoints, and resumes it if one has stopped it.
    pub fn clear_failpoints(&self) {
        self.load_failpoints("", || self.resume());
    }

    /// Sets these `failpoints`, and keeps the node from starting write-backs by the clock until they are replaced.
    ///
    /// A store dirties its page first, and is made only when its thread is back from the kernel. If a write-back begins in
    /// between, the store waits for it. So a test that holds up write-backs, and waits for a store, must first call this.
    pub fn hold_background_saves(&self, failpoints: &str) {
        self.lift_dirty_limit();
        let holds = || self.log().matches("failpoint fuse.stores.before_round\n").count();
        let before = holds();
        self.set_failpoints(&format!("{NO_SAVING}\n{failpoints}"));
        wait_until("the saves to be held", || holds() > before);
    }

    /// Some kernels allow a new mount no dirty page, so that a store may start its own write-back (`balance_dirty_pages`).
    pub fn lift_dirty_limit(&self) {
        let device = rustix::fs::stat(&self.mount).unwrap().st_dev;
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let suffix = if major == 0 { "" } else { "-fuseblk" };
        // A container may have no `/sys` that can be written to.
        _ = fs::write(format!("/sys/class/bdi/{major}:{minor}{suffix}/strict_limit"), "0");
    }

    /// The same, and any write-back that a call or a drop of pages starts is held before it reaches the file system.
    pub fn hold_write_backs(&self) {
        self.hold_background_saves("fuse.write_mapped.before_write hold");
    }

    fn load_failpoints(&self, table: &str, nudge: impl Fn()) {
        let loads = || self.log().matches("failpoints loaded").count();
        let before = wait_for("the first load of failpoints", || Some(loads()).filter(|&loads| loads > 0));
        fs::write(&self.failpoints, table).unwrap();
        self.signal_node(Signal::USR1);
        wait_for("failpoints to load", || {
            nudge();
            (loads() > before).then_some(())
        });
    }

    #[track_caller]
    pub fn wait_for_failpoint(&self, name: &str) {
        self.wait_for_log(&format!("failpoint {name}\n"));
    }

    /// Its counters. Reading them walks to the mount's root, which may itself cost a call.
    pub fn stats(&self) -> Value {
        let mut buffer = vec![0; 64 << 10];
        let len = rustix::fs::getxattr(&self.mount, allmend_fuse::STATS_ATTRIBUTE, &mut buffer[..]).unwrap();
        serde_json::from_slice(&buffer[..len]).unwrap()
    }

    /// One counter, by a path such as `/fuse/calls/lookup`.
    #[track_caller]
    pub fn counter(&self, path: &str) -> u64 {
        let stats = self.stats();
        stats
            .pointer(path)
            .and_then(Value::as_u64)
            .unwrap_or_else(|| panic!("no counter {path} in {stats:#}"))
    }

    pub fn free_bytes(&self) -> u64 {
        let usage = rustix::fs::statvfs(&self.mount).unwrap();
        usage.f_bfree * usage.f_frsize
    }

    /// `umount -l`, in every mount namespace.
    ///
    /// A namespace that was made meanwhile, by whichever program, has a copy of the mount, and the node rightly stays
    /// for as long as that does. Replacing the directory underneath detaches all the copies.
    #[track_caller]
    pub fn unmount(&self) {
        unmount(&self.mount, UnmountFlags::DETACH).unwrap();
        let fresh = self.mount.with_extension("fresh");
        fs::create_dir(&fresh).unwrap();
        fs::rename(fresh, &self.mount).unwrap();
    }

    /// `kill -9`, for a node that may fail to exit. Its connection is ended either way, so that the test does not hang.
    #[track_caller]
    pub fn kill_and_expect_exit(&self) {
        self.signal(Signal::KILL);
        let began = Instant::now();
        while self.exit_status().is_none() && began.elapsed() < Duration::from_secs(30) {
            std::thread::sleep(Duration::from_millis(10));
        }
        let has_ended = self.exit_status().is_some();
        _ = unmount(self.root(), UnmountFlags::FORCE);
        assert!(has_ended, "it is still there");
    }

    /// Leaves cleanly, by `SIGTERM`.
    #[track_caller]
    pub fn leave(&self) {
        let status = self.terminate();
        assert!(
            status.success(),
            "{} did not leave cleanly ({status}):\n{}",
            self.mount.display(),
            self.log()
        );
    }
}
