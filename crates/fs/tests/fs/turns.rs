//! The queue for the turn of renames.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, sleep, timeout};
use futures::future::join_all;

use crate::after_a_death::on_farm;
use crate::rig::Node;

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

/// Node 0 queues with five others behind it, and pledges just before its turn to a rename that takes this `long`. Says when each is served.
async fn served_beside_a_pledge(nodes: &[Node], long: Duration) -> Vec<Duration> {
    let pledger = nodes[0].run(async |fs| fs.cluster().me()).await;
    let mover = nodes[7].run(async move |fs| {
        sleep(9 * HOLD).await;
        let followers = Rc::default();
        assert!(fs.gather_pledges(&followers, fs.root(), Some(pledger)).await);
        sleep(long).await;
    });
    let holder = nodes[6].run(async |fs| {
        let _turn = fs.turn_to_move().await.unwrap();
        sleep(10 * HOLD).await;
    });
    let waiters = nodes[..6].iter().zip(1..).map(|(node, place)| {
        node.run(async move |fs| {
            let began = now();
            sleep(place * HOLD).await;
            let _turn = fs.turn_to_move().await.unwrap();
            let served = began.elapsed();
            sleep(HOLD).await;
            served
        })
    });
    tokio::join!(join_all(waiters), mover, holder).0
}

#[test]
fn a_node_does_not_lose_its_place_for_a_pledge_of_a_few_seconds() {
    on_farm(1, 8, async |_, nodes| {
        let served = served_beside_a_pledge(nodes, 4 * HOLD).await;
        assert!(served.is_sorted() && served[0] >= 13 * HOLD, "{served:?}");
    });
}

#[test]
fn but_it_passes_the_turn_on_if_that_rename_is_stuck() {
    on_farm(1, 8, async |_, nodes| {
        let served = served_beside_a_pledge(nodes, 30 * HOLD).await;
        assert!(served[1] < 15 * HOLD && served[0] >= 39 * HOLD, "{served:?}");
    });
}
