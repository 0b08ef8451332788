//! `allmend check-node`.

use crate::common::Farm;

#[test]
fn it_says_what_an_old_kernel_lacks_and_what_that_means() {
    let farm = Farm::new(0);
    let report = farm.must(["check-node", "--oldest-kernel"]);
    assert!(report.contains("LACKS  writable shared mappings: --writable-mappings is refused"), "{report}");
    assert!(
        report.contains("LACKS  word of sync") && report.contains("can be a node, and lacks"),
        "{report}"
    );
    farm.finish();
}

#[test]
fn it_finds_the_writable_mappings_that_a_mount_gets() {
    let farm = Farm::with_writable_mappings(1);
    let report = farm.must(["check-node"]);
    assert!(report.contains("has    writable shared mappings\n"), "{report}");
    farm.finish();
}

#[test]
fn it_fails_where_a_mount_would_be_refused() {
    let farm = Farm::new(1);
    let check = format!("setpriv --bounding-set -sys_ptrace {} check-node", env!("CARGO_BIN_EXE_allmend"));
    let report = farm.shell(&format!("{check} 2>&1 || echo status $?"));
    assert!(report.contains("cannot be a node: a node needs CAP_SYS_PTRACE"), "{report}");
    assert!(report.ends_with("status 1\n"), "{report}");
    farm.finish();
}
