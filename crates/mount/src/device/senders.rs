//! Threads that copy the bytes of large reads to their callers. They decide nothing: what they get is final.
//!
//! The kernel copies inside the `write` of a reply, which takes as long as fifty lookups do. A caller that has the node to
//! itself is answered by the event loop all the same, since nobody else waits, and it would pay for one more wake-up.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use allmend_env::threads::Crew;
use allmend_fuse::protocol::abi::OutHeader;
use bytes::Bytes;
use zerocopy::IntoBytes;

use super::requests::Requests;
use super::{part, write_reply};

static SENDERS: Crew = Crew::new("send reply", 8);

/// A smaller reply gains little by a hand-over. If there are many, they bring `responders`.
const BYTES_MIN: usize = 512 << 10;

/// `UIO_MAXIOV`, less one for the header.
const PIECES_MAX: usize = 1023;

/// Answers the `READ` with the number `unique`, now or very soon.
pub fn send(device: &Arc<OwnedFd>, requests: &Requests, unique: u64, pieces: Vec<Bytes>) {
    let bytes = pieces.iter().map(Bytes::len).sum();
    if bytes < BYTES_MIN || requests.needs_no_sender() {
        send_now(device, unique, &pieces);
        return requests.note_read(unique, bytes);
    }
    let device = device.clone();
    SENDERS.run(move || send_now(&device, unique, &pieces));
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
