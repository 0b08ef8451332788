//! Initiators that we did not write: libiscsi's test suites, and QEMU.

use std::process::Command;

use allmend_disk::{Faults, Server, Settings, TARGET_NAME};
use allmend_iscsi::Chap;
use rand::RngCore;
use tempfile::TempDir;

const SECRET: &str = "correct-horse-battery";

struct Served {
    server: Server,
    dir: TempDir,
}

impl Served {
    fn with(change: impl FnOnce(&mut Settings)) -> Served {
        let dir = TempDir::new_in("/dev/shm").unwrap();
        let mut settings = Settings::new(dir.path().join("disk"), 64 << 20);
        change(&mut settings);
        Served { server: Server::start(settings).unwrap(), dir }
    }

    fn url(&self, credentials: &str) -> String {
        format!("iscsi://{credentials}{}/{TARGET_NAME}/0", self.server.address())
    }
}

/// Returns what the program printed, as an error if it failed.
fn run(program: &str, arguments: &[&str]) -> Result<String, String> {
    let output = Command::new("timeout").arg("60").arg(program).args(arguments).output().unwrap();
    assert_ne!(output.status.code(), Some(127), "{program} is missing; install scripts/packages.txt");
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(text) } else { Err(text) }
}

/// The tool counts a skipped test as passed, and an unknown name as no failure. We do neither.
fn passes(tests: &str, paths: usize) {
    let served = Served::with(|_| {});
    let url = served.url("");
    let arguments = [vec!["--dataloss", "--test", tests], vec![url.as_str(); paths]].concat();
    let output = run("iscsi-test-cu", &arguments).unwrap_or_else(|output| panic!("{output}"));
    assert!(!output.contains("SKIPPED"), "{output}");
    let summary = output.lines().find_map(|line| line.trim().strip_prefix("tests ")).expect(&output);
    let counts: Vec<u32> = summary.split_whitespace().map(|count| count.parse().unwrap()).collect();
    assert!(matches!(counts[..], [_, ran, passed, 0, 0] if ran > 0 && ran == passed), "{output}");
}

fn each_passes(family: &str, suites: &str) {
    suites.split(' ').for_each(|suite| passes(&format!("{family}.{suite}"), 1));
}

#[test]
fn libiscsi_accepts_how_the_disk_describes_itself() {
    each_passes("SCSI", "Inquiry TestUnitReady Mandatory ModeSense6 ReportSupportedOpcodes");
    each_passes("SCSI", "ReadCapacity10 ReadCapacity16");
}

#[test]
fn libiscsi_accepts_its_reads_and_writes() {
    each_passes("SCSI", "Read10 Read16 Write10 Write16 Unmap CompareAndWrite");
}

#[test]
fn libiscsi_accepts_its_reservations() {
    each_passes("SCSI", "PrinReadKeys PrinServiceactionRange PrinReportCapabilities");
    each_passes("SCSI", "ProutRegister ProutReserve ProutClear ProutPreempt");
}

#[test]
fn libiscsi_accepts_its_transport() {
    each_passes("iSCSI", "iSCSIcmdsn iSCSIdatasn iSCSITMF");
    // The rest of these two suites needs WRITE SAME, WRITE AND VERIFY and the 12-byte commands.
    each_passes(
        "iSCSI.iSCSIResiduals",
        "Read10Invalid Read10Residuals Read16Residuals Write10Residuals Write16Residuals",
    );
    passes("SCSI.MultipathIO.Simple", 2);
    passes("SCSI.MultipathIO.Reset", 2);
}

#[test]
fn libiscsi_logs_in_only_with_the_right_secret() {
    let served =
        Served::with(|settings| settings.chap = Some(Chap::parse(&format!("farm:{SECRET}")).unwrap()));
    let inquire = |credentials: &str| run("iscsi-inq", &[&served.url(credentials)]);
    assert!(inquire(&format!("farm%{SECRET}@")).unwrap().contains("ALLMEND"));
    for wrong in ["", "farm%wrong-horse-battery@", &format!("other%{SECRET}@")] {
        assert!(inquire(wrong).unwrap_err().contains("Authentication failure"), "{wrong}");
    }
}

#[test]
fn qemu_reads_back_the_image_that_it_wrote_before_a_crash() {
    let faults = Faults { lost_answer_rate: 0.0, ..Faults::nasty() };
    let served = Served::with(|settings| settings.faults = faults);
    let mut image = vec![0; 64 << 20];
    rand::rng().fill_bytes(&mut image[512..20 << 20]);
    let path = |name| served.dir.path().join(name).to_str().unwrap().to_owned();
    let (before, after, url) = (path("before"), path("after"), served.url(""));
    std::fs::write(&before, &image).unwrap();
    run("qemu-img", &["convert", "-n", "-t", "writeback", "-f", "raw", "-O", "raw", &before, &url]).unwrap();

    let Served { server, dir } = served;
    assert!(server.report().total.cached_sectors > 0);
    drop(server);
    let served = Served::with(|settings| settings.dir = dir.path().join("disk"));
    run("qemu-img", &["convert", "-f", "raw", "-O", "raw", &served.url(""), &after]).unwrap();
    assert!(std::fs::read(after).unwrap() == image);
}
