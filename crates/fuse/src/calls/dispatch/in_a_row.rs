//! For each kind of request, how many disk commands and messages it waited for one after another.
//! It stays empty unless [`critical_path`] is enabled.

use std::cell::RefCell;
use std::collections::BTreeMap;

use allmend_env::critical_path;
use serde_json::{Value, json};

use crate::protocol::abi::Opcode;

/// By opcode and by kind of step: how many requests waited for each number of steps.
#[derive(Default)]
pub struct InARow(RefCell<BTreeMap<String, [BTreeMap<usize, u64>; 3]>>);

impl InARow {
    /// Counts the request that the running task has just answered.
    pub fn count(&self, opcode: Opcode) {
        let Some(steps) = critical_path::call_ends() else { return };
        let mut all = self.0.borrow_mut();
        let histograms = all.entry(format!("{opcode:?}").to_lowercase()).or_default();
        histograms
            .iter_mut()
            .zip(steps)
            .for_each(|(histogram, steps)| *histogram.entry(steps).or_default() += 1);
    }

    pub fn stats(&self) -> Value {
        let name = |[writes, reads, messages]: &[_; 3]| json!({"writes": writes, "reads": reads, "messages": messages});
        self.0.borrow().iter().map(|(opcode, histograms)| (opcode.clone(), name(histograms))).collect()
    }
}
