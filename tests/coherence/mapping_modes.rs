//! Which shared mappings a mount allows, with and without `--writable-mappings`.

use std::fs::{self, File};

use allmend_torture::calls::Way;
use rustix::io::Errno;

use super::read_write;
use crate::common::{Farm, Outcome, Setup};

/// The first byte of `file`, through a shared mapping.
fn load(file: &File) -> Result<u8, Errno> {
    Way::Mapping.read_page(file, 0, file).map(|page| page[0])
}

#[test]
fn a_kernel_that_cannot_keep_a_writable_mapping_true_refuses_it_and_the_option() {
    let farm = Farm::with(1, Setup { mount_options: vec!["--oldest-kernel"], ..Setup::default() });
    fs::write(farm.path(0, "file"), "old").unwrap();
    assert_eq!(load(&read_write(&farm.path(0, "file"))), Err(Errno::NODEV));
    // A program is mapped privately.
    farm.shell("cp /bin/true 0/true; 0/true");
    let node = farm.spawn(1, |mount| _ = mount.arg("--writable-mappings"));
    Outcome { status: node.wait(), output: node.log() }.expect_refusal("--writable-mappings takes Linux 6.6");
    assert_eq!(fs::read_dir(node.root()).unwrap().count(), 0, "nothing has been mounted");
    farm.finish();
}
