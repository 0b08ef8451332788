//! The attribute through which `allmend quota` reaches the node. See [`QUOTA_ATTRIBUTE`].

use allmend_fs::FileId;
use rustix::io::Errno;

use crate::QUOTA_ATTRIBUTE;
use crate::calls::{Adapter, errno};
use crate::protocol::request::Request;

/// The longest value that the kernel passes on (`XATTR_SIZE_MAX`).
const VALUE_BYTES_MAX: usize = 64 << 10;

/// For the attribute `name`, if it reads quotas: how many of them it skips.
pub fn quotas_skipped(name: &[u8]) -> Option<usize> {
    match name.strip_prefix(QUOTA_ATTRIBUTE.as_bytes())? {
        b"" => Some(0),
        suffix => str::from_utf8(suffix.strip_prefix(b".")?).ok()?.parse().ok(),
    }
}

impl Adapter {
    /// One line of JSON for each quota that concerns `dir`, as far as they fit. An empty line follows the last.
    pub(in crate::calls) async fn report_quotas(
        &self,
        dir: FileId,
        skipped: usize,
        request: &Request,
    ) -> Result<Vec<u8>, Errno> {
        self.expect_administrator(request)?;
        let reports = self.fs.report_quotas(dir).await.map_err(errno)?;
        let lines = reports.iter().skip(skipped).map(|report| serde_json::json!(report).to_string());
        let mut value = Vec::new();
        for line in lines.chain([String::new()]) {
            if value.len() + line.len() >= VALUE_BYTES_MAX {
                return if value.is_empty() { Err(Errno::TOOBIG) } else { Ok(value) };
            }
            value.extend(line.bytes().chain([b'\n']));
        }
        Ok(value)
    }

    pub(in crate::calls) async fn set_quota(
        &self,
        dir: FileId,
        value: &[u8],
        request: &Request,
    ) -> Result<(), Errno> {
        self.expect_administrator(request)?;
        let change = serde_json::from_slice(value).map_err(|_| Errno::INVAL)?;
        self.fs.set_quota(dir, change).await.map_err(errno)
    }

    pub(in crate::calls) async fn remove_quota(&self, dir: FileId, request: &Request) -> Result<(), Errno> {
        self.expect_administrator(request)?;
        self.fs.remove_quota(dir).await.map_err(errno)
    }
}
