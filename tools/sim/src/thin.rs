//! The last act of some seeds: the storage behind the disk runs out while all nodes make files, and one of them dies.
//!
//! A call may be refused for want of room, and for nothing else. The files must then be deleted with no more storage.

use std::rc::Rc;

use allmend_env::sleep;
use allmend_fs::{Error, FileKind, Fs, IfExists, NewFile, Result, WriteAt};

use crate::dice::{self, between, one_in, pick, pick_any};
use crate::farm::Farm;
use crate::scenario::BLOCK;

const FILES_PER_NODE: usize = 12;

fn name(node: usize, number: usize) -> Vec<u8> {
    format!("thin{node}.{number}").into_bytes()
}

/// Has every node write until it is refused.
pub async fn fill_disk(farm: &Rc<Farm>) {
    farm.disk.set_backing_bytes(farm.disk.mapped_bytes() + pick(&[0, 8, 200]) * BLOCK);
    let (mounts, writers) = (farm.running(), Rc::new(()));
    for (node, mount) in mounts.iter().enumerate() {
        let (farm, fs, writer) = (farm.clone(), mount.fs().expect("it is running"), writers.clone());
        mount.host.spawn(async move {
            match write_files(&farm, &fs, node).await {
                Ok(()) | Err(Error::Disk(allmend_iscsi::Error::NoSpace | allmend_iscsi::Error::Fenced)) => {}
                Err(error) => assert!(matches!(error, Error::Stopped), "a full thin disk gave: {error}"),
            }
            drop(writer);
        });
    }
    if one_in(2) {
        sleep(dice::up_to_ms(&[2, 30])).await;
        pick_any(mounts).inspect(|mount| mount.host.kill());
    }
    farm.until("every call on the full disk has ended", || Rc::strong_count(&writers) == 1).await;
}

async fn write_files(farm: &Farm, fs: &Fs, node: usize) -> Result<()> {
    for number in 0..FILES_PER_NODE {
        let new = NewFile::of(FileKind::Regular, 0);
        let file = fs.create(farm.layout().yard, &name(node, number), new, IfExists::Fail).await?.1;
        fs.write(&file, WriteAt::End, &vec![1; (between(1..=20) * BLOCK) as usize]).await?;
        let flushed = fs.flush(&file).await;
        assert!(
            !matches!(flushed, Err(Error::Disk(allmend_iscsi::Error::NoSpace))),
            "a write that had returned was lost"
        );
        flushed?;
    }
    Ok(())
}

/// Removes whatever was made.
pub async fn empty_disk(farm: &Farm, fs: &Fs) -> Option<()> {
    for node in 0..farm.hosts.len() {
        for number in 0..FILES_PER_NODE {
            match fs.unlink(farm.layout().yard, &name(node, number)).await {
                Ok(_) | Err(Error::NotFound) => {}
                Err(Error::Stopped | Error::Disk(allmend_iscsi::Error::Fenced)) => return None,
                Err(error) => panic!("a deletion failed on a full thin disk: {error}"),
            }
        }
    }
    fs.sync().await.ok()
}
