//! The queue for the turn of renames.

use std::time::Duration;

use allmend_env::{now, sleep, timeout};
use futures::future::join_all;

use crate::after_a_death::on_farm;

const HOLD: Duration = Duration::from_secs(1);

#[test]
fn nobody_waits_behind_those_who_have_come_after_him_to_a_place_that_another_has_left() {
    on_farm(1, 16, async |_, nodes| {
        let impatient = nodes[1..].iter().map(|node| {
            node.run(async |fs| {
                let began = now();
                while began.elapsed() < 60 * HOLD {
                    if let Ok(_turn) = timeout(2 * HOLD, fs.turn_to_move()).await {
                        sleep(HOLD).await;
                    }
                }
            })
        });
        let patient = nodes[0].run(async |fs| {
            sleep(30 * HOLD).await;
            let began = now();
            drop(fs.turn_to_move().await.unwrap());
            began.elapsed()
        });
        let (_, waited) = tokio::join!(join_all(impatient), patient);
        assert!(waited < 6 * HOLD, "{waited:?}");
    });
}
