//! A timeout is never proof. So the product looks at the outcome of each, or says by `pause_for` that nothing depends on it.

use std::fs;
use std::path::Path;

use crate::layout::{children, sources};

/// Whether `code` gives the outcome of a `timeout` to `_` or to `drop`.
fn discards_a_timeout(code: &str) -> bool {
    code.match_indices("timeout(").any(|(at, _)| {
        let mut before = &code[..at];
        for wrapping in ["allmend_env::", "env::", "Box::pin("] {
            before = before.trim_end_matches(wrapping).trim_end();
        }
        before.ends_with(" _ =") || before.ends_with("drop(")
    })
}

#[test]
fn no_outcome_of_a_timeout_is_discarded() {
    let crates = children(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap());
    let mut files = Vec::from_iter(crates.flat_map(|dir| sources(dir.join("src"))));
    files.retain(|file| discards_a_timeout(&fs::read_to_string(file).unwrap()));
    assert!(files.is_empty(), "fail, or use `pause_for` if nothing depends on the wait: {files:#?}");
}

#[test]
fn a_discarded_timeout_is_found_however_it_is_spelt() {
    for code in
        [" _ = timeout(", "let _ =\n  allmend_env::timeout(", " _ = Box::pin(env::timeout(", "drop(timeout("]
    {
        assert!(discards_a_timeout(code), "{code}");
    }
    assert!(!discards_a_timeout("let seen = timeout(a, b); _ = socket.set_timeout(a);"));
}
