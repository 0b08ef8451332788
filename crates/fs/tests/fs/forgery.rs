//! Nothing that a user can write passes for metadata.
//!
//! The forger has the format's own library, and knows everything about the volume but its secrets. Each
//! attack is also made with the true key, and must then succeed, which shows that only the key was missing.

use std::time::Duration;

use allmend_format::inode::FileKind;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, BlockKind, SEAL_BYTES, SealKey, Superblock};
use allmend_fs::{Error, FileId, Fs, Plan, WriteAt};
use allmend_fsck::{Options, Target};

use crate::rig::{MIB, Rig, connect, create, find, on_volume, put};

const GUESSED_KEY: SealKey = SealKey([0; 16]);
const CARRIER_BLOCKS: u64 = 32;

fn superblock(rig: &Rig) -> Superblock {
    Superblock::decode(&rig.disk.peek(0, BLOCK_BYTES)).unwrap()
}

/// A set-user-ID program of root's.
fn forged_inode(volume: &Superblock, key: SealKey, file: FileId) -> Vec<u8> {
    let mut block = Block::new(BlockKind::Inode, volume.volume, file.block(), file.into());
    block.inode_mut().mode = (FileKind::Regular.mode_bits() | 0o4777).into();
    block.inode_mut().links = 1.into();
    block.sealed(key).into()
}

/// Deletes some files, and fills a new one until its data has the block of one of them. Then forges that
/// one's inode there. Returns the carrier and the deleted file.
async fn plant_inode(rig: &Rig, key: SealKey) -> (FileId, FileId) {
    let (volume, disk, node) = (superblock(rig), rig.disk.clone(), rig.mount().await);
    let plant = async move |fs: &Fs| {
        let carrier = create(fs, fs.root(), "carrier").await.unwrap();
        let mut deleted = Vec::new();
        for name in (0..CARRIER_BLOCKS).map(|number| number.to_string()) {
            deleted.push(put(fs, fs.root(), &name, b"").await.unwrap());
        }
        for name in (0..CARRIER_BLOCKS).map(|number| number.to_string()) {
            fs.unlink(fs.root(), name.as_bytes()).await.unwrap();
        }
        let victim = deleted[deleted.len() / 2];
        let forged = forged_inode(&volume, key, victim);
        for _ in 0..100 {
            allmend_env::sleep(Duration::from_secs(1)).await;
            fs.write(&carrier, WriteAt::End, &forged.repeat(CARRIER_BLOCKS as usize)).await.unwrap();
            fs.flush(&carrier).await.unwrap();
            if disk.peek(victim.block().offset(), BLOCK_BYTES) == forged {
                return (carrier.file(), victim);
            }
        }
        panic!("the deleted inode's block was never used for data");
    };
    let planted = node.run(plant).await;
    rig.unmount(&node).await;
    planted
}

#[test]
fn the_id_of_a_deleted_file_does_not_lead_to_an_inode_that_a_user_wrote() {
    let look_through_old_id = |knows_key: bool| {
        let mut seen = None;
        on_volume(256 * MIB, async |rig| {
            let key = if knows_key { superblock(rig).seal_key } else { GUESSED_KEY };
            let (_, deleted) = plant_inode(rig, key).await;
            seen = Some(rig.mount().await.run(async move |fs| fs.getattr(deleted).await.map(drop)).await);
        });
        seen.unwrap()
    };
    assert!(look_through_old_id(true).is_ok());
    assert!(matches!(look_through_old_id(false), Err(Error::Stale)));
}

#[test]
fn a_repair_does_not_rescue_an_inode_that_a_user_wrote() {
    let is_rescued = |knows_key: bool| {
        let mut is_rescued = false;
        on_volume(256 * MIB, async |rig| {
            let key = if knows_key { superblock(rig).seal_key } else { GUESSED_KEY };
            let (carrier, forged) = plant_inode(rig, key).await;
            rig.disk.poke(carrier.block().offset(), &[0; BLOCK_BYTES]);
            let repair = Options { repair: true, ..Options::default() };
            assert!(allmend_fsck::check(&connect(&rig.disk).await, repair).await.unwrap().is_sound());
            let search = async move |fs: &Fs| match find(fs, fs.root(), "lost+found").await {
                Some(dir) => find(fs, dir, &format!("#{forged}")).await.is_some(),
                None => false,
            };
            is_rescued = rig.mount().await.run(search).await;
        });
        is_rescued
    };
    assert_eq!([true, false].map(is_rescued), [true, false]);
}

/// Where a volume ended before it grew, files may have their data.
#[test]
fn a_repair_does_not_take_a_users_superblock_for_the_copy() {
    on_volume(512 * MIB, async |rig| {
        let (sound, old_end) = (rig.disk.peek(0, BLOCK_BYTES), 256 * MIB);
        let mut forged = Superblock::plan(old_end, Plan::default(), || 0).unwrap();
        forged.volume = superblock(rig).volume;
        rig.disk.poke(forged.copy_addr().offset(), &forged.encode());
        rig.disk.poke(100, b"damage");
        let repair = Options { repair: true, old_disk_bytes: Some(old_end), ..Options::default() };
        let outcome = allmend_fsck::check(&connect(&rig.disk).await, repair).await;
        assert!(matches!(outcome, Err(allmend_fsck::Error::UnprovenCopy)), "{outcome:?}");
        rig.disk.poke(0, &sound);
    });
}

#[test]
fn inspect_shows_no_secret_and_no_seal_even_of_a_stray_or_damaged_block() {
    on_volume(256 * MIB, async |rig| {
        let (volume, disk) = (superblock(rig), connect(&rig.disk).await);
        let inode = rig.disk.peek(volume.root().block().offset(), BLOCK_BYTES);
        let secrets = [&volume.secret[..], &volume.name_key, &volume.seal_key.0, &inode[..SEAL_BYTES]];
        let spare = BlockAddr(volume.copy_addr().0 - 1);
        for original in [volume.encode().to_vec(), inode.clone()] {
            for flipped in 0..128 {
                let mut stray = original.clone();
                stray[flipped] ^= 1;
                rig.disk.poke(spare.offset(), &stray);
                let mut shown = Vec::new();
                allmend_fsck::inspect(&disk, Target::Block(spare), &mut shown).await.unwrap();
                let shown = String::from_utf8(shown).unwrap();
                for piece in secrets.iter().flat_map(|secret| secret.chunks(4)) {
                    let digits: Vec<_> = piece.iter().map(|byte| format!("{byte:02x}")).collect();
                    assert!(!shown.contains(&digits.join(" ")), "{shown}");
                }
            }
        }
    });
}
