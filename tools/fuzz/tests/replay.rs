//! The targets without libFuzzer: on the inputs that once found bugs, and on a few random ones.

use std::fs;
use std::path::Path;

use allmend_fuzz::TARGETS;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[test]
fn inputs_that_once_found_bugs_find_none() {
    for directory in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions")).unwrap() {
        let directory = directory.unwrap();
        let (_, target) = TARGETS.iter().find(|(name, _)| directory.file_name() == *name).unwrap();
        for input in fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path()) {
            println!("{}", input.display());
            target(&fs::read(input).unwrap());
        }
    }
}

#[test]
fn every_target_survives_random_inputs() {
    let mut random = SmallRng::seed_from_u64(1);
    for (name, target) in TARGETS {
        for _ in 0..100 {
            let input: Vec<u8> = (0..random.random_range(0..60)).map(|_| random.random()).collect();
            println!("{name}: {input:?}");
            target(&input);
        }
    }
}
