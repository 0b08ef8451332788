//! `mkfs` destroys nothing unasked, and nothing that is mounted.

use std::net::Ipv4Addr;

use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{Host, Sim};
use allmend_format::SECTOR_BYTES;
use allmend_fs::{Plan, VolumeError};

use crate::rig::*;

async fn mkfs(disk: &SimDisk, force: bool) -> Result<(), VolumeError> {
    let plan = Plan { slots: Some(2), journal_bytes: Some(4 * MIB) };
    allmend_fs::mkfs(&connect(disk).await, plan, force).await.map(drop)
}

fn disk_that_starts_with(bytes: &[u8]) -> SimDisk {
    let disk = SimDisk::start(Host::new("disk", Ipv4Addr::new(10, 0, 1, 1).into()), 256 * MIB);
    disk.poke(0, bytes);
    disk
}

#[test]
fn another_file_system_is_destroyed_only_by_force() {
    Sim::new(1).block_on(async {
        let mut sector = [0; SECTOR_BYTES];
        sector[..4].copy_from_slice(b"XFSB");
        let disk = disk_that_starts_with(&sector);
        assert!(mkfs(&disk, false).await.unwrap_err().to_string().contains("XFS"));
        assert_eq!(disk.peek(0, SECTOR_BYTES)[..], sector);
        mkfs(&disk, true).await.unwrap();
    });
}

#[test]
fn a_disk_of_noise_counts_as_blank() {
    Sim::new(1).block_on(async { mkfs(&disk_that_starts_with(&noise(1, 4 * MIB)), false).await.unwrap() });
}

#[test]
fn a_volume_that_has_lost_its_first_block_is_destroyed_only_by_force_and_once_its_nodes_are_dead() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        rig.disk.poke(0, &[0; SECTOR_BYTES]);
        assert!(matches!(mkfs(&rig.disk, false).await, Err(VolumeError::Occupied(_))));
        assert!(mkfs(&rig.disk, true).await.unwrap_err().to_string().contains("mounted"));
        node.run(async |fs| (put(fs, fs.root(), "file", b"kept").await.unwrap(), fs.sync().await.unwrap()))
            .await;
        rig.kill(&node);
        mkfs(&rig.disk, true).await.unwrap();
    });
}
