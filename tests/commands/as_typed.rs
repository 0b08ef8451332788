//! Secrets and lists are understood as editors save them and as people type them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::common::{Farm, Setup};

const SECRETS: &str = "farm:correct-horse-battery\r\nsan:another-long-secret\r\n";

fn save(file: &Path, bytes: impl AsRef<[u8]>) -> &'static str {
    fs::write(file, bytes).unwrap();
    fs::set_permissions(file, PermissionsExt::from_mode(0o600)).unwrap();
    file.to_str().unwrap().to_owned().leak()
}

#[test]
fn secrets_that_windows_has_saved_work_and_a_stray_space_is_named() {
    let home = Farm::empty(Setup::default());
    let disk_options = vec!["--chap-file", save(&home.dir().join("of-disk"), SECRETS)];
    let farm = Farm::unformatted(Setup { disk_options, ..Setup::default() });
    let log_in = |bytes: Vec<u8>| {
        farm.run([
            "check-disk",
            &farm.url(),
            "--nodes=2",
            "--chap-file",
            save(&home.dir().join("of-node"), bytes),
        ])
    };
    let marked = format!("\u{feff}{SECRETS}");
    log_in(marked.clone().into()).expect_success();
    log_in(marked.encode_utf16().flat_map(u16::to_le_bytes).collect()).expect_success();
    log_in(b"farm:caf\xe9-in-latin-1".into()).expect_refusal("save it as UTF-8");
    log_in(SECRETS.replace('\r', " ").into()).expect_refusal("ends with a space");
}

#[test]
fn features_may_be_listed_with_commas_and_spaces() {
    let farm = Farm::new(0);
    let enable = |names: &[&str]| farm.run([&["features", "enable", &farm.url()], names].concat());
    for names in
        [&["drain-marks,", "stated-leases"][..], &["Drain_Marks,stated-leases"], &["drain-marks, all"]]
    {
        let said = enable(names).expect_success();
        assert!(said.contains("drain-marks was on") && said.contains("stated-leases was on"), "{said}");
    }
    enable(&[""]).expect_refusal("no such feature");
}

#[test]
fn a_line_of_the_secrets_can_be_commented_out() {
    let home = Farm::empty(Setup::default());
    let disk_options = vec!["--chap-file", save(&home.dir().join("of-disk"), SECRETS)];
    let farm = Farm::unformatted(Setup { disk_options, ..Setup::default() });
    let file = save(&home.dir().join("of-node"), format!("# The SAN\n#farm:last-years-secret\n{SECRETS}"));
    farm.must(["mkfs", &farm.url(), "--chap-file", file]);
}

#[test]
fn a_line_of_the_units_file_that_would_do_nothing_is_named() {
    const ID: &str = "5d1c2ef65d1c2ef65d1c2ef65d1c2ef6";
    let farm = Farm::empty(Setup::default());
    let check = |text: &str| farm.run(["check-config", save(&farm.dir().join("farm.conf"), text)]);
    let example = include_str!("../../packaging/example.conf");
    for more in [
        "",
        "TZ=UTC\nTMPDIR=/tmp\n; it's off\n ALLMEND_LOG = debug",
        "OPTIONS=\"--name=it's \\\n  --rack=b\"\nDIR=/x",
    ] {
        check(&format!("\u{feff}{example}{more}").replace('\n', "\r\n")).expect_success();
    }
    for (start, advice) in [
        ("export ALLMEND_VOLUME=", "line 2: systemd ignores it; take away `export`"),
        ("VOLUME=", "write ALLMEND_VOLUME"),
        ("ALMEND_VOLUMNE=", "write ALLMEND_VOLUME"),
        ("allmend-volume=", "write ALLMEND_VOLUME"),
        ("UUID=", "write ALLMEND_VOLUME"),
        ("OPTION=--volume ", "write OPTIONS"),
        ("ALLMEND_CACHE_SIZE=1G #", "go in OPTIONS"),
        ("ALLMEND_VOLUME: ", "write NAME=VALUE"),
        ("OPTIONS=\"--suid\nALLMEND_VOLUME=", "line 3: it counts as part of the line above"),
        (
            "OPTIONS=\"--suid\"ALLMEND_VOLUME=",
            "line 2: ALLMEND_VOLUME counts as part of the value of OPTIONS",
        ),
        ("# was C:\\\nALLMEND_VOLUME=", "line 3: it counts as part of the line above"),
    ] {
        check(&format!("DIR=/mnt/farm\n{start}{ID}\n")).expect_refusal(advice);
    }
    check(&format!("\u{feff}ALLMEND_VOLUME={ID}")).expect_refusal("byte-order mark");
}

#[test]
fn a_build_with_planted_bugs_says_so_in_its_version() {
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_allmend")).arg("--version").output().unwrap();
    let version = String::from_utf8(output.stdout).unwrap();
    assert!(version.contains("planted bugs"), "{version}");
}
