//! An entry point for fuzzers: everything that is done to a peer's bytes before they are delivered.

use bytes::BytesMut;

use super::frame::{Frame, Item, Malformed};
use super::handshake::greeter;
use super::sequence::{Cursor, Sequence};

/// Takes `bytes` as a greeting, and as a stream of frames. Whatever they are, it must not panic.
#[doc(hidden)]
pub fn fuzz_peer_bytes(bytes: &[u8]) {
    if let Some(greeting) = bytes.first_chunk() {
        let _ = greeter(greeting);
    }
    let _ = converse(bytes.into());
}

fn converse(mut input: BytesMut) -> Result<(), Malformed> {
    let (mut sequence, mut cursor) = (Sequence::default(), Cursor::default());
    while let Some(frame) = Frame::take(&mut input)? {
        match &frame {
            Frame::Progress(progress) => drop(sequence.progress(&mut cursor, progress)?),
            Frame::Item(item) if sequence.receive(&mut cursor, item)? => sequence.push(item.clone()),
            Frame::Item(_) => sequence.rewind(),
        }
        sequence.push(Item::Probe);
        let mut out = Vec::new();
        sequence.write(0, true, 0, &mut out);
        let mut written = BytesMut::from(&out[..]);
        while Frame::take(&mut written).expect("what we write can be read").is_some() {}
        assert!(written.is_empty());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::frame::Progress;
    use super::*;

    fn frame() -> impl Strategy<Value = Frame> {
        let payload = || any::<Vec<u8>>().prop_map(bytes::Bytes::from);
        let number = || prop_oneof![4 => 0..3u64, 1 => any::<u64>()];
        prop_oneof![
            (number(), number(), number(), any::<bool>()).prop_map(|(view, received, next, is_beating)| {
                Frame::Progress(Progress { view, received, next, is_beating, heartbeats: view })
            }),
            prop::sample::select(vec![Item::Probe, Item::Challenge, Item::Echo]).prop_map(Frame::Item),
            payload().prop_map(|payload| Frame::Item(Item::Message { channel: 9, payload })),
            (number(), payload()).prop_map(|(id, payload)| Frame::Item(Item::Call {
                channel: 9,
                id,
                payload
            })),
            (number(), payload()).prop_map(|(id, payload)| Frame::Item(Item::Reply { id, payload })),
        ]
    }

    fn encode(frames: &[Frame]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for frame in frames {
            match frame {
                Frame::Progress(progress) => progress.encode(&mut bytes),
                Frame::Item(item) => item.encode(&mut bytes),
            }
        }
        bytes
    }

    proptest! {
        #[test]
        fn frames_read_back_however_they_are_cut_up(frames in prop::collection::vec(frame(), 0..8), step in 1..40usize) {
            let (mut input, mut read) = (BytesMut::new(), Vec::new());
            for piece in encode(&frames).chunks(step) {
                input.extend_from_slice(piece);
                read.extend(std::iter::from_fn(|| Frame::take(&mut input).unwrap()));
            }
            prop_assert_eq!(read, frames);
        }

        #[test]
        fn damaged_frames_cause_no_panic(
            frames in prop::collection::vec(frame(), 1..8),
            damage in prop::collection::vec(any::<(usize, u8)>(), 0..3),
        ) {
            let mut bytes = encode(&frames);
            for (index, byte) in damage {
                let index = index % bytes.len();
                bytes[index] = byte;
            }
            fuzz_peer_bytes(&bytes);
        }
    }
}
