//! The host loses power: what the disk acknowledged must have left the page cache.
//!
//! The store lies on ext4 on a loop device. A copy of the device's image holds only what ext4 has really
//! written, so mounting the copy is booting after a power cut.

use std::path::Path;
use std::process::Command;

use allmend_disk::{Server, Settings};
use allmend_env::block_on;
use allmend_iscsi::{Options, Preempt, Swap};
use futures::future::try_join_all;
use tempfile::TempDir;

struct Mounted(TempDir);

impl Mounted {
    fn new(image: &Path) -> Mounted {
        let point = TempDir::new().unwrap();
        // No periodic commit may do the disk's work for it.
        run(Command::new("mount").args(["-o", "loop,commit=3600"]).arg(image).arg(point.path()));
        Mounted(point)
    }

    fn serve(&self) -> Server {
        Server::start(Settings::new(self.0.path().join("new/disk"), 200 << 40)).unwrap()
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        run(Command::new("umount").arg("--lazy").arg(self.0.path()));
    }
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

#[test]
#[ignore = "needs root and a loop device"]
fn acknowledged_writes_and_the_fence_survive_the_hosts_power_loss() {
    let dir = TempDir::new_in("/dev/shm").unwrap();
    let (image, after_the_cut) = (dir.path().join("image"), dir.path().join("copy"));
    run(Command::new("mkfs.ext4")
        .args(["-q", "-b", "4096", "-E", "lazy_itable_init=0"])
        .arg(&image)
        .arg("256M"));
    let offsets = || (1..=40).map(|index| index * ((4 << 40) + (1 << 20) - 512));
    let connect =
        async |server: &Server| allmend_iscsi::connect(&server.url(), Options::default()).await.unwrap();

    let host = Mounted::new(&image);
    let server = host.serve();
    block_on(async {
        let (disk, victim) = (connect(&server).await, connect(&server).await);
        disk.register(1).await.and(disk.reserve().await).and(victim.register(2).await).unwrap();
        try_join_all(offsets().map(|offset| disk.write(offset, vec![7; 64 << 10].into()))).await.unwrap();
        assert_eq!(disk.compare_and_write(0, &[0; 512], &[8; 512]).await, Ok(Swap::Done));
        assert_eq!(disk.preempt_and_abort(2).await, Ok(Preempt::Done));
    });
    run(Command::new("cp").arg(&image).arg(&after_the_cut));

    let host = Mounted::new(&after_the_cut);
    let server = host.serve();
    block_on(async {
        let disk = connect(&server).await;
        for offset in offsets() {
            assert!(disk.read(offset, 64 << 10).await.unwrap() == vec![7; 64 << 10]);
        }
        assert_eq!(disk.read(0, 512).await.unwrap(), vec![8; 512]);
        assert_eq!(disk.read_keys().await.unwrap(), [1]);
    });
}
