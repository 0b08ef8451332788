//! The memory that requests are read into. A large write keeps its own, which then serves as its file's buffer.

use std::sync::Mutex;

use allmend_env::{Part, uses};
use bytes::Bytes;

use super::device::REQUEST_BYTES_MAX;

/// A smaller request would keep more memory than it fills.
const KEPT_BYTES_MIN: usize = 512 << 10;
const SPARE_MAX: usize = 64;

/// A fresh megabyte costs more in page faults than to fill it does.
static SPARE: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

struct Kept(Vec<u8>);

impl AsRef<[u8]> for Kept {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        if let Some(mut spare) = SPARE.lock().ok().filter(|spare| spare.len() < SPARE_MAX) {
            spare.push(std::mem::take(&mut self.0));
        }
    }
}

/// The request in the first `len` bytes of `buffer`, which is left ready for the next.
pub fn take_request(buffer: &mut Vec<u8>, len: usize) -> Bytes {
    if len < KEPT_BYTES_MIN || !uses(Part::NoCopy) {
        return Bytes::copy_from_slice(&buffer[..len]);
    }
    let next =
        SPARE.lock().ok().and_then(|mut spare| spare.pop()).unwrap_or_else(|| vec![0; REQUEST_BYTES_MAX]);
    Bytes::from_owner(Kept(std::mem::replace(buffer, next))).slice(..len)
}
