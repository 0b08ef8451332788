//! The volume in `several-luns/`: two LUNs that `mkfs` has striped, and a third that was added with a slot.

use super::*;

const LUNS: usize = 3;

/// Puts a few bytes on each LUN.
const SPREAD: &str = r#"
    fallocate -l 600M 0/spread
    for piece in $(seq 0 7 599); do echo $piece | dd of=0/spread bs=1M seek=$piece conv=notrunc status=none; done
"#;

fn disks() -> [Farm; LUNS] {
    let disks = [(); LUNS].map(|()| Farm::unformatted(Setup { size: "256M", ..Setup::default() }));
    disks.iter().for_each(|farm| fs::create_dir_all(farm.dir().join("mnt")).unwrap());
    disks
}

fn specimen(name: impl std::fmt::Display) -> PathBuf {
    specimens().join(format!("several-luns/{name}"))
}

#[test]
fn a_volume_on_several_luns_is_located_replayed_read_and_changed() {
    let disks = disks();
    for (index, farm) in disks.iter().enumerate() {
        let image = specimen(format_args!("{index}.qcow2"));
        farm.shell(&format!("qemu-img convert -n --target-is-zero -O raw {} {}", image.display(), lun(farm)));
    }
    let [farm, second, third] = &disks;
    farm.must(["lun", "locate", &farm.url(), &second.url(), &third.url()]);
    farm.mount(0);
    assert_eq!(farm.shell(LIST), fs::read_to_string(specimen("listing.txt")).unwrap());
    farm.shell("rm 0/spread; seq 9000 >0/new");
    farm.finish();
}

#[test]
#[ignore = "it adds a volume to the repository"]
fn freeze_a_volume_on_several_luns() {
    fs::create_dir(specimen("")).expect("a frozen volume is never replaced");
    let disks = disks();
    let [farm, second, third] = &disks;
    farm.must(["mkfs", &farm.url(), &second.url(), "--slots", "2", "--journal-size", "4M"]);
    let nodes = [0, 1].map(|node| farm.mount(node));
    farm.must(["lun", "add", &farm.url(), &third.url(), "--slots", "3"]);
    farm.shell(SPREAD);
    farm.shell(POPULATE);
    farm.shell("sync 0 1");
    nodes.iter().for_each(|node| node.kill());
    for (index, farm) in disks.iter().enumerate() {
        let image = specimen(format_args!("{index}.qcow2"));
        farm.shell(&format!(
            "qemu-img convert -c -f raw -O qcow2 -o cluster_size=4096 {} {}",
            lun(farm),
            image.display()
        ));
    }
    farm.mount(0);
    fs::write(specimen("listing.txt"), farm.shell(LIST)).unwrap();
}
