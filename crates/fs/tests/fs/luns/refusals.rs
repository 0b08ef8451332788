//! A LUN that is not the volume's own as it left it is refused by name, before anything is written.

use allmend_format::Superblock;
use allmend_format::luns::Label;

use super::*;

fn mixed_repair() -> allmend_fsck::Options {
    allmend_fsck::Options { repair: true, mixed_luns: true, ..Default::default() }
}

impl Site {
    /// The same two LUNs, and as arrays 2 and 3 their copies, which have kept their names. It goes by the copy of the first.
    fn with_namesakes(&self) -> Self {
        let (originals, url) = (&self.arrays[..2], Rc::default());
        let copies = originals.iter().map(|array| array.namesake(machine()));
        let site = Self { arrays: originals.iter().cloned().chain(copies).collect(), url, ..self.clone() };
        (0..2).for_each(|lun| site.restore(2 + lun, &site.snapshot(lun)));
        site.url.replace(site.url_of(2));
        site
    }

    async fn locate(&self, url: String) -> Result<(), VolumeError> {
        allmend_fs::locate_luns(&self.open().await?, &[url]).await
    }

    /// The URL of `array` through only one of its controllers.
    fn url_through(&self, array: usize, controller: usize) -> String {
        let mut url = self.arrays[array].url();
        url.addresses = vec![url.addresses[controller].clone()];
        url.to_string()
    }
}

#[test]
fn data_and_journals_are_spread_evenly_and_a_mount_needs_only_the_first_url() {
    on_luns((), 3, async |site| {
        let before = site.written_bytes();
        let nodes = [site.mount().await, site.mount().await];
        for node in &nodes {
            site.write_frames(node, 80).await;
        }
        let written = Vec::from_iter((0..3).map(|lun| site.written_bytes()[lun] - before[lun]));
        assert!(written.iter().all(|bytes| *bytes > written.iter().sum::<u64>() / 5), "{written:?}");
        let (volume, disk) = (nodes[0].fs().cluster().superblock().clone(), site.open().await.unwrap());
        let table = Luns::of(&disk).unwrap().table().unwrap();
        let lun_of = |slot| table.locate(volume.journal_area(slot).start, 1).unwrap().lun;
        assert_eq!(std::collections::BTreeSet::from_iter(volume.all_slots().map(lun_of)).len(), 3);
    });
}

#[test]
fn a_lun_that_is_missing_blank_or_swapped_is_refused() {
    on_luns((), 3, async |site| {
        site.write_frames(&site.mount().await, 10).await;
        site.unmount_all().await;
        site.arrays[2].crash();
        site.expect_refusal(&["LUN 2", &site.url_of(2), "is missing"]).await;
        site.arrays[2].restart();

        let (one, two) = (site.snapshot(1), site.snapshot(2));
        site.restore(1, &site.snapshot(4));
        site.expect_refusal(&["LUN 1", &site.url_of(1), "has no label"]).await;
        site.restore(1, &two);
        site.restore(2, &one);
        site.expect_refusal(&["LUN 1", &site.url_of(1), "is really LUN 2"]).await;
        site.restore(1, &one);
        site.restore(2, &two);
    });
}

#[test]
fn a_lun_of_another_volume_is_refused_and_so_is_a_further_lun_in_the_place_of_the_first() {
    on_luns((), 2, async |site| {
        let (own, other) = (site.snapshot(1), site.mkfs(&[3, 4], false).await.unwrap().volume.to_string());
        site.restore(1, &site.snapshot(4));
        site.expect_refusal(&["LUN 1", "is really LUN 1 of volume", &other]).await;
        site.restore(1, &site.snapshot(3));
        site.expect_refusal(&["LUN 1", "is really the first LUN of volume", &other]).await;
        site.restore(1, &own);

        site.url.replace(site.url_of(1));
        site.expect_refusal(&["is LUN 1 of volume", "name the volume's first LUN"]).await;
        site.url.replace(site.url_of(0));
    });
}

#[test]
fn a_lun_that_is_put_back_to_an_old_copy_is_refused_after_an_unmount_and_after_a_crash() {
    for (lun, crashes) in [(0, false), (2, false), (0, true), (1, true)] {
        on_luns((lun, crashes), 3, async |site| {
            let node = site.mount().await;
            site.write_frames(&node, 5).await;
            let old = site.snapshot(lun);
            site.write_frames(&node, 10).await;
            if crashes {
                sleep(Duration::from_millis(300)).await;
                node.host.kill();
            }
            site.unmount_all().await;
            sleep(Duration::from_secs(1)).await;
            let new = site.snapshot(lun);
            site.restore(lun, &old);
            site.expect_refusal(&[&format!("LUN {lun} ({}) has been put back", site.url_of(lun))]).await;
            let listed = Luns::of(&site.open().await.unwrap()).unwrap().survey(0).await;
            assert!(listed.iter().all(|it| it.problem.is_some() == (it.index == lun)), "{listed:?}");
            site.restore(lun, &new);
        });
    }
}

#[test]
fn all_luns_put_back_to_one_moment_mount_wherever_the_count_was() {
    for step in ["luns.tick.after_first", "luns.tick.before_settling"] {
        on_luns(step, 3, async |site| {
            let node = site.mount().await;
            site.write_frames(&node, 5).await;
            Trap::set(step, allmend_env::sim::Fault::Kill).sprung().await;
            let (old, frames) = ([0, 1, 2].map(|lun| site.snapshot(lun)), site.frames.borrow().clone());
            site.write_frames(&site.mount().await, 5).await;
            site.unmount_all().await;
            old.iter().enumerate().for_each(|(lun, old)| site.restore(lun, old));
            site.frames.replace(frames);
        });
    }
}

#[test]
fn a_repair_makes_one_volume_of_luns_from_different_times_if_it_is_told_to() {
    on_luns((), 3, async |site| {
        site.write_frames(&site.mount().await, 5).await;
        site.unmount_all().await;
        let old = site.snapshot(1);
        site.mount().await;
        site.unmount_all().await;
        site.restore(1, &old);
        site.expect_refusal(&["--mixed-luns"]).await;
        assert!(site.fsck(mixed_repair()).await.unwrap().remaining.unwrap().is_empty());
    });
}

#[test]
fn mkfs_takes_no_lun_that_is_in_use_or_named_twice_and_then_writes_to_none() {
    on_luns((), 2, async |site| {
        let refusal = async |arrays: &[usize], force| site.mkfs(arrays, force).await.unwrap_err().to_string();
        let node = site.mount().await;
        site.write_frames(&node, 2).await;
        assert!(refusal(&[3, 4, 3], false).await.contains("same as LUN 0"));
        let of_used = refusal(&[3, 1], false).await;
        assert!(
            of_used.contains(&site.url_of(1)) && of_used.contains("a LUN of an Allmend volume"),
            "{of_used}"
        );
        assert!(refusal(&[3, 1], true).await.contains("nodes are registered there"));
        assert!(refusal(&[3, 0], true).await.contains("mounted by"));
        assert_eq!(site.written_bytes()[3..], [0, 0]);
        let urls = [site.url_of(3), site.url_of(1)];
        let forced = allmend_fs::mkfs_on(connector(), &urls, PLAN, (true, true), (0, 0)).await;
        assert!(forced.unwrap_err().to_string().contains("still writes its heartbeat"));
        site.write_frames(&node, 2).await;
    });
}

#[test]
fn a_copy_of_the_first_lun_never_reaches_the_originals_others_and_a_copy_of_all_can_be_located() {
    on_luns((), 2, async |site| {
        site.write_frames(&site.mount().await, 10).await;
        site.unmount_all().await;
        site.restore(3, &site.snapshot(0));
        site.restore(4, &site.snapshot(1));
        site.url.replace(site.url_of(3));
        site.expect_refusal(&["LUN 0", "a copy", "allmend lun locate"]).await;
        let locate = async |array| allmend_fs::locate_luns(&site.open().await?, &[site.url_of(array)]).await;
        let before = site.written_bytes();
        assert!(locate(1).await.unwrap_err().to_string().contains("LUN 1 is the original's"));
        locate(4).await.unwrap();
        site.finish().await;
        assert_eq!(site.written_bytes()[..2], before[..2]);
        site.url.replace(site.url_of(0));
    });
}

#[test]
fn a_copy_of_the_first_lun_that_has_kept_its_name_is_refused_whether_or_not_the_original_answers() {
    on_luns((), 2, async |original| {
        original.write_frames(&original.mount().await, 10).await;
        original.unmount_all().await;
        let site = original.with_namesakes();
        let keys = site.arrays[1].saved_reservations();
        site.expect_refusal(&["LUN 0", &site.url_of(2), "this one is a copy", "allmend lun locate"]).await;
        site.arrays[0].power_off();
        site.expect_refusal(&["LUN 0", &site.url_of(2), "does not show", "allmend lun locate"]).await;
        site.arrays[0].restart();
        assert_eq!(site.arrays[1].saved_reservations(), keys);

        // Once the original has been used, the copy looks as if it had been put back.
        original.write_frames(&original.mount().await, 1).await;
        original.unmount_all().await;
        site.expect_refusal(&[&format!("LUN 0 ({})", site.url_of(2)), "old copy"]).await;
        let before = site.written_bytes();
        assert!(site.fsck(mixed_repair()).await.unwrap_err().contains("this one is a copy"));
        assert_eq!(site.written_bytes(), before);
    });
}

#[test]
fn copies_that_have_kept_their_names_can_be_located_together_and_not_among_the_originals() {
    on_luns((), 2, async |original| {
        original.write_frames(&original.mount().await, 10).await;
        original.unmount_all().await;
        let site = original.with_namesakes();
        let before = site.written_bytes();
        let without_unit = format!("iscsi://{}", site.arrays[1].address());
        for url in [site.url_of(1), without_unit] {
            assert!(site.locate(url).await.unwrap_err().to_string().contains("LUN 1 is the original's"));
        }
        assert_eq!(site.written_bytes(), before);
        site.locate(site.url_of(3)).await.unwrap();
        site.finish().await;
        assert_eq!(site.written_bytes()[..2], before[..2]);
    });
}

#[test]
fn a_first_lun_whose_address_has_changed_is_located_and_the_others_stay() {
    on_luns((), 2, async |original| {
        original.write_frames(&original.mount().await, 10).await;
        original.unmount_all().await;
        let site = original.with_namesakes();
        site.arrays[0].crash();
        site.locate(site.url_of(1)).await.unwrap();
        original.url.replace(site.url_of(2));
    });
}

#[test]
fn the_first_lun_is_mounted_through_a_portal_that_the_table_lacks_also_while_the_tables_is_down() {
    on_controllers((), 2, 2, async |site| {
        site.url.replace(site.url_through(0, 0));
        site.locate(site.url_of(1)).await.unwrap();
        site.url.replace(site.url_through(0, 1));
        site.write_frames(&site.mount().await, 2).await;
        site.arrays[0].set_controller(0, allmend_disk::ControllerState::Dead);
        site.write_frames(&site.mount().await, 2).await;
        // With no node at work, it takes a URL that names the table's portal too.
        site.unmount_all().await;
        site.url.replace(site.url_of(0));
    });
}

#[test]
fn one_damaged_copy_of_the_superblock_the_table_or_a_label_is_found_and_mended() {
    on_luns((), 3, async |site| {
        site.write_frames(&site.mount().await, 5).await;
        site.unmount_all().await;
        let volume = Superblock::decode(&site.arrays[0].peek(0, 512)).unwrap();
        let on_first = [0, volume.copy_offset_on_first_lun()].into_iter().chain(volume.lun_table_offsets());
        for (lun, offset) in on_first.map(|at| (0, at)).chain(Label::OFFSETS.map(|at| (2, at))) {
            let sound = site.arrays[lun].peek(offset, 512);
            site.arrays[lun].poke(offset + 20, b"damage");
            assert!(!site.fsck(Default::default()).await.unwrap().is_clean(), "{lun} {offset}");
            site.fsck(allmend_fsck::Options { repair: true, ..Default::default() }).await.unwrap();
            assert_eq!(site.arrays[lun].peek(offset, 512), sound);
        }
        site.arrays[0].poke(volume.tick_offset(), b"damage");
    });
}
