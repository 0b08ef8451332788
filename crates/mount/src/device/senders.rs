//! Threads that copy the bytes of large reads to their callers. They decide nothing: what they get is final.
//!
//! The kernel copies inside the `write` of a reply, which takes as long as fifty lookups do. A caller that has the node to
//! itself is answered by the event loop all the same, since nobody else waits, and it would pay for one more wake-up.

use std::cell::Cell;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use allmend_env::threads::Crew;
use allmend_fuse::protocol::abi::OutHeader;
use bytes::Bytes;
use zerocopy::IntoBytes;

use super::{part, write_reply};

static SENDERS: Crew = Crew::new("send reply", 8);

/// A smaller reply takes longer to hand over than to copy.
const BYTES_MIN: usize = 128 << 10;

/// A thread that has made so many requests in a row is taken to be the only caller.
const ALONE_MIN: u32 = 4;

/// `UIO_MAXIOV`, less one for the header.
const PIECES_MAX: usize = 1023;

#[derive(Default)]
pub struct Senders {
    /// The thread that made the last request, and how many it has made in a row.
    caller: Cell<(u32, u32)>,
}

impl Senders {
    pub fn note_request(&self, thread: u32) {
        // The kernel's own, such as a `RELEASE`, name no thread.
        if thread != 0 {
            self.caller
                .update(|(last, row)| (thread, if last == thread { row.saturating_add(1) } else { 1 }));
        }
    }

    /// Answers the `READ` with the number `unique`, now or very soon.
    pub fn send(&self, device: &Arc<OwnedFd>, unique: u64, pieces: Vec<Bytes>) {
        if self.caller.get().1 >= ALONE_MIN || pieces.iter().map(Bytes::len).sum::<usize>() < BYTES_MIN {
            return send_now(device, unique, &pieces);
        }
        let device = device.clone();
        SENDERS.run(move || send_now(&device, unique, &pieces));
    }
}

/// Answers a `READ` on this thread.
pub fn send_now(device: &OwnedFd, unique: u64, pieces: &[Bytes]) {
    let header = OutHeader::before(pieces.iter().map(Bytes::len).sum(), 0, unique);
    let header = part(header.as_bytes());
    match pieces {
        [only] => write_reply(device, &[header, part(only)]),
        _ if pieces.len() > PIECES_MAX => write_reply(device, &[header, part(&pieces.concat())]),
        _ => {
            write_reply(device, &Vec::from_iter([header].into_iter().chain(pieces.iter().map(|it| part(it)))))
        }
    }
}
