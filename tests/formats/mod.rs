//! Every later version must read the volumes in this directory. **Never change or remove one.**
//!
//! Each is an image of a whole disk, and beside it is a listing of all that a program saw there. It was taken just
//! after its nodes were killed, so it has journals to replay and an orphan to free. A `.faults` file names the sectors
//! that its disk could not read or write.
//!
//! | volume | what it adds |
//! |---|---|
//! | `format-2` | files of every kind |
//! | `format-2-worn` | unfinished holes, a growth, a spare in use, a moved control sector and the superblock's stand-in |
//! | `format-2-worn-half-repaired` | the mark of an unfinished repair |
//! | `format-2-features` | `stated-leases` and a heartbeat's terms, `drain-marks` and a mark, `sector-bypass` and a bypass, `retired-blocks` and such a block |
//! | `format-2-features-half-repaired` | those features with the mark of an unfinished repair |
//! | `format-2-quotas` | `quotas`, and one on `shots` whose counters are in the journals; the flags of `racks` and `early-fences` |
//! | `format-2-quotas-half-repaired` | those with the mark of an unfinished repair |
//! | `format-2-checksums` | `checksums` in roots and in leaves, some of them unknown, and a file whose data fails one |
//! | `format-2-strong-checksums` | `strong-sums`, and a damaged block whose overwrite a crash has cut short; `table-copy` |
//! | `format-2-trash` | `trash`, and one on `attic` that has a tree, and a name of a file that has another |
//! | `format-2-trash-half-repaired` | those with the mark of an unfinished repair |
//! | `format-2-flags` | `file-flags`, and files that have each |
//! | `format-2-wide` | over 1,024 slots, the traits of `racks`, and the terms of `early-fences` |
//! | `release-0.2.0-quotas` | all that the program of that release writes: its journals, quotas, a trash and sums that it held in memory |
//! | `release-e0fb3075-quotas-spare` | the same of that commit, with a spare in use and the table's copies beside it |
//! | `format-2-quotas-spare` | `separate-copies` with a spare in use; `adopted-removals` and such a record |
//! | `format-2-retained` | `retained-locks`, its trait, and a node that is retained |
//! | `several-luns/` | a table of LUNs, labels and ticks |
//!
//! When the format gains a feature, teach `freeze_a_volume` to use it, and add a volume:
//!
//! ```text
//! ALLMEND_FREEZE=NAME cargo test -p allmend --test system freeze_a_volume -- --ignored
//! ```

mod luns;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::common::*;
use allmend_format::slot::{Control, Heartbeat};
use allmend_format::view::Head;
use allmend_format::{BLOCK_BYTES, Feature, Features, InSector, Plan, SECTOR_BYTES, Slot, Superblock};

/// How the name of a volume ends that was frozen in the middle of a repair.
const HALF_REPAIRED: &str = "-half-repaired";

/// A blank disk of the size that `image` has in its header.
fn disk_for(image: &Path) -> Farm {
    let bytes = u64::from_be_bytes(fs::read(image).unwrap()[24..32].try_into().unwrap());
    Farm::unformatted(Setup { size: bytes.to_string().leak(), ..Setup::default() })
}

/// Makes something of every kind. Node 1 takes some locks, so that those blocks go home. The rest stay in the journal.
const POPULATE: &str = r#"
    mkdir -p 0/shots/010 0/wide; cd 0
    : >empty; echo 'a few bytes, in the inode' >inline; seq 20000 >blocks
    for piece in $(seq 0 2 500); do echo $piece | dd of=sparse bs=4096 seek=$piece conv=notrunc status=none; done
    fallocate -l 1M unwritten; echo middle | dd of=unwritten bs=4096 seek=100 conv=notrunc status=none
    for name in $(seq 200); do ln inline wide/a-name-long-enough-to-need-several-blocks-$name; done
    ln -s shots/010 symlink; mkfifo fifo; mknod device c 1 3; touch "$(printf 'n%.0s' $(seq 255))"
    setfattr -n user.small -v pixels blocks; setfattr -n user.large -v "$(seq -s. 1500)" blocks
    setfacl -m u:7012:rw,g:7000:r inline; setfacl -dm g:7000:rwx shots
    chown 7012:7000 shots/010; chmod 2775 shots/010; touch -d '2001-02-03 04:05:06.789 UTC' empty
    cd ..; cat 1/blocks 1/inline >/dev/null
    seq 3000 >1/shots/010/frame.part; mv 1/shots/010/frame.part 1/shots/010/frame; echo more >>0/blocks
"#;

/// Makes two files that are to get `HOLES`, and beside each what it must then read as.
const BEFORE_HOLES: &str = r#"
    cd 0; seq 9000 >zeroed
    for piece in $(seq 0 2 400); do printf %4000s $piece | dd of=punched bs=4096 seek=$piece conv=notrunc status=none; done
    cp punched punched.due; dd if=/dev/zero of=punched.due bs=1000 seek=1 count=1638 conv=notrunc status=none
    cp zeroed zeroed.due; dd if=/dev/zero of=zeroed.due bs=1000 seek=1 count=30 conv=notrunc status=none
"#;

/// Has both nodes put something in the trash.
const DISCARD: &str = r#"
    mkdir -p 0/attic/old/take; seq 5000 >0/attic/old/take/frame; echo kept >0/attic/master; ln 0/attic/master 0/attic/old
    rm 1/attic/old/take/frame; rm -r 0/attic/old
"#;

/// What each node is killed in.
const HOLES: [[&str; 4]; 2] =
    [["--punch-hole", "-o1000", "-l1638000", "punched"], ["--punch-hole", "-o1000", "-l30000", "zeroed"]];

/// Lists all that a program can see, but for inode numbers and the sizes of directories.
const LIST: &str = r#"
    export LC_ALL=C TZ=UTC; cd 0
    find . -type d -printf '%p %M %U:%G %T+\n' -o -printf '%p %M %U:%G %T+ %n %s %l\n' | grep -v ^./wide/ | sort
    stat -c '%n %t:%T' device; ls wide | cksum
    find . -type f -not -path './wide/*' | sort | xargs cksum
    find . -not -path './wide/*' | sort | xargs getfattr -hd -m - -e base64 | cut -c1-200
    getfattr --only-values -n user.large blocks | cksum
"#;

/// Of the file `damaged`, which has to go before a listing.
const DAMAGED_BLOCK: u64 = 3;
const REMOVE_DAMAGED: &str = "rm 0/damaged; touch -d @0 0";

fn specimens() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/formats")
}

pub fn lun(farm: &Farm) -> String {
    format!("{}/iqn.2026-01.org.allmend:disk/0", farm.url())
}

pub fn set_fault(farm: &Farm, fault: &str) {
    farm.must(["disk", "faults", "--dir", farm.dir().join("disk").to_str().unwrap(), fault]);
}

const READS: &str = r#""reads":true,"writes":false"#;
const WRITES: &str = r#""reads":false,"writes":true"#;
const BOTH: &str = r#""reads":true,"writes":true"#;

/// The fault that makes each of `sectors`, given by its offset, fail those commands.
fn bad_sectors(sectors: &[(u64, &str)]) -> String {
    let range =
        |(offset, fails): &(u64, &str)| format!(r#"{{"offset":{offset},"bytes":{SECTOR_BYTES},{fails}}}"#);
    format!("bad_ranges=[{}]", Vec::from_iter(sectors.iter().map(range)).join(","))
}

/// To have the disk fail sector 0 would show that too, but would cost every command ten seconds.
fn expect_stand_in_in_its_place(farm: &Farm, image: &Path) {
    let raw = farm.dir().join("raw");
    farm.shell(&format!("qemu-img dd -O raw bs=1M count=4 if={} of={}", image.display(), raw.display()));
    let bytes = fs::read(raw).unwrap();
    if Superblock::decode(&bytes[..BLOCK_BYTES]).unwrap().is_moved() {
        assert_eq!(bytes[Superblock::STAND_IN_OFFSET as usize..][..SECTOR_BYTES], bytes[..SECTOR_BYTES]);
    }
}

#[track_caller]
fn repair(farm: &Farm, options: &[&str]) {
    let outcome = farm.run([&["fsck", &farm.url(), "--repair"], options].concat());
    assert_eq!(outcome.status.code(), Some(1), "{}", outcome.output);
}

/// Has the edge of a hole go bad while no spare can be written. Gives the offset of the block that is retired for it.
fn retire_a_block(farm: &Farm, layout: &Superblock) -> u64 {
    fs::write(farm.mount(0).path("relocated"), [b'r'; 3 * BLOCK_BYTES]).unwrap();
    farm.unmount_all();
    let edge = first_block_of(farm, "/relocated").offset();

    farm.mount(0);
    let call = begin_hole(farm, 0, ["--punch-hole", "-o1000", "-l9000", "relocated"]);
    let spares = layout.spare_area();
    let ranges = [(edge, SECTOR_BYTES as u64), (spares.start, spares.end - spares.start)]
        .map(|(offset, bytes)| format!(r#"{{"offset":{offset},"bytes":{bytes},{WRITES}}}"#));
    set_fault(farm, &format!("bad_ranges=[{}]", ranges.join(",")));
    farm.node(0).clear_failpoints();
    assert!(call.wait().success());
    farm.node(0).wait_for_log("being taken out of use");
    set_fault(farm, "bad_ranges=[]");
    farm.unmount_all();
    edge
}

/// Starts `fallocate` with the options and the file in `hole`, and holds it once the hole has been recorded.
fn begin_hole(farm: &Farm, node: usize, hole: [&str; 4]) -> Process {
    // The first write only tries the edges. The second would zero them.
    farm.node(node).set_failpoints("fs.write_back.before_data hold 1");
    let mut fallocate = Command::new("fallocate");
    fallocate.args(&hole[..3]).arg(farm.path(node, hole[3]));
    let call = farm.start(fallocate);
    farm.node(node).wait_for_failpoint("fs.write_back.before_data");
    call
}

/// The root lies in a spare, which only the table's copies show now.
fn expect_root_without_the_tables_block(farm: &Farm, image: &Path) {
    farm.unmount_all();
    let layout = Superblock::decode(&fs::read(farm.dir().join("raw")).unwrap()[..BLOCK_BYTES]).unwrap();
    let [first, second] = layout.remap_copy_offsets(false);
    let lost = [layout.remap_table_offset(), first, second, layout.root().block().offset()];
    set_fault(farm, &bad_sectors(&lost.map(|offset| (offset, BOTH))));
    farm.mount(0);
    farm.must(["trash", "restore", farm.path(0, "attic/last").to_str().unwrap()]);
    farm.shell("seq 9000 | cmp - 0/new; test $(cat 0/attic/last) = pixels");
    set_fault(farm, fs::read_to_string(image.with_extension("faults")).unwrap().trim());
}

/// A flag alone would not show that a later version still reads what its feature writes.
fn expect_features_in_use(disk: &[u8], superblock: &Superblock) {
    let sector = |offset: u64| disk[offset as usize..].first_chunk().unwrap();
    let (volume, slot) = (superblock.volume, Slot(1));
    assert!(superblock.features.contains(Features::OF_NEW_VOLUMES));
    assert_eq!(Head::decode(sector(superblock.view_offset(0)), volume, 0).unwrap().bypasses.len(), 1);
    let control = Control::decode(sector(superblock.control_offset(slot)), volume, slot.0).unwrap();
    assert!(control.drains.is_draining().is_some());
    let terms = Heartbeat::decode(sector(superblock.heartbeat_offset(slot)), volume, slot.0).unwrap().terms;
    assert!(terms.lease_ms > 0 && terms.watchdog.is_some());
}

#[test]
fn the_volumes_of_earlier_versions_are_replayed_read_and_changed() {
    let paths = fs::read_dir(specimens()).unwrap().map(|entry| entry.unwrap().path());
    let images = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == "qcow2")));
    assert!(!images.is_empty());
    in_parallel(images.len(), |index| {
        let image = &images[index];
        let farm = disk_for(image);
        fs::create_dir(farm.dir().join("mnt")).unwrap();
        farm.shell(&format!(
            "qemu-img convert -n --target-is-zero -O raw {} {}",
            image.display(),
            lun(&farm)
        ));
        expect_stand_in_in_its_place(&farm, image);
        if let Ok(fault) = fs::read_to_string(image.with_extension("faults")) {
            set_fault(&farm, fault.trim());
        }
        // The new disk has no reservation, so it takes an `fsck` before anything can mount.
        if image.file_stem().unwrap().to_str().unwrap().ends_with(HALF_REPAIRED) {
            farm.run(["fsck", &farm.url()]).expect_refusal("a repair was begun and not finished");
            repair(&farm, &[]);
        } else {
            let report = farm.must(["fsck", &farm.url()]);
            assert!(report.contains("replay"), "{report}");
        }
        let listing = fs::read_to_string(image.with_extension("txt")).unwrap();
        let has_damage = image.to_str().unwrap().contains("checksums");
        farm.spawn(0, |mount| _ = mount.arg("--read-only")).wait_until_mounted();
        if !has_damage {
            assert_eq!(farm.shell(LIST), listing, "{image:?}, read-only");
        }
        farm.unmount_all();
        let required = Vec::from_iter(Feature::REQUIRED.iter().map(Feature::to_string));
        farm.must(["features", "enable", &farm.url(), &required.join(",")]);
        farm.mount(0);
        if has_damage {
            let damaged = File::open(farm.path(0, "damaged")).unwrap();
            let fails = |block: &u64| damaged.read_at(&mut [0], block * BLOCK_BYTES as u64).is_err();
            assert!((0..1280).filter(fails).eq([DAMAGED_BLOCK]));
            farm.shell(REMOVE_DAMAGED);
        }
        assert_eq!(farm.shell(LIST), listing, "{image:?}");
        if image.file_name().unwrap().to_str().unwrap().contains("flags") {
            assert_eq!(farm.shell("lsattr 0/empty 0/unwritten | tr -d -"), "i 0/empty\nadA 0/unwritten\n");
        }
        if image.to_str().unwrap().contains("quotas") {
            assert_eq!(
                farm.shell("df --output=size,itotal,iused 0/shots | tail -1 | xargs"),
                "51200 1000 2\n"
            );
        }
        if farm.path(0, "attic").exists() {
            farm.must(["trash", "restore", farm.path(0, "attic/old").to_str().unwrap()]);
            farm.shell("cd 0/attic; seq 5000 | cmp - old/take/frame; test master -ef old/master");
        }
        farm.shell("cd 0; seq 9000 >>blocks; mv sparse shots/010; rm -r wide; seq 9000 >new");
        farm.must(["features", "enable", &farm.url(), "all"]);
        if image.to_str().unwrap().contains("spare") {
            expect_root_without_the_tables_block(&farm, image);
        }
        farm.finish();
    });
}

#[test]
#[ignore = "it adds volumes to the repository"]
fn freeze_a_volume() {
    let name = std::env::var("ALLMEND_FREEZE").unwrap();
    let images = ["", HALF_REPAIRED].map(|end| specimens().join(format!("{name}{end}.qcow2")));
    assert!(!images.iter().any(|image| image.exists()), "a frozen volume is never replaced");
    let mut farm = Farm::unformatted(Setup { size: "256M", ..Setup::default() });
    farm.must(["mkfs", &farm.url(), "--slots", "2", "--journal-size", "4M"]);
    farm.enlarge_disk("384M");
    farm.must(["fsck", &farm.url()]);
    farm.must(["grow", &farm.url(), "--slots", "3"]);

    let plan = Plan { slots: Some(2), journal_bytes: Some(4 << 20) };
    let layout = Superblock::plan(256 << 20, plan, || 1).unwrap();
    let retired = retire_a_block(&farm, &layout);

    // A repair moves two sectors that cannot be read, and a spare takes the place of one that cannot be written.
    let (control, root) = (layout.control_offset(Slot(0)), layout.root().block().offset());
    set_fault(&farm, &bad_sectors(&[(0, READS), (control, READS)]));
    repair(&farm, &["--lost-sectors", &format!("0,{}", control / SECTOR_BYTES as u64)]);
    set_fault(&farm, &bad_sectors(&[(root, WRITES)]));

    // The third node dies with a control sector that cannot be written, so the view takes that sector's place.
    (0..3).for_each(|node| _ = farm.mount(node));
    let bypassed = layout.control_offset(Slot(2));
    set_fault(&farm, &bad_sectors(&[(root, WRITES), (bypassed, WRITES)]));
    farm.node(2).kill();
    wait_until("its recovery", || farm.must(["status", &farm.url()]).contains("2 of 3 slots taken"));

    farm.shell(BEFORE_HOLES);
    farm.shell(POPULATE);
    farm.shell("chattr +i 0/empty; chattr +adA 1/unwritten");
    farm.must(["quota", "set", farm.path(0, "shots").to_str().unwrap(), "--bytes", "50M", "--files", "1000"]);
    let attic = farm.path(0, "attic");
    fs::create_dir(&attic).unwrap();
    farm.must(["trash", "enable", attic.to_str().unwrap(), "--keep", "99y", "--min-age", "0"]);
    farm.must(["quota", "set", attic.to_str().unwrap(), "--files", "9"]);
    farm.shell(DISCARD);
    wait_until("the sweep", || farm.shell("df --output=iused 0/attic | tail -1 | xargs") == "1\n");
    fs::write(farm.path(0, "orphan"), contents(0, 5000)).unwrap();
    let orphan = File::open(farm.path(0, "orphan")).unwrap();
    fs::remove_file(farm.path(0, "orphan")).unwrap();
    farm.shell("sync 0 1; cat 1/zeroed >/dev/null");
    let calls = [0, 1].map(|node| begin_hole(&farm, node, HOLES[node]));
    (0..2).for_each(|node| farm.node(node).kill());
    drop((orphan, calls));
    let freeze = |image: &Path| {
        set_fault(&farm, "bad_ranges=[]");
        farm.shell(&format!("qemu-img convert -O raw {} ../raw", lun(&farm)));
        let disk = fs::read(farm.dir().join("raw")).unwrap();
        let superblock = Superblock::decode(&disk[..BLOCK_BYTES]).unwrap();
        if image == images[0] {
            expect_features_in_use(&disk, &superblock);
        }
        // The commits lie in each ring's first mebibyte. The rest is the reserve's filler, which does not compress.
        let raw = File::options().write(true).open(farm.dir().join("raw")).unwrap();
        for ring in superblock.all_slots().map(|slot| superblock.journal_area(slot)) {
            raw.write_all_at(&vec![0; (3 << 20) - BLOCK_BYTES], ring.start + (1 << 20)).unwrap();
        }
        farm.shell(&format!(
            "qemu-img convert -c -f raw -O qcow2 -o cluster_size=4096 ../raw {}",
            image.display()
        ));
        let fault = bad_sectors(&[(control, BOTH), (root, BOTH), (bypassed, WRITES), (retired, WRITES)]);
        set_fault(&farm, &fault);
        fs::write(image.with_extension("faults"), fault + "\n").unwrap();
    };
    freeze(&images[0]);

    let (disk, failpoints) = (farm.dir().join("disk"), farm.dir().join("failpoints"));
    let ledger = layout.ledger_page(Slot(2), 0).offset().to_string();
    farm.must(["disk", "flip", "--dir", disk.to_str().unwrap(), &ledger, "0"]);
    fs::write(&failpoints, "fsck.repair.before_inodes kill").unwrap();
    let mut doomed = allmend(["fsck", &farm.url(), "--repair"]);
    doomed.env("ALLMEND_FAILPOINTS", failpoints);
    farm.run_command(doomed).expect_refusal("failpoint fsck.repair.before_inodes");
    freeze(&images[1]);

    repair(&farm, &[]);
    farm.mount(0);
    farm.shell("cd 0; cmp punched punched.due; cmp zeroed zeroed.due");
    images.iter().for_each(|image| fs::write(image.with_extension("txt"), farm.shell(LIST)).unwrap());
}

#[test]
#[ignore = "it adds a volume to the repository"]
fn freeze_a_wide_volume() {
    let image = new_image();
    let mount_options = vec!["--rejoin", "--rack", "r1"];
    let farm = Farm::unformatted(Setup { size: "4400M", mount_options, ..Setup::default() });
    farm.must(["mkfs", &farm.url(), "--slots", "1026", "--journal-size", "4M"]);
    let nodes = [0, 1].map(|node| farm.mount(node));
    farm.shell(POPULATE);
    farm.shell("sync 0 1");
    fs::write(image.with_extension("txt"), farm.shell(LIST)).unwrap();
    // A node that was killed would be replaced at once.
    nodes.iter().for_each(|node| node.signal_node(rustix::process::Signal::STOP));

    farm.shell(&format!("qemu-img convert -O raw {} ../raw", lun(&farm)));
    let raw = File::options().read(true).write(true).open(farm.dir().join("raw")).unwrap();
    let sector = |offset| {
        let mut bytes = [0; SECTOR_BYTES];
        raw.read_exact_at(&mut bytes, offset).map(|()| bytes).unwrap()
    };
    let superblock = Superblock::decode(&sector(0)).unwrap();
    let (volume, slot) = (superblock.volume, Slot(1));
    let control = Control::decode(&sector(superblock.control_offset(slot)), volume, slot.0).unwrap();
    let heartbeat = Heartbeat::decode(&sector(superblock.heartbeat_offset(slot)), volume, slot.0).unwrap();
    assert!(superblock.is_wide() && control.traits.rack().is_some() && heartbeat.terms.patience_ms > 0);
    compress(&farm, &superblock, &image);
}

#[test]
#[ignore = "it adds a volume to the repository"]
fn freeze_a_volume_with_a_retained_node() {
    let image = new_image();
    let setup = Setup {
        size: "256M",
        slots: 2,
        journal_size: "4M",
        mount_options: vec!["--rejoin"],
        ..Setup::default()
    };
    let farm = Farm::with(2, setup);
    farm.shell(POPULATE);
    fs::write(image.with_extension("txt"), farm.shell(LIST)).unwrap();
    farm.node(0).set_failpoints("cluster.retention.before_end hold");
    farm.node(1).kill();
    farm.node(0).wait_for_failpoint("cluster.retention.before_end");
    farm.node(0).signal_node(Signal::STOP);
    let superblock = copy_disk(&farm);
    compress(&farm, &superblock, &image);
}

fn new_image() -> PathBuf {
    let image = specimens().join(format!("{}.qcow2", std::env::var("ALLMEND_FREEZE").unwrap()));
    assert!(!image.exists(), "a frozen volume is never replaced");
    image
}

/// Makes the raw copy.
fn copy_disk(farm: &Farm) -> Superblock {
    farm.shell(&format!("qemu-img convert -O raw {} ../raw", lun(farm)));
    Superblock::decode(&fs::read(farm.dir().join("raw")).unwrap()[..BLOCK_BYTES]).unwrap()
}

#[test]
#[ignore = "it adds a volume to the repository"]
fn freeze_a_volume_of_a_release() {
    let image = new_image();
    let program = PathBuf::from(std::env::var("ALLMEND_RELEASE").unwrap());
    let farm = Farm::with(
        2,
        Setup {
            size: "256M",
            slots: 2,
            journal_size: "4M",
            first_release: Some(program.clone()),
            ..Setup::default()
        },
    );
    let layout =
        Superblock::plan(256 << 20, Plan { slots: Some(2), journal_bytes: Some(4 << 20) }, || 1).unwrap();
    let root = layout.root().block().offset();
    set_fault(&farm, &bad_sectors(&[(root, WRITES)]));
    farm.shell(POPULATE);
    farm.shell(&format!(
        "{0} quota set 0/shots --bytes 50M --files 1000; mkdir 0/attic; {0} trash enable 0/attic --keep 99y --min-age 0
        {0} quota set 0/attic --files 9",
        program.display()
    ));
    farm.shell(DISCARD);
    // Node 1 dies in the moment before it files this removal. A release has no failpoint to hold it there.
    fs::write(farm.path(1, "attic/last"), "pixels").unwrap();
    let attic = File::open(farm.path(1, "attic")).unwrap();
    fs::remove_file(farm.path(1, "attic/last")).and_then(|()| attic.sync_all()).unwrap();
    farm.node(1).kill();
    drop(attic);
    farm.spawn(1, |command| use_release(command, &program)).wait_until_mounted();
    wait_until("the sweep", || farm.shell("df --output=iused 0/attic | tail -1 | xargs") == "1\n");
    let overwritten = File::options().write(true).open(farm.path(0, "blocks")).unwrap();
    overwritten.write_all_at(b"its sum is unknown", 5000).and_then(|()| overwritten.sync_all()).unwrap();
    File::open(farm.path(1, "")).unwrap().sync_all().unwrap();
    (0..2).for_each(|node| farm.node(node).kill());
    drop(overwritten);
    let superblock = copy_disk(&farm);
    compress(&farm, &superblock, &image);
    fs::write(image.with_extension("faults"), bad_sectors(&[(root, BOTH)]) + "\n").unwrap();

    farm.shell(&format!("{} fsck {}", program.display(), farm.url()));
    farm.spawn(0, |command| use_release(command, &program)).wait_until_mounted();
    fs::write(image.with_extension("txt"), farm.shell(LIST)).unwrap();
}

/// Makes `image` of the raw copy of a volume that two nodes have used, without the filler in their journals.
fn compress(farm: &Farm, superblock: &Superblock, image: &Path) {
    let raw = File::options().write(true).open(farm.dir().join("raw")).unwrap();
    for ring in [0, 1].map(|slot| superblock.journal_area(Slot(slot))) {
        raw.write_all_at(&vec![0; (3 << 20) - BLOCK_BYTES], ring.start + (1 << 20)).unwrap();
    }
    farm.shell(&format!(
        "qemu-img convert -c -f raw -O qcow2 -o cluster_size=4096 ../raw {}",
        image.display()
    ));
}

#[test]
#[ignore = "it adds a volume to the repository"]
fn freeze_a_volume_with_damaged_data() {
    let image = new_image();
    let farm = Farm::unformatted(Setup { size: "256M", ..Setup::default() });
    farm.must(["mkfs", &farm.url(), "--slots", "2", "--journal-size", "4M"]);
    farm.mount(0);
    farm.shell("printf %4096d $(seq 1280) >0/damaged; printf %4095d $(seq 1280) >0/large");
    farm.unmount_all();
    let (disk, offset) =
        (farm.dir().join("disk"), (first_block_of(&farm, "/damaged") + DAMAGED_BLOCK).offset());
    farm.must(["disk", "flip", "--dir", disk.to_str().unwrap(), &offset.to_string(), "0"]);

    let nodes = [0, 1].map(|node| farm.mount(node));
    farm.shell(POPULATE);
    farm.shell("truncate -s 5000000 0/large; sync 0 1");
    let overwritten = File::options().write(true).open(farm.path(0, "damaged")).unwrap();
    farm.node(0).set_failpoints("fs.write_back.before_data hold");
    overwritten.write_all_at(&[7; 3 * BLOCK_BYTES], (DAMAGED_BLOCK - 1) * BLOCK_BYTES as u64).unwrap();
    farm.node(0).wait_for_failpoint("fs.write_back.before_data");
    nodes.iter().for_each(|node| node.kill());
    drop(overwritten);
    let superblock = copy_disk(&farm);
    compress(&farm, &superblock, &image);

    farm.must(["fsck", &farm.url()]);
    farm.mount(0);
    farm.shell(REMOVE_DAMAGED);
    fs::write(image.with_extension("txt"), farm.shell(LIST)).unwrap();
}
