//! The contents of files.

use allmend_fs::{Allocate, Error, Seek, SetAttr, SetXattr, WriteAt};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::rig::*;

#[test]
fn writes_truncations_and_holes_from_two_nodes_agree_with_a_vector() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await];
        let mut random = SmallRng::seed_from_u64(7);
        for reach in [3000, 9000, 100_000, 3_000_000] {
            let file = nodes[0]
                .run(async move |fs| put(fs, fs.root(), &reach.to_string(), b"").await.unwrap())
                .await;
            let mut model = Vec::new();
            for step in 0..1500 {
                let (at, length) =
                    (random.random_range(0..reach), random.random_range(1..(reach / 3).min(20_000)));
                let (choice, end) = (random.random_range(0..100), (at + length) as usize);
                let data = noise(step, length);
                match choice {
                    0..70 => {
                        model.resize(model.len().max(end), 0);
                        model[at as usize..end].copy_from_slice(&data);
                    }
                    70..72 => model.resize(at as usize, 0),
                    72..82 => model.iter_mut().take(end).skip(at as usize).for_each(|byte| *byte = 0),
                    82..86 => model.resize(model.len().max(end), 0),
                    _ => {}
                }
                let node = &nodes[usize::from(random.random_ratio(1, 10))];
                let seen = node.run(async move |fs| {
                    let handle = fs.open(file).await.unwrap().0;
                    let allocate = async |how| fs.allocate(&handle, how, at, length).await.unwrap();
                    match choice {
                        0..70 => _ = fs.write(&handle, WriteAt::Offset(at), &data).await.unwrap(),
                        70..72 => {
                            _ = fs
                                .setattr(file, SetAttr { size: Some(at), ..SetAttr::default() })
                                .await
                                .unwrap()
                        }
                        72..82 => allocate(Allocate::Punch).await,
                        82..90 => allocate(Allocate::Reserve { keep_size: choice >= 86 }).await,
                        _ => return Some(contents(fs, file).await),
                    }
                    None
                });
                assert!(seen.await.is_none_or(|seen| seen == model), "step {step} within {reach} bytes");
            }
        }
    });
}

#[test]
fn a_file_of_terabytes_in_many_pieces_is_read_back_and_freed() {
    const STRIDE: u64 = 1 << 30;
    let report = on_volume(256 * MIB, async |rig| {
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        let file = writer.run(async |fs| {
            let handle = create(fs, fs.root(), "sparse").await.unwrap();
            for piece in 0..20_000 {
                fs.write(&handle, WriteAt::Offset(piece * STRIDE), &noise(piece, 100)).await.unwrap();
            }
            handle.file()
        });
        let file = file.await;
        let check = reader.run(async move |fs| {
            let handle = fs.open(file).await.unwrap().0;
            for piece in (1..19_999).step_by(37) {
                assert_eq!(fs.read(&handle, piece * STRIDE, 100).await.unwrap(), noise(piece, 100));
                assert_eq!(
                    fs.seek(&handle, Seek::Hole, piece * STRIDE).await.unwrap(),
                    piece * STRIDE + 4096
                );
                assert_eq!(fs.seek(&handle, Seek::Data, piece * STRIDE - 1).await.unwrap(), piece * STRIDE);
            }
            fs.setattr(file, SetAttr { size: Some(50), ..SetAttr::default() }).await.unwrap();
            fs.setattr(file, SetAttr { size: Some(2 * STRIDE), ..SetAttr::default() }).await.unwrap();
            assert_eq!(fs.read(&handle, 50, 50).await.unwrap(), vec![0; 50]);
            assert_eq!(fs.read(&handle, STRIDE, 100).await.unwrap(), vec![0; 100]);
            fs.unlink(fs.root(), b"sparse").await.unwrap();
        });
        check.await;
    });
    assert_eq!(report.usage.orphans, 0);
}

#[test]
fn extended_attributes_of_any_size_share_a_tree_with_inline_bytes() {
    on_volume(256 * MIB, async |rig| {
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        let sizes = [0, 1, 1200, 1201, 5000, 65536, 65536, 65536];
        let file = writer.run(async move |fs| {
            let file = put(fs, fs.root(), "file", &noise(9, 3000)).await.unwrap();
            for round in 0..2 {
                for (name, size) in sizes.into_iter().enumerate() {
                    fs.setxattr(file, &[name as u8 + 1], &noise(round, size), SetXattr::Either)
                        .await
                        .unwrap();
                }
            }
            file
        });
        let file = file.await;
        let check = reader.run(async move |fs| {
            assert_eq!(fs.listxattr(file).await.unwrap().len(), sizes.len());
            for (name, size) in sizes.into_iter().enumerate() {
                assert_eq!(fs.getxattr(file, &[name as u8 + 1]).await.unwrap(), noise(1, size));
            }
            assert!(matches!(fs.setxattr(file, &[1], b"", SetXattr::Create).await, Err(Error::Exists)));
            fs.removexattr(file, &[6]).await.unwrap();
            assert!(matches!(fs.getxattr(file, &[6]).await, Err(Error::NoAttribute)));
            assert_eq!(contents(fs, file).await, noise(9, 3000));
            fs.unlink(fs.root(), b"file").await.unwrap();
        });
        check.await;
    });
}

#[test]
fn a_corrupt_inode_fails_that_file_and_no_other() {
    on_volume(256 * MIB, async |rig| {
        let writer = rig.mount().await;
        let files =
            writer.run(async |fs| [put(fs, fs.root(), "a", b"a").await, put(fs, fs.root(), "b", b"b").await]);
        let [bad, good] = files.await.map(Result::unwrap);
        rig.kill(&writer);
        let reader = rig.mount().await;
        reader.run(async move |fs| assert_eq!(contents(fs, good).await, b"b")).await;
        let sound = rig.disk.peek(bad.block().offset(), 4096);
        rig.disk.poke(bad.block().offset() + 100, b"rot");
        let found = reader.run(async |fs| fs.lookup(fs.root(), b"a").await).await;
        assert!(matches!(found, Err(Error::Corrupt { block, .. }) if block == bad.block()));
        rig.disk.poke(bad.block().offset(), &sound);
    });
}

#[test]
fn a_reader_comes_to_the_end_of_a_log_that_other_nodes_append_to_without_pause() {
    use allmend_env::sleep;
    use std::time::Duration;
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await];
        let log = nodes[0].run(async |fs| put(fs, fs.root(), "log", b"first").await.unwrap()).await;
        let stop = std::rc::Rc::new(std::cell::Cell::new(false));
        let appenders = [1, 2].map(|index| {
            let stop = stop.clone();
            nodes[index].run(async move |fs| {
                let (handle, _) = fs.open(log).await.unwrap();
                while !stop.get() {
                    fs.write(&handle, WriteAt::End, b"line").await.unwrap();
                    sleep(Duration::from_micros(20)).await;
                }
            })
        });
        sleep(Duration::from_millis(100)).await;
        let cat = nodes[0].run(async move |fs| {
            let (handle, mut offset) = (fs.open(log).await.unwrap().0, 0);
            for reads in 1..200 {
                match fs.read(&handle, offset, 1 << 20).await.unwrap().len() {
                    0 => return Some(reads),
                    count => offset += count as u64,
                }
                sleep(Duration::from_millis(1)).await;
            }
            None
        });
        assert!(cat.await.is_some_and(|reads| reads < 20));
        stop.set(true);
        for appender in appenders {
            appender.await;
        }
    });
}
