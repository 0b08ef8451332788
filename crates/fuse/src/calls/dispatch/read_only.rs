//! A mount that may only be read, because its disk or its volume is not safe to write.
//!
//! The kernel's own flag does not hold: `mount -o remount,rw` lifts it without a word to the node.

use std::sync::Once;

use allmend_fs::WRITE;
use rustix::io::Errno;

use crate::calls::handles::rights_for;
use crate::calls::{Adapter, takeover};
use crate::protocol::abi::{Opcode, OpenIn};
use crate::protocol::request::Request;

impl Adapter {
    /// Has this node and its successors refuse every change. It must come before the first request.
    pub fn refuse_changes(&self) {
        self.refuses_changes.set(true);
    }

    pub(in crate::calls) fn expect_writable(&self, opcode: Opcode, request: &Request) -> Result<(), Errno> {
        let opens_to_write = || {
            opcode == Opcode::Open && request.peek().is_ok_and(|it: OpenIn| rights_for(it.flags) & WRITE != 0)
        };
        if !self.refuses_changes.get() || !(takeover::is_change(opcode, request) || opens_to_write()) {
            return Ok(());
        }
        static SAID: Once = Once::new();
        SAID.call_once(|| {
            tracing::warn!(
                "refused a change: this mount began unsafe to write, so no remount makes it writable"
            )
        });
        Err(Errno::ROFS)
    }
}
