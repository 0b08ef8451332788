//! Bytes from a peer never cause a panic.

use proptest::collection::vec;
use proptest::prelude::*;

/// Mostly small numbers, which is what well-formed messages are made of.
fn body() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![8 => 0..2u8, 4 => 0..5u8, 1 => any::<u8>()], 0..24)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_sequence_of_messages_panics(parcels in vec((any::<u8>(), body()), 0..200)) {
        let framed = parcels.into_iter().flat_map(|(choice, body)| [vec![choice, body.len() as u8], body]);
        allmend_locks::fuzz::messages(&framed.flatten().collect::<Vec<_>>());
    }
}
