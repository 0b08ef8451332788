//! Adding a LUN: whoever dies or dawdles at whichever step, no file is lost, and adding again finishes it.

use allmend_env::sim::{self, Fault};

use super::*;
use crate::growth::strike_at;

/// Each with how often it has been passed before, among three nodes.
const STEPS: [(&str, u32); 21] = [
    ("fs.luns.add.before_label", 0),
    ("fs.luns.add.before_sentinel", 0),
    ("fs.luns.add.before_order", 0),
    ("fs.luns.add.before_reaching", 0),
    ("fs.luns.add.before_reaching", 2),
    ("fs.luns.between_tables", 0),
    ("fs.luns.before_superblock", 0),
    ("fs.superblock.after_copy", 0),
    ("fs.grow.before_telling", 0),
    ("fs.grow.before_learning", 1),
    ("luns.before_register", 0),
    ("luns.before_register", 2),
    ("luns.before_proof", 0),
    ("luns.before_proof", 2),
    ("fs.luns.after_publishing", 0),
    ("fs.grow.before_format", 0),
    ("fs.grow.before_layout", 0),
    ("fs.superblock.after_copy", 1),
    ("fs.grow.before_opening", 0),
    ("fs.superblock.after_copy", 2),
    ("fs.grow.before_telling", 2),
];

fn is_at_work(node: &&Node) -> bool {
    node.host.is_running() && node.fs().cluster().why_stopped().is_none()
}

/// Has new files written until some lie on `array`.
async fn use_array(site: &Site, node: &Node, array: usize) {
    let before = site.written_bytes()[array];
    for _ in 0..200 {
        site.write_frames(node, 1).await;
        if site.written_bytes()[array] > before + 2 * FRAME_BYTES {
            return;
        }
    }
    panic!("no new data goes to the new LUN");
}

fn strike_each_step(luns: usize, fault: Fault) {
    for step in STEPS {
        on_luns((step, fault), luns, async |site| {
            site.make_nasty();
            let nodes = [site.mount().await, site.mount().await, site.mount().await];
            let writing = nodes.each_ref().map(|node| site.keep_writing(node));
            let (struck, tool) = (strike_at(step, fault), site.clone());
            machine().spawn(async move { tool.add(3, Some(6)).await });
            struck.await;
            sleep(Duration::from_secs(40)).await;
            drop(writing);
            site.add(3, Some(6)).await.unwrap();
            let volume = allmend_fs::read_superblock(&site.open().await.unwrap()).await.unwrap();
            assert_eq!((volume.luns(), volume.open_slots), (luns + 1, 6));
            assert!(nodes.iter().filter(is_at_work).count() >= 2);
            let node = nodes.iter().find(is_at_work).unwrap();
            use_array(site, node, 3).await;
            node.host.kill();
        });
    }
}

#[test]
fn a_second_lun_is_added_under_load_whoever_is_killed_at_whichever_step() {
    strike_each_step(1, Fault::Kill);
}

#[test]
fn a_third_lun_is_added_under_load_whoever_is_paused_until_fenced_at_whichever_step() {
    strike_each_step(2, Fault::PauseFor(Duration::from_secs(15)));
}

#[test]
fn a_volume_whose_addition_was_cut_short_is_sound_as_it_is() {
    for (step, luns) in STEPS[5..].iter().filter(|(_, passes)| *passes == 0).zip([1, 2].into_iter().cycle()) {
        on_luns(step, luns, async |site| {
            site.write_frames(&site.mount().await, 3).await;
            let (struck, tool) = (strike_at(*step, Fault::Kill), site.clone());
            machine().spawn(async move { tool.add(3, None).await });
            struck.await;
        });
    }
}

#[test]
fn nothing_changes_unless_every_node_reaches_the_new_lun_and_has_room_there() {
    on_luns((), 1, async |site| {
        let nodes = [site.mount().await, site.mount().await];
        let before = site.arrays[0].peek(0, 512);
        sim::cut(nodes[1].host, site.arrays[3].host());
        let refusal = site.add(3, None).await.unwrap_err().to_string();
        assert!(refusal.contains(&format!("node {} cannot use", nodes[1].fs().cluster().me())), "{refusal}");
        sim::mend_all();
        site.arrays[3].set_faults(Faults { registrations_max: 3, ..Faults::default() });
        assert!(site.add(3, None).await.unwrap_err().to_string().contains("raise the array's limit"));
        assert!(site.add(0, None).await.unwrap_err().to_string().contains("first LUN"));
        assert_eq!(site.arrays[0].peek(0, 512), before);

        site.arrays[3].set_faults(Faults::default());
        site.add(3, None).await.unwrap();
        use_array(site, &nodes[1], 3).await;
    });
}

#[test]
fn a_node_that_loses_the_new_lun_once_it_counts_withdraws() {
    on_luns((), 1, async |site| {
        let nodes = [site.mount().await, site.mount().await, site.mount().await];
        let (cut_off, array) = (nodes[2].host, site.arrays[3].host());
        sim::on_failpoint(move |_, step| {
            (step == "fs.luns.before_superblock").then(|| sim::cut(cut_off, array));
            None
        });
        site.add(3, None).await.unwrap();
        until("it has stopped", || nodes[2].fs().cluster().why_stopped().is_some()).await;
        use_array(site, &nodes[1], 3).await;
    });
}

#[test]
fn a_fencer_that_began_before_a_lun_was_added_fences_there_too() {
    on_luns((), 1, async |site| {
        let (node, victim) = (site.mount().await, site.mount().await);
        let disk = site.open().await.unwrap();
        let volume = allmend_fs::read_superblock(&disk).await.unwrap();
        let (name, key) =
            (victim.fs().cluster().me().to_string(), victim.fs().cluster().disk().registered_key());
        let trap = Trap::set("cluster.join.after_register", Fault::Delay(Duration::from_secs(2)));
        let fencing = env::spawn(async move { allmend_cluster::fence_by_order(&disk, &volume, &name).await });
        trap.sprung().await;
        site.add(3, None).await.unwrap();
        let keys = async || connect(&site.arrays[3]).await.read_keys().await.unwrap();
        assert!(keys().await.contains(&key.unwrap()));
        node.host.kill();
        fencing.await.unwrap();
        assert!(!keys().await.contains(&key.unwrap()));
    });
}

#[test]
fn any_lun_can_be_enlarged() {
    on_luns((), 3, async |site| {
        let (node, other) = (site.mount().await, site.mount().await);
        for luns in [&[1][..], &[0], &[0, 2]] {
            let before = node.run(async |fs| fs.statfs().await.unwrap().blocks).await;
            for lun in luns {
                site.arrays[*lun].enlarge(connect(&site.arrays[*lun]).await.capacity_bytes() + 100 * MIB);
            }
            node.run(async |fs| fs.grow(None).await.unwrap()).await;
            let gain = other.run(async |fs| fs.statfs().await.unwrap().blocks).await - before;
            assert!(gain * 4096 > luns.len() as u64 * 75 * MIB, "{gain}");
            site.write_frames(&other, 40).await;
        }
    });
}

#[test]
fn a_new_lun_gets_its_share_of_new_files_long_before_the_others_are_full() {
    on_luns((), 1, async |site| {
        site.arrays[1..].iter().zip([4, 4, 8]).for_each(|(array, gib)| array.enlarge(gib << 30));
        let blocks_before = site.mkfs(&[1, 2], false).await.unwrap().blocks;
        site.url.replace(site.url_of(1));
        let node = site.mount().await;
        site.add(3, None).await.unwrap();
        let on_new_lun = node.run(async move |fs| {
            let mut count = 0;
            for number in 0..200 {
                let file = create(fs, fs.root(), &number.to_string()).await.unwrap();
                fs.allocate(&file, allmend_fs::Allocate::Reserve { keep_size: true }, 0, 16 * MIB)
                    .await
                    .unwrap();
                count += u32::from(file.file().block().0 > blocks_before);
            }
            count
        });
        assert!(on_new_lun.await >= 10);
    });
}
