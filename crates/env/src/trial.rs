//! Switches and counters for trials. Not to be merged.

use std::cell::RefCell;
use std::collections::BTreeMap;

/// Whether `ALLMEND_TRIAL`, a list with commas, has this word.
#[macro_export]
macro_rules! trial {
    ($name:literal) => {{
        static IS_ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| $crate::trial::is_on($name));
        *IS_ON
    }};
}

/// See [`trial!`](crate::trial!).
pub fn is_on(name: &str) -> bool {
    std::env::var("ALLMEND_TRIAL").is_ok_and(|all| all.split(',').any(|it| it == name))
}

thread_local! {
    static TALLIES: RefCell<Vec<(&'static str, &'static str, u64)>> = const { RefCell::new(Vec::new()) };
}

/// Counts an event of this kind and cause.
pub fn tally(kind: &'static str, cause: &'static str) {
    TALLIES.with_borrow_mut(|all| {
        match all.iter_mut().find(|it| std::ptr::eq(it.0, kind) && std::ptr::eq(it.1, cause)) {
            Some(it) => it.2 += 1,
            None => all.push((kind, cause, 1)),
        }
    });
}

/// All that this thread has counted.
pub fn tallies() -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::new();
    TALLIES.with_borrow(|all| {
        all.iter().for_each(|(kind, cause, n)| *sums.entry(format!("{kind}/{cause}")).or_default() += n);
    });
    sums
}
