//! A step stays small, however long the paths and however many the versions.

use super::*;

#[test]
fn a_listing_tells_of_long_paths_and_of_many_versions_in_small_steps() {
    const DEPTH: usize = 100;
    const FILES: usize = 300;
    on_volume(256 * MIB, async |rig| {
        let work = rig.mount().await.run(async |fs| {
            let (mut dir, name) = (show(fs, WEEK).await, "n".repeat(255));
            for _ in 0..DEPTH {
                dir = mkdir(fs, dir, &name).await;
            }
            let mut expected = Vec::new();
            for last in (0..FILES).flat_map(|number| [number.to_string(), "saved".to_owned()]) {
                let file = put(fs, dir, &last, b"").await.unwrap();
                fs.unlink(dir, last.as_bytes()).await.unwrap();
                expected.push((format!("{}/{last}", format!("/{name}").repeat(DEPTH)).into_bytes(), file));
            }
            let (path, action) = (names("show"), TrashAction::List);
            let query = TrashQuery { path, since: None, trusts_clocks: false, before: None, action };
            let (mut job, mut told) = (TrashJob::new(fs.root(), query).unwrap(), Vec::new());
            while !job.has_ended() {
                let item =
                    |event| if let TrashEvent::Listed(it) = event { Some((it.path, it.file)) } else { None };
                let step = Vec::from_iter(job.step(fs, &Root).await.unwrap().into_iter().filter_map(item));
                let bytes: usize = step.iter().map(|(path, _)| path.len()).sum();
                assert!(bytes as u64 <= MIB, "one step has told of {bytes} bytes");
                told.extend(step);
            }
            [&mut told, &mut expected].into_iter().for_each(|all| all.sort());
            assert!(told == expected);
        });
        work.await;
    });
}
