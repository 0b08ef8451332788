//! Computing and checking the sums of file data: at once for a few blocks, and on other threads for many.

use allmend_env::threads::Crew;
use allmend_format::sums::{Sum, Sums};
use allmend_format::{BLOCK_BYTES, Feature};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, ready};
use tokio::sync::oneshot;

use super::Volume;

/// Fewer bytes take less time to sum than to hand over.
const HANDED_BYTES_MIN: usize = 512 << 10;

static SUMMERS: Crew = Crew::new("sum", 4);

/// Begins `work` on so many `bytes` now.
fn start<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    if bytes < HANDED_BYTES_MIN {
        return Either::Left(ready(work()));
    }
    let (done, outcome) = oneshot::channel();
    SUMMERS.run(move || _ = done.send(work()));
    Either::Right(outcome.map(|outcome| outcome.expect("a crew runs every job")))
}

impl Volume {
    /// Begins to sum `data`, which is whole blocks from `index` on, with zeros past the file's size.
    pub(crate) fn start_summing(&self, index: u64, data: &Bytes) -> LocalBoxFuture<'static, Sums> {
        if !self.cluster.has_feature(Feature::Checksums) {
            return ready(Sums::unknown(index..index + (data.len() / BLOCK_BYTES) as u64)).boxed_local();
        }
        let (data, sum) = (data.clone(), self.summer());
        start(data.len(), move || sum(index, &data, u64::MAX)).boxed_local()
    }

    /// What makes the kind of sums that every member can read.
    pub(crate) fn summer(&self) -> fn(u64, &[u8], u64) -> Sums {
        if self.cluster.has_feature(Feature::StrongSums) { Sums::of } else { Sums::crcs_of }
    }
}

/// Blocks of a file, none of which fails its checksum. A block that has none passes.
pub(crate) struct Verified(Bytes);

impl Verified {
    /// Holds `data` against what is `expected` of a file of `size` bytes. The error is the first of [`Sums::mismatches`].
    pub async fn check(expected: Sums, data: Bytes, size: u64) -> Result<Self, (u64, Sum)> {
        if !expected.blocks().any(|block| expected.covers(block)) {
            return Ok(Self(data));
        }
        start(data.len(), move || {
            let mismatch = expected.mismatches(&data, size).next();
            mismatch.map_or(Ok(Self(data)), Err)
        })
        .await
    }

    pub fn into_bytes(self) -> Bytes {
        self.0
    }
}
